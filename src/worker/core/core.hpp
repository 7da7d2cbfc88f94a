#pragma once

#include "schedule/station.hpp"
#include "worker/core/attendant.hpp"
#include "worker/core/verifications.hpp"

namespace tickrec::worker {

// All of a worker's calls, on os::Host, so that the simulation runs them too. It serves from when
// it is made until it is destroyed.
class Core {
 public:
  // `slots` is how many plays it runs at once. It keeps the addresses of `gateways` current. That,
  // `gatekeeper` and `player` must outlive it.
  Core(os::Host& host, protocol::Gatekeeper& gatekeeper, protocol::Gateways& gateways,
       const protocol::Settings& settings, unsigned slots, Player& player);

  const os::Address& address() const { return address_; }
  // For calls that take no turn in the queue.
  protocol::Server& server() { return server_; }
  const Attendant& attendant() const { return attendant_; }
  const schedule::Queue& queue() const { return queue_; }
  const schedule::Station& station() const { return station_; }

 private:
  os::Task<> admit(protocol::Caller caller, const protocol::Query& query);
  protocol::WorkerLoad load_for(schedule::Urgency urgency, double spare_cores) const;
  protocol::WorkerState state() const;

  protocol::Gatekeeper& gatekeeper_;
  Player& player_;
  const std::string machine_;
  os::Address address_;
  schedule::Queue queue_;
  Attendant attendant_;
  schedule::Station station_;
  Verifications verifications_;
  protocol::Server server_;
};

}  // namespace tickrec::worker
