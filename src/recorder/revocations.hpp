#pragma once

#include "os/scope.hpp"
#include "protocol/access.hpp"
#include "protocol/inventory.pb.h"
#include "recorder/own_drain.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// The revoked tokens that a recorder knows of. Gateways name them. A recorder must go on taking
// data when none answers, so it then asks other recorders, as it does when it starts.
// The time by which tokens expire comes the same way, and so does a drain that began while it was
// off.
class Revocations {
 public:
  using Others = std::function<std::vector<os::Address>()>;

  // `others` gives a few recorders, and must not need a gateway to have named them.
  Revocations(os::Host& host, Store& store, protocol::Gatekeeper& gatekeeper,
              const protocol::RecorderInfo& self, OwnDrain& drain, Others others);

  // After a start, waits a little for what the others know, since the disk may be new or old.
  os::Task<> catch_up();

  void hear_from_gateway(const protocol::Inventory::Reply& reply);
  // Acts on the revocations among facts that are being stored here.
  void hear(const protocol::Append& records);
  os::Task<protocol::ListRevocations::Reply> answer(protocol::ListRevocations request);

 private:
  void revoke(const std::string& token_id);
  os::Task<> keep_asking();
  os::Task<> ask_others();
  os::Task<> take_drain(format::Fact fact);

  os::Host& host_;
  Store& store_;
  protocol::Gatekeeper& gatekeeper_;
  const protocol::RecorderInfo& self_;
  OwnDrain& drain_;
  Others others_;
  os::Time gateway_due_;
  os::Time catching_up_until_;
  os::Signal caught_up_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
