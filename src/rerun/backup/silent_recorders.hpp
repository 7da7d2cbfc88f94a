#pragma once

#include "rerun/source/cluster_recording.hpp"

namespace tickrec::rerun {

// The recorders that may come back with their disks: silent, and neither given up nor replaced at
// their addresses.
class SilentRecorders {
 public:
  explicit SilentRecorders(const Cluster& cluster);

  bool empty() const { return silent_.empty(); }
  // Whether a mark could have been saved on these alone (rule 8), unknown to gateways and ledger.
  bool could_hide_a_mark() const;

 private:
  std::vector<protocol::RecorderInfo> silent_;
  unsigned copies_ = 0;
  bool has_other_zone_ = false;  // They are all in one zone, and the cluster has another.
};

}  // namespace tickrec::rerun
