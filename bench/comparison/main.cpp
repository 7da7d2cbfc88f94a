// Times the comparison of two heavy worlds, whose heaps are alike or have parted, in CPU time.
#include <algorithm>
#include <ctime>
#include <functional>
#include <map>
#include <set>

#include "base/error.hpp"
#include "base/files.hpp"
#include "game/loader/private_room.hpp"
#include "state/compare/comparison.hpp"

namespace tickrec {
namespace {

constexpr uint64_t kSteps = 100;
constexpr uint64_t kLineBytes = 64;

struct Recorded {
  Bytes world;                                   // At step 0.
  std::vector<std::map<uint64_t, Bytes>> steps;  // The lines that each changed.
};

Recorded record(const std::string& config, bool allocates_more) {
  game::PrivateRoom room(HORDE);
  room.create(1, config);
  Recorded recorded{Bytes(room.world())};
  Bytes actions;
  if (allocates_more) append_action(actions, {});
  for (Bytes copy = recorded.world; recorded.steps.size() < kSteps;) {
    auto& lines = recorded.steps.emplace_back();
    room.game().step(Step(recorded.steps.size()), actions);
    for (uint64_t at = 0; at < copy.size(); at += kLineBytes) {
      const BytesView line = room.world().substr(at, kLineBytes);
      if (line != BytesView(copy).substr(at, kLineBytes))
        lines[at] = copy.replace(at, kLineBytes, line).substr(at, kLineBytes);
    }
  }
  return recorded;
}

double cpu_ms(const std::function<types::Differences()>& compare) {
  const std::clock_t start = std::clock();
  const types::Differences found = compare();
  TICKREC_ASSERT(found.values.empty() && !found.unsettled);
  return 1000.0 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
}

void measure(const types::Program& program, const std::string& config, bool heaps_part) {
  std::array both{record(config, false), record(config, heaps_part)};
  types::Comparison comparison({program, both[0].world}, {program, both[1].world});
  comparison.compare();
  std::vector<double> times_ms;
  uint64_t pages = 0;
  for (uint64_t step = 0; step < kSteps; ++step) {
    types::Changes changes;
    std::set<uint64_t> written;
    for (Recorded& recorded : both) {
      for (const auto& [at, line] : recorded.steps[step]) {
        line.copy(&recorded.world[at], kLineBytes);
        changes.push_back({at, at + kLineBytes});
        if (&recorded == both.data()) written.insert(at / ingame::kPageBytes);
      }
    }
    pages += written.size();
    times_ms.push_back(cpu_ms([&] { return comparison.compare(changes); }));
  }
  const double afresh_ms = cpu_ms([&] { return comparison.compare(); });
  std::ranges::sort(times_ms);
  fmt::print(
      "{:4} heaps {:6} {:5} pages a step: median {:6.2f} ms, p90 {:6.2f}, worst {:6.1f}; "
      "everything again {:6.1f}\n",
      config, heaps_part ? "parted" : "alike", pages / kSteps, times_ms[kSteps / 2],
      times_ms[kSteps * 9 / 10], times_ms.back(), afresh_ms);
}

}  // namespace
}  // namespace tickrec

int main() try {
  const tickrec::types::Program program(tickrec::read_file(HORDE));
  for (const char* config : {"c++", "lua"}) {
    for (const bool heaps_part : {false, true}) tickrec::measure(program, config, heaps_part);
  }
} catch (const tickrec::Error& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
