#include "schedule/expected_finish.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace tickrec::schedule {
namespace {

using namespace std::chrono_literals;

// What a worker's priority gets it on a machine that has no time to spare.
constexpr double kLeastCores = 0.05;
// For each core, with the one that runs. An offer behind so many would come too late.
constexpr unsigned kJobsInALine = 4;
// Workers whose usual jobs would end this close together count as equally quick.
constexpr os::Duration kAlike = kUsualWork / 4;

}  // namespace

double cores_of(const WorkerLoad& worker) {
  const double slots = std::max(worker.slots(), 1U);
  if (!worker.has_spare_cores()) return slots;
  return worker.spare_cores() > kLeastCores ? std::min<double>(worker.spare_cores(), slots)
                                            : kLeastCores;
}

unsigned whole_cores(double cores) { return std::max(std::lround(cores), 1L); }

bool has_a_free_core(const WorkerLoad& worker) {
  return worker.jobs_ahead() < whole_cores(cores_of(worker));
}

bool has_a_line(const WorkerLoad& worker) {
  return worker.jobs_ahead() >= kJobsInALine * whole_cores(cores_of(worker));
}

os::Duration wait_for_a_core(const WorkerLoad& worker) {
  if (has_a_free_core(worker)) return {};
  const std::chrono::milliseconds ahead(std::min<uint64_t>(worker.work_ahead_ms(), UINT32_MAX));
  // The first of its cores to come free does so before all that work is done.
  const unsigned cores = whole_cores(cores_of(worker));
  const double part = (worker.jobs_ahead() - cores + 1.0) / worker.jobs_ahead();
  return std::chrono::duration_cast<os::Duration>(ahead * part / cores_of(worker));
}

double share_of_a_new_job(const WorkerLoad& worker) {
  return std::min(cores_of(worker) / (worker.jobs_ahead() + 1.0), 1.0);
}

os::Duration expected_finish(const WorkerLoad& worker, os::Duration work) {
  os::Duration ahead =
      std::chrono::milliseconds(std::min<uint64_t>(worker.work_ahead_ms(), UINT32_MAX));
  // It would start at once, and share the cores only for as long as it runs.
  if (worker.jobs_ahead() < worker.slots())
    ahead = std::min<os::Duration>(ahead / std::max(worker.jobs_ahead(), 1U), work) *
            worker.jobs_ahead();
  const auto shared = std::chrono::duration_cast<os::Duration>((ahead + work) / cores_of(worker));
  return std::max(work, shared);
}

os::Duration expected_cost(const WorkerLoad& worker, os::Duration work) {
  const os::Duration finish = expected_finish(worker, work);
  if (worker.jobs_ahead() >= worker.slots()) return finish;
  // Jobs that share cores slow each other alike.
  const auto alone =
      std::chrono::duration_cast<os::Duration>(work / std::min(cores_of(worker), 1.0));
  return finish + (finish - alone);
}

void add_job(WorkerLoad& worker, os::Duration work) {
  worker.set_jobs_ahead(worker.jobs_ahead() + 1);
  worker.set_work_ahead_ms(worker.work_ahead_ms() + work / 1ms);
}

double quick_among(const std::vector<WorkerLoad>& workers) {
  constexpr double kAlmost = 0.8;
  double most = 0;
  for (const WorkerLoad& worker : workers) most = std::max(most, cores_of(worker));
  return kAlmost * std::min(most, 1.0);
}

std::vector<WorkerLoad> most_promising(std::vector<WorkerLoad> workers, size_t most,
                                       os::Random& random) {
  std::vector<os::Duration> finishes;
  finishes.reserve(workers.size());
  for (const WorkerLoad& worker : workers) finishes.push_back(expected_finish(worker, kUsualWork));
  std::vector<WorkerLoad> chosen;
  for (const size_t place : most_promising_of(finishes, most, random))
    chosen.push_back(std::move(workers[place]));
  return chosen;
}

std::vector<size_t> most_promising_of(const std::vector<os::Duration>& finishes, size_t most,
                                      os::Random& random) {
  std::vector<size_t> places(finishes.size());
  std::iota(places.begin(), places.end(), 0);
  std::ranges::shuffle(places, random);
  std::ranges::stable_sort(places, {}, [&](size_t place) { return finishes[place] / kAlike; });
  if (places.size() <= most) return places;
  std::shuffle(places.begin() + static_cast<ptrdiff_t>((most + 1) / 2), places.end(), random);
  places.resize(most);
  return places;
}

}  // namespace tickrec::schedule
