#pragma once

#include <deque>
#include <map>

#include "os/scope.hpp"
#include "protocol/attendance.pb.h"
#include "protocol/rpc.hpp"
#include "protocol/settings.hpp"

namespace tickrec::worker {

// Keeps the cluster told of a worker, and the worker of revocations, through one recorder: that of
// its own machine if there is one (rule 37). Seeds and gateways are for a first contact. Only a
// gateway that cannot hear of it through a recorder is called all the time.
class Attendant {
 public:
  // It keeps the addresses of `gateways` current. That and `gatekeeper` must outlive it.
  Attendant(os::Host& host, protocol::Gatekeeper& gatekeeper, protocol::Gateways& gateways,
            const protocol::Settings& settings, std::function<protocol::WorkerState()> state);

  // Waits a little if it has just started or woken. Throws kUnavailable if it may have missed
  // revocations.
  os::Task<> require_in_touch();
  bool has_heard_gateway() const { return gateway_heard_ != os::Time::min(); }
  // It has not lately heard one, nor a recorder that does.
  bool is_cut_off() const;

 private:
  struct Contact {
    os::Address address;
    bool is_first = false;  // It is from the settings.
  };

  os::Task<> keep_attending();
  Contact next_contact();
  bool is_shunned(const os::Address& address) const;
  void hear(const protocol::Attend::Reply& reply);
  template <typename Reply>
  void hear_of_cluster(const Reply& reply);
  void enlist_with(const std::set<os::Address>& gateways);
  os::Task<> stay_enlisted(os::Address gateway);

  os::Host& host_;
  protocol::Gatekeeper& gatekeeper_;
  protocol::Gateways& gateways_;
  const std::vector<os::Address> seeds_;
  const std::vector<os::Address> configured_;  // Gateways.
  const std::function<protocol::WorkerState()> state_;
  std::set<os::Address> named_;              // The gateways that were last said to be up.
  std::deque<os::Address> fallbacks_;        // Recorders that its last one named.
  std::map<os::Address, os::Time> shunned_;  // Until when.
  const os::Time started_ = host_.loop.now();
  size_t turn_;
  size_t first_contacts_ = 0;  // Since it was last answered.
  os::Time heard_ = os::Time::min();
  os::Time gateway_heard_ = os::Time::min();
  os::Signal hearing_;
  std::map<os::Address, os::Scope> enlisted_;
  os::Scope tasks_;
};

}  // namespace tickrec::worker
