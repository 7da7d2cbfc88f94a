#pragma once

#include "rerun/backup/backup_folder.hpp"
#include "rerun/backup/layout.hpp"
#include "rerun/backup/mark_jobs.hpp"

namespace tickrec::rerun {

// A mark that has a problem is in none of them.
struct RestoreCounts {
  uint64_t restored = 0;
  uint64_t present = 0;   // The cluster had all of it.
  uint64_t released = 0;  // By this cluster, and so left alone.
  // Widenings that no recorder has, and that the backup lacks. Their marks now do without them.
  std::multimap<MarkId, StepRange> lost_windows;
};

// Gives the cluster what it lacks of these marks, under their own ids. It undoes no person's
// change, so it can be run again after it was cut short.
RestoreCounts restore(const std::vector<MarkId>& marks, BackupFolder& folder, const Layout& layout,
                      MarkJobs& jobs);

}  // namespace tickrec::rerun
