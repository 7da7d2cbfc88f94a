#pragma once

#include <map>
#include <set>

#include "http/site.hpp"
#include "os/signal.hpp"
#include "protocol/known_gateways.hpp"
#include "worker/prover.hpp"
#include "worker/views.hpp"

namespace tickrec::worker {

// Runs re-runs for the web page and for batches, and proves marks. It keeps nothing but a cache. It
// starts in its constructor and stops when destroyed.
class Worker {
 public:
  // `slots` is how many re-runs it runs at once.
  Worker(os::RealHost& real, const protocol::Settings& settings, unsigned slots);

  const os::Address& address() const { return address_; }

 private:
  bool is_cut_off() const;
  os::Task<> admit(protocol::Caller caller);
  os::Task<protocol::Query::Reply> answer(protocol::Caller caller, protocol::Query query);
  os::Task<> listen_for_caller(uint64_t query, Wait& wait);
  void note_waiting(uint64_t query);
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
  std::map<uint64_t, std::weak_ptr<int>> silences_;  // Of each query's caller, in seconds.
  Jobs jobs_;
  Prover prover_;
  os::Signal heard_;  // From a gateway.
  protocol::Server server_;
  os::Address address_;
  protocol::KnownGateways known_gateways_;
  os::Time last_heard_;  // From any gateway.
  std::optional<http::Site> site_;
  std::map<os::Address, os::Scope> enlisted_;
};

}  // namespace tickrec::worker
