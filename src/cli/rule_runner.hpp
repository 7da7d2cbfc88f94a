#pragma once

#include <thread>

#include "base/fd.hpp"
#include "protocol/settings.hpp"

namespace tickrec::cli {

// Runs the cluster's rules, in turns with other gateways, until it is destroyed. It has a thread of
// its own, since a sweep blocks. It plays nothing itself.
class RuleRunner {
 public:
  // `gateway` has the addresses of this process's.
  RuleRunner(protocol::Settings settings, std::vector<os::Address> gateway);
  ~RuleRunner();

 private:
  void run(const std::stop_token& stop) const;

  protocol::Settings settings_;
  Fd stopping_;
  std::jthread thread_;
};

}  // namespace tickrec::cli
