// usage: loop_cases CASE [NUMBER]. Each frame is one parallel loop, by OpenMP, by TBB, or else by
// tickrec::parallel_for.
#include <tickrec/background.h>
#include <tickrec/server.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <string>
#include <thread>
#include <tickrec/jobs.hpp>
#include <vector>

#ifdef WITH_TBB
#include <tbb/parallel_for.h>
#endif

constexpr int kItems = 64;
std::array<uint64_t, kItems> items;
std::vector<int> order;
std::mutex mutex;
uint64_t dug;
int frame;
std::atomic<bool> has_last_run;

template <typename Body>
void for_each_item(Body body) {
#if defined(_OPENMP)
#pragma omp parallel for
  for (int i = 0; i < kItems; ++i) body(i);
#elif defined(WITH_TBB)
  tbb::parallel_for(0, kItems, body);
#else
  tickrec::parallel_for(kItems, body);
#endif
}

[[gnu::noipa]] uint64_t mix(uint64_t value, int64_t rounds) {
  while (rounds-- > 0) value = (value ^ value >> 29) * 0x9e3779b97f4a7c15 + 1;
  return value;
}

// It is nearly always interrupted with the mutex.
void dig() {
  tickrec_work_in_background();
  for (;;) {
    const std::lock_guard lock(mutex);
    for (int count = 0; count < 20'000; ++count) dug = mix(dug, 1);
  }
}

void sleep_with_mutex() {
  const std::lock_guard lock(mutex);
  sleep(1000);
}

void await_last() {
  while (!has_last_run) continue;
}

void watch_clock() {
  const auto end = std::chrono::steady_clock::now() + std::chrono::microseconds(20);
  while (std::chrono::steady_clock::now() < end) continue;
}

[[gnu::noipa]] void play(const std::string& name, int64_t number, int pipe) {
  uint64_t total = 0;
  for_each_item([&](int i) {
    items[i] = mix(items[i] + i, name == "sound" || name == "in_turn" ? number : 100);
    if (name == "neighbours") items[i] += items[(i + 1) % kItems];
    if (name == "total") total += items[i] | 1;
    if (name == "exit" && frame == 5 && i >= 40) std::exit(7);
    if (name == "crash" && frame == 5 && i == 40) *static_cast<volatile int*>(nullptr) = 1;
    if (name == "clock") watch_clock();
    if (name == "spin" && i == 0) await_last();
    if (name == "spin" && i == kItems - 1) has_last_run = true;
    if (name == "pipe" && write(pipe, &i, sizeof i) != sizeof i) std::abort();
    if (name != "held" && name != "kept" && name != "in_turn") return;
    const std::lock_guard lock(mutex);
    items[i] = mix(items[i], name == "in_turn" ? number : 0);
    order.push_back(i);
  });
  items[0] += total;
}

int main(int count, char** arguments) {
  const std::string name = arguments[1];
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0) return 1;
  if (name == "held") std::thread(dig).detach();
  if (name == "kept") std::thread(sleep_with_mutex).detach();
  std::atexit([] { std::printf("ends in frame %d\n", frame); });
  for (frame = 0; frame < 20; ++frame, usleep(1000), tickrec_end_step()) {
    play(name, count > 2 ? std::atol(arguments[2]) : 100, ends[1]);
    if (name != "pipe") continue;
    std::array<int, kItems> written{};
    if (read(ends[0], written.data(), sizeof written) != sizeof written) return 1;
    order.insert(order.end(), written.begin(), written.end());
  }
  std::printf("%lu %zu\n", items[kItems - 1], order.size());
  std::fflush(stdout);
  _exit(0);
}
