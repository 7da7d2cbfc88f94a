#pragma once

#include <deque>

#include "ledger/keeper/lessor.hpp"
#include "ledger/keeper/recruiter.hpp"
#include "os/allowance.hpp"
#include "protocol/access.hpp"

namespace tickrec::ledger {

// Stands for leader whenever this keeper hears none, and while it leads, judges changes and has
// their entries chosen, one at a time: the proposer of Paxos. Changes that come meanwhile share
// the next entry.
class Leader {
 public:
  // All of these must outlive it.
  Leader(os::Host& host, const Options& options, unsigned copies,
         const protocol::RecorderInfo& self, Replica& replica, Voter& voter, Client& client);
  // Call it once the replica has been read from the disk.
  void start() { tasks_.spawn(keep_standing()); }
  void stop() { tasks_.cancel(); }

  // The reply has no `read` unless this keeper led, and a quorum agreed.
  os::Task<Submit::Reply> answer(protocol::Caller caller, Submit request);
  os::Task<RenewLease::Reply> answer(RenewLease request) {
    return lessor_.answer(std::move(request));
  }

 private:
  struct Pending {
    Submit request;
    std::string token_id;
    os::Time gives_up;
    Submit::Reply reply;
    bool is_done = false;
    Lessor::Marks recalled;  // While it is held back.
  };
  using Batch = std::vector<std::shared_ptr<Pending>>;

  os::Task<> keep_standing();
  os::Time time_to_stand() const;
  os::Task<> stand();
  os::Task<> keep_pace();
  os::Task<bool> settle(Batch& batch, Recruiter& recruiter);
  Entry make_entry(Batch& batch, const Recruiter& recruiter, bool ticks);
  Table judge_all(Batch& batch, Context context, bool ticks);
  void hold_back(Batch& batch, Context context, const Lessor::Marks& vouched_for);
  void take_up_held_back();
  bool may_grant() const;
  void seat_keepers(Head& head, const Table& table, const Batch& batch,
                    const Recruiter& recruiter) const;
  os::Task<bool> choose(const Entry& entry, std::vector<Bytes> given_up);
  os::Task<Canvasser::Result> canvass(Canvass::Kind kind, std::vector<Bytes> given_up,
                                      const Entry* entry = nullptr);
  bool is_in_step() const;
  std::string why_too_few(const Submit& request) const;
  Batch take_batch();
  void finish(const Batch& batch, bool is_confirmed);

  os::Host& host_;
  const Options& options_;
  const unsigned copies_;
  const protocol::RecorderInfo& self_;
  Replica& replica_;
  Voter& voter_;
  const Client& client_;
  Canvasser canvasser_;
  Ballot ballot_;
  Bytes led_from_;             // The hash of the head at which `ballot_` may propose.
  Bytes last_made_;            // The hash of the last entry that it made and saw chosen.
  uint64_t steady_since_ = 0;  // The first of the entries that it has made in a row.
  // It has led the keepers of this entry between these two times, with only short breaks.
  uint64_t led_keepers_since_ = 0;
  os::Time led_since_ = os::Time::min();
  os::Time last_led_ = os::Time::min();
  os::Time next_tick_;
  os::Time next_attempt_ = os::Time::min();
  std::string why_no_quorum_;
  std::deque<std::shared_ptr<Pending>> queue_;
  os::Allowance meetings_;  // Of requests in the queue, that are not yet a crowd.
  os::Time crowded_until_ = os::Time::min();
  os::Signal work_;
  os::Signal finished_;
  Batch held_back_;                   // Until their marks are recalled.
  Lessor::Marks recalled_for_entry_;  // That was made last.
  Lessor lessor_{host_, work_};
  bool has_chosen_ = false;  // An entry of its own, under `ballot_`.
  // The start of the last round, by both clocks, if leases may be counted from it.
  std::optional<std::pair<os::Time, int64_t>> granting_round_;
  os::Scope tasks_;
};

}  // namespace tickrec::ledger
