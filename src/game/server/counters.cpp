// eventfd() and timerfd_create(): descriptors from which a count is read.
#include <sys/eventfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include "game/runtime/open_files.hpp"
#include "game/server/descriptor.hpp"

namespace tickrec::ingame {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;

class EventCounter final : public Description {
 public:
  EventCounter(uint64_t count, bool is_semaphore) : count_(count), is_semaphore_(is_semaphore) {}

  uint32_t events() const override {
    return (count_ > 0 ? POLLIN : 0) | (count_ < kMost ? POLLOUT : 0);
  }

  int64_t read(Transfer& transfer) override {
    if (transfer.left() < sizeof count_) return -EINVAL;
    if (count_ == 0) return -EAGAIN;
    const uint64_t taken = is_semaphore_ ? 1 : count_;
    count_ -= taken;
    // It is no edge for a reader.
    wake_all(static_cast<Description*>(this));
    wake_all(&any_descriptor);
    return static_cast<int64_t>(transfer.fill(wire::bytes_of(taken)));
  }

  int64_t write(Transfer& transfer) override {
    const std::string bytes = transfer.gather(sizeof count_);
    std::string_view rest = bytes;
    const auto more = wire::take<uint64_t>(rest);
    if (bytes.size() < sizeof count_ || more > kMost) return -EINVAL;
    if (more > kMost - count_) return -EAGAIN;
    count_ += more;
    note_change();
    return sizeof count_;
  }

 private:
  static constexpr uint64_t kMost = UINT64_MAX - 1;

  uint64_t count_;
  bool is_semaphore_;
};

class Timer final : public Description {
 public:
  explicit Timer(clockid_t clock) : clock_(clock) {}

  uint32_t events() const override { return unread() > 0 ? POLLIN : 0; }
  uint64_t changes() const override { return Description::changes() + taken_ + unread(); }

  int64_t due_ns() const override {
    if (unread() == 0) return first_unread_ns_;
    return interval_ns_ > 0 ? first_unread_ns_ + unread() * interval_ns_ : kNever;
  }

  int64_t read(Transfer& transfer) override {
    const int64_t count = unread();
    if (transfer.left() < sizeof count) return -EINVAL;
    if (count == 0) return -EAGAIN;
    first_unread_ns_ = due_ns();
    taken_ += count;
    return static_cast<int64_t>(transfer.fill(wire::bytes_of(count)));
  }

  itimerspec setting() const {
    const int64_t left_ns = due_ns() == kNever ? 0 : due_ns() - now_ns();
    return {{interval_ns_ / kSecondNs, interval_ns_ % kSecondNs},
            {left_ns / kSecondNs, left_ns % kSecondNs}};
  }

  void set(const itimerspec& wanted, bool is_absolute) {
    timespec start{};
    if (is_absolute) clock_gettime(clock_, &start);
    const int64_t value_ns = duration_ns(wanted.it_value);
    taken_ += unread();
    first_unread_ns_ = value_ns == 0 ? kNever : now_ns() + value_ns - duration_ns(start);
    interval_ns_ = duration_ns(wanted.it_interval);
    note_change();
  }

 private:
  int64_t unread() const {
    if (now_ns() < first_unread_ns_) return 0;
    return interval_ns_ > 0 ? (now_ns() - first_unread_ns_) / interval_ns_ + 1 : 1;
  }

  clockid_t clock_;
  int64_t first_unread_ns_ = kNever;
  int64_t interval_ns_ = 0;
  uint64_t taken_ = 0;
};

int on_timer(int descriptor, const auto& act) {
  const SharedDescription description = description_of(descriptor);
  auto* const timer = dynamic_cast<Timer*>(description.get());
  if (timer == nullptr) return to_int(description ? -EINVAL : -EBADF);
  return act(*timer), 0;
}

bool is_valid(const timespec& time) {
  return time.tv_sec >= 0 && time.tv_nsec >= 0 && time.tv_nsec < kSecondNs;
}

}  // namespace

extern "C" {

int __wrap_eventfd(unsigned count, int flags) {
  if (!allocates_in_world()) return to_int(-EACCES);
  return to_int(
      add_descriptor(std::make_shared<EventCounter>(count, (flags & EFD_SEMAPHORE) != 0), flags));
}

int __wrap_eventfd_read(int descriptor, eventfd_t* count) {
  return read(descriptor, count, sizeof *count) == sizeof *count ? 0 : -1;
}

int __wrap_eventfd_write(int descriptor, eventfd_t count) {
  return write(descriptor, &count, sizeof count) == sizeof count ? 0 : -1;
}

int __wrap_timerfd_create(clockid_t clock, int flags) {
  if (!allocates_in_world()) return to_int(-EACCES);
  if (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME)
    return to_int(-EINVAL);
  return to_int(add_descriptor(std::make_shared<Timer>(clock), flags));
}

int __wrap_timerfd_settime(int descriptor, int flags, const itimerspec* wanted, itimerspec* old) {
  if (!is_valid(wanted->it_value) || !is_valid(wanted->it_interval)) return to_int(-EINVAL);
  return on_timer(descriptor, [&](Timer& timer) {
    const itimerspec before = timer.setting();
    timer.set(*wanted, (flags & TFD_TIMER_ABSTIME) != 0);
    if (old != nullptr) *old = before;
  });
}

int __wrap_timerfd_gettime(int descriptor, itimerspec* setting) {
  return on_timer(descriptor, [&](const Timer& timer) { *setting = timer.setting(); });
}

}  // extern "C"
}  // namespace tickrec::ingame
