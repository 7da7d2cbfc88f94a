// tickrec_run_outside(). A job runs on a real thread, in a room and in a re-run alike, so a patch
// to it has its effect. A room logs which jobs are still running. A re-run waits for the others.
#include "game/server/threads/outside_jobs.hpp"

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "game/runtime/clocks.hpp"
#include "game/runtime/outside_failure.hpp"
#include "game/runtime/thread_slices.hpp"
#include "game/server/exit.hpp"
#include "game/server/threads/thread.hpp"
#include "tickrec/background.h"

namespace tickrec::ingame {

// Its input follows it, so that a restored world can start it again.
struct OutsideJob {
  tickrec_outside_job* function;
  uint64_t input_bytes;
  uint64_t result_bytes;
  uint32_t vector_modes;  // Its owner's, for floating point,
  uint16_t x87_modes;     // as these are.
  uint16_t slot;          // Of its outside memory.

  uint64_t bytes() const { return sizeof *this + input_bytes; }
};

extern "C" void tickrec_enter_outside_job(const void* input, size_t input_bytes, void* result,
                                          size_t result_bytes, tickrec_outside_job* function,
                                          void* stack_top);

namespace {

// A job's call of exit() or its kin, which its owner makes as the job arrives.
// A job as this process runs it. All that it points to is outside the world.
struct Run {
  uint32_t owner;  // The number of the thread that waits, or 0.
  OutsideJob* job;
  void* result;
  void* stack_top;
  pthread_t worker;
  bool has_worker;
  Exit exit;
  std::atomic<bool> is_done;
  std::atomic<bool> has_failed;

