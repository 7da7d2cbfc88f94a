#pragma once

#include "recorder/disk/identity.hpp"
#include "recorder/member/standing.pb.h"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// Whether this recorder counts, by its own disk. So a drain and a fence outlast a restart, and need
// no other machine.
class Standing {
 public:
  // Call it once the folder has been read, and before anything uses `self`, whose id it sets. All
  // of these must outlive it.
  Standing(os::Host& host, Store& store, Identity& identity, protocol::RecorderInfo& self);

  // Rule 30: the folder has woken at another address. It then goes by another id, so that nobody
  // takes it for the original.
  bool is_fenced() const { return stored_.home() != self_.address(); }
  std::string why_fenced() const;
  // With the folder's own id.
  protocol::RecorderInfo unfenced_self() const;
  bool is_draining() const;
  // As in protocol::Usage.
  std::optional<uint64_t> admitted_to() const;

  const StoredStanding& stored() const { return stored_; }
  // It is written at once, and synced soon.
  void change(const std::function<void(StoredStanding&)>& edit);
  // Makes the folder a new recorder's, at this address. Its marks stay.
  void become_new();
  os::Task<> sync();

 private:
  os::Host& host_;
  Store& store_;
  Identity& identity_;
  protocol::RecorderInfo& self_;
  StoredStanding stored_;
  bool has_old_drain_ = false;
};

}  // namespace tickrec::recorder
