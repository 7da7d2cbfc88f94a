#pragma once

#include "os/scope.hpp"
#include "protocol/access.hpp"
#include "protocol/inventory.pb.h"
#include "recorder/store.hpp"

namespace tickrec::recorder {

// The revoked tokens that a recorder knows of. Gateways name them. A recorder must go on taking
// data when none answers, so it then asks its neighbours.
class Revocations {
 public:
  Revocations(os::Host& host, Store& store, protocol::Gatekeeper& gatekeeper);

  void hear_from_gateway(const protocol::Inventory::Reply& reply);
  // Acts on the revocations among facts that are being stored here.
  void hear(const protocol::Append& records);
  os::Task<protocol::ListRevocations::Reply> answer(protocol::ListRevocations request);

 private:
  void revoke(const std::string& token_id);
  os::Task<> ask_neighbours();

  os::Host& host_;
  Store& store_;
  protocol::Gatekeeper& gatekeeper_;
  os::Time gateway_due_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
