// The calls that oneTBB's algorithms make of libtbb, in its place. They are weak, so that a server
// which links that library's archive keeps it. tickrec-link refuses any call that is not here.
//
// A task of parallel_for spawns half of its range, and halves the rest until it is small. So each
// spawn adds a member to the team, one level in each round, until the team is full. No task is ever
// stolen: a team has more members than cores, and a free core takes the next. The other algorithms'
// tasks act on whether their siblings have finished, so they all run on the calling thread.
#include <cxxabi.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <exception>
#include <new>
#include <stdexcept>
#include <utility>

#include "game/server/loops/tbb_layouts.hpp"
#include "game/server/loops/team.hpp"
#include "game/server/threads/thread.hpp"

extern "C" void tickrec_wipe_traces();  // In enter.S.

namespace tickrec::ingame::tbb {
namespace {

constexpr size_t kCacheLineBytes = 128;
// More even out the work better, but each doubling costs a round: journal/parallel-loops.md.
constexpr uint32_t kMembersForEachCore = 4;

// One thread's or one member's part in an algorithm.
struct Worker {
  Context* context = nullptr;  // The algorithm's.
  Worker* outer = nullptr;     // Whose task started the algorithm.
  Context* running = nullptr;
  std::exception_ptr exception;
  // The rest is for a member of a team.
  Worker* team = nullptr;  // By their numbers.
  Task* first = nullptr;
  uint32_t team_size = 0;
  uint32_t number = 0;
  uint32_t level = 0;  // How often the team has doubled.
  // Others learn of it only once the loop has ended, since any sooner would depend on their speed.
  bool has_cancelled = false;
  bool has_ended = false;

  uint32_t next_member() const { return number + (1U << level); }
  bool adds_members() const { return team != nullptr && next_member() < team_size; }
};

struct Place {
  Worker* worker = nullptr;
  uint32_t slot = 0;
  uint32_t concurrency = 0;  // Of its arena. 0 in the default one.
};
constinit thread_local Place place;
// The latest first. Some algorithms spawn tasks before they start to work, or wait within a task.
constinit thread_local Task* waiting = nullptr;

class InPlace {
 public:
  explicit InPlace(const Place& inner) : outer_(std::exchange(place, inner)) {}
  InPlace(const InPlace&) = delete;
  ~InPlace() { place = outer_; }

