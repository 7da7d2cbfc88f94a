#pragma once

#include "gateway/index/calendars.hpp"

namespace tickrec::gateway {

// The time by which tokens expire. Every server asks for it with each report, so the median is
// worked out only now and then.
class AgreedClock {
 public:
  AgreedClock(const Fleet& fleet, const os::Loop& clock) : fleet_(fleet), clock_(clock) {}

  // 0 while too few machines are heard for a wrong one to be outvoted.
  int64_t unix_ms();
  // To within seconds, where that is only to within minutes. It is this gateway's own time while
  // too few machines are heard.
  int64_t close_unix_ms();

 private:
  const Fleet& fleet_;
  const os::Loop& clock_;
  std::optional<int64_t> agreed_unix_ms_;
  os::Time worked_out_;
  int64_t own_lag_ms_ = 0;
  os::Time lag_worked_out_ = os::Time::min();
};

}  // namespace tickrec::gateway
