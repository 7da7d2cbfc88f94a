#pragma once

#include <cstddef>
#include <optional>
#include <vector>

// Who should play which of the segments that are left, so that the last ends soonest. It is worked
// out afresh at each piece of news. Times are in seconds. A wrong one never costs a right answer.
namespace tickrec::schedule {

// A segment, in processor time.
struct Leg {
  double work = 0;
  double opening = 0;
  double preparing = 0;
  bool can_start = false;
  bool is_finished = false;
  bool may_hedge = false;  // A play may begin here to race one that is running.
};

// A play that has been dealt out.
struct Runner {
  size_t next = 0;        // The leg that it has to finish next.
  size_t limit = 0;       // It can play none from this one on.
  double lead = 0;        // Until it goes on with its steps.
  double opening = 0;     // The processor time that it needs within that.
  double hold_up = 0;     // A guessed wait for its holders within that, which may end at any time.
  double done = 0;        // Of the next leg's work.
  double speed = 1;       // How much work it does in a second.
  bool has_begun = true;  // If not, giving its legs to another repeats nothing.
};

// Where a new play could go.
struct Core {
  double speed = 1;
  double wait = 0;  // Until it is free.
};

struct Situation {
  std::vector<Leg> legs;
  std::vector<Runner> runners;
  std::vector<Core> cores;  // The best first.
  double held_up = 0;       // A new play waits so long for others while it opens.
  double cpu_left = 0;      // No play is added if all would then need more.

  // The latest leg, up to this one, at which a play can start.
  size_t start_for(size_t leg) const;
  // A play that is further back would repeat finished legs on its way, which a new one would skip.
  size_t earliest_for(size_t leg) const;
  bool can_reach(const Runner& runner, size_t leg) const;
  // An unfinished leg that no runner can reach.
  std::optional<size_t> first_uncovered() const;
};

struct Plan {
  struct NewPlay {
    size_t first = 0;
    size_t end = 0;
    bool is_a_hedge = false;
  };
  // For each unfinished leg: a runner's place, or their number plus a new play's.
  std::vector<size_t> players;
  std::vector<double> finishes;    // Of those legs.
  std::vector<NewPlay> new_plays;  // One for each of the first cores.
  double finish = 0;
  double cpu = 0;
};

// It adds plays only if they gain more than they cost. Some runner must reach each unfinished leg.
Plan plan_for(const Situation& situation);

}  // namespace tickrec::schedule
