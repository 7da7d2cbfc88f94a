#pragma once

#include <map>
#include <set>
#include <vector>

#include "gateway/index/index.hpp"
#include "os/host.hpp"
#include "os/scope.hpp"

namespace tickrec::gateway {

// The other gateways. They tell each other which gateways and recorders exist, and which tokens are
// revoked. So a new machine needs the address of only one, and a gateway that is cut off from a
// recorder knows it.
class Peers {
 public:
  Peers(os::Host& host, Index& index, os::Address self, const std::vector<os::Address>& configured);

  protocol::Roster::Reply answer(const protocol::Roster& request, bool caught_up);
  // Those that had caught up when they last answered. Their revocations are in the index.
  std::vector<os::Address> caught_up() const { return {caught_up_.begin(), caught_up_.end()}; }

  // Those that do not say, within a short time, that they know of it.
  os::Task<std::set<os::Address>> unaware_of_revocation(std::string token_id);

  // The gateways that are up, this one first.
  std::vector<os::Address> up() const;
  template <typename Reply>
  void name_gateways(Reply& reply) const {
    for (os::Address& address : up()) reply.add_gateways(std::move(address));
  }

  // Tells this process from every other gateway.
  uint64_t boot() const { return boot_; }

 private:
  void learn(const protocol::Roster::Reply& reply);
  bool is_recent(os::Time heard) const;
  void meet(const os::Address& peer, bool configured);
  os::Task<> keep_in_touch(os::Address peer, bool configured);

  os::Host& host_;
  Index& index_;
  os::Address self_;
  uint64_t boot_;
  std::set<os::Address> called_;
  std::set<os::Address> caught_up_;
  std::map<os::Address, os::Time> heard_;  // By the address that each gives as its own.
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
