// A game whose jobs do all that a job may. Its config names one thing that it does besides.
#include <tickrec/game.hpp>
#include <tickrec/jobs.hpp>

#include <sys/mman.h>
#include <ucontext.h>

#include <atomic>
#include <cfenv>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <fstream>
#include <list>
#include <mutex>
#include <random>
#include <stdexcept>
#include <vector>

namespace crew {

#ifdef NEW_THREAD_LOCAL
thread_local uint64_t naps = 7;
#endif
thread_local uint64_t shifts = 100;
[[gnu::used]] thread_local uint64_t blips = 0;  // Nothing reads it.
thread_local std::vector<uint32_t> scratch;
TICKREC_OUTSIDE std::atomic<int> arrived;

// Its padding is whatever the job's stack had there.
struct Loose {
  char kind;
  uint64_t value;
};

struct Worker {
#ifdef NEW_FIELD
  uint32_t bonus = 0;
#endif
  uint64_t value = 1;
  std::list<std::string> notes;
  std::vector<Loose> loose;
  std::vector<char> large;
};
TICKREC_DESCRIBE(Worker, value, notes);

[[gnu::noinline]] Loose loosen(uint64_t value) { return {static_cast<char>(value), value}; }

// It ends only if two jobs run at once.
void meet(size_t) {
  for (++arrived; arrived < 2;) continue;
}

#ifdef WAITING
TICKREC_OUTSIDE volatile bool is_released;  // By a debugger.

void wait_for_release(size_t index) {
  if (index == 0) std::puts(R"({"event": "waiting"})");
  std::fflush(stdout);
  while (!is_released) continue;
}

[[gnu::noipa]] void after_waiting(uint64_t& total) { ++total; }
#endif

// Uses all that a room records or keeps for the whole game.
uint64_t look_around(const std::string& path, size_t index) {
  uint64_t sum = std::rand() + std::chrono::steady_clock::now().time_since_epoch().count();
  std::ifstream file(path);
  if (!file.seekg(static_cast<int>(index))) tickrec_fail("a job cannot read the file");
  sum += file.get() + std::random_device()();
  void* const arena = mmap(nullptr, 1, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  munmap(arena, 1);
  return sum + reinterpret_cast<uint64_t>(arena);
}

struct World {
#ifndef GROWING
  static uint64_t heap_bytes(std::string_view) { return 3 << 20; }
#endif

  World(uint64_t, std::string_view config) : quirk(config) {
    tickrec::parallel_for(workers.size(), [&](size_t index) { workers[index].value += index; });
  }

  void step(uint64_t number, tickrec::Actions) {
    if (quirk == "meeting" && number == 1) tickrec::parallel_for(2, meet);
    if (quirk == "rounding") {
      std::fesetround(FE_UPWARD);
      tickrec::parallel_for(20, [](size_t) {
        if (std::fegetround() != FE_UPWARD) tickrec_fail("a job rounds otherwise");
      });
    }
#ifdef WAITING
    if (number == 3) {
      tickrec::parallel_for(2, wait_for_release);
      after_waiting(total);
    }
#endif
    total += ++shifts;
    uint64_t local_total = 0;
    tickrec::parallel_for(workers.size(), [&](size_t index) {
      work(workers[index], index, number);
      misbehave(index, number, local_total);
    });
    total += local_total;
    if (order.size() > 500) order = {};
    // Fewer than there are lanes, and what one lane allocated is freed in another.
    tickrec::parallel_for(number % 5,
                          [&](size_t index) { workers[number % 90 + index].notes = {}; });
  }

  void work(Worker& worker, size_t index, uint64_t number) {
    scratch.assign(worker.value % 50, number);
    worker.value = worker.value * 31 + ++shifts + scratch.size();
#ifdef NEW_THREAD_LOCAL
    ++naps;
#endif
    blips += index;
#ifdef TUNED
    if (number == 140 && index == 70) ++blips;
#endif
    char text[64];
    std::snprintf(text, sizeof text, "%lu makes %f, or so", worker.value, std::floor(index / 3.0));
    worker.notes.emplace_back(text);
    if (worker.notes.size() > worker.value % 7) worker.notes.pop_front();
    if (worker.loose.size() > 20) worker.loose = std::vector<Loose>();
    worker.loose.push_back(loosen(worker.value));
    errno = 0;
    worker.value += std::isnan(std::log(static_cast<double>(worker.value % 3) - 1)) ? errno : 0;
    tickrec::parallel_for(2, [&](size_t inner) { worker.value += inner; });

    switch (worker.value % 97) {
      case 0: {
        const std::lock_guard lock(mutex);
        order.push_back(index);
        break;
      }
      case 1:
        tickrec::send_message(1, text);
        break;
      case 2:
        worker.large = std::vector<char>(worker.large.empty() && index % 20 == 0 ? 100'000 : 0, 1);
        break;
      case 3:
        try {
          throw std::runtime_error(text);
        } catch (const std::exception& error) {
          worker.notes.emplace_back(error.what());
        }
        break;
      case 4: {
        static const std::string first = text;
        worker.value += first.size();
        break;
      }
      case 5: {
        const tickrec::OutsideWorld outside;
        scratch.push_back(index);
        break;
      }
      default:
        break;
    }
  }

  void misbehave(size_t index, uint64_t number, uint64_t& local_total) {
    if (quirk == "shared_total") total += index;
    if (quirk == "local_total") local_total += index;
    if (quirk == "neighbour" && index > 0) workers[index].value += workers[index - 1].value;
    if (quirk == "fails" && number == 3 && index >= 50)
      tickrec_fail(("worker " + std::to_string(index)).c_str());
    if (quirk == "throws" && number == 3 && index >= 50) throw std::runtime_error("on strike");
    if (quirk == "crashes" && number == 60 && index == 99) *static_cast<volatile int*>(nullptr) = 1;
    if (quirk.starts_with('/') && index % 9 == 0) workers[index].value += look_around(quirk, index);
    if (quirk == "fibre") {
      ucontext_t context;
      swapcontext(&context, &context);
    }
#ifdef UNKNOWN_IMPORT
    int point = 0;
    if (number == 5 && index == 50) std::ignore = ecvt(1.5, 1, &point, &point);
#endif
  }

  void draw() const {
    scratch.assign(10, ++shifts);
    tickrec::parallel_for(3, [](size_t index) { tickrec::draw::circle(index, 0, 1, 0xff); });
  }

  std::string quirk;
  std::vector<Worker> workers{100};
  std::mutex mutex;
  std::vector<uint32_t> order;
  uint64_t total = 0;
};
TICKREC_DESCRIBE(World, quirk, workers, order, total);

}  // namespace crew

TICKREC_GAME(crew::World, "crew", 30);
