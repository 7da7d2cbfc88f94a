#pragma once

#include "os/scope.hpp"
#include "protocol/access.hpp"
#include "protocol/inventory.pb.h"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// The revoked tokens that a recorder knows of, and the time by which tokens expire. Both come from
// the ledger, by a keeper or a gateway. A recorder must go on taking data when it hears neither, so
// it then asks other recorders, as it does when it starts.
class Revocations {
 public:
  using Others = std::function<std::vector<os::Address>()>;

  // `others` gives a few recorders, and must not need a gateway to have named them.
  Revocations(os::Host& host, Store& store, protocol::Gatekeeper& gatekeeper,
              const protocol::RecorderInfo& self, Others others);

  // After a start, waits a little for what the others know, since the disk may be new or old.
  os::Task<> catch_up();

  void hear_from_gateway(const protocol::Inventory::Reply& reply);
  void hear_from_ledger(int64_t unix_ms);
  void revoke(const std::string& token_id);
  // A gateway or another machine's recorder has answered since the start.
  bool has_heard_another() const { return has_heard_another_; }
  os::Task<protocol::ListRevocations::Reply> answer(protocol::ListRevocations request);

 private:
  os::Task<> keep_asking();
  os::Task<> ask_others();

  os::Host& host_;
  Store& store_;
  protocol::Gatekeeper& gatekeeper_;
  const protocol::RecorderInfo& self_;
  Others others_;
  bool has_heard_another_ = false;
  os::Time news_due_;
  os::Time catching_up_until_;
  os::Signal caught_up_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
