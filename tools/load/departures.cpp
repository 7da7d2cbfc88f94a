#include "load/departures.hpp"

#include <filesystem>

#include "base/files.hpp"

namespace tickrec::load {

std::map<std::string, uint64_t> departures_in(std::string_view log) {
  constexpr std::string_view kEvent = " event=\"left a recorder\" recorder=";
  std::map<std::string, uint64_t> left;
  for (size_t at = log.find(kEvent); at != std::string_view::npos; at = log.find(kEvent)) {
    log.remove_prefix(at + kEvent.size());
    ++left[std::string(log.substr(0, log.find_first_of(" \n")))];
  }
  return left;
}

void count_departures(Run& run, const Rooms& rooms, const std::set<Machine>& struck) {
  std::set<std::string> excused;
  for (const Machine machine : struck) excused.insert(run.layout.address(machine, Port::kRecorder));
  std::set<std::filesystem::path> logs;  // A rank's rooms share one.
  for (const auto& room : rooms.all()) logs.insert(room->log());
  for (const std::filesystem::path& log : logs) {
    if (!std::filesystem::exists(log)) continue;
    for (const auto& [recorder, times] : departures_in(read_file(log))) {
      run.findings.cluster.add(excused.contains(recorder) ? "left.struck" : "left.healthy",
                               static_cast<double>(times));
    }
  }
}

}  // namespace tickrec::load
