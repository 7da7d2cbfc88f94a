#pragma once

#include <map>
#include <vector>

#include "recorder/directory/directory.hpp"

namespace tickrec::recorder {

// What gateways do for a ledger's records, for when none is heard. It copies the tombstones that
// too few machines have, and hands marks' edits to any holders that have missed them.
class LedgerRepair {
 public:
  // `self` must outlive it.
  LedgerRepair(os::Host& host, Store& store, const protocol::RecorderInfo& self,
               Directory& directory, unsigned copies)
      : host_(host), store_(store), self_(self), directory_(directory), copies_(copies) {}

  // Call it regularly. It goes through the ledger once the recorders that answer have been the same
  // for `grace`, or have kept changing for twice that, and again only after they have changed, or
  // one has missed a call.
  os::Task<> attend(os::Duration grace);
  // Whether attend() has yet to do that.
  bool is_pending() const { return due_ != os::kNever; }
  // A gateway has taken over.
  void forget();

 private:
  using Recorders = std::vector<protocol::RecorderInfo>;
  // By their target, and by whether they are old.
  using Copies = std::map<std::pair<os::Address, bool>, protocol::Append>;

  os::Task<Recorders> call_roll(std::vector<os::Address> addresses);
  os::Task<> copy_tombstones(Archive::Found page, Recorders& others);
  Copies plan_copies(const Archive::Found& page, const std::vector<Archive::Found>& theirs,
                     const Recorders& others) const;
  os::Task<bool> hand_over_edits();

  os::Host& host_;
  Store& store_;
  const protocol::RecorderInfo& self_;
  Directory& directory_;
  const unsigned copies_;
  std::vector<Bytes> answering_ids_;
  os::Time first_change_;  // Since it last went through the ledger.
  os::Time due_ = os::kNever;
};

}  // namespace tickrec::recorder
