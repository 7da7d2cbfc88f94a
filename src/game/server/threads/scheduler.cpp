#include "game/server/scheduler.hpp"

#include <algorithm>
#include <cstring>
#include <string_view>
#include <tuple>
#include <utility>

#include "game/runtime/thread_locals.hpp"
#include "game/server/settings.hpp"
#include "game/server/threads/deadlocks.hpp"
#include "game/server/threads/interruptions.hpp"
#include "game/server/threads/outside_jobs.hpp"
#include "game/server/threads/stacks.hpp"
#include "game/server/threads/thread.hpp"
#include "tickrec/server.h"

extern "C" {
tickrec::ingame::ThreadRecord* tickrec_threads = nullptr;
TICKREC_OUTSIDE tickrec::ingame::Thread* tickrec_running_thread = nullptr;
// Only the order of turns matters. So this has a name that a comparison passes over.
uint64_t tickrec_turns = 0;
tickrec::ingame::FramePlace tickrec_frame_place{};
// How often the thread that ends steps has waited since it last did so, counting that wait.
uint64_t tickrec_waits_in_frame = 0;
extern uint64_t* tickrec_signal_mask;                    // In jumps.S.
void tickrec_switch_stack(uint64_t* from, uint64_t to);  // In switches.S.
}

namespace tickrec::ingame {

const char outside_events = 0;
TICKREC_OUTSIDE RunningTeam* running_team = nullptr;

namespace {

using State = Thread::State;

// Engines take a steady clock's zero for "never".
constexpr int64_t kStartNs = 1000 * kSecondNs;
// As Linux's timer slack. It bounds how often a loop of tiny sleeps runs.
constexpr int64_t kShortestWaitNs = 50'000;

constexpr const char* kNap = "a busy loop";

// More than a late room makes up for by stepping faster.
constexpr int64_t kMostLagNs = kSecondNs / 2;

struct Schedule {
  int64_t now_ns;
  int64_t step_end_ns;
  int64_t unix_offset_ns;
  int64_t lead_ns;  // Of the virtual clock over the room's age.
  uint32_t threads_made;
  bool is_stopped;
  char* rest_of_tokens;  // A thread may wait between two calls of strtok().
} schedule;

// What lasts for one step.
struct Progress {
  uint64_t own_stack = 0;
  bool time_stands_still = false;
  bool has_woken_foreground = false;
  // Of the running thread, since it was last switched to.
  uint32_t restlessness = 0;
};
TICKREC_OUTSIDE Progress progress;
TICKREC_OUTSIDE Thread step_itself{};

void make_ready(Thread& thread, bool was_woken) {
  thread.state = State::kReady;
  thread.turn = ++tickrec_turns;
  thread.was_woken = was_woken;
  thread.key = thread.waits_in = nullptr;
  thread.waits_for = 0;
  progress.has_woken_foreground |= !thread.is_background();
}

void leave_thread(State state) {
  Thread& thread = *tickrec_running_thread;
  thread.state = state;
  thread.turn = ++tickrec_turns;
  tickrec_switch_stack(&thread.stack.pointer, progress.own_stack);
}

void swap_locals(Thread& thread) {
  std::swap(thread.thread_locals, thread_local_sets[0]);
  std::swap(thread.error, tickrec_lanes[0].error);
  std::swap(thread.exceptions, tickrec_lanes[0].exceptions);
}

void run(Thread& thread) {
  tickrec_running_thread = &thread;
  progress.restlessness = 0;
  progress.has_woken_foreground = false;
  thread.state = State::kReady;
  note_use(thread.stack);
  swap_locals(thread);
  tickrec_signal_mask = &thread.signals.blocked;
  tickrec_switch_stack(&progress.own_stack, thread.stack.pointer);
  tickrec_signal_mask = nullptr;
  swap_locals(thread);
  tickrec_running_thread = nullptr;
  if (thread.state != State::kFinished) return;
  free_stack(thread.stack);
  if (char* const set = std::exchange(thread.thread_locals, nullptr)) release_in_world(set);
  if (thread.is_detached) remove_thread(thread);
}

// The one with the least rank, of those that `counts`.
Thread* first_by(const auto& counts, const auto& rank) {
  Thread* best = nullptr;
  for (Thread* thread = first_thread(); thread != nullptr; thread = thread->following()) {
    if (counts(*thread) && (best == nullptr || rank(*thread) < rank(*best))) best = thread;
  }
  return best;
}

uint64_t turn_of(const Thread& thread) { return thread.turn; }

Thread* next_in_foreground() {
  return first_by([](const Thread& thread) { return thread.is_ready() && !thread.is_background(); },
                  turn_of);
}

// One that holds up the foreground goes first, and then the one whose work is youngest.
Thread* next_in_background() {
  return first_by([](const Thread& thread) { return thread.is_ready() && thread.is_background(); },
                  [](const Thread& thread) {
                    const auto is_held_up = [&](const Thread& other) {
                      return other.waits_for == thread.number && !other.is_background() &&
                             other.waits_for_lock;
                    };
                    return std::tuple(first_by(is_held_up, turn_of) == nullptr,
                                      thread.interruptions, thread.turn);
                  });
}

// Moves time on to the next deadline of this step, or else to the step's end. Where time stands
// still, it only ends a wait whose deadline has passed: none outlasts the step that passed it.
bool pass_time() {
  const int64_t limit_ns = progress.time_stands_still ? schedule.now_ns : schedule.step_end_ns;
  Thread* const due = first_by(
      [=](const Thread& thread) {
        return thread.state == State::kWaiting && thread.deadline_ns <= limit_ns;
      },
      [](const Thread& thread) { return std::pair(thread.deadline_ns, thread.turn); });
  schedule.now_ns = std::max(schedule.now_ns, due != nullptr ? due->deadline_ns : limit_ns);
  if (due != nullptr) make_ready(*due, false);
  return due != nullptr;
}

// Each step has the same length, whatever the jitter of the room's own clock. Only a room that has
// fallen far behind skips time, and only one that is taken over sets the time of day again.
void begin_steps_time() {
  ClockReading real{};
  const bool is_read = ask_loader(Request::kClock, nullptr, 0, &real, sizeof real) == 0;
  const int64_t age_ns = real.age_us * 1000;
  const uint64_t step = exchange().step;
  const auto time_of = [](uint64_t number) {
    return static_cast<int64_t>(number / steps_per_second * kSecondNs +
                                number % steps_per_second * kSecondNs / steps_per_second);
  };
  const int64_t length_ns = step == 0 ? 0 : time_of(step) - time_of(step - 1);
  int64_t begin_ns = step == 0 ? kStartNs : schedule.step_end_ns;
  // However long the server took to start, its first step follows at once.
  if (step <= 1) schedule.lead_ns = begin_ns - age_ns;
  if (is_read && age_ns + schedule.lead_ns > begin_ns + length_ns + kMostLagNs)
    schedule.now_ns = begin_ns = age_ns + schedule.lead_ns;
  schedule.now_ns = std::max(schedule.now_ns, begin_ns - length_ns);
  schedule.step_end_ns = begin_ns + length_ns;

  const int64_t offset_ns = real.unix_us * 1000 - (age_ns + schedule.lead_ns);
  if (is_read && std::abs(offset_ns - schedule.unix_offset_ns) > kSecondNs)
    schedule.unix_offset_ns = offset_ns;
}

// A team's caller, or the thread whose lock it waits for, or the one that holds up that in turn.
Thread& next_for_team() {
  for (;;) {
    Thread* thread = running_team->caller;
    for (uint32_t count = 0; count < kMostThreads && !thread->is_ready(); ++count) {
      Thread* const holder = thread->waits_for_lock ? thread_numbered(thread->waits_for) : nullptr;
      if (holder != nullptr) thread = holder;
    }
    if (thread->is_ready()) return *thread;
    if (pass_time()) continue;
    fail_call(
        "a job of a parallel loop waits in %s for thread %u, which keeps that lock beyond the step",
        running_team->caller->waits_in, running_team->caller->waits_for);
  }
}

// `tickrec debug` stops here.
extern "C" [[gnu::noinline]] void tickrec_run_threads() {
  for (bool is_foreground_over = false; !schedule.is_stopped;) {
    if (running_team != nullptr) {  // The step cannot end now, however late it is.
      Thread& next = next_for_team();
      may_run(next, false);
      run(next);
      continue;
    }
    Thread* next = is_foreground_over ? nullptr : next_in_foreground();
    const bool must_pass_time = next == nullptr;
    while (next == nullptr && !is_foreground_over && pass_time()) next = next_in_foreground();
    if (next == nullptr) next = next_in_background();
    if (next == nullptr) return;
    if (may_run(*next, must_pass_time)) {
      run(*next);
    } else if (next->is_background()) {
      return;
    } else {
      is_foreground_over = true;
    }
  }
}

// Between two frames it waits for a time, or for input. Within one, it waits for others' work.
bool is_inside_frame(const Thread& thread) {
  if (!thread.ends_steps || thread.state == State::kFinished || schedule.is_stopped) return false;
  if (thread.state != State::kWaiting) return true;
  const std::string_view call = thread.waits_in;
  return (thread.waker == Waker::kThread && thread.deadline_ns == kNever) || call == kNap ||
         (thread.key == &outside_events && thread.deadline_ns == kNever);
}

// One that waits more than once in a frame, or for input, may be a loop of events.
FramePlace place_in_frame() {
  if (first_by(is_inside_frame, turn_of) != nullptr) return FramePlace::kInside;
  const Thread* const thread = first_by(
      [](const Thread& one) { return one.ends_steps && one.state == State::kWaiting; }, turn_of);
  if (thread == nullptr || schedule.is_stopped) return FramePlace::kNoSuchThread;
  if (thread->key == &schedule)
    return tickrec_waits_in_frame <= 2 ? FramePlace::kAtEnd : FramePlace::kBetween;
  return tickrec_waits_in_frame == 1 && std::string_view(thread->waits_in).ends_with("sleep")
             ? FramePlace::kAsleep
             : FramePlace::kBetween;
}

// A thread that keeps looking, and never waits, is waiting all the same.
void note_restlessness(uint32_t at_first, uint32_t once_napping) {
  constexpr uint32_t kMost = 10'000;
  if (!is_in_thread()) return;
  progress.restlessness += tickrec_running_thread->naps == 0 ? at_first : once_napping;
  if (progress.restlessness >= kMost) nap();
}

}  // namespace

int64_t now_ns() { return schedule.now_ns; }
int64_t unix_offset_ns() { return schedule.unix_offset_ns; }

Thread* first_thread() { return static_cast<Thread*>(tickrec_threads); }

Thread* thread_numbered(uint32_t number) {
  return first_by([=](const Thread& thread) { return thread.number == number; }, turn_of);
}

Thread& this_thread() {
  if (running_team != nullptr && lane_number() > 1) return running_team->members[lane_number() - 1];
  if (tickrec_running_thread != nullptr) return *tickrec_running_thread;
  step_itself.number = INT32_MAX;
  return step_itself;
}

bool is_in_thread() {
  return is_on_thread_stack(stack_address()) && tickrec_lanes[0].outside_depth == 0;
}

Thread* add_thread(void* (*run)(void*), void* argument, uint64_t stack_bytes) {
  uint32_t alive = 0;
  ThreadRecord** end = &tickrec_threads;
  for (; *end != nullptr; end = &(*end)->next) alive += (*end)->state != State::kFinished ? 1 : 0;
  ThreadStack stack{};
  if (alive == kMostThreads || !make_stack(stack, stack_bytes)) return nullptr;
  auto* const thread = make_in_world<Thread>();
  thread->number = ++schedule.threads_made;
  thread->stack = stack;
  thread->run = run;
  thread->argument_or_result = argument;
  make_ready(*thread, false);
  *end = thread;
  return thread;
}

void finish_thread() {
  wake_all(tickrec_running_thread);
  leave_thread(State::kFinished);
  __builtin_trap();
}

void remove_thread(Thread& finished) {
  ThreadRecord** link = &tickrec_threads;
  while (*link != &finished) link = &(*link)->next;
  *link = finished.next;
  release_in_world(&finished);
}

void start_main_thread(void (*run)()) {
  const auto call = [](void* function) -> void* {
    reinterpret_cast<void (*)()>(function)();
    return nullptr;
  };
  std::strcpy(add_thread(call, reinterpret_cast<void*>(run), 0)->name, "main");
}

void run_threads() {
  progress = {};
  tickrec_running_thread = nullptr;
  running_team = nullptr;
  begin_steps_time();
  begin_interruptions();
  take_stacks_from_world();
  process.rest_of_tokens = schedule.rest_of_tokens;
  wake_all(&schedule);
  deliver_outside_results();
  tickrec_run_threads();
  schedule.rest_of_tokens = process.rest_of_tokens;
  end_interruptions();
  tickrec_frame_place = place_in_frame();
  put_stacks_in_world();
  if (!schedule.is_stopped) fail_if_deadlocked();
}

bool wait(const Wait& wait) {
  if (wait.deadline_ns <= now_ns()) {
    note_fruitless_poll();
    return false;
  }
  if (!is_in_thread()) {
    fail_call(
        "it would wait in %s where no thread can: in a job, an OutsideWorld scope, a fibre of "
        "its own or a callback from libc",
        wait.call);
  }
  Thread& thread = *tickrec_running_thread;
  if (thread.ends_steps) ++tickrec_waits_in_frame;
  thread.key = wait.key;
  thread.deadline_ns = std::max(wait.deadline_ns, now_ns() + kShortestWaitNs);
  thread.waiting_since_ns = now_ns();
  thread.waits_in = wait.call;
  thread.waker = wait.waker;
  thread.waits_for = wait.holder;
  thread.waits_for_lock = wait.is_for_lock;
  if (!wait.is_for_lock) thread.interruptions = thread.naps = 0;
  leave_thread(State::kWaiting);
  return thread.was_woken;
}

bool wait_for_lock(const Wait& lock) {
  const bool is_member = is_in_job() && is_on_game_stack() && lane().outside_depth == 0;
  if (running_team == nullptr || !is_member || lock.deadline_ns != kNever) return wait(lock);
  running_team->wait_for_lock(lock);
  return true;
}

bool park(const void* key, int64_t deadline_ns, const char* call, Waker waker) {
  test_cancel();
  const bool was_woken =
      wait({.key = key, .deadline_ns = deadline_ns, .call = call, .waker = waker});
  test_cancel();
  return was_woken;
}

int wake(const void* key, int most) {
  take_turn();
  const auto waits = [=](const Thread& thread) {
    return thread.state == State::kWaiting && thread.key == key;
  };
  int count = 0;
  for (; count < most; ++count) {
    Thread* const thread = first_by(waits, turn_of);
    if (thread == nullptr) break;
    make_ready(*thread, true);
  }
  return count;
}

void wake_all(const void* key) { wake(key, kMostThreads); }

void wake_thread(Thread& thread) {
  if (thread.state == State::kWaiting) make_ready(thread, true);
}

void halt(Thread& thread) {
  thread.state = State::kWaiting;
  thread.key = &thread.turn;
  thread.deadline_ns = kNever;
  thread.waits_in = "exit";
  thread.waker = Waker::kOutside;
  thread.signals.is_interruptible = false;
}

void yield() {
  if (!is_in_thread()) return;
  const uint32_t restlessness = progress.restlessness;
  leave_thread(State::kReady);
  progress.restlessness = restlessness;
  note_fruitless_poll();
}

// Naps grow longer, so that polling costs little, but start short, so that it is not late for a
// time that is near.
void nap() {
  constexpr uint32_t kNapsOfEachLength = 4, kMostDoublings = 4;
  Thread& thread = *tickrec_running_thread;
  const uint32_t naps = std::min(thread.naps + 1, kNapsOfEachLength * kMostDoublings);
  wait({.deadline_ns = now_ns() + (kShortestWaitNs << (naps / kNapsOfEachLength)), .call = kNap});
  thread.naps = naps;
}

bool is_other_ready_in_foreground() {
  const auto is_other = [](const Thread& thread) {
    return &thread != tickrec_running_thread && thread.is_ready() && !thread.is_background();
  };
  return first_by(is_other, turn_of) != nullptr;
}

void yield_to_foreground() {
  if (!is_in_thread()) return;
  const bool frees_team = running_team != nullptr && running_team->caller->is_ready();
  if (frees_team || (progress.has_woken_foreground && tickrec_running_thread->is_background()))
    leave_thread(State::kReady);
}

void interrupt_thread() {
  ++tickrec_running_thread->interruptions;
  leave_thread(State::kInterrupted);
}

void note_fruitless_poll() { note_restlessness(160, 320); }

int64_t look_at_clock() {
  if (running_team != nullptr && is_in_job()) return now_ns() + running_team->look_at_clock();
  note_restlessness(1, 40);
  return now_ns();
}

void leave_loop_to(Exit exit) {
  if (running_team != nullptr && is_in_job()) running_team->exit(exit);
}

void stop_threads() {
  schedule.is_stopped = true;
  leave_thread(State::kReady);
  __builtin_trap();
}

// The others may still do what they can without waiting for a later time.
extern "C" void tickrec_end_step() {
  if (!is_in_thread()) return;
  tickrec_running_thread->ends_steps = true;
  progress.time_stands_still = true;
  wait({.key = &schedule, .call = "tickrec_end_step", .waker = Waker::kOutside});
  tickrec_waits_in_frame = 0;
}

}  // namespace tickrec::ingame