 private:
  Place outer_;
};

GlobalControl* global_controls = nullptr;
// Members that share a slot must take turns once they use it. Such a program then has no more
// members than slots.
bool uses_slots = false;

// Two members count their tasks' ends in each of these, and whichever is last frees it. So they are
// kept out of the world. There is one for each member that another has added.
struct alignas(Task::kAlignment) Joint {
  std::array<char, Task::kAlignment> bytes;
};
TICKREC_OUTSIDE std::array<Joint, kMostMembers> joints{};
TICKREC_OUTSIDE bool is_team_cancelled = false;

uint32_t concurrency_of(const Arena* arena) {
  if (arena != nullptr && arena->concurrency > 0) return arena->concurrency;
  return arena == nullptr && place.concurrency != 0 ? place.concurrency : usual_team_size();
}

size_t parallelism() {
  size_t least = SIZE_MAX;
  for (const GlobalControl* one = global_controls; one != nullptr; one = one->next) {
    if (one->parameter == GlobalControl::kParallelism) least = std::min(least, one->value);
  }
  return least;
}

Context& actual(Context& context) {
  return context.state == Context::kProxy ? *context.actual : context;
}

// Null unless this code runs within that context's algorithm, however deep.
Worker* worker_with(const Context& context) {
  Worker* worker = place.worker;
  while (worker != nullptr && worker->context != &context) worker = worker->outer;
  return worker;
}

Worker* own_member() {
  Worker* worker = place.worker;
  while (worker != nullptr && worker->team == nullptr) worker = worker->outer;
  return worker;
}

bool is_bound(Context& context) { return (actual(context).traits & Context::kBound) != 0; }

// A member looks no further out than its own loop, since another may be cancelling what is there.
bool is_cancelled(Context& context) {
  for (const Worker* worker = worker_with(context); worker != nullptr; worker = worker->outer) {
    if (worker->has_cancelled || actual(*worker->context).is_cancelled != 0) return true;
    if (worker->team != nullptr || !is_bound(*worker->context)) break;
  }
  return actual(context).is_cancelled != 0;
}

bool cancel(Context& context) {
  take_turn();
  Worker* const member = own_member();
  if (member == nullptr || member->context != &context)
    return std::exchange(actual(context).is_cancelled, 1) == 0;
  member->has_cancelled = true;
  return !std::exchange(is_team_cancelled, true);
}

void push(Task& task, Context& context) {
  task.context = &context;
  task.next = std::exchange(waiting, &task);
}

// A task that throws is cancelled next, which is how it comes to be freed.
void run_next(Worker& worker) {
  Task* task = std::exchange(waiting, waiting->next);
  ExecutionData data{task->context, static_cast<uint16_t>(place.slot), ExecutionData::kNoSlot};
  worker.running = data.context;
  while (task != nullptr) {
    try {
      const Task::Functions& functions = *task->functions;
      task = (is_cancelled(*data.context) ? functions.cancel : functions.execute)(task, data);
    } catch (const abi::__forced_unwind&) {
      throw;
    } catch (...) {
      cancel(*data.context);
      // A feeder's task may run within another algorithm than its own.
      Worker* const own = worker_with(*data.context);
      std::exception_ptr& kept = (own != nullptr ? *own : worker).exception;
      if (!kept) kept = std::current_exception();
    }
  }
  // The member that frees a joint has made more calls than the other.
  if (worker.team != nullptr) tickrec_wipe_traces();
}

// Returns what a task threw, if any did.
std::exception_ptr work_as_team(Task& root, Context& context, uint32_t size) {
  struct Team {
    std::array<Worker, kMostMembers> workers;
    uint32_t concurrency;
  } team{.concurrency = concurrency_of(nullptr)};
  for (uint32_t number = 0; number < size; ++number) {
    team.workers[number] = {.context = &context,
                            .outer = place.worker,
                            .team = team.workers.data(),
                            .team_size = size,
                            .number = number};
  }
  team.workers[0].first = &root;
  is_team_cancelled = false;
  const auto member = [](void* shared, uint32_t number) {
    Team& team = *static_cast<Team*>(shared);
    Worker& worker = team.workers[number];
    const InPlace within({&worker, number % team.concurrency, team.concurrency});
    const Task* const callers = waiting;
    push(*worker.first, *worker.context);
    while (waiting != callers) run_next(worker);
    worker.has_ended = true;
  };
  run_team(1, member, &team);
  if (is_team_cancelled) context.is_cancelled = 1;
  for (Worker& worker : team.workers) {
    if (worker.exception) return worker.exception;
  }
  return nullptr;
}

std::exception_ptr work_alone(Task& root, Context& context, const WaitContext& wait) {
  Worker worker{.context = &context, .outer = place.worker};
  const InPlace within({&worker, place.slot, place.concurrency});
  push(root, context);
  while (wait.references != 0) {
    if (waiting == nullptr) fail_call("an algorithm of TBB waits for work that is not its own");
    run_next(worker);
  }
  return worker.exception;
}

uint32_t team_size() {
  const uint32_t concurrency = concurrency_of(nullptr);
  const bool is_free = place.concurrency == 0 && parallelism() >= concurrency;
  if (is_free && concurrency > 1 && !uses_slots)
    return std::min(kMembersForEachCore * concurrency, kMostMembers);
  return std::min<size_t>({concurrency, parallelism(), kMostMembers});
}

// No two that know their slots may have the same at once. So a job whose slot is not its own
// number waits until those before it have ended, and not only left a round to wait for a lock.
void wait_for_slot() {
  if (!is_in_job() || place.slot + 1 == lane_number()) return;
  take_turn();
  uses_slots = true;
  const Worker* const member = own_member();
  if (member == nullptr) return;
  const auto is_at_work = [](const Worker& one) { return one.first != nullptr && !one.has_ended; };
  while (std::any_of<const Worker*>(member->team, member, is_at_work)) {
    wait_for_team();
    take_turn();
  }
}

void* aligned(size_t alignment, size_t bytes) {
  void* const memory = std::aligned_alloc(alignment, round_up(bytes, alignment));
  return memory != nullptr ? memory : throw std::bad_alloc();
}

}  // namespace

// It defines the function of tbb::detail::r1 whose mangled name ends so.
// NOLINTBEGIN(bugprone-macro-parentheses): a declaration cannot have them.
#define ENTRY(mangled, declaration)                           \
  [[gnu::weak]] declaration asm("_ZN3tbb6detail2r1" mangled); \
  declaration
// NOLINTEND(bugprone-macro-parentheses)

// ---- Tasks ----

ENTRY("16execute_and_waitERNS0_2d14taskERNS2_18task_group_contextERNS2_12wait_contextES6_",
      void execute_and_wait(Task& root, Context& context, WaitContext& wait, Context& /*waits*/)) {
  if (place.worker != nullptr && is_bound(context) && is_cancelled(*place.worker->running))
    actual(context).is_cancelled = 1;
  const uint32_t size = team_size();
  const bool is_shared = context.name == Context::kParallelFor && size > 1 && can_start_team();
  const std::exception_ptr exception =
      is_shared ? work_as_team(root, context, size) : work_alone(root, context, wait);
  if (exception) std::rethrow_exception(exception);
}

ENTRY("5spawnERNS0_2d14taskERNS2_18task_group_contextE", void spawn(Task& task, Context& context)) {
  Worker* const member = place.worker;
  if (member == nullptr || member->context != &context || !member->adds_members())
    return push(task, context);
  Worker& worker = *member;
  Worker& added = worker.team[worker.next_member()];
  added.level = ++worker.level;
  added.first = &task;
  add_member(added.number);
  wait_for_team();
}

ENTRY("5spawnERNS0_2d14taskERNS2_18task_group_contextEt",
      void spawn_near(Task& task, Context& context, uint16_t /*slot*/)) {
  spawn(task, context);
}

ENTRY("14notify_waitersEm", void notify_waiters(uintptr_t /*wait*/)) {}

ENTRY("14execution_slotEPKNS0_2d114execution_dataE",
      uint16_t execution_slot(const ExecutionData* data)) {
  // With no data it is the program that asks, and not a partitioner.
  if (data == nullptr && own_member() != nullptr) wait_for_slot();
  return place.slot;
}

// ---- Their memory. A pool is only passed back, and must not be null ----

ENTRY("8allocateERPNS0_2d117small_object_poolEm", void* allocate(void*& pool, size_t bytes)) {
  pool = &global_controls;
  return aligned(Task::kAlignment, bytes);
}

ENTRY("8allocateERPNS0_2d117small_object_poolEmRKNS2_14execution_dataE",
      void* allocate_in_task(void*& pool, size_t bytes, const ExecutionData& /*data*/)) {
  const Worker* const worker = place.worker;
  if (worker == nullptr || !worker->adds_members() || bytes > sizeof(Joint))
    return allocate(pool, bytes);
  pool = &global_controls;
  return &joints[worker->next_member()];
}

ENTRY("10deallocateERNS0_2d117small_object_poolEPvm",
      void deallocate(void* /*pool*/, void* object, size_t /*bytes*/)) {
  if (reinterpret_cast<uintptr_t>(object) - reinterpret_cast<uintptr_t>(&joints) >= sizeof joints)
    std::free(object);
}

ENTRY("10deallocateERNS0_2d117small_object_poolEPvmRKNS2_14execution_dataE",
      void deallocate_in_task(void* pool, void* object, size_t bytes, const ExecutionData&)) {
  deallocate(pool, object, bytes);
}

ENTRY("22cache_aligned_allocateEm", void* cache_aligned_allocate(size_t bytes)) {
  return aligned(kCacheLineBytes, std::max<size_t>(bytes, 1));
}
ENTRY("24cache_aligned_deallocateEPv", void cache_aligned_free(void* memory)) { std::free(memory); }
ENTRY("15cache_line_sizeEv", size_t cache_line_size()) { return kCacheLineBytes; }
ENTRY("15allocate_memoryEm", void* allocate_memory(size_t bytes)) {
  return aligned(alignof(std::max_align_t), std::max<size_t>(bytes, 1));
}
ENTRY("17deallocate_memoryEPv", void deallocate_memory(void* memory)) { std::free(memory); }
ENTRY("17is_tbbmalloc_usedEv", bool is_tbbmalloc_used()) { return false; }

// ---- Contexts ----

ENTRY("10initializeERNS0_2d118task_group_contextE", void initialize_context(Context& context)) {
  context = {.version = context.version, .traits = context.traits, .name = context.name};
}
ENTRY("7destroyERNS0_2d118task_group_contextE", void destroy_context(Context& /*context*/)) {}
ENTRY("5resetERNS0_2d118task_group_contextE", void reset(Context& context)) {
  context.is_cancelled = 0;
}
ENTRY("22cancel_group_executionERNS0_2d118task_group_contextE",
      bool cancel_group_execution(Context& context)) {
  return cancel(context);
}
ENTRY("28is_group_execution_cancelledERNS0_2d118task_group_contextE",
      bool is_group_execution_cancelled(Context& context)) {
  return is_cancelled(context);
}
ENTRY("15current_contextEv", Context* current_context()) {
  return place.worker != nullptr ? place.worker->running : nullptr;
}

// ---- Arenas and controls, which only bound a team's size ----

ENTRY("10initializeERNS0_2d115task_arena_baseE", void initialize_arena(Arena& arena)) {
  arena.concurrency = static_cast<int>(concurrency_of(&arena));
  arena.libraries_own = &arena;
}
ENTRY("9terminateERNS0_2d115task_arena_baseE", void terminate_arena(Arena& arena)) {
  arena.libraries_own = nullptr;
}
ENTRY("15max_concurrencyEPKNS0_2d115task_arena_baseE", int max_concurrency(const Arena* arena)) {
  return static_cast<int>(concurrency_of(arena));
}

// A job keeps its slot if the arena has that many.
ENTRY("7executeERNS0_2d115task_arena_baseERNS2_13delegate_baseE",
      void execute_in_arena(Arena& arena, const Delegate& call)) {
  const uint32_t concurrency = concurrency_of(&arena);
  const InPlace within({place.worker, place.slot % concurrency, concurrency});
  wait_for_slot();
  call.functions[0](&call);
}
ENTRY("20isolate_within_arenaERNS0_2d113delegate_baseEl",
      void isolate(const Delegate& call, intptr_t /*tag*/)) {
  call.functions[0](&call);
}

ENTRY("6createERNS0_2d114global_controlE", void create_control(GlobalControl& control)) {
  take_turn();
  control.next = std::exchange(global_controls, &control);
}
ENTRY("7destroyERNS0_2d114global_controlE", void destroy_control(GlobalControl& control)) {
  take_turn();
  GlobalControl** link = &global_controls;
  while (*link != &control) link = &(*link)->next;
  *link = control.next;
}
ENTRY("27global_control_active_valueEi", size_t active_value(int parameter)) {
  if (parameter == GlobalControl::kStackSize) return kLaneStackBytes;
  if (parameter != GlobalControl::kParallelism) return 0;
  return parallelism() != SIZE_MAX ? parallelism() : usual_team_size();
}

ENTRY("17assertion_failureEPKciS3_S3_",
      void assertion_failure(const char* function, int /*line*/, const char* condition,
                             const char*)) {
  fail_call("an assertion of TBB failed in %s: %s", function, condition);
}

ENTRY("15throw_exceptionENS0_2d012exception_idE", void throw_exception(Failure failure)) {
  switch (failure) {
    case Failure::kBadAlloc:
    case Failure::kBadLastAlloc:
      throw std::bad_alloc();
    case Failure::kNonpositiveStep:
      throw std::invalid_argument("a loop's step must be above 0");
    case Failure::kOutOfRange:
    case Failure::kInvalidLoadFactor:
    case Failure::kInvalidKey:
      throw std::out_of_range("a container has no such index, key or load factor");
    case Failure::kReservationTooLong:
      throw std::length_error("a container cannot reserve so much");
    default:
      throw std::runtime_error("TBB was used wrongly");
  }
}

}  // namespace tickrec::ingame::tbb
