// The calls that GCC makes of OpenMP's constructs, in place of libgomp's. They are weak, so that a
// server which links that library's archive keeps it. tickrec-link refuses any call that is not
// here.
//
// Each member's share of a loop is fixed, whatever its schedule: chunks are dealt out in turn. That
// is one of the ways in which a dynamic schedule may fall.
#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <utility>

#include "game/server/loops/team.hpp"
#include "game/server/threads/thread.hpp"

namespace tickrec::ingame {
namespace {

// In wrapping arithmetic, which serves signed and unsigned loops alike.
struct Loop {
  uint64_t start = 0, end = 0, step = 0;
  uint64_t iterations = 0;
  uint64_t chunk = 1;
  uint64_t next_chunk = 0;

  static Loop over(bool goes_up, bool is_empty, uint64_t start, uint64_t end, uint64_t step,
                   uint64_t chunk) {
    const uint64_t span = goes_up ? end - start : start - end;
    const uint64_t iterations = is_empty ? 0 : (span - 1) / (goes_up ? step : -step) + 1;
    return {start, end, step, iterations, std::max<uint64_t>(chunk, 1)};
  }
  static Loop over(int64_t start, int64_t end, int64_t step, int64_t chunk) {
    return over(step > 0, step > 0 ? start >= end : start <= end, start, end, step, chunk);
  }
  static Loop over(bool goes_up, uint64_t start, uint64_t end, uint64_t step, uint64_t chunk) {
    return over(goes_up, goes_up ? start >= end : start <= end, start, end, step, chunk);
  }
  static Loop of_sections(unsigned count) { return over(1, int64_t{count} + 1, 1, 1); }
};

// What one member of a region knows. A region within another has one member.
struct ImplicitTask {
  uint32_t number = 0;
  uint32_t size = 1;
  uint32_t wanted_size = 0;  // Of regions that it starts. 0 if the program has not said.
  int level = 0;
  bool is_in_parallel = false;
  bool has_asked_number = false;
  bool follows_size = false;  // It has asked how many members there are, or been dealt its work.
  Loop loop;
};
constinit thread_local ImplicitTask task;

enum class Schedule : uint8_t { kDynamic, kGuided };

uint32_t default_size() {
  static uint32_t size = 0;
  if (!allocates_in_world()) return 1;
  if (size != 0 || is_in_job()) return size != 0 ? size : kMostMembers;
  const char* const setting = std::getenv("OMP_NUM_THREADS");
  const int asked = setting != nullptr ? std::atoi(setting) : 0;
  return size = asked > 0 ? std::min<uint32_t>(asked, kMostMembers) : usual_team_size();
}

uint32_t wanted_size() {
  return task.wanted_size != 0 ? std::min(task.wanted_size, kMostMembers) : default_size();
}

// A guided loop has few chunks, so that cheap iterations do not each cost a call.
void begin_loop(Loop loop, Schedule schedule) {
  constexpr uint64_t kChunksForEachMember = 8;
  if (schedule == Schedule::kGuided)
    loop.chunk = std::max(loop.chunk, loop.iterations / (kChunksForEachMember * task.size));
  loop.next_chunk = task.number;
  task.loop = loop;
}

template <typename Index>
bool next_chunk(Index* start, Index* end) {
  ImplicitTask& own = task;
  Loop& loop = own.loop;
  own.follows_size = true;
  if (loop.iterations == 0 || loop.next_chunk > (loop.iterations - 1) / loop.chunk) return false;
  const uint64_t first = loop.next_chunk * loop.chunk;
  loop.next_chunk += own.size;
  *start = static_cast<Index>(loop.start + first * loop.step);
  const bool is_last = loop.iterations - first <= loop.chunk;
  *end = static_cast<Index>(is_last ? loop.end : loop.start + (first + loop.chunk) * loop.step);
  return true;
}

template <typename Index>
bool first_chunk(const Loop& loop, Schedule schedule, Index* start, Index* end) {
  begin_loop(loop, schedule);
  return next_chunk(start, end);
}

unsigned next_section() {
  unsigned section = 0, end = 0;
  return next_chunk(&section, &end) ? section : 0;
}

// Code that goes by its number alone counts on having as many members as it asked for. The shares
// of those that it lacks would not be done.
void require_all_shares(uint32_t asked_size) {
  if (task.size >= asked_size || !task.has_asked_number || task.follows_size) return;
  fail_call(
      "an OpenMP region asked for %u threads and got %u. It must share its work out by "
      "omp_get_num_threads()",
      asked_size, task.size);
}

// `size` is 0 if no clause gives it.
void run_region(void (*body)(void*), void* data, unsigned size, const Loop& loop = {},
                Schedule schedule = Schedule::kDynamic) {
  struct Region {
    void (*body)(void*);
    void* data;
    ImplicitTask first;
    Schedule schedule;
    uint32_t asked_size;  // 0 if the program has not said, or libgomp would give it one too.
  } region{body, data, task, schedule, 0};
  if (!task.is_in_parallel)
    region.asked_size = size != 0 || task.level > 0 ? size : task.wanted_size;
  ImplicitTask& first = region.first;
  first.has_asked_number = first.follows_size = false;
  first.wanted_size = wanted_size();
  first.size = can_start_team() ? std::min(size != 0 ? size : first.wanted_size, kMostMembers) : 1;
  first.is_in_parallel |= first.size > 1;
  first.loop = loop;
  ++first.level;
  const auto work = [](void* shared, uint32_t member) {
    const Region& region = *static_cast<const Region*>(shared);
    const ImplicitTask outer = std::exchange(task, region.first);
    task.number = member;
    begin_loop(region.first.loop, region.schedule);
    region.body(region.data);
    if (member == 0) require_all_shares(region.asked_size);
    task = outer;
  };
  first.size > 1 ? run_team(first.size, work, &region) : work(&region, 0);
}

void barrier() {
  if (task.size > 1) wait_for_team();
}

// A lock is 0, or the number of the thread that has it. Work outside the world has no team.
bool try_lock(uint32_t* lock) {
  if (!allocates_in_world()) return true;
  take_turn();
  if (*lock != 0) return false;
  *lock = this_thread().number;
  return true;
}

void take_lock(uint32_t* lock, const char* call) {
  while (!try_lock(lock))
    wait_for_lock({.key = lock, .call = call, .holder = *lock, .is_for_lock = true});
}

void release_lock(uint32_t* lock) {
  if (!allocates_in_world()) return;
  take_turn();
  *lock = 0;
  wake_all(lock);
  yield_to_foreground();
}

uint32_t critical_lock = 0;
uint32_t atomic_lock = 0;

}  // namespace

#define OPENMP extern "C" [[gnu::weak]]

// ---- Regions ----

using Body = void(void*);

OPENMP void GOMP_parallel(Body* body, void* data, unsigned size, unsigned /*places*/) {
  run_region(body, data, size);
}
OPENMP void GOMP_barrier() { barrier(); }
OPENMP bool GOMP_single_start() { return task.number == 0; }

// ---- Loops. GCC works out a static schedule by itself ----

#define NEXT_CHUNKS(name)                                                                          \
  OPENMP bool GOMP_loop_##name##_next(int64_t* from, int64_t* to) { return next_chunk(from, to); } \
  OPENMP bool GOMP_loop_ull_##name##_next(uint64_t* from, uint64_t* to) {                          \
    return next_chunk(from, to);                                                                   \
  }

