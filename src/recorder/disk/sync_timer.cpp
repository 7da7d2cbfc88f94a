#include "recorder/disk/sync_timer.hpp"

#include "protocol/disk_speed.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// Each of its rooms sends a base elsewhere, so a false alarm is dear.
constexpr unsigned kFewestInARow = 3;
constexpr os::Duration kShortestRow = 1s;
// Several probes.
constexpr os::Duration kSlowMemory = 10s;

}  // namespace

class SyncTimer::Running {
 public:
  explicit Running(SyncTimer& timer)
      : timer_(timer), since_(timer.running_since_.insert(timer.loop_.now())) {}
  Running(const Running&) = delete;
  ~Running() { timer_.running_since_.erase(since_); }

  os::Time since() const { return *since_; }

 private:
  SyncTimer& timer_;
  std::multiset<os::Time>::iterator since_;
};

os::Task<> SyncTimer::sync(os::File& file) {
  const Running running(*this);
  co_await file.sync();
  note_sync(running.since());
}

void SyncTimer::note_sync(os::Time began) {
  const os::Time now = loop_.now();
  last_took_ = now - began;
  if (last_took_ < protocol::kSlowSync) {
    slow_in_a_row_ = 0;
    return;
  }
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
      running_since_.empty() ? os::Duration() : loop_.now() - *running_since_.begin();
  protocol::DiskSpeed speed;
  speed.set_sync_ms(to_ms(std::max(last_took_, running)));
  if (is_slow()) speed.set_slow_for_ms(to_ms(slow_for_));
  return speed;
}

}  // namespace tickrec::recorder
