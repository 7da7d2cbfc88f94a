#pragma once

#include "protocol/settings.hpp"
#include "rerun/source/cluster_recording.hpp"

namespace tickrec::rerun {

// Calls `job` with each number below `count`, on up to `threads` threads that each reach the
// cluster by themselves. Once a job throws, no more begin, and that is thrown when all have ended.
void on_cluster_threads(const protocol::Settings& settings, size_t threads, size_t count,
                        const std::function<void(const Cluster&, size_t)>& job);

}  // namespace tickrec::rerun
