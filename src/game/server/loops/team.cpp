#include "game/server/loops/team.hpp"

#include <unistd.h>

#include <algorithm>
#include <bit>
#include <exception>
#include <span>
#include <utility>

#include "game/runtime/escaping_throws.hpp"
#include "game/runtime/thread_locals.hpp"
#include "game/server/threads/own_values.hpp"
#include "game/server/threads/thread.hpp"
#include "tickrec/jobs.h"

REAL(tickrec_parallel_for);
extern "C" {
void tickrec_switch_stack(uint64_t* from, uint64_t to);  // These two are in switches.S.
void tickrec_start_member();
void tickrec_wipe_traces();  // In enter.S.
}

namespace tickrec::ingame {
namespace {

// The top of a lane's stack is for the runtime's job, which resumes the member.
constexpr uint64_t kJobFrameBytes = 4096;
// Above every thread's, and below what pthread_once() can keep.
constexpr uint32_t kFirstMemberNumber = 1 << 28;
// In a row, in which members wait only for each other's locks.
constexpr uint32_t kMostVainRounds = 4 * kMostMembers;

// A job that watches the clock must see it move, though time passes only between rounds. As for a
// thread, it takes many looks to show that.
constexpr int64_t kLooksThatTakeNoTime = 10'000;
constexpr int64_t kNsForEachLaterLook = 200;
// About a second of a loop that only another job can end.
constexpr uint64_t kMostSpins = 1 << 25;

struct alignas(64) Member {  // No two share a cache line.
  enum class State : uint8_t { kAbsent, kAdded, kReady, kWaitsForTeam, kWaitsForLock, kExits };

