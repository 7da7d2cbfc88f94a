#include "rerun/patch/later_readings.hpp"

#include <algorithm>
#include <map>
#include <set>

namespace tickrec::rerun {
namespace {

// Each of a long play's 30,000 steps has a copy.
constexpr size_t kMostBytes = 4096;

int64_t age_us_of(const StepRecord& record) {
  const std::vector<Reading> readings = unpack_readings(record.readings);
  const auto clock = std::ranges::find(readings, ReadingKind::kClock, &Reading::kind);
  return clock != readings.end() ? times_of(*clock).age_us : 0;
}

bool only_looks(ReadingKind kind) {
  using enum ReadingKind;
  constexpr ReadingKind kLooks[] = {kOpen,   kStatus, kAccess, kBytes,
                                    kDevice, kFolder, kLink,   kFact};
  return std::ranges::count(kLooks, kind) > 0;
}

BytesView name_of(BytesView path) { return path.substr(path.rfind('/') + 1); }

size_t bytes_of(const std::vector<Reading>& readings) {
  size_t bytes = 0;
  for (const Reading& reading : readings) bytes += reading.path.size() + reading.answer.size() + 1;
  return bytes;
}

}  // namespace

LaterReadings::LaterReadings(const std::deque<StepRecord>& recorded)
    : clock_(clock_after(recorded.back().readings, 0)),
      step_us_((age_us_of(recorded.back()) - age_us_of(recorded.front())) / std::ssize(recorded)),
      random_(recorded.size()) {
  std::set<BytesView> seen, changed;
  size_t bytes = 0;
  for (auto record = recorded.rbegin(); record != recorded.rend(); ++record) {
    std::map<BytesView, std::vector<Reading>> by_path;
    for (const Reading& reading : unpack_readings(record->readings)) {
      if (reading.kind == ReadingKind::kWritten) changed.insert(name_of(reading.path));
      if (only_looks(reading.kind)) by_path[reading.path].push_back(reading);
    }
    for (const auto& [path, readings] : by_path) {
      if (!seen.insert(path).second || changed.contains(name_of(path)) ||
          bytes + bytes_of(readings) > kMostBytes)
        continue;
      bytes += bytes_of(readings);
      kept_.insert(kept_.end(), readings.begin(), readings.end());
    }
  }
}

Bytes LaterReadings::next() {
  Bytes packed = clock_ = clock_after(clock_, step_us_);
  for (Reading reading : kept_) {
    Bytes dice(reading.kind == ReadingKind::kDevice ? reading.answer.size() : 0, '\0');
    std::ranges::generate(dice, [this] { return static_cast<char>(random_()); });
    if (!dice.empty()) reading.answer = dice;
    append_reading(packed, reading);
  }
  return packed;
}

}  // namespace tickrec::rerun
