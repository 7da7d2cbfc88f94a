#pragma once

#include <vector>

#include "os/turnstile.hpp"
#include "protocol/inventory.pb.h"
#include "protocol/object_sender.hpp"
#include "recorder/cold/cold_desk.hpp"
#include "recorder/directory/directory.hpp"
#include "recorder/remaking/remaker.hpp"
#include "recorder/repair/start_copier.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// Carries out gateways' orders to copy and drop, and mends this recorder's own damaged copies.
// No order, however wrong or late, can take the last copies of a hold.
class Repairer {
 public:
  // `self` and `gateways` must outlive it.
  Repairer(os::Host& host, Store& store, const protocol::RecorderInfo& self,
           const std::vector<os::Address>& gateways, Directory& directory, Remaker& remaker,
           ColdDesk& cold, unsigned copies);

  os::Task<protocol::CopyHolds::Reply> copy_holds(protocol::CopyHolds order);
  os::Task<protocol::CopySession::Reply> copy_session(protocol::CopySession order);
  os::Task<protocol::DropSpares::Reply> drop_spares(protocol::DropSpares order);

  uint64_t copied_holds() const { return copied_holds_; }

 private:
  // Returns how many bytes the target lacked.
  os::Task<uint64_t> copy_hold(HoldId id, const protocol::CopyHolds& order);
  os::Task<uint64_t> copy_from_packs(HoldId id, const protocol::CopyHolds& order);
  protocol::Keep repair_of(format::Hold hold, const protocol::CopyHolds& order) const;
  // Throws unless it was.
  void note_copied(const format::Hold& hold, const os::Address& to,
                   const protocol::Keep::Reply& reply);
  os::Task<protocol::Keep::Reply> deliver_if_heavy(os::Address to, const protocol::Keep& request,
                                                   uint64_t& bytes);
  os::Task<> attach(std::vector<ObjectId> ids, protocol::Keep& request);
  uint64_t bytes_of(const std::vector<ObjectId>& ids) const;
  bool is_light(const std::vector<ObjectId>& ids) const;
  os::Task<protocol::ListPieces::Reply> list_for(os::Address to, SessionId id, StepRange steps);
  os::Task<> copy_history(protocol::CopySession order);
  os::Task<> mend_all();
  os::Task<std::vector<os::Address>> other_holders(MarkId mark);
  os::Task<> mend(HoldId id);

  os::Host& host_;
  Store& store_;
  const protocol::RecorderInfo& self_;
  const std::vector<os::Address>& gateways_;
  Directory& directory_;
  Remaker& remaker_;
  ColdDesk& cold_;
  unsigned copies_;
  protocol::ObjectSender object_sender_;
  os::Turnstile holds_turnstile_;
  os::Turnstile heavy_turnstile_;
  os::Turnstile sessions_turnstile_;
  StartCopier starts_;
  uint64_t copied_holds_ = 0;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