  State state = State::kAbsent;
  bool is_in_round = false;
  int error = 0;
  uint64_t stack = 0;  // 0 until it has started.
  uint64_t jobs_stack = 0;
  int64_t looks_at_clock = 0;
  uint64_t spins = 0;
  Wait wait;
  Exit exit{};
};
using State = Member::State;

struct Team {
  RunningTeam running;
  TeamWork* work;
  void* context;
  std::array<Member, kMostMembers> members;
};
TICKREC_OUTSIDE Team team{};

uint32_t cores_for_teams = 0;
// Each member's id, and its values of pthread keys, which last as long as it does.
std::array<Thread, kMostMembers> member_threads;

Member& own_member() { return team.members[lane_number() - 1]; }

void leave_round(State state) {
  Member& member = own_member();
  member.state = state;
  member.error = lane().error;
  tickrec_switch_stack(&member.stack, member.jobs_stack);
  lane().error = member.error;
}

void wait_for_lock_in_member(const Wait& wait) {
  own_member().wait = wait;
  leave_round(State::kWaitsForLock);
  take_turn();  // Each round has its own.
}

void exit_from_member(Exit exit) {
  own_member().exit = exit;
  leave_round(State::kExits);
}

int64_t lead_ns(const Member& member) {
  return std::max<int64_t>(member.looks_at_clock - kLooksThatTakeNoTime, 0) * kNsForEachLaterLook;
}

int64_t look_at_clock_in_member() {
  ++own_member().looks_at_clock;
  return lead_ns(own_member());
}

// Once those before it are done, it can only be waiting for one that may have no thread.
void note_spin_in_member() {
  const uint64_t spins = ++own_member().spins;
  if (spins == kMostSpins / 2) take_turn_keeping_vectors();
  if (spins == kMostSpins) fail_call("a job of a parallel loop spins, waiting for a later job");
}

uint64_t first_stack_of(uint32_t lane) {
  const uint64_t pointer = lane_stack_top(lane) - kJobFrameBytes - sizeof(SavedRegisters);
  auto& registers = *reinterpret_cast<SavedRegisters*>(pointer) = {};
  asm volatile("stmxcsr %0; fnstcw %1" : "=m"(registers.mxcsr), "+m"(registers.x87_control));
  registers.mxcsr &= MXCSR_MODES;
  registers.rip = reinterpret_cast<uint64_t>(&tickrec_start_member);
  return pointer;
}

void resume(void* /*context*/, size_t number, size_t /*end*/) {
  Member& member = team.members[number];
  if (!member.is_in_round) return;
  if (member.stack == 0) member.stack = first_stack_of(lane_number());
  tickrec_switch_stack(&member.jobs_stack, member.stack);
}

bool has_any(State state) { return std::ranges::count(team.members, state, &Member::state) > 0; }

// Returns whether any member had work left. One that waits for a lock tries again in each round.
bool play_round() {
  const bool is_at_barrier = !has_any(State::kWaitsForLock);
  size_t lanes = 0;
  for (size_t number = 0; number < kMostMembers; ++number) {
    Member& member = team.members[number];
    member.is_in_round =
        member.state != State::kAbsent && (member.state != State::kWaitsForTeam || is_at_barrier);
    if (member.is_in_round) member.state = State::kReady, lanes = number + 1;
  }
  if (lanes == 0) return false;
  std::swap(thread_local_sets[0], thread_local_sets[1]);
  __real_tickrec_parallel_for(lanes, resume, nullptr);
  std::swap(thread_local_sets[0], thread_local_sets[1]);
  return true;
}

// One that waits for a lock which a thread outside the team has.
const Member* first_held_up() {
  for (const Member& member : team.members) {
    const uint32_t holder = member.wait.holder;
    if (member.state == State::kWaitsForLock && holder != team.running.caller->number &&
        thread_numbered(holder) != nullptr)
      return &member;
  }
  return nullptr;
}

// The caller exits in a member's place, when no other is in the middle of a round.
void exit_if_asked() {
  const auto* const member = std::ranges::find(team.members, State::kExits, &Member::state);
  if (member == team.members.end()) return;
  running_team = nullptr;
  member->exit.call(member->exit.code);
}

}  // namespace

uint32_t usual_team_size() {
  if (!allocates_in_world()) return 1;
  if (cores_for_teams == 0 && is_in_job()) return kMostMembers;
  if (cores_for_teams == 0) {
    const int64_t cores = std::clamp<int64_t>(sysconf(_SC_NPROCESSORS_ONLN), 1, kMostMembers);
    cores_for_teams = std::bit_floor(static_cast<uint32_t>(cores));
  }
  return cores_for_teams;
}

bool can_start_team() {
  return is_in_thread() && running_team == nullptr && !this_thread().is_always_background;
}

void run_team(uint32_t size, TeamWork* work, void* context) {
  Thread& caller = this_thread();
  team = {{&caller, member_threads.data(), wait_for_lock_in_member, exit_from_member,
           look_at_clock_in_member, note_spin_in_member},
          work,
          context};
  for (Member& member : std::span(team.members).first(size)) member.state = State::kAdded;
  running_team = &team.running;
  name_callers_stack({stack_address(), caller.stack.top});
  for (uint32_t vain_rounds = 0; play_round();) {
    exit_if_asked();
    const Member* const held_up = first_held_up();
    if (held_up != nullptr) wait(held_up->wait);
    vain_rounds = held_up == nullptr && has_any(State::kWaitsForLock) ? vain_rounds + 1 : 0;
    if (vain_rounds < kMostVainRounds) continue;
    fail_call("a job of a parallel loop waits in %s, for a lock that no thread is about to release",
              std::ranges::find(team.members, State::kWaitsForLock, &Member::state)->wait.call);
  }
  running_team = nullptr;
  const int64_t most_lead_ns = lead_ns(std::ranges::max(team.members, {}, &Member::looks_at_clock));
  // So that no clock goes back.
  for (const int64_t end_ns = now_ns() + most_lead_ns; now_ns() < end_ns;)
    wait({.deadline_ns = end_ns, .call = "a busy loop", .is_for_lock = true});
}

void add_member(uint32_t member) { team.members[member].state = State::kAdded; }

void wait_for_team() { leave_round(State::kWaitsForTeam); }

extern "C" {

[[noreturn]] void tickrec_run_member() {
  const uint32_t number = lane_number() - 1;
  if (number > 0) member_threads[number].number = kFirstMemberNumber + number;
  try {
    TICKREC_NOTE_ESCAPING_THROWS();
    team.work(team.context, number);
    if (number > 0 && member_threads[number].values != nullptr) destroy_own_values();
  } catch (const std::exception& exception) {
    fail_call("a job threw an exception: %s", exception.what());
  } catch (...) {
    fail_call("a job threw something that is not a std::exception");
  }
  tickrec_wipe_traces();  // A second try at an atomic leaves more on the stack than a first.
  leave_round(State::kAbsent);
  __builtin_trap();
}

void __wrap_tickrec_parallel_for(size_t count, void (*job)(void*, size_t, size_t), void* context) {
  if (count == 0) return;
  if (!can_start_team()) return job(context, 0, count);
  struct Loop {
    size_t count;
    uint32_t members;
    void (*job)(void*, size_t, size_t);
    void* context;
  } loop{count, static_cast<uint32_t>(std::min<size_t>(count, kMostMembers)), job, context};
  const auto work = [](void* shared, uint32_t member) {
    const auto& [count, members, job, context] = *static_cast<const Loop*>(shared);
    job(context, end_of_share(count, members, member), end_of_share(count, members, member + 1));
  };
  run_team(loop.members, work, &loop);
}

}  // extern "C"
}  // namespace tickrec::ingame
