#pragma once

#include "ledger/keeper/storage.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// A keeper's files count in its recorder's budget. They push out unmarked history, and may go on
// into the reserve that is kept for releases.
class LedgerSpace final : public ledger::Space {
 public:
  explicit LedgerSpace(Store& store) : store_(store) {}

  // Only a release can help a folder that is over its budget.
  void require(uint64_t bytes) override {
    const Volume& volume = store_.volume;
    if (volume.used_bytes() <= volume.budget_bytes() &&
        volume.used_bytes() + bytes > budget().for_ledger())
      fail(Cause::kDiskFull, "no room for the ledger: {}", volume.why_full());
  }
  void take(uint64_t bytes) override {
    store_.volume.count_other_file(bytes);
    store_.keeper_bytes += bytes;
  }
  void give_back(uint64_t bytes) override {
    store_.volume.uncount_other_file(bytes);
    store_.keeper_bytes -= bytes;
  }

  uint64_t file_bytes() const override {
    return std::clamp(store_.volume.capacity().bytes() / 1024, 8 * limits::kKiB, limits::kMiB);
  }
  // Its files may be nearly twice as large, and must leave history half of what marks do.
  uint64_t room_bytes() const override {
    const uint64_t beside_marks = budget().repair_share() - store_.share_bytes();
    return std::max(budget().for_edits() / 2, beside_marks / 4);
  }

 private:
  Budget budget() const { return Budget(store_.volume.budget_bytes()); }

  Store& store_;
};

}  // namespace tickrec::recorder
