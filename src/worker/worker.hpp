#pragma once

#include <map>
#include <set>

#include "http/site.hpp"
#include "os/signal.hpp"
#include "protocol/known_gateways.hpp"
#include "schedule/station.hpp"
#include "worker/gossip.hpp"
#include "worker/prover.hpp"
#include "worker/spare_cores.hpp"
#include "worker/views.hpp"
#include "worker/world_maker.hpp"

namespace tickrec::worker {

// Runs re-runs for commands and the web page, and verifies marks. It keeps nothing but a cache. It
// starts in its constructor and stops when destroyed.
class Worker {
 public:
  // `slots` is how many re-runs it runs at once.
  Worker(os::RealHost& real, const protocol::Settings& settings, unsigned slots);

  const os::Address& address() const { return address_; }

 private:
  bool is_cut_off() const;
  os::Task<> admit(protocol::Caller caller, const protocol::Query& query);
  os::Task<protocol::Query::Reply> work_on(const protocol::Query& query, schedule::Play& play);
  protocol::WorkerLoad load_for(schedule::Urgency urgency) const;
  os::Task<> keep_measuring();
  void set_priority();
  void hear_of_credentials(const protocol::Enlist::Reply& reply);
  void measure(http::Metrics& metrics) const;
  void enlist_with(const os::Address& gateway);
  os::Task<> stay_enlisted(os::Address gateway);
  void note_answer(const os::Address& gateway, bool has_answered);

  os::Host& host_;
  protocol::Gatekeeper gatekeeper_;
  const std::vector<os::Address> configured_;
  std::set<os::Address> answering_;  // The gateways with which its last enlisting succeeded.
  protocol::Gateways gateways_;
  Views views_;
  SpareCores spare_cores_;
  Jobs jobs_;
  schedule::Station station_;
  Prover prover_;
  WorldMaker world_maker_;
  int niceness_ = 0;  // Of its session, once it has set that.
  os::Signal heard_;  // From a gateway or a recorder.
  protocol::Server server_;
  os::Address address_;
  protocol::KnownGateways known_gateways_;
  os::Time last_heard_;         // From any gateway.
  os::Time revocations_heard_;  // From one of those, or a recorder.
  const std::string machine_;
  std::optional<http::Site> site_;
  std::map<os::Address, os::Scope> enlisted_;
  Gossip gossip_;
  os::Scope tasks_;
};

}  // namespace tickrec::worker
