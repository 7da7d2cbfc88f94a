#pragma once

#include "recorder/member/ledger_watch.hpp"

namespace tickrec::recorder {

// Asks the ledger to purge the oldest marks in this recorder's bin when new copies need their room.
// It destroys nothing itself (rule 28).
class BinPurger {
 public:
  // All of these must outlive it.
  BinPurger(os::Loop& loop, Store& store, ledger::Client& client, LedgerWatch& watch);
  ~BinPurger() { store_.purge_from_bin = nullptr; }

 private:
  os::Task<> await_purge(uint64_t bytes);
  os::Task<> run();
  os::Task<> purge(uint64_t bytes);

  os::Loop& loop_;
  Store& store_;
  ledger::Client& client_;
  LedgerWatch& watch_;
  // That all holds may take, if those that are waiting are to fit.
  std::optional<uint64_t> wanted_held_bytes_;
  uint64_t rounds_begun_ = 0;
  uint64_t rounds_ended_ = 0;
  bool has_failed_ = false;
  os::Signal wanted_;
  os::Signal ended_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
