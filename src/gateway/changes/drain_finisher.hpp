#pragma once

#include "gateway/changes/editor.hpp"
#include "gateway/index/readiness.hpp"

namespace tickrec::gateway {

// Stores that a drain is done, even if no command is waiting for it. Gateways that start after the
// recorder has been stopped would otherwise wait for it, and withhold marks meanwhile. For the same
// reason it stores which recorders have been forgotten.
class DrainFinisher {
 public:
  DrainFinisher(os::Host& host, Index& index, const Readiness& readiness, const Editor& editor)
      : host_(host), index_(index), readiness_(readiness), editor_(editor), tasks_(host.loop) {
    tasks_.spawn(run());
  }

 private:
  os::Task<> run();

  os::Host& host_;
  Index& index_;
  const Readiness& readiness_;
  const Editor& editor_;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
