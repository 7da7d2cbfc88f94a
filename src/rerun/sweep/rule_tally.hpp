#pragma once

#include "protocol/rules.pb.h"
#include "rerun/sweep/sweep.hpp"

namespace tickrec::rerun {

// Keeps a rule's progress: which steps are to be swept next, and which incidents are to be marked.
// It calls nobody. See journal/rules.md.
class RuleTally {
 public:
  using Progress = protocol::RuleProgress;
  // Past this, the oldest that are not live are forgotten.
  static constexpr int kMostSessions = 2000;
  // Then steps that no worker could play are given up.
  static constexpr unsigned kMostFailedRounds = 20;

  // The arguments of sweep().
  struct Plan {
    std::vector<protocol::SessionSummary> sessions;
    std::map<Bytes, CheckState> earlier;
    bool leaves_more = false;
  };

  // Both must outlive it.
  RuleTally(const protocol::Rule& rule, Progress& progress) : rule_(rule), progress_(progress) {}

  // look_at() needs all matching sessions that are live, or began since this.
  int64_t earliest_unix_ms() const;
  // `is_whole` if no recorder is silent.
  void look_at(std::map<Bytes, protocol::SessionSummary> listed, bool is_whole);
  // For a new rule.
  void pass_over(const protocol::SessionSummary& summary);

  // Those that have waited longest go first.
  Plan plan(size_t most_sessions) const;
  // Takes the result of the plan. A session that may yet be played in full is left as it was.
  void add(const std::vector<SweptRoom>& rooms);
  // Ends the first of `to_mark`. `mark` is empty if it has none.
  void end_marking(const Bytes& mark, bool is_own);

  static Progress::Counts steps_of(const Progress& progress);

 private:
  Progress::Session& follow(const format::SessionInfo& info);
  void count_unsettled(Progress::Session& session) const;
  void forget_old_sessions();
  std::vector<Progress::Finding> settle(Progress::Session& session, const SweptRoom& room);
  void note_uncovered(Progress::Finding steps);
  void note_incident(Progress::Finding incident);

  const protocol::Rule& rule_;
  Progress& progress_;
  std::map<Bytes, protocol::SessionSummary> listed_;
};

}  // namespace tickrec::rerun
