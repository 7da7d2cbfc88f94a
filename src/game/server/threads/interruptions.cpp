#include "game/server/threads/interruptions.hpp"

#include <algorithm>
#include <bit>
#include <span>
#include <utility>

#include "game/runtime/thread_slices.hpp"
#include "game/server/settings.hpp"
#include "game/server/threads/wide_registers.hpp"

// For switches.S, which counts only the calls on this stack.
extern "C" {
TICKREC_OUTSIDE uint64_t tickrec_counted_bottom = 0;
TICKREC_OUTSIDE uint64_t tickrec_counted_top = 0;
TICKREC_OUTSIDE int64_t tickrec_calls_left = 0;
TICKREC_OUTSIDE uint64_t tickrec_spare_word = 0;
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

// Of polls(), in this run.
struct PollSearch {
  uint64_t slices = 0, near_digest = 0;
  uint64_t slices_since_look = 0, whole_digest = 0;
  int misses = 0;
  bool has_looked = false;  // For the first of a pair of looks.
};
TICKREC_OUTSIDE PollSearch search;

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
  return !must_stop(uint64_t{thread.number} << 32, ++thread.slices, slice);
}

// As switches.S has them at the end of a slice.
struct Registers {
  std::array<uint64_t, 15> general;
  const uint64_t* stack;
};

uint64_t digest_of(uint64_t digest, const uint64_t* begin, const uint64_t* end) {
  constexpr uint64_t kOddFactor = 0x9e3779b97f4a7c15;
  for (const uint64_t word : std::span(begin, end))
    digest = std::rotl((digest ^ word) * kOddFactor, 29);
  return digest;
}

// Whether the running thread is where it was at an earlier slice of this run, with the same
// registers and nearest locals. This is Brent's search for a cycle.
bool has_come_round(const Registers& registers, const uint64_t* top) {
  constexpr ptrdiff_t kMostWords = 128;
  const uint64_t digest =
      digest_of(digest_of(0, registers.general.begin(), registers.general.end()), registers.stack,
                registers.stack + std::min(top - registers.stack, kMostWords));
  if (search.slices > 0 && digest == search.near_digest) return true;
  if (std::has_single_bit(++search.slices)) search.near_digest = digest;
  return false;
}

// It does if it has come round, and has changed nothing in the world or on its stack meanwhile.
// Looks at the world are so far apart that they cost less than the work between them.
bool polls(const Thread& thread, const Registers& registers) {
  constexpr uint64_t kLeastSlices = 64, kWorldBytesInSlice = 16 << 10;
  const auto* const top = reinterpret_cast<const uint64_t*>(tickrec_counted_top);
  const uint64_t end = world_header().heap_end & ~uint64_t{7};
  ++search.slices_since_look;
  if (!has_come_round(registers, top)) return false;
  if (thread.naps > 0) return true;
  const uint64_t apart = (kLeastSlices + (end - kWorldAddress) / kWorldBytesInSlice)
                         << search.misses;
  if (!search.has_looked && search.slices_since_look < apart) return false;
  const uint64_t digest = digest_of(digest_of(0, registers.stack, top),
                                    reinterpret_cast<const uint64_t*>(kWorldAddress),
                                    reinterpret_cast<const uint64_t*>(end));
  search.slices_since_look = 0;
  const bool is_same = std::exchange(search.whole_digest, digest) == digest;
  search.has_looked = !search.has_looked;
  if (!search.has_looked) ++search.misses;
  return is_same;
}

}  // namespace

void begin_interruptions() {
  counts = {.is_background_over = exchange().step == 0};
  start_clearing_uppers();
}

void end_interruptions() {
  for (Thread* thread = first_thread(); thread != nullptr; thread = thread->following()) {
    if (thread->slices != 0) thread->slices = 0;
  }
}

bool may_run(Thread& thread, bool time_has_passed) {
  tickrec_counted_bottom = thread.stack.bottom;
  tickrec_counted_top = thread.stack.top;
  tickrec_calls_left = kSliceCalls;
  counts.real_locks = 0;
  counts.spins = 0;
  search = {};
  return may_go_on(thread,
                   {.is_first_of_run = true, .can_stop = true, .time_has_passed = time_has_passed});
}

int note_real_lock(int error, int more) {
  if (error == 0 && is_on_thread_stack(stack_address())) counts.real_locks += more;
  return error;
}

extern "C" {

// It runs on the imports' stack. The thread that ends steps stops only if it polls.
bool tickrec_end_slice(const Registers* registers) {
  tickrec_calls_left = kSliceCalls;
  const bool can_stop = counts.real_locks <= 0;
  Thread& thread = this_thread();
  if (thread.ends_steps && !thread.is_background()) return !can_stop || !polls(thread, *registers);
  return may_go_on(thread, {.is_first_of_run = false, .can_stop = can_stop});
}

// A loop that was mistaken for one ends after a round or two. So only rounds that follow each other
// with no call between them count. One that works until nothing changes has more, and must not
// split a frame. So the thread that ends steps lets time pass only after very many.
void tickrec_note_spin() {
  constexpr uint32_t kMostRounds = 64, kMostRoundsInFrame = 1 << 18;
  if (running_team != nullptr && is_in_job()) return running_team->note_spin();
  if (!is_in_thread()) return;
  if (std::exchange(counts.calls_left_at_spin, tickrec_calls_left) != tickrec_calls_left)
    counts.spins = 0;
  if (++counts.spins % kMostRounds != 0 || counts.real_locks > 0) return;
  const Thread& thread = this_thread();
  if (!thread.ends_steps || thread.naps > 0 || is_other_ready_in_foreground()) {
    keeping_wide_registers(yield);
  } else if (counts.spins >= kMostRoundsInFrame) {
    keeping_wide_registers(nap);
  }
}

void tickrec_interrupt_thread() {
  const Thread& thread = this_thread();
  keeping_wide_registers(thread.ends_steps && !thread.is_background() ? nap : interrupt_thread);
}

}  // extern "C"
}  // namespace tickrec::ingame
