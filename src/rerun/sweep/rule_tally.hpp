#pragma once

#include "protocol/rules.pb.h"
#include "rerun/sweep/closed_sessions.hpp"
#include "rerun/sweep/sweep.hpp"

namespace tickrec::rerun {

// Keeps a rule's progress: which steps are to be swept next, and which incidents are to be marked.
// It calls nobody. See journal/rules.md.
class RuleTally {
 public:
  using Progress = protocol::RuleProgress;
  // Past this many followed sessions, some that are not live are closed.
  static constexpr int kMostFollowed = 2000;
  // Then steps that no worker could play are given up.
  static constexpr unsigned kMostFailedRounds = 20;
  // The same for steps that one has refused. Its gateway may not have heard of them yet.
  static constexpr unsigned kMostRefusedRounds = 3;

  struct Listing {
    std::map<Bytes, protocol::SessionSummary> sessions;  // Those that match the rule.
    bool is_whole = true;                                // No recorder was silent.
    std::optional<int64_t> horizon_unix_ms;              // These two are as in Progress.
    uint64_t past_horizon = 0;
  };

  // The arguments of sweep().
  struct Plan {
    std::vector<protocol::SessionSummary> sessions;
    std::map<Bytes, CheckState> earlier;
    bool leaves_more = false;
  };

  // `rule` and `progress` must outlive it.
  RuleTally(Bytes id, const protocol::Rule& rule, Progress& progress)
      : id_(std::move(id)), rule_(rule), progress_(progress) {}

  // For a new rule. These steps are the only ones that it leaves out without a word.
  void pass_over(Listing listing);
  // Begins a round.
  void look_at(Listing listing);

  // Notes a look that began at `now`, when recorders had evicted what arrived up to
  // `evicted_until`. Both are calendars' times.
  void note_look(int64_t now_unix_ms, int64_t evicted_until_unix_ms, bool is_whole);

  // Those that have waited longest go first.
  Plan plan(size_t most_sessions) const;
  // Takes the result of the plan. A session that may yet be played in full is left as it was.
  void add(const std::vector<SweptRoom>& rooms);
  // Ends the first of `to_mark`. `mark` is empty if it has none.
  void end_marking(const Bytes& mark, bool is_own);

  static Progress::Counts steps_of(const Progress& progress);
  // The last few stretches that followed sessions lack.
  static std::vector<Progress::Finding> not_kept_of(const Progress& progress);

 private:
  void follow_new_sessions(ClosedSessions& closed);
  void count_unsettled(Progress::Session& session) const;
  void close_surplus_sessions(ClosedSessions& closed);
  void forget_unlisted_sessions(ClosedSessions& closed, bool is_whole) const;
  std::vector<Progress::Finding> settle(Progress::Session& session, const SweptRoom& room);
  void note_uncovered(Progress::Finding steps);
  void note_incident(Progress::Finding incident);

  const Bytes id_;
  const protocol::Rule& rule_;
  Progress& progress_;
  std::map<Bytes, protocol::SessionSummary> listed_;
};

}  // namespace tickrec::rerun
