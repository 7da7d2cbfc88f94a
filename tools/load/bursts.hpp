#pragma once

#include "load/judge.hpp"

namespace tickrec::load {

// The `event.count` oldest of `held` for a re-run burst, or the newest for a release burst, in the
// order in which they are hit.
std::vector<HeldMark> marks_hit_by(const Event& event, std::vector<HeldMark> held);

// Bursts of releases and re-runs. Their marks are in any judge's ledger, so one driver chooses
// among all, and tells each mark's judge when its turn has come.
class Bursts {
 public:
  Bursts(Run& run, Peers& peers, Judge& judge);

  // Does nothing, but on the driver that chooses.
  os::Task<> make(size_t event_index);

 private:
  os::Task<Json> name_candidates(Json entry);
  os::Task<Json> hit(Json entry);

  Run& run_;
  Peers& peers_;
  Judge& judge_;
};

}  // namespace tickrec::load
