#pragma once

#include "plays/timed_player.hpp"
#include "sim/universe.hpp"
#include "worker/core/core.hpp"

namespace tickrec::simulation::fleet {

// A real worker's calls, with plays that fetch their bytes and then only take time.
class WorkerStandIn : worker::Player {
 public:
  WorkerStandIn(sim::Universe& universe, sim::Process& process, protocol::Settings settings,
                double spare_cores = 0.4);

  unsigned verified() const { return verified_; }

 private:
  os::Task<protocol::Query::Reply> play(const protocol::Query& query,
                                        schedule::Play& play) override;
  os::Task<protocol::Verify::Reply> verify(const protocol::Verify& order) override;
  double spare_cores() const override { return spare_cores_; }
  os::Signal::Wait spend(os::Duration work);

  sim::Universe& universe_;
  os::Host& host_;
  const protocol::Settings settings_;
  const double spare_cores_;
  plays::TimedPlayer player_;
  unsigned verified_ = 0;
  protocol::Gateways gateways_;
  worker::Core core_;
};

}  // namespace tickrec::simulation::fleet
