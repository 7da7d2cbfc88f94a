#pragma once

#include <map>

#include "gateway/index/calendars.hpp"
#include "gateway/index/readiness.hpp"
#include "gateway/repair/tombstone_scan.hpp"
#include "os/scope.hpp"
#include "os/turnstile.hpp"

namespace tickrec::gateway {

// Asks the recorders' disks about tombstones that the index has forgotten, or never heard of: for
// the marks that it doubts, and for people.
class OldReleases {
 public:
  OldReleases(os::Host& host, Index& index, const Readiness& readiness);

  // Takes `caught_up` from a reply while that may be untrue, and sets `in_touch`.
  void qualify(protocol::Inventory::Reply& reply) const;

  // As search_serialised(), but a list of released marks goes on to the old ones, in order of id.
  os::Task<Bytes> search(protocol::SearchMarks request, AgreedTime now);

 private:
  os::Task<> settle_doubts();
  bool must_answer(const Recorder& recorder) const;
  os::Task<> ask_all();
  os::Task<> ask(RecorderId id, uint64_t until);
  uint64_t answered_by(const RecorderId& id) const;
  uint64_t answered_by_enough() const;
  size_t most_unheard() const;

  os::Task<> add_page(MarkId first, MarkId last, size_t limit, protocol::SearchMarks::Reply& reply);

  os::Host& host_;
  Index& index_;
  const Readiness& readiness_;
  std::map<RecorderId, uint64_t> answered_;  // Positions in the index's doubts.
  uint64_t asked_ = 0;                       // Of all recorders that are up.
  os::Turnstile scans_;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
