#pragma once

#include <set>

#include "gateway/changes/proposer.hpp"

namespace tickrec::gateway {

// Tells the ledger of windows that have been saved, and of holds that were withdrawn, in batches.
// F8 never waits for that (rule 24). Every gateway does it, and repeats cost the ledger no entry.
class Enroller {
 public:
  Enroller(os::Host& host, Index& index, Proposer& proposer);

  void review(const Mark& mark);
  void review_group(const Mark& likeness);
  // Gives each mark its row, even if it is not saved yet, so that every gateway follows its fate.
  os::Task<> introduce(std::vector<MarkRef> marks);
  os::Task<> note_saved(protocol::NoteSaved request);
  // Call it between making an answer and giving it. The answer stays confirmed only once the ledger
  // has the widenings that it may show, so that no gateway shows less afterwards (rule 31).
  os::Task<protocol::AsOf> confirm_widenings(protocol::AsOf as_of);

 private:
  os::Task<> keep_enrolling();
  os::Task<> enrol(std::vector<MarkId> marks);

  os::Host& host_;
  Index& index_;
  Proposer& proposer_;
  std::set<MarkId> waiting_;
  std::set<MarkId> widened_;  // Those of them whose news has a widening.
  Backlog backlog_;           // The rest, if they are many.
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
