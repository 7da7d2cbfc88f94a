#include "rerun/backup/mark_jobs.hpp"

#include <mutex>

#include "rerun/source/cluster_threads.hpp"

namespace tickrec::rerun {

void MarkJobs::run(const std::vector<MarkId>& marks,
                   const std::function<void(const Cluster&, const MarkId&)>& job) {
  std::mutex finishing;
  size_t done = 0;
  on_cluster_threads(settings, at_once, marks.size(), [&](const Cluster& cluster, size_t place) {
    std::optional<std::string> problem;
    try {
      job(cluster, marks[place]);
    } catch (const Error& error) {
      if (error.cause() == Cause::kDenied || error.cause() == Cause::kDiskFull) throw;
      problem = error.what();
    }
    const std::lock_guard lock(finishing);
    if (problem) problems.emplace(marks[place], *problem);
    progress(++done, marks.size());
  });
}

}  // namespace tickrec::rerun
