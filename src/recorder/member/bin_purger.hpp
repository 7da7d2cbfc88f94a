#pragma once

#include <deque>

#include "recorder/member/ledger_watch.hpp"
#include "recorder/store/awaited_rounds.hpp"

namespace tickrec::recorder {

// Asks the ledger to purge the oldest marks in this recorder's bin when new marks need their room.
// However full the bin is, it asks for nothing without a new hold, and then for about that hold's
// size, or what it lacks to be stored at all. It destroys nothing itself (rule 28).
class BinPurger {
 public:
  // All of these must outlive it.
  BinPurger(os::Loop& loop, Store& store, ledger::Client& client, LedgerWatch& watch);
  ~BinPurger() {
    store_.purge_from_bin = nullptr;
    store_.on_new_hold = nullptr;
  }

 private:
  // Its press may yet be refused for want of other holders, and it then earns nothing.
  struct YoungHold {
    HoldId id;
    uint64_t bytes;
    os::Time held;
  };

  os::Task<bool> await_purge(uint64_t bytes);
  os::Task<> run();
  void note_freed();
  void note_new_hold(const HoldId& id, uint64_t bytes);
  void settle_young_holds();
  uint64_t bytes_over(uint64_t level_bytes) const;
  std::vector<MarkId> choose_marks(std::optional<uint64_t> wanted_held_bytes);
  os::Task<> purge(std::vector<MarkId> marks);

  os::Loop& loop_;
  Store& store_;
  ledger::Client& client_;
  LedgerWatch& watch_;
  int64_t earned_bytes_ = 0;  // What new holds have added beside a full bin, less what has left it.
  int64_t binned_bytes_ = 0;  // When that was last worked out.
  std::deque<YoungHold> young_holds_;  // They count in `earned_bytes_`, but cannot be spent yet.
  bool has_new_hold_ = false;
  bool has_failed_ = false;
  AwaitedRounds rounds_;  // The level is what all holds may take.
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
