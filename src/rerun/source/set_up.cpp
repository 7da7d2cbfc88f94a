#include "rerun/source/set_up.hpp"

#include <map>
#include <mutex>

#include "base/limits.hpp"
#include "format/stored_readings.hpp"

namespace tickrec::rerun {
namespace {

// A proof's other plays may read again only the files that are among the readings, so this is as
// much as can bear being copied.
constexpr uint64_t kLargeBytes = 256 * limits::kMiB;

class LiveRuns {
 public:
  static LiveRuns& of_process() {
    static LiveRuns runs;
    return runs;
  }

  SharedBytes find(const Reading& contents) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(known_, [](const auto& one) { return one.second.lock().empty(); });
    const auto found = known_.find(contents.answer);
    return found != known_.end() ? found->second.lock() : SharedBytes();
  }

  // Gives another thread's, if that was first.
  SharedBytes add(const Reading& contents, const SharedBytes& runs) {
    const std::scoped_lock lock(mutex_);
    SharedBytes::Weak& known = known_[Bytes(contents.answer)];
    if (SharedBytes earlier = known.lock(); !earlier.empty()) return earlier;
    known = SharedBytes::Weak(runs);
    return runs;
  }

 private:
  std::mutex mutex_;
  std::map<Bytes, SharedBytes::Weak, std::less<>> known_;
};

SharedBytes load_runs(const Reading& contents, const format::ContentOf& content_of) {
  if (SharedBytes live = LiveRuns::of_process().find(contents); !live.empty()) return live;
  SharedBytes::Writer file(0);
  uint64_t end = 0;
  format::read_contents(contents, content_of, [&](BytesView bytes) {
    file.write(std::exchange(end, end + bytes.size()), bytes);
  });
  return LiveRuns::of_process().add(contents, std::move(file).finish());
}

}  // namespace

SetUp::SetUp(BytesView stored, const format::ContentOf& content_of) {
  Bytes rest;
  for (const Reading& reading : unpack_readings(stored)) {
    if (reading.kind != ReadingKind::kContents || reading.number < kLargeBytes) {
      append_reading(rest, reading);
      continue;
    }
    large_runs_ = load_runs(reading, content_of);
    readings_ = format::load_readings(std::exchange(rest, {}), content_of);
    append_reading(readings_, reading);
    place_of_runs_ = readings_.size();
  }
  Bytes loaded = format::load_readings(rest, content_of);
  readings_ = readings_.empty() ? std::move(loaded) : readings_ + loaded;
}

std::array<BytesView, 3> SetUp::whole() const {
  const BytesView all = readings_;
  return {all.substr(0, place_of_runs_), large_runs_, all.substr(place_of_runs_)};
}

SharedBytes SetUp::large_runs_of(BytesView readings) {
  for (const Reading& reading : unpack_readings(readings)) {
    if (reading.kind != ReadingKind::kContents) continue;
    SharedBytes runs = LiveRuns::of_process().find(reading);
    if (runs.empty()) fail(Cause::kDamaged, "a step names files that are not its own");
    return runs;
  }
  return {};
}

}  // namespace tickrec::rerun
