#include "rerun/trial/later_readings.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "game/io/first_files.hpp"
#include "game/runtime/exchange.hpp"
#include "game/runtime/thread_slices.hpp"

namespace tickrec::rerun {
namespace {

// Each play's process is sent them in one message.
constexpr size_t kMostUsualBytes = 16 << 20;
// They go in one message with the step's own.
constexpr size_t kMostBytesInStep = 4 << 20;
// Each of a long play's 30,000 steps has its own.
constexpr size_t kMostRandomBytes = 4096;

int64_t age_us_of(const StepRecord& record) {
  const std::vector<Reading> readings = unpack_readings(record.readings);
  const auto clock = std::ranges::find(readings, ReadingKind::kClock, &Reading::kind);
  return clock != readings.end() ? times_of(*clock).age_us : 0;
}

bool looks_at_a_file(ReadingKind kind) {
  using enum ReadingKind;
  constexpr ReadingKind kLooks[] = {kOpen, kStatus, kAccess, kBytes, kFolder, kLink, kFact};
  return std::ranges::count(kLooks, kind) > 0;
}

// The game did not ask for it, or it is true of that one step.
bool is_rooms_note(const Reading& reading) {
  if (reading.kind == ReadingKind::kDevice) return reading.path == ingame::kStaticsSubject;
  const auto fact = static_cast<ingame::Fact>(reading.number);
  return reading.kind == ReadingKind::kFact &&
         (fact == ingame::Fact::kNames || fact == ingame::Fact::kIdentity ||
          fact == ingame::Fact::kInput || reading.path == ingame::kSlicesSubject ||
          reading.path == ingame::kOutsideJobsSubject);
}

bool takes_random_bytes(ReadingKind kind) { return kind == ReadingKind::kDevice; }

BytesView name_of(BytesView path) { return path.substr(path.rfind('/') + 1); }

// For each path, those of the last step that has any.
std::vector<Reading> last_readings(const std::deque<StepRecord>& recorded,
                                   bool (*is_wanted)(ReadingKind), size_t most_bytes) {
  std::vector<Reading> kept;
  std::set<BytesView> seen, changed, relisted;
  for (auto record = recorded.rbegin(); record != recorded.rend(); ++record) {
    std::map<BytesView, std::vector<Reading>> by_path;
    for (const Reading& reading : unpack_readings(record->readings)) {
      // A folder whose files have changed is named with a slash, and is still there.
      if (reading.kind == ReadingKind::kWritten)
        (reading.path.starts_with('/') ? relisted : changed).insert(name_of(reading.path));
      if (is_wanted(reading.kind) && !is_rooms_note(reading))
        by_path[reading.path].push_back(reading);
    }
    for (auto& [path, readings] : by_path) {
      if (relisted.contains(name_of(path)))
        std::erase_if(readings,
                      [](const Reading& one) { return one.kind == ReadingKind::kFolder; });
      size_t bytes = 0;
      for (const Reading& reading : readings) bytes += path.size() + reading.answer.size() + 1;
      if (!seen.insert(path).second || changed.contains(name_of(path)) || bytes > most_bytes)
        continue;
      most_bytes -= bytes;
      kept.insert(kept.end(), readings.begin(), readings.end());
    }
  }
  return kept;
}

void append_new_dice(Bytes& packed, const std::vector<Reading>& dice, std::mt19937_64& random) {
  for (Reading reading : dice) {
    Bytes bytes(reading.answer.size(), '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
    reading.answer = bytes;
    append_reading(packed, reading);
  }
}

}  // namespace

Bytes rest_of_last_step(std::deque<StepRecord> recorded) {
  const Bytes own = std::exchange(recorded.back().readings, {});
  std::set<BytesView> read;  // Runs of bytes must not overlap.
  for (const Reading& reading : unpack_readings(own)) {
    if (reading.kind == ReadingKind::kWritten) append_reading(recorded.back().readings, reading);
    if (reading.kind == ReadingKind::kBytes) read.insert(reading.path);
  }
  Bytes packed;
  for (const Reading& reading : last_readings(recorded, looks_at_a_file, kMostBytesInStep)) {
    if (reading.kind != ReadingKind::kBytes || !read.contains(reading.path))
      append_reading(packed, reading);
  }
  std::mt19937_64 random(recorded.back().step.number());
  append_new_dice(packed, last_readings(recorded, takes_random_bytes, kMostRandomBytes), random);
  return packed;
}

Bytes usual_readings(const std::deque<StepRecord>& recorded, Recording& /*recording*/) {
  Bytes packed;
  for (const Reading& reading : last_readings(recorded, looks_at_a_file, kMostUsualBytes))
    append_reading(packed, reading);
  std::vector<BytesView> steps;
  // The plays start after the first.
  for (size_t at = 1; at < recorded.size(); ++at) steps.emplace_back(recorded[at].readings);
  game::FirstFiles::of(steps).append_to(packed);
  return packed;
}

std::deque<StepRecord> with_other_dice(std::deque<StepRecord> records, uint64_t number,
                                       uint64_t later_us) {
  std::mt19937_64 random(number);
  for (StepRecord& record : records) {
    Bytes packed;
    for (Reading reading : unpack_readings(record.readings)) {
      if (reading.kind == ReadingKind::kClock) reading.number += later_us;
      if (takes_random_bytes(reading.kind) && !is_rooms_note(reading)) {
        append_new_dice(packed, {reading}, random);
      } else {
        append_reading(packed, reading);
      }
    }
    record.readings = std::move(packed);
  }
  return records;
}

bool may_take_a_seed(const StepRecord& record) {
  return std::ranges::any_of(unpack_readings(record.readings), [](const Reading& one) {
    return one.kind == ReadingKind::kClock || takes_random_bytes(one.kind);
  });
}

LaterReadings::LaterReadings(const std::deque<StepRecord>& recorded)
    : clock_(clock_after(recorded.back().readings, 0)),
      step_us_((age_us_of(recorded.back()) - age_us_of(recorded.front())) / std::ssize(recorded)),
      dice_(last_readings(recorded, takes_random_bytes, kMostRandomBytes)),
      random_(recorded.size()) {}

Bytes LaterReadings::next() {
  Bytes packed = clock_ = clock_after(clock_, step_us_);
  append_new_dice(packed, dice_, random_);
  return packed;
}

}  // namespace tickrec::rerun
