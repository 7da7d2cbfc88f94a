#pragma once

#include <string>
#include <vector>

#include "gateway/changes/enroller.hpp"
#include "gateway/query/locator.hpp"

namespace tickrec::gateway {

// Puts marks in the bin, takes them out, and purges them (rule 28). Each request is safe to repeat.
class Releaser {
 public:
  Releaser(os::Host& host, Index& index, Locator& locator, Proposer& proposer, Enroller& enroller)
      : host_(host), index_(index), locator_(locator), proposer_(proposer), enroller_(enroller) {}

  os::Task<protocol::ReleaseMarks::Reply> release(Receipt receipt, protocol::ReleaseMarks request);
  os::Task<protocol::ReleaseMatching::Reply> release(Receipt receipt,
                                                     protocol::ReleaseMatching request);
  os::Task<protocol::RestoreMarks::Reply> restore(Receipt receipt, protocol::RestoreMarks request);

 private:
  using Names = google::protobuf::RepeatedPtrField<std::string>;

  // A release or a restore, of any number of marks.
  struct Order {
    ledger::Change change;  // Without marks or a maker, and with the version that was named.
    protocol::Caller caller;
    uint64_t nonce = 0;
    uint64_t seen = 0;
    std::vector<MarkRef> marks;
    std::set<MarkId> ruled_out;
    std::set<MarkId> unconfirmed;  // Those that it would take if no recorder were silent.
    std::set<uint32_t> chosen_states;
  };
  // The marks that the ledger left as they were.
  struct Left {
    std::set<MarkId> changed;
    std::set<MarkId> purged;
    std::set<MarkId> unconfirmed;  // Of the first order, if this is a repeat.
  };

  os::Task<std::vector<MarkRef>> find(const Names& names);
  template <typename Request>
  os::Task<Order> order_for(Receipt receipt, const Request& request);
  os::Task<Left> carry_out(Order order);
  os::Task<bool> count_all_copies();
  os::Task<protocol::ReleaseMarks::Reply> weigh(const Names& names);

  os::Host& host_;
  Index& index_;
  Locator& locator_;
  Proposer& proposer_;
  Enroller& enroller_;
};

}  // namespace tickrec::gateway