  bool has_ended() const { return is_done || has_failed; }
};
TICKREC_OUTSIDE std::array<Run, kMostThreads> runs{};

// For what runs aside.
TICKREC_OUTSIDE void* wanted_result = nullptr;
TICKREC_OUTSIDE Exit wanted_exit{};
// The owners of the jobs that do not arrive in this step, and then zeros.
TICKREC_OUTSIDE std::array<uint32_t, kMostThreads> late{};

// Memory and threads are the real ones while this lasts.
struct Outside {
  Outside() { ++lane().outside_depth; }
  Outside(const Outside&) = delete;
  ~Outside() {
    --lane().outside_depth;
    errno = games_errno;
  }
  int games_errno = errno;
};

// On the job's stack. `place` gets room in its heap for `bytes`, or null.
void allocate_for_job(const void* /*input*/, size_t bytes, void* place, size_t /*result_bytes*/) {
  *static_cast<void**>(place) = allocate_in_outside_job(bytes, Heap::kAlignment);
}

// The job sees only addresses of its own memory, unless that is too small.
void* move_to_job(const Run& run, void* bytes, size_t size) {
  constexpr size_t kUsedStackBytes = 16 << 10;
  void* moved = nullptr;
  tickrec_enter_outside_job(nullptr, size, static_cast<void*>(&moved), 0, allocate_for_job,
                            run.stack_top);
  wipe(static_cast<char*>(run.stack_top) - kUsedStackBytes, kUsedStackBytes);
  return moved != nullptr ? std::memcpy(moved, bytes, size) : bytes;
}

void* work(void* argument) {
  Run& run = *static_cast<Run*>(argument);
  const OutsideJob& job = *run.job;
  use_signal_stack_of(job.slot);
  const void* const input = move_to_job(run, run.job + 1, job.input_bytes);
  void* const result = move_to_job(run, run.result, job.result_bytes);
  __builtin_ia32_ldmxcsr(job.vector_modes);
  asm volatile("fldcw %0" : : "m"(job.x87_modes));
  tickrec_enter_outside_job(input, job.input_bytes, result, job.result_bytes, job.function,
                            run.stack_top);
  std::memmove(run.result, result, job.result_bytes);
  run.is_done = true;
  return nullptr;
}

void await(Run& run) {
  if (std::exchange(run.has_worker, false)) pthread_join(run.worker, nullptr);
}

void forget(Run& run) {
  await(run);
  if (std::exchange(run.stack_top, nullptr) != nullptr) unmap_outside_memory(run.job->slot);
  std::free(std::exchange(run.job, nullptr));
  std::free(std::exchange(run.result, nullptr));
  run.owner = 0;
}

// Their code is about to go.
[[gnu::destructor(102)]] void forget_all() {
  if (!is_in_call()) std::ranges::for_each(runs, forget);
}

// The world may have been replaced by another step's since it started.
bool is_wanted(const Run& run) {
  const Thread* const owner = thread_numbered(run.owner);
  const OutsideJob* const job = owner != nullptr ? owner->outside_job : nullptr;
  return job != nullptr && job->bytes() == run.job->bytes() &&
         std::memcmp(job, run.job, job->bytes()) == 0;
}

void forget_unwanted() {
  for (Run& run : runs) {
    if (run.owner != 0 && !is_wanted(run)) forget(run);
  }
}

// Starts it, unless this process has.
Run& run_of(const Thread& owner, bool is_last_try = false) {
  if (Run* const run = std::ranges::find(runs, owner.number, &Run::owner); run != runs.end())
    return *run;
  const OutsideJob& job = *owner.outside_job;
  Run& run = *std::ranges::find(runs, 0, &Run::owner);
  run.job = static_cast<OutsideJob*>(std::malloc(job.bytes()));
  run.result = std::calloc(1, std::max<uint64_t>(job.result_bytes, 1));
  run.is_done = run.has_failed = false;
  run.exit = {};
  if (run.job != nullptr && run.result != nullptr) {
    std::memcpy(run.job, &job, job.bytes());
    run.stack_top = map_outside_memory(job.slot);
    if (run.stack_top != nullptr && !is_last_try)
      failure_flag_around(reinterpret_cast<uint64_t>(run.stack_top)) = &run.has_failed;
    run.has_worker =
        run.stack_top != nullptr && pthread_create(&run.worker, nullptr, work, &run) == 0;
  }
  if (!run.has_worker) fail_call("the machine has no memory for an outside job, or no thread");
  run.owner = owner.number;
  return run;
}

void find_late_jobs(int) {
  const Outside outside;
  forget_unwanted();
  late = {};
  size_t count = 0;
  for (const Thread* thread = first_thread(); thread != nullptr; thread = thread->following()) {
    if (thread->outside_job != nullptr && !run_of(*thread).has_ended())
      late[count++] = thread->number;
  }
  if (!is_live_room()) {
    late = {};
    ask_loader(Request::kRecallState, kOutsideJobsSubject, 0, late.data(), sizeof late);
  } else if (count > 0) {
    ask_loader(Request::kLogState, kOutsideJobsSubject, 0, late.data(), count * sizeof late[0]);
  }
}

void start_job(int) {
  const Outside outside;
  forget_unwanted();
  run_of(this_thread());
}

void take_result(int) {
  const Outside outside;
  Run& first = run_of(this_thread());
  await(first);
  if (first.has_failed) forget(first);
  Run& run = run_of(this_thread(), /*is_last_try=*/true);
  await(run);
  std::memcpy(wanted_result, run.result, run.job->result_bytes);
  wanted_exit = run.exit;
  forget(run);
}

uint16_t free_slot() {
  std::array<bool, kMostThreads> is_taken{};
  for (const Thread* thread = first_thread(); thread != nullptr; thread = thread->following()) {
    if (thread->outside_job != nullptr) is_taken[thread->outside_job->slot] = true;
  }
  return std::ranges::find(is_taken, false) - is_taken.begin();
}

// Null until the first job, so that a server which has none links none of this.
void (*deliver)() = nullptr;

void wake_owners() {
  run_aside(find_late_jobs);
  for (const Thread* thread = first_thread(); thread != nullptr; thread = thread->following()) {
    if (thread->outside_job != nullptr && std::ranges::count(late, thread->number) == 0)
      wake_all(thread->outside_job);
  }
}

}  // namespace

void deliver_outside_results() {
  if (deliver != nullptr) deliver();
}

void exit_outside_job(void (*call)(int), int code) {
  const auto slot_of = [](uint64_t address) { return address / kOutsideSlotBytes; };
  for (Run& run : runs) {
    if (slot_of(reinterpret_cast<uint64_t>(run.stack_top)) != slot_of(stack_address())) continue;
    run.exit = {call, code};
    run.is_done = true;
  }
  for (;;) asm volatile("syscall" : : "a"(SYS_exit), "D"(0) : "rcx", "r11", "memory");
}

extern "C" {

void tickrec_work_in_background() {
  if (!is_in_thread() || std::exchange(this_thread().is_always_background, true)) return;
  yield();
}

void tickrec_run_outside(tickrec_outside_job* function, const void* input, size_t input_size,
                         void* result, size_t result_size) {
  constexpr const char* kCall = "tickrec_run_outside";
  if (!is_in_thread()) fail_call("it called %s where no thread can wait", kCall);
  if (std::max(input_size, result_size) >= kWorldLimitAddress - kWorldAddress)
    fail_call("it gave %s a size that no world could hold", kCall);
  auto* const job = static_cast<OutsideJob*>(
      allocate_in_world(sizeof(OutsideJob) + input_size, Heap::kAlignment));
  *job = {function, input_size, result_size, __builtin_ia32_stmxcsr() & MXCSR_MODES,
          0,        free_slot()};
  asm volatile("fnstcw %0" : "=m"(job->x87_modes));
  std::copy_n(static_cast<const char*>(input), input_size, reinterpret_cast<char*>(job + 1));
  this_thread().outside_job = job;
  deliver = wake_owners;
  run_aside(start_job);
  wait({.key = job, .call = kCall, .waker = Waker::kOutside, .is_for_lock = true});
  wanted_result = result;
  run_aside(take_result);
  release_in_world(std::exchange(this_thread().outside_job, nullptr));
  if (wanted_exit.call != nullptr) wanted_exit.call(wanted_exit.code);
}

}  // extern "C"
}  // namespace tickrec::ingame