#define LOOP_WITH_CHUNKS(name, schedule)                                                        \
  NEXT_CHUNKS(name)                                                                             \
  OPENMP bool GOMP_loop_##name##_start(int64_t start, int64_t end, int64_t step, int64_t chunk, \
                                       int64_t* from, int64_t* to) {                            \
    return first_chunk(Loop::over(start, end, step, chunk), schedule, from, to);                \
  }                                                                                             \
  OPENMP bool GOMP_loop_ull_##name##_start(bool goes_up, uint64_t start, uint64_t end,          \
                                           uint64_t step, uint64_t chunk, uint64_t* from,       \
                                           uint64_t* to) {                                      \
    return first_chunk(Loop::over(goes_up, start, end, step, chunk), schedule, from, to);       \
  }                                                                                             \
  OPENMP void GOMP_parallel_loop_##name(Body* body, void* data, unsigned size, int64_t start,   \
                                        int64_t end, int64_t step, int64_t chunk, unsigned) {   \
    run_region(body, data, size, Loop::over(start, end, step, chunk), schedule);                \
  }

// schedule(runtime) is guided, whatever OMP_SCHEDULE says.
#define LOOP_WITHOUT_CHUNKS(name)                                                               \
  NEXT_CHUNKS(name)                                                                             \
  OPENMP bool GOMP_loop_##name##_start(int64_t start, int64_t end, int64_t step, int64_t* from, \
                                       int64_t* to) {                                           \
    return first_chunk(Loop::over(start, end, step, 1), Schedule::kGuided, from, to);           \
  }                                                                                             \
  OPENMP bool GOMP_loop_ull_##name##_start(bool goes_up, uint64_t start, uint64_t end,          \
                                           uint64_t step, uint64_t* from, uint64_t* to) {       \
    return first_chunk(Loop::over(goes_up, start, end, step, 1), Schedule::kGuided, from, to);  \
  }                                                                                             \
  OPENMP void GOMP_parallel_loop_##name(Body* body, void* data, unsigned size, int64_t start,   \
                                        int64_t end, int64_t step, unsigned) {                  \
    run_region(body, data, size, Loop::over(start, end, step, 1), Schedule::kGuided);           \
  }

