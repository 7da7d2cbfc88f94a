#pragma once

#include <string>
#include <vector>

#include "gateway/changes/mark_locks.hpp"
#include "gateway/query/locator.hpp"

namespace tickrec::gateway {

// Ends marks for good. A release is safe to repeat. `by` is the name on the caller's token.
class Releaser {
 public:
  Releaser(os::Host& host, Index& index, Locator& locator, MarkLocks& locks)
      : host_(host), index_(index), locator_(locator), locks_(locks) {}

  os::Task<protocol::ReleaseMarks::Reply> release(std::string by, protocol::ReleaseMarks request);
  os::Task<protocol::ReleaseMatching::Reply> release(std::string by,
                                                     protocol::ReleaseMatching request);

 private:
  using Names = google::protobuf::RepeatedPtrField<std::string>;

  os::Task<std::vector<MarkRef>> find(const Names& names);
  os::Task<> release_if_matching(std::string by, std::vector<MarkRef> marks,
                                 const protocol::MarkFilter& filter,
                                 protocol::ReleaseMatching::Reply& reply);
  os::Task<> store_tombstones(std::string by, std::vector<MarkRef> marks,
                              os::Time until = os::kNever);
  os::Task<> weigh(const std::vector<MarkRef>& marks, protocol::ReleaseMarks::Reply& reply);

  os::Host& host_;
  Index& index_;
  Locator& locator_;
  MarkLocks& locks_;
};

}  // namespace tickrec::gateway
