// tickrec_parallel_for(). See job_requests.hpp.
#include "tickrec/jobs.h"

#include <algorithm>
#include <exception>
#include <utility>

#include "game/runtime/console.hpp"
#include "game/runtime/escaping_throws.hpp"
#include "game/runtime/job_heaps.hpp"
#include "game/runtime/process.hpp"
#include "game/runtime/static_draws.hpp"
#include "game/runtime/thread_locals.hpp"

namespace tickrec::ingame {

extern "C" {
constinit std::array<Lane, 1 + kJobLanes> tickrec_lanes;
Import tickrec_scheduler{0, FEW_ARGUMENTS | PURE | NO_RDX | NO_XMM0 | NO_XMM1};
ScheduleJobs tickrec_ask_scheduler;  // In gates.S.
EnterLane tickrec_enter_lane;        // In enter.S.
int __real___cxa_guard_acquire(void* guard);
void __real___cxa_guard_release(void* guard);
}

namespace {

// The one that is running.
struct Loop {
  size_t count;
  uint32_t lanes;
  void (*job)(void* context, size_t begin, size_t end);
  void* context;
  // The step's floating-point modes, which its jobs have as they would in a plain loop.
  uint32_t mxcsr = 0;
  uint16_t x87_control = 0;
} loop;

// That of a function's static, which a job of the running loop has made. The compiler's own test of
// it would race with that job, and its two paths leave different stacks. So it says "made" only
// once the loop ends, and until then every job comes to __cxa_guard_acquire().
struct Guard {
  static constexpr uint32_t kMade = 1;  // As libstdc++ has it, which uses the next two bytes too.
  static constexpr uint32_t kMadeInLoop = 1 << 24;

  uint32_t state;
  uint32_t next;  // The one that was made before, as an offset in the world.
};
uint32_t last_guard = 0;

void publish_statics() {
  while (last_guard != 0) {
    auto& guard = *reinterpret_cast<Guard*>(kWorldAddress + last_guard);
    last_guard = std::exchange(guard, {Guard::kMade, 0}).next;
  }
}

bool has_failed() { return exchange().failure[0] != '\0'; }

// Elsewhere a plain loop does: within a job, in an OutsideWorld scope, while drawing, in a callback
// from libc, and in a game that owns its memory.
bool can_use_lanes() { return allocates_in_world() && is_on_game_stack() && !is_in_job(); }

}  // namespace

void meet_scheduler(uint64_t schedule_jobs) { tickrec_scheduler.function = schedule_jobs; }

void name_callers_stack(const CallersStack& stack) {
  if (tickrec_scheduler.function == 0) return;
  tickrec_ask_scheduler(JobRequest::kServersLoop, 1,
                        reinterpret_cast<EnterLane*>(reinterpret_cast<uint64_t>(&stack)));
}

extern "C" {

void tickrec_wait_for_turn() {
  lane().lacks_turn = false;
  tickrec_ask_scheduler(JobRequest::kTurn, lane_number(), nullptr);
  // The job that failed may have left anything locked or half done.
  if (has_failed()) tickrec_leave(&lane());
}

// Called by enter.S, on the lane's stack.
[[noreturn]] void tickrec_run_job() {
  const uint32_t number = lane_number();
  lane().lacks_turn = number > 1;
  forget_scopes();
  asm volatile("ldmxcsr %0; fldcw %1" ::"m"(loop.mxcsr), "m"(loop.x87_control) : "memory");
  try {
    TICKREC_NOTE_ESCAPING_THROWS();
    loop.job(loop.context, end_of_share(loop.count, loop.lanes, number - 1),
             end_of_share(loop.count, loop.lanes, number));
  } catch (const std::exception& exception) {
    fail_call("a job threw an exception: %s", exception.what());
  } catch (...) {
    fail_call("a job threw something that is not a std::exception");
  }
  leave_open_scopes();
  tickrec_leave(&lane());
}

void tickrec_parallel_for(size_t count, void (*job)(void*, size_t, size_t), void* context) {
  if (count == 0) return;
  if (!can_use_lanes()) return job(context, 0, count);
  if (tickrec_scheduler.function == 0) fail_call("its parallel loops need a newer tickrec");
  loop = {count, static_cast<uint32_t>(std::min<size_t>(count, kJobLanes)), job, context};
  asm volatile("stmxcsr %0; fnstcw %1" : "=m"(loop.mxcsr), "=m"(loop.x87_control));
  last_guard = 0;
  run_aside([](int) { note_standard_files_before_jobs(); });
  lend_job_heaps(loop.lanes);
  if (tickrec_ask_scheduler(JobRequest::kRun, loop.lanes, tickrec_enter_lane) < 0)
    fail_call("the machine has no memory for its jobs' stacks");
  if (has_failed()) abandon_call();
  take_back_job_heaps(loop.lanes);
  publish_statics();
  run_aside([](int) { note_standard_files_after_scope(); });
}

// So that a function's static is always made by the first job that needs it.
int __wrap___cxa_guard_acquire(Guard* guard) {
  take_turn();
  note_static(guard);
  return guard->state == Guard::kMadeInLoop ? 0 : __real___cxa_guard_acquire(guard);
}

void __wrap___cxa_guard_release(Guard* guard) {
  if (!is_in_job() || !is_in_world(guard)) return __real___cxa_guard_release(guard);
  const auto offset = static_cast<uint32_t>(reinterpret_cast<uint64_t>(guard) - kWorldAddress);
  *guard = {Guard::kMadeInLoop, std::exchange(last_guard, offset)};
}

}  // extern "C"
}  // namespace tickrec::ingame