LOOP_WITH_CHUNKS(dynamic, Schedule::kDynamic)
LOOP_WITH_CHUNKS(nonmonotonic_dynamic, Schedule::kDynamic)
LOOP_WITH_CHUNKS(guided, Schedule::kGuided)
LOOP_WITH_CHUNKS(nonmonotonic_guided, Schedule::kGuided)
LOOP_WITHOUT_CHUNKS(runtime)
LOOP_WITHOUT_CHUNKS(nonmonotonic_runtime)
LOOP_WITHOUT_CHUNKS(maybe_nonmonotonic_runtime)

// For schedule(auto), whose body asks for no chunks.
OPENMP void GOMP_parallel_loop_static(Body* body, void* data, unsigned size) {
  run_region(body, data, size);
}
OPENMP void GOMP_loop_end() { barrier(); }
OPENMP void GOMP_loop_end_nowait() {}

// ---- Sections, which are numbered from 1 ----

OPENMP void GOMP_parallel_sections(Body* body, void* data, unsigned size, unsigned count,
                                   unsigned /*places*/) {
  run_region(body, data, size, Loop::of_sections(count));
}
OPENMP unsigned GOMP_sections_start(unsigned count) {
  begin_loop(Loop::of_sections(count), Schedule::kDynamic);
  return next_section();
}
OPENMP unsigned GOMP_sections_next() { return next_section(); }
OPENMP void GOMP_sections_end() { barrier(); }
OPENMP void GOMP_sections_end_nowait() {}

// ---- Locks. A named critical section has a word of its own, which starts as zeros ----

OPENMP void GOMP_critical_start() { take_lock(&critical_lock, "omp critical"); }
OPENMP void GOMP_critical_end() { release_lock(&critical_lock); }
OPENMP void GOMP_critical_name_start(uint32_t* lock) { take_lock(lock, "omp critical"); }
OPENMP void GOMP_critical_name_end(uint32_t* lock) { release_lock(lock); }
OPENMP void GOMP_atomic_start() { take_lock(&atomic_lock, "omp atomic"); }
OPENMP void GOMP_atomic_end() { release_lock(&atomic_lock); }

OPENMP void omp_init_lock(uint32_t* lock) { *lock = 0; }
OPENMP void omp_destroy_lock(uint32_t* /*lock*/) {}
OPENMP void omp_set_lock(uint32_t* lock) { take_lock(lock, "omp_set_lock"); }
OPENMP void omp_unset_lock(uint32_t* lock) { release_lock(lock); }
OPENMP int omp_test_lock(uint32_t* lock) {
  if (try_lock(lock)) return 1;
  note_fruitless_poll();
  return 0;
}

// ---- Settings and questions ----

OPENMP int omp_get_thread_num() {
  task.has_asked_number = true;
  return static_cast<int>(task.number);
}
OPENMP int omp_get_num_threads() {
  task.follows_size = true;
  return static_cast<int>(task.size);
}
OPENMP int omp_get_max_threads() {
  task.wanted_size = std::min(task.wanted_size, kMostMembers);  // It now counts on no more.
  return static_cast<int>(wanted_size());
}
OPENMP void omp_set_num_threads(int size) { task.wanted_size = std::max(size, 1); }
OPENMP int omp_get_num_procs() { return static_cast<int>(usual_team_size()); }
OPENMP int omp_get_thread_limit() { return kMostMembers; }
OPENMP int omp_in_parallel() { return task.is_in_parallel ? 1 : 0; }
OPENMP int omp_get_level() { return task.level; }
OPENMP int omp_get_active_level() { return omp_in_parallel(); }
// The standard lets a library ignore these, if it says that it has.
OPENMP void omp_set_dynamic(int /*is_on*/) {}
OPENMP int omp_get_dynamic() { return 0; }
OPENMP void omp_set_nested(int /*is_on*/) {}
OPENMP int omp_get_nested() { return 0; }
OPENMP void omp_set_max_active_levels(int /*levels*/) {}
OPENMP int omp_get_max_active_levels() { return 1; }

OPENMP double omp_get_wtick() { return 1.0 / kSecondNs; }
OPENMP double omp_get_wtime() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) / kSecondNs;
}

}  // namespace tickrec::ingame
