// Uses each part of oneTBB that a recorded server can have, and prints what does not depend on the
// number of threads.
#include <tbb/blocked_range2d.h>
#include <tbb/global_control.h>
#include <tbb/parallel_for.h>
#include <tbb/parallel_for_each.h>
#include <tbb/parallel_invoke.h>
#include <tbb/parallel_reduce.h>
#include <tbb/parallel_scan.h>
#include <tbb/parallel_sort.h>
#include <tbb/task.h>
#include <tbb/task_arena.h>
#include <tickrec/server.h>

#include <cstdint>
#include <cstdio>
#include <functional>
#include <list>
#include <mutex>
#include <numeric>
#include <set>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

using Range = tbb::blocked_range<int>;

constexpr int kCount = 3000;
std::vector<int, tbb::cache_aligned_allocator<int>> hits(kCount);
std::vector<std::string> words(kCount);
tbb::affinity_partitioner affinity;

void report(const char* name) {
  uint64_t digest = 0;
  for (int& hit : hits) digest = digest * 31 + hit, hit = 0;
  std::printf("%s %lu\n", name, digest);
}

constexpr auto count = [](const Range& range) {
  for (int i = range.begin(); i < range.end(); ++i) hits[i] += i;
};

[[gnu::noinline]] void loops() {
  for (const int size : {0, 1, 2, 3, 7, 16, 17, 100, kCount}) {
    tbb::parallel_for(Range(0, size), count);
    tbb::parallel_for(Range(0, size, 4), count, tbb::simple_partitioner());
    tbb::parallel_for(Range(0, size), count, tbb::static_partitioner());
    tbb::parallel_for(Range(0, size), count, affinity);
  }
  tbb::parallel_for(0, kCount, 3, [](int i) { words[i] = std::string(i % 90, 'a'); });
  tbb::parallel_for(0, 30, [](int row) {
    tbb::parallel_for(0, 100, [=](int i) { hits[100 * row + i] += int(words[i].size()); });
  });
  tbb::parallel_for(tbb::blocked_range2d<int>(0, 30, 0, 100), [](const auto& part) {
    for (int row = part.rows().begin(); row < part.rows().end(); ++row)
      count(Range(100 * row + part.cols().begin(), 100 * row + part.cols().end()));
  });
  tbb::task_group_context own;
  tbb::parallel_for(Range(0, kCount), count, own);
  report("loops");
}

[[gnu::noinline]] void other_algorithms() {
  const auto add = [](const Range& range, long sum) {
    for (int i = range.begin(); i < range.end(); ++i) sum += i;
    return sum;
  };
  hits[0] = int(tbb::parallel_reduce(Range(0, kCount), 0L, add, std::plus()));
  hits[1] = int(tbb::parallel_deterministic_reduce(Range(0, kCount, 50), 0L, add, std::plus()));
  tbb::parallel_invoke([] { hits[2] = 2; }, [] { hits[3] = 3; }, [] { hits[4] = 4; }, [] {});
  const std::list<int> places{5, 6, 7, 8, 9, 10};
  tbb::parallel_for_each(places, [](int place) { hits[place] = place; });
  const auto running = [](const Range& range, int sum, bool is_final) {
    for (int i = range.begin(); i < range.end(); ++i) {
      sum += i * 7919 % 13 - 6;
      if (is_final) hits[i] += sum;
    }
    return sum;
  };
  tbb::parallel_scan(Range(0, kCount), 0, running, std::plus());
  tbb::parallel_sort(hits.begin(), hits.end());
  report("others");
}

[[gnu::noinline]] void endings() {
  try {
    tbb::parallel_for(0, kCount, [](int i) {
      if (i % 1000 == 999) throw std::out_of_range("thrown");
    });
  } catch (const std::out_of_range& error) {
    std::printf("%s\n", error.what());
  }
  try {
    tbb::parallel_for(0, 9, -1, [](int) {});
  } catch (const std::invalid_argument&) {
    std::printf("no step\n");
  }
  int first_to_cancel = 0;
  tbb::parallel_for(0, kCount, [&](int) {
    if (tbb::task::current_context()->cancel_group_execution()) ++first_to_cancel;
  });
  tbb::task_group_context cancelled;
  cancelled.cancel_group_execution();
  tbb::parallel_for(Range(0, kCount), count, cancelled);
  std::printf("cancelled %d %d\n", first_to_cancel, hits[1]);
}

