#pragma once

#include <optional>
#include <set>

#include "gateway/index/index.hpp"
#include "os/host.hpp"
#include "os/scope.hpp"

namespace tickrec::gateway {

// Has a recorder report now, and ends once the index has that report. Throws if it cannot be asked.
// Its report may never come, so give this a deadline.
os::Task<RecorderId> hear_from(os::Host& host, const Index& index, os::Address recorder);

// Brings the index up to date before a change rests on it, and says how far that succeeded. "Heard"
// here means since this object was made.
class FreshReports {
 public:
  FreshReports(os::Host& host, const Index& index)
      : host_(host), index_(index), started_(host.loop.now()), reports_(host.loop) {}

  // Asks its holders. If one is missing, others may have stood in for it, so all are asked.
  os::Task<> ask_about(MarkRef mark);
  os::Task<> ask_all();
  // Gives those that have been asked a little longer.
  os::Task<> wait_for_stragglers();

  // Throws kUnavailable if this gateway has been held up since, so that its claims on marks may end
  // before a change is stored.
  void require_recent() const;

  // Whatever was acknowledged is on `copies` machines, and fewer than that are unheard.
  bool is_complete() const;
  // The same, even if so many of those that have lately restarted have an old or empty disk.
  bool is_complete_despite(size_t old_disks) const;
  bool has_heard_all() const;
  // Nor are any copies left uncounted for a disk that fails, and may yet come back.
  bool counts_all_copies() const;
  bool has_most_that_are_up() const;
  bool has_heard(const RecorderId& id) const { return heard_.contains(id); }
  // How many machines are within reach, and how many are missed. Those not asked count as they
  // seem. Retired ones are left out, but for `also`.
  struct Sides {
    size_t here;
    size_t away;
  };
  Sides sides(std::optional<RecorderId> also = {}) const;
  // How many machines that have the mark were heard.
  size_t holders_heard(const Mark& mark) const;
  // Whether a recorder that has it is unheard, and has not been given up.
  bool has_unheard_holder(const Mark& mark) const;

 private:
  void ask(const Recorder& recorder);
  // False if the deadline came first, or nobody is left to wait for.
  os::Task<bool> take_one(os::Time deadline);
  bool is_missed(const Recorder& recorder) const;
  bool misses_fewer_than(size_t machines) const;

  os::Host& host_;
  const Index& index_;
  const os::Time started_;
  std::set<RecorderId> asked_;
  std::set<RecorderId> expected_;  // Those of them that seemed to be up, and have yet to answer.
  std::set<RecorderId> heard_;
  os::Group<RecorderId, RecorderId> reports_;
};

}  // namespace tickrec::gateway
