#pragma once

#include "gateway/index/ledger_feed.hpp"

namespace tickrec::gateway {

// Saves the index every few seconds, together with its place in each recorder's inventories and in
// the ledger. So a gateway that restarts is like one that was paused since then. It empties an
// index that turns out to be damaged.
class Saver {
 public:
  Saver(os::Loop& loop, Index& index, LedgerFeed& feed)
      : loop_(loop), index_(index), feed_(feed), failed_(loop), tasks_(loop) {}

  // Takes up the saved index. Call it once the index has its watchers, before it hears anything.
  void start();

 private:
  os::Task<> keep_saving();
  os::Task<> keep_working_ahead();

  os::Loop& loop_;
  Index& index_;
  LedgerFeed& feed_;
  os::Signal failed_;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