[[gnu::noinline]] void nested_endings() {
  tbb::parallel_for(0, 1, [](int) {
    tbb::task::current_context()->cancel_group_execution();
    tbb::parallel_for(Range(0, 100), count);
    tbb::task_group_context apart(tbb::task_group_context::isolated);
    tbb::parallel_for(Range(100, 200), count, apart);
  });
  int first_to_cancel = 0;
  tbb::parallel_for(0, kCount, [&](int) {
    tbb::task_group_context* const outer = tbb::task::current_context();
    tbb::parallel_for(0, 1, [&](int) {
      if (!outer->cancel_group_execution()) return;
      ++first_to_cancel;
      if (!tbb::is_current_task_group_canceling()) std::printf("goes on\n");
    });
  });
  std::printf("cancelled from within %d\n", first_to_cancel);
  try {
    tbb::parallel_for_each(std::list{0}, [](int item, tbb::feeder<int>& feeder) {
      if (item == 1) throw std::out_of_range("fed");
      try {
        tbb::parallel_for(0, 2, [&](int i) { i == 0 ? feeder.add(1) : void(); });
      } catch (const std::out_of_range&) {
        std::printf("in the wrong algorithm\n");
      }
    });
  } catch (const std::out_of_range& error) {
    std::printf("%s\n", error.what());
  }
  report("nested");
}

// No two jobs have one slot at once.
[[gnu::noinline]] void sums_by_slot() {
  static std::vector<long> sums(tbb::this_task_arena::max_concurrency() + 2);
  const auto add = [](int i) { sums.at(tbb::this_task_arena::current_thread_index()) += i; };
  tbb::parallel_for(0, kCount, add);
  tbb::task_arena two(2);
  two.initialize();
  tbb::parallel_for(0, 100, [&](int i) { two.execute([&] { add(i); }); });
  std::printf("sums %ld\n", std::accumulate(sums.begin(), sums.end(), 0L));
}

std::set<int> slots_used() {
  std::mutex mutex;
  std::set<int> slots;
  tbb::parallel_for(0, kCount, [&](int) {
    const std::lock_guard lock(mutex);
    slots.insert(tbb::this_task_arena::current_thread_index());
  });
  return slots;
}

[[gnu::noinline]] void limits(bool prints_slots) {
  tbb::task_arena three(3), eight(8);
  const int last = *three.execute(slots_used).rbegin();
  const int width = three.execute(tbb::this_task_arena::max_concurrency);
  const size_t of_eight = eight.execute(slots_used).size();
  const tbb::global_control one(tbb::global_control::max_allowed_parallelism, 1);
  std::printf("limits %d %d %zu\n", last < 3, width,

              tbb::global_control::active_value(tbb::global_control::max_allowed_parallelism));
  const size_t of_one = tbb::this_task_arena::isolate(slots_used).size();
  // The real library's depend on its threads' speeds.
  if (prints_slots) std::printf("slots %zu %zu\n", of_eight, of_one);
}

void count_jobs() {
  std::mutex mutex;
  std::set<std::thread::id> ids;
  tbb::parallel_for(0, kCount, [&](int) {
    const std::lock_guard lock(mutex);
    ids.insert(std::this_thread::get_id());
  });
  std::printf("jobs %zu on %d cores\n", ids.size(), tbb::this_task_arena::max_concurrency());
}

int main(int words, char**) {
  if (words > 1) count_jobs();
  for (int frame = 0; frame < 12; ++frame, tickrec_end_step()) {
    loops();
    other_algorithms();
    endings();
    nested_endings();
    if (frame >= 3) sums_by_slot();
    limits(words > 1);
  }
}
