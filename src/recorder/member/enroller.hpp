#pragma once

#include <map>

#include "recorder/member/member.hpp"

namespace tickrec::recorder {

// While no gateway is heard, tells the ledger of the marks that have been saved here (rule 25).
// So one that later loses all its copies is still listed, as lost.
class Enroller {
 public:
  // All of these must outlive it.
  Enroller(os::Loop& loop, Store& store, Member& member, std::function<bool()> hears_no_gateway);

  // By the word of the mark's maker. It is ignored unless `window` is here, and is that mark's.
  void note_saved(const MarkId& mark, const HoldId& window);

 private:
  os::Task<> run();
  os::Task<> enrol_some();
  ledger::MarkRow row_for(const Copy& copy, int64_t ledger_unix_ms) const;

  os::Loop& loop_;
  Store& store_;
  Member& member_;
  std::function<bool()> hears_no_gateway_;
  struct Waiting {
    os::Time since;
    Pager::Use use;
  };
  std::map<HoldId, Waiting> waiting_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
