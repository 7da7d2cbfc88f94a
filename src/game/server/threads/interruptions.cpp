#include "game/server/threads/interruptions.hpp"

#include <span>
#include <utility>

#include "game/runtime/thread_slices.hpp"
#include "game/server/settings.hpp"

// For switches.S, which counts only the calls on this stack.
extern "C" {
TICKREC_OUTSIDE uint64_t tickrec_counted_stack = 0;
TICKREC_OUTSIDE uint64_t tickrec_counted_stack_bytes = 0;
TICKREC_OUTSIDE int64_t tickrec_calls_left = 0;
bool tickrec_has_wide_vectors();
}

namespace tickrec::ingame {
namespace {

// Asking costs about as much as 30 small calls.
constexpr int64_t kSliceCalls = 2048;

// No step has more slices of one thread, or of the background, whatever the log says. So a thread
// that never waits cannot hold up step 0, or a play that has left the recording.
uint32_t most_slices() {
  constexpr uint32_t kInSetUp = 1 << 15, kInSecond = 1 << 17;
  return exchange().step == 0 ? kInSetUp : kInSecond / steps_per_second;
}

struct Counts {
  uint32_t background_slices = 0;
  uint32_t foreground_runs = 0;
  int64_t calls_left_at_spin = 0;
  uint32_t spins = 0;  // In this run.
  int real_locks = 0;  // That the running thread has taken in this run.
  bool is_background_over = false;
};
TICKREC_OUTSIDE Counts counts;

bool must_stop(uint64_t counter, uint32_t count, ThreadSlice slice) {
  if (count >= most_slices() && slice.can_stop) return true;
  return exchange().step != 0 &&
         ask_loader(Request::kSlice, kSlicesSubject, counter | count, &slice, sizeof slice) > 0;
}

bool may_go_on(Thread& thread, ThreadSlice slice) {
  if (thread.is_background()) {
    counts.is_background_over = counts.is_background_over ||
                                must_stop(kBackgroundSlices, ++counts.background_slices, slice);
    return !counts.is_background_over || !slice.can_stop;
  }
  if (slice.is_first_of_run) return !must_stop(kForegroundRuns, ++counts.foreground_runs, slice);
  return thread.ends_steps || !must_stop(uint64_t{thread.number} << 32, ++thread.slices, slice);
}

// An interrupted thread keeps only the low 16 bytes of each vector register. `state` is as xsave
// wrote it.
bool are_wide(const uint64_t* state) {
  uint64_t bits = 0;
  for (const uint64_t word : std::span(state + 576 / 8, state + VECTOR_BYTES / 8)) bits |= word;
  return bits != 0;
}

}  // namespace

void begin_interruptions() { counts = {.is_background_over = exchange().step == 0}; }

void end_interruptions() {
  for (Thread* thread = first_thread(); thread != nullptr; thread = thread->following()) {
    if (thread->slices != 0) thread->slices = 0;
  }
}

bool may_run(Thread& thread, bool time_has_passed) {
  tickrec_counted_stack = thread.stack.bottom;
  tickrec_counted_stack_bytes = thread.stack.top - thread.stack.bottom;
  tickrec_calls_left = kSliceCalls;
  counts.real_locks = 0;
  counts.spins = 0;
  return may_go_on(thread,
                   {.is_first_of_run = true, .can_stop = true, .time_has_passed = time_has_passed});
}

int note_real_lock(int error, int more) {
  if (error == 0 && is_on_thread_stack(stack_address())) counts.real_locks += more;
  return error;
}

extern "C" {

// It runs on the imports' stack.
bool tickrec_end_slice(const uint64_t* vector_state) {
  tickrec_calls_left = kSliceCalls;
  const bool can_stop = counts.real_locks <= 0 && !are_wide(vector_state);
  return may_go_on(this_thread(), {.is_first_of_run = false, .can_stop = can_stop});
}

bool tickrec_are_vectors_wide(const uint64_t* vector_state) { return are_wide(vector_state); }

// A loop that was mistaken for one ends after a round or two. So only rounds that follow each other
// with no call between them count.
void tickrec_note_spin() {
  constexpr uint32_t kMostRounds = 64;
  if (!is_in_thread()) return;
  if (std::exchange(counts.calls_left_at_spin, tickrec_calls_left) != tickrec_calls_left)
    counts.spins = 0;
  if (++counts.spins < kMostRounds || counts.real_locks > 0) return;
  if (tickrec_has_wide_vectors())
    fail_call(
        "a thread spins while it has AVX values in registers. Call sched_yield() in that loop");
  yield();
}

void tickrec_interrupt_thread() { interrupt_thread(); }

}  // extern "C"
}  // namespace tickrec::ingame
