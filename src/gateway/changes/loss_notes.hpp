#pragma once

#include "gateway/index/readiness.hpp"
#include "os/host.hpp"

namespace tickrec::gateway {

// Once a mark's disks are all gone, only running gateways know that there was such a mark. They
// store its description as a fact, so that later gateways list it too, until it is released.
class LossNotes {
 public:
  LossNotes(os::Host& host, Index& index, const Readiness& readiness)
      : host_(host), index_(index), readiness_(readiness), tasks_(host.loop) {
    tasks_.spawn(run());
  }

 private:
  os::Task<> run();

  os::Host& host_;
  Index& index_;
  const Readiness& readiness_;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
