#pragma once

#include <vector>

#include "os/host.hpp"
#include "protocol/gateway.pb.h"

// How soon a worker would finish a job. A wrong estimate costs time, and never a right answer.
namespace tickrec::schedule {

using protocol::WorkerLoad;

// The processor time of a job whose caller gives none: the reference room's usual window.
constexpr os::Duration kUsualWork = std::chrono::seconds(2);

// What other programs leave it, of the cores that its slots can use.
double cores_of(const WorkerLoad& worker);
unsigned whole_cores(double cores);  // At least one.
// Until a new job would have a core to itself.
os::Duration wait_for_a_core(const WorkerLoad& worker);
// Whether so many jobs wait for a core that it declines all offers.
bool has_a_line(const WorkerLoad& worker);
// Whether one more job would start at once, and take no core from another that is as urgent.
bool has_a_free_core(const WorkerLoad& worker);
// Of one core, if it started at once.
double share_of_a_new_job(const WorkerLoad& worker);
// From now, for a job of so much processor time.
os::Duration expected_finish(const WorkerLoad& worker, os::Duration work);
// That, and the time by which it would hold up the jobs that are running there.
os::Duration expected_cost(const WorkerLoad& worker, os::Duration work);
void add_job(WorkerLoad& worker, os::Duration work);

// One that has this many cores is about as quick as any of them.
double quick_among(const std::vector<WorkerLoad>& workers);

// Up to `most`, the quickest first. Half are drawn from the quickest and half from all, so that
// callers with the same old news do not all go to the same few.
std::vector<WorkerLoad> most_promising(std::vector<WorkerLoad> workers, size_t most,
                                       os::Random& random);
// The same, by their places in `finishes`, which are those of kUsualWork.
std::vector<size_t> most_promising_of(const std::vector<os::Duration>& finishes, size_t most,
                                      os::Random& random);

}  // namespace tickrec::schedule
