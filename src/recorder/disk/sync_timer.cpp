#include "recorder/disk/sync_timer.hpp"

#include "protocol/disk_speed.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// Each of its rooms sends a base elsewhere, so a false alarm is dear.
constexpr unsigned kFewestInARow = 3;
constexpr os::Duration kShortestRow = 1s;
constexpr os::Duration kTimePerByte = 50ns;  // 20 MB/s.
constexpr os::Duration kLongestWriting = 10s;
// A sync also needs the core for threads of the kernel, whose waits nobody reports.
constexpr os::Duration kLagOfAFullCore = 30ms;
// Several probes.
constexpr os::Duration kSlowMemory = 10s;

}  // namespace

class SyncTimer::Running {
 public:
  explicit Running(SyncTimer& timer)
      : timer_(timer),
        began_(timer.loop_.now()),
        since_(timer.running_since_.insert(std::max(began_, timer.writes_done_at_))) {}
  Running(const Running&) = delete;
  ~Running() { timer_.running_since_.erase(since_); }

  os::Time began() const { return began_; }
  os::Duration time_for_writes() const { return *since_ - began_; }

 private:
  SyncTimer& timer_;
  const os::Time began_;
  std::multiset<os::Time>::iterator since_;
};

os::Task<> SyncTimer::sync(os::File& file) {
  const Running running(*this);
  co_await file.sync();
  const os::Duration seen_here = loop_.now() - running.began() - loop_.lag();
  note_sync(running.began(),
            file.time_of_last_sync().value_or(seen_here) - running.time_for_writes());
}

void SyncTimer::note_written(uint64_t bytes) {
  const os::Time now = loop_.now();
  writes_done_at_ = std::max(writes_done_at_, now) + kTimePerByte * static_cast<int64_t>(bytes);
  writes_done_at_ = std::min(writes_done_at_, now + kLongestWriting);
}

void SyncTimer::note_sync(os::Time began, os::Duration took) {
  const os::Time now = loop_.now();
  last_took_ = std::max(took, os::Duration());
  if (last_took_ < protocol::kSlowSync) {
    slow_in_a_row_ = 0;
    return;
  }
  if (loop_.lag() >= kLagOfAFullCore) return;
  if (slow_in_a_row_ > 0 && began < row_ended_) return;  // One hiccup may have caught both.
  if (slow_in_a_row_++ == 0) row_began_ = began;
  row_ended_ = now;
  if (slow_in_a_row_ >= kFewestInARow && now - row_began_ >= kShortestRow) {
    slow_for_ = std::max(is_slow() ? slow_for_ : os::Duration(), now - row_began_);
    slow_until_ = now + kSlowMemory;
  }
  if (is_in_doubt()) doubted_.notify();
}

protocol::DiskSpeed SyncTimer::speed() const {
  const auto to_ms = [](os::Duration time) { return std::min<int64_t>(time / 1ms, UINT32_MAX); };
  const os::Duration running =
      running_since_.empty() ? os::Duration() : loop_.now() - *running_since_.begin() - loop_.lag();
  protocol::DiskSpeed speed;
  speed.set_sync_ms(to_ms(std::max(last_took_, running)));
  if (is_slow()) speed.set_slow_for_ms(to_ms(slow_for_));
  return speed;
}

}  // namespace tickrec::recorder
