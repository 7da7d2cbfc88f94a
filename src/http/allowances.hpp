#pragma once

#include "http/message.hpp"
#include "protocol/rate_limit.hpp"

namespace tickrec::http {

// How often each caller may ask. A caller is a token, or else an address.
//
// Many may share a proxy's address, so a proxy can say who is calling, in X-Real-IP. Any other
// machine can claim to be one, so all the callers that it names also have a limit together.
class Allowances {
 public:
  static constexpr double kPerSecond = 200;
  static constexpr double kInBurst = 1000;
  static constexpr double kCallersInAProxy = 5;  // That joint limit, in single callers' allowances.

  explicit Allowances(const os::Loop& clock)
      : callers_(clock, kPerSecond, kInBurst),
        proxies_(clock, kCallersInAProxy * kPerSecond, kCallersInAProxy * kInBurst) {}

  // A request that is not admitted costs nobody anything. Those that need no token (`is_public`)
  // are counted apart from those that lack one, so a script's refusals do not lock the page.
  bool admit(const Request& request, bool is_public);

 private:
  protocol::RateLimit callers_;
  protocol::RateLimit proxies_;
};

}  // namespace tickrec::http
