#include "game/loader/job_runner.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "base/container.hpp"
#include "base/error.hpp"
#include "base/text.hpp"
#include "game/loader/library.hpp"

namespace tickrec::game {
namespace {

using namespace ingame;

// Clearing this much of each stack is quicker than having its pages fault.
constexpr uint64_t kUsualStackBytes = 16 << 10;
// A gate passes on this much from above its caller's frame, in case that has arguments.
constexpr uint64_t kHeadroomBytes = 1024;

JobRunner* current = nullptr;

void* at(uint64_t address) { return reinterpret_cast<void*>(address); }

unsigned threads_in(std::string_view setting) {
  unsigned threads = 0;
  const auto [end, error] = std::from_chars(setting.begin(), setting.end(), threads);
  if (error != std::errc() || end != setting.end() || threads < 1 || threads > kJobLanes) {
    fail(Cause::kInvalid, "TICKREC_JOB_THREADS is '{}'; give a number from 1 to {}",
         printable(setting), kJobLanes);
  }
  return threads;
}

std::unique_ptr<JobScheduler> scheduler_called(std::string_view setting) {
  constexpr std::string_view kTimer = "time-";
  if (setting == "find-races") return make_race_finder();
  if (setting.starts_with(kTimer)) return make_job_timer(threads_in(setting.substr(kTimer.size())));
  return make_job_threads(threads_in(setting));
}

// What earlier calls left there differs between a live room and a restored one.
void wipe_stack(uint32_t lane) {
  const uint64_t top = lane_stack_top(lane);
  std::memset(at(top - kUsualStackBytes), 0, kUsualStackBytes);
  discard_pages(at(top - kLaneStackBytes), kLaneStackBytes - kUsualStackBytes);
}

}  // namespace

unsigned job_threads_of_room() {
  const char* const setting = std::getenv("TICKREC_JOB_THREADS");
  return setting != nullptr ? threads_in(setting)
                            : std::min(usable_processors(), kMostJobThreadsUnasked);
}

JobRunner::JobRunner() {
  const char* const setting = std::getenv("TICKREC_JOB_THREADS");
  is_chosen_ = setting != nullptr;
  scheduler_ = scheduler_called(is_chosen_ ? setting : "1");
  if (const char* const threads = std::getenv(kServersThreadsVariable))
    servers_threads_ = threads_in(threads);
  current = this;
}

JobRunner::~JobRunner() = default;

void JobRunner::use_threads() {
  if (!std::exchange(is_chosen_, true)) scheduler_ = make_job_threads(job_threads_of_room());
}

void JobRunner::begin_servers_loop(const CallersStack& stack) {
  if (!std::exchange(is_chosen_, true)) scheduler_ = make_job_threads(servers_threads_);
  scheduler_->note_callers_stack(stack);
}

int64_t JobRunner::schedule(JobRequest request, uint32_t lane, EnterLane* enter) {
  const int games_errno = errno;
  int64_t answer = 0;
  try {
    if (request == JobRequest::kRun) {
      current->run(lane, enter);
    } else if (request == JobRequest::kServersLoop) {
      current->begin_servers_loop(*reinterpret_cast<const CallersStack*>(enter));
    } else {
      current->scheduler_->wait_for_turn(lane);
    }
  } catch (const std::exception&) {
    answer = -ENOMEM;
  }
  errno = games_errno;
  return answer;
}

void JobRunner::run(uint32_t lanes, EnterLane* enter) {
  if (stacks_.empty()) map_stacks();
  if (!std::exchange(stacks_are_wiped_, true)) {
    for (uint32_t lane = 1; lane <= kJobLanes; ++lane) wipe_stack(lane);
  }
  enter_ = enter;
  scheduler_->run(
      lanes, [](uint32_t lane) { current->enter_(lane_stack_top(lane) - kHeadroomBytes, lane); });
}

// The lowest page of each faults, so that a job which overruns its stack does not write another's.
void JobRunner::map_stacks() {
  for (const uint64_t distance : {0, LANE_IMPORTS_DISTANCE}) {
    const uint64_t begin = lane_stack_top(0) - distance;
    stacks_.push_back(std::make_unique<FixedMapping>(begin, kJobLanes * kLaneStackBytes));
    for (uint32_t below = 0; below < kJobLanes; ++below)
      mprotect(at(begin + below * kLaneStackBytes), kPageBytes, PROT_NONE);
  }
}

}  // namespace tickrec::game
