#pragma once

#include "base/recent.hpp"
#include "protocol/worker.pb.h"
#include "rerun/trial/timeline.hpp"
#include "worker/jobs.hpp"

namespace tickrec::worker {

// Answers queries about marks: see docs/api.md. A window is played once, and kept as a timeline
// from which any step's state and picture come at once. Any thread.
class Views {
 public:
  // Returns JSON. Throws kInvalid for an unknown view or a bad parameter, and as a re-run does.
  std::string answer(const protocol::Query& query, const Bench& bench);

 private:
  struct Played {
    std::timed_mutex mutex;
    std::optional<rerun::Timeline> timeline;
  };
  static constexpr size_t kMostTimelines = 4;
  static constexpr size_t kMostBuilds = 4;

  // Takes the patched build from the query's body, or by the id that an earlier answer or an upload
  // gave it.
  std::string choose_build(const protocol::Query& query, const rerun::Cluster& cluster,
                           rerun::Trial& trial);

  Recent<Played> timelines_{kMostTimelines};
  // The web page opens with one of these, which must not push out another person's window.
  Recent<Played> single_steps_{kMostTimelines};
  Recent<const rerun::Patch> builds_{kMostBuilds};
};

}  // namespace tickrec::worker
