// Uses each construct of OpenMP that a recorded server can have, and prints what does not depend on
// the number of threads.
#include <omp.h>
#include <tickrec/server.h>

#include <algorithm>
#include <climits>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <numeric>
#include <set>
#include <string>
#include <thread>
#include <vector>

constexpr int kCount = 1000;
std::vector<int> hits(kCount);
int own_number;
#pragma omp threadprivate(own_number)
// They stay in the world, whose hash shows any other rounding.
float floats_sum;
double doubles_sum;

void report(const char* name) {
  uint64_t digest = 0;
  for (int& hit : hits) digest = digest * 31 + hit, hit = 0;
  std::printf("%s %lu\n", name, digest);
}

#define TEXT(words) #words
#define PRAGMA(words) _Pragma(TEXT(words))
#define EACH_SHAPE_OF_LOOP(...)                                                     \
  PRAGMA(omp parallel for schedule(__VA_ARGS__))                                    \
  for (int i = 0; i < kCount; ++i) ++hits[i];                                       \
  PRAGMA(omp parallel for schedule(__VA_ARGS__))                                    \
  for (long i = last; i > 4; i -= 7) hits[i] += 2;                                  \
  PRAGMA(omp parallel for schedule(__VA_ARGS__))                                    \
  for (long i = LONG_MAX - last; i < LONG_MAX - 8; i += 3) hits[LONG_MAX - i] += 4; \
  PRAGMA(omp parallel for schedule(__VA_ARGS__))                                    \
  for (uint64_t i = high + last; i > high; i -= 2) hits[i - high] += 8;             \
  PRAGMA(omp parallel for schedule(__VA_ARGS__))                                    \
  for (uint64_t i = high; i < high + 3; ++i) hits[i - high] += 16;                  \
  PRAGMA(omp parallel for schedule(__VA_ARGS__))                                    \
  for (int i = last; i < 5; ++i) hits[0] = -1;                                      \
  report(#__VA_ARGS__)

[[gnu::noipa]] void schedules(int last, uint64_t high) {
  EACH_SHAPE_OF_LOOP(static);
  EACH_SHAPE_OF_LOOP(static, 9);
  EACH_SHAPE_OF_LOOP(dynamic);
  EACH_SHAPE_OF_LOOP(monotonic : dynamic, 64);
  EACH_SHAPE_OF_LOOP(guided, 3);
  EACH_SHAPE_OF_LOOP(monotonic : guided);
  EACH_SHAPE_OF_LOOP(runtime);
  EACH_SHAPE_OF_LOOP(auto);
}

// Later numbers are quicker, so their threads tend to end first.
[[gnu::noipa]] double slowly(int number) {
  double value = number;
  for (int round = number; round < 2 * kCount; ++round) value = std::sqrt(value + round);
  return value;
}

[[gnu::noipa]] void reductions() {
  float sum = 0;
#pragma omp parallel for reduction(+ : sum)
  for (int i = 0; i < kCount; ++i) sum += static_cast<float>(slowly(i)) * static_cast<float>(i);
  floats_sum += sum;
  long count = 0;
#pragma omp parallel for reduction(+ : count)
  for (int i = 0; i < kCount; ++i) count += i;
  double most = 0, total = 0;
  int last = 0;
#pragma omp parallel for reduction(max : most) reduction(+ : total) lastprivate(last) \
    schedule(dynamic)
  for (int i = 0; i < kCount; ++i) most = std::max<double>(most, i), total += slowly(i), last = i;
#pragma omp parallel for
  for (int i = 0; i < kCount; ++i) {
    const double value = slowly(i) / (i + 1);
#pragma omp atomic
    doubles_sum += value;
  }
  std::printf("reductions %.3g %ld %g %.6g %d %.6g\n", sum, count, most, total, last, doubles_sum);
}

void orphan() {
#pragma omp for schedule(dynamic, 5)
  for (int i = 0; i < kCount; ++i) hits[i] += i;
}

[[gnu::noipa]] void phases() {
  std::vector<std::string> words;
  long sum = 0;
#pragma omp parallel
  {
    const std::string own(100, 'a');
#pragma omp single
    words.resize(kCount);
#pragma omp for
    for (int i = 0; i < kCount; ++i) words[i] = own + std::to_string(i);
#pragma omp for schedule(guided) reduction(+ : sum)
    for (int i = 0; i < kCount; ++i) sum += static_cast<long>(words[kCount - 1 - i].size());
#pragma omp master
    hits[0] = static_cast<int>(sum);
#pragma omp barrier
    orphan();
#pragma omp sections
    {
#pragma omp section
      hits[1] *= 3;
#pragma omp section
      hits[2] *= 5;
    }
  }
  orphan();
#pragma omp parallel sections num_threads(2)
  {
#pragma omp section
    ++hits[3];
#pragma omp section
    ++hits[4];
#pragma omp section
    ++hits[5];
  }
#pragma omp parallel for collapse(2)
  for (int row = 0; row < 10; ++row)
    for (int column = 0; column < 100; ++column) hits[100 * row + column] += row;
#pragma omp parallel for
  for (int row = 0; row < 10; ++row) {
#pragma omp parallel for schedule(dynamic)
    for (int column = 0; column < 100; ++column) hits[100 * row + column] += column;
  }
  report("phases");
}

[[gnu::noipa]] void locks_and_numbers() {
  omp_lock_t lock;
  omp_init_lock(&lock);
  std::set<std::thread::id> ids;
  std::vector<int> numbers;
  int copies = 0, after_lock = 0;
  const std::thread::id callers = std::this_thread::get_id();
  own_number = 7;
#pragma omp parallel num_threads(5) copyin(own_number)
  {
    const int number = omp_get_thread_num();
#pragma omp critical
    ids.insert(std::this_thread::get_id());
#pragma omp critical(numbers)
    numbers.push_back(number), copies += own_number;
    if (number == 0)
      own_number = std::this_thread::get_id() == callers ? omp_get_num_threads() : -1;
    // The last has the lock while the others ask for it.
    if (number == 4) omp_set_lock(&lock);
#pragma omp barrier
    if (number != 4) omp_set_lock(&lock);
    after_lock = 2 * after_lock + (number == 4 ? 1 : 0);
    omp_unset_lock(&lock);
  }
  omp_destroy_lock(&lock);
  int alone = 0;
#pragma omp parallel if (kCount < 0)
  alone = omp_get_num_threads() + omp_in_parallel();
  std::printf("numbers %zu %d %d %d %d %d %d\n", ids.size(),
              std::accumulate(numbers.begin(), numbers.end(), 0), copies, own_number, after_lock,
              alone, omp_get_max_threads());
}

int main() {
  omp_set_num_threads(6);
  for (int frame = 0; frame < 12; ++frame, tickrec_end_step()) {
    schedules(kCount - 1, UINT64_MAX - 2 * kCount);
    reductions();
    phases();
    locks_and_numbers();
  }
}
