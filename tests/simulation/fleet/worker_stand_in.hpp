#pragma once

#include <deque>

#include "protocol/settings.hpp"
#include "sim/universe.hpp"
#include "worker/gossip.hpp"

namespace tickrec::simulation::fleet {

// Makes the calls of a worker that enlists and verifies marks. A play only takes time.
class WorkerStandIn {
 public:
  WorkerStandIn(sim::Universe& universe, sim::Process& process, protocol::Settings settings);

 private:
  protocol::WorkerLoad load() const;
  os::Task<> stay_enlisted(os::Address gateway);
  os::Task<> verify_waiting_marks();
  os::Task<> verify(MarkId mark);

  sim::Universe& universe_;
  os::Host& host_;
  const protocol::Settings settings_;
  protocol::Gateways gateways_;
  std::deque<MarkId> marks_;
  std::deque<MarkId> dropped_;
  os::Signal offered_;
  os::Signal hungry_;
  protocol::Server server_;
  worker::Gossip gossip_;
  os::Scope tasks_;
};

}  // namespace tickrec::simulation::fleet
