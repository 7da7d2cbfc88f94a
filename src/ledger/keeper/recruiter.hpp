#pragma once

#include "ledger/keeper/canvasser.hpp"

namespace tickrec::ledger {

// Works out, for a leader, who should be the keepers, and has the new ones fetch a copy before they
// are given seats. It lives for as long as its owner leads the same keepers.
class Recruiter {
 public:
  using Seats = std::vector<protocol::RecorderInfo>;

  // All of these must outlive it. `ready` is notified when there are better seats.
  // A keeper's silence counts from `watched_since`.
  Recruiter(os::Host& host, const Options& options, unsigned copies,
            const protocol::RecorderInfo& self, Replica& replica, const Canvasser& canvasser,
            os::Time watched_since, os::Signal& ready);

  // They differ from the keepers', and a quorum of them has just been heard to have the ledger.
  const std::optional<Seats>& better_seats() const { return better_seats_; }
  // Call it when a member's row has changed.
  void note_members_changed();

 private:
  os::Task<> keep_reviewing();
  os::Task<> review();
  void read_members();
  std::vector<Candidate> list_candidates() const;
  os::Task<> keep_those_that_answer(std::vector<Candidate>& candidates);
  os::Task<bool> recruit(protocol::RecorderInfo recorder);
  bool is_seated(const protocol::RecorderInfo& recorder) const;
  bool are_the_keepers(const Seats& seats) const;

  os::Host& host_;
  const Options& options_;
  const unsigned copies_;
  const protocol::RecorderInfo& self_;
  Replica& replica_;
  const Canvasser& canvasser_;
  os::Signal& ready_;
  const os::Time watched_since_;
  std::map<Bytes, os::Time> unfit_until_;  // Those that could not take a copy.
  std::vector<Candidate> members_;         // Those at work, as they were last read.
  bool have_members_changed_ = true;
  std::optional<Seats> better_seats_;
  bool is_review_due_ = false;
  os::Signal woken_;
  os::Scope tasks_;
};

}  // namespace tickrec::ledger
