#include "os/budget.hpp"

#include <algorithm>

#include "os/signal.hpp"

namespace tickrec::os {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kPartForPeople = 0.5;

Duration time_to_earn(double amount, double per_second) {
  return std::chrono::ceil<Duration>(Seconds(amount / per_second));
}

}  // namespace

double& Budget::Spent::at(Time now, double refill_per_second) {
  if (amount > 0) amount = std::max(0.0, amount - Seconds(now - as_of).count() * refill_per_second);
  as_of = now;
  return amount;
}

bool Budget::take_retry(double part_to_leave) {
  double& spent = retries_.at(loop_.now(), timings_.retries_per_second);
  if (spent > 0 && spent + 1 > (1 - part_to_leave) * timings_.retries_in_reserve) return false;
  ++spent;
  return true;
}

Task<> Budget::wait_to_retry() {
  while (!take_retry(kPartForPeople))
    co_await sleep(loop_, time_to_earn(1, timings_.retries_per_second));
}

void Budget::note_answer() {
  retries_.amount = std::max(0.0, retries_.amount - timings_.retries_per_answer);
}

double Budget::pace() const {
  if (pace_ == 1) return 1;
  return std::min(1.0, pace_ + Seconds(loop_.now() - halved_at_) / timings_.pace_recovery);
}

Duration Budget::paced(Duration usual) const {
  return std::chrono::duration_cast<Duration>(usual / pace());
}

void Budget::note_overload() {
  if (loop_.now() < halved_at_ + timings_.pace_step) return;
  pace_ = std::max(pace() / 2, timings_.slowest_pace);
  halved_at_ = loop_.now();
}

// People may overdraw the reserve, but not so far that background work would stand still for long.
void Budget::note_connection() {
  double& spent = connections_.at(loop_.now(), timings_.connections_per_second);
  if (spent < 2 * timings_.connections_in_reserve) ++spent;
}

// Each takes its place in the line at once, so that thousands who wait need one timer each.
Task<> Budget::wait_to_connect() {
  const double owed = ++connections_.at(loop_.now(), timings_.connections_per_second) -
                      timings_.connections_in_reserve;
  if (owed > 0) co_await sleep(loop_, time_to_earn(owed, timings_.connections_per_second));
}

}  // namespace tickrec::os
