#pragma once

#include <map>

#include "rerun/source/cluster_recording.hpp"

namespace tickrec::rerun {

// Does one job for each of many marks, several at once. One that fails stops no other.
struct MarkJobs {
  const protocol::Settings& settings;
  unsigned at_once = 1;
  std::function<void(size_t done, size_t all)> progress;  // From one thread at a time.
  std::map<MarkId, std::string> problems;                 // The first error of each mark.

  // Throws an error that every mark would meet, such as a full disk or a bad token.
  void run(const std::vector<MarkId>& marks,
           const std::function<void(const Cluster&, const MarkId&)>& job);
};

}  // namespace tickrec::rerun
