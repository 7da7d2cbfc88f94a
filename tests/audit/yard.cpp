// The audit's game, for synthetic-room. It uses jobs, files and clocks, and its world grows.
// yard.py works out the same numbers without tickrec.
#include <tickrec/game.hpp>
#include <tickrec/jobs.hpp>

#include <dirent.h>
#include <sys/mman.h>
#include <x86intrin.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <fstream>
#include <iterator>
#include <list>
#include <memory>
#include <mutex>
#include <numeric>
#include <random>
#include <vector>

#include "synthetic/planted_patch.hpp"
#include "synthetic/rules.hpp"

namespace yard {

constexpr size_t kWorkers = 64;
constexpr size_t kReader = 7;  // The worker whose job reads a file.
constexpr size_t kArenaBytes = 1 << 20;
constexpr uint64_t kSaveSteps = 40;
constexpr uint64_t kMapSteps = 100;

// For the doctor to find. As with a planted patch, it is set in the library's file.
enum class Flaw : uint64_t { kNone, kCycles, kOutside, kEscape, kRace, kDrawing, kCrash };
struct Planted {
  char marker[24] = "audit: planted flaw";
  Flaw flaw = Flaw::kNone;
  uint64_t step = 0;
};
constexpr Planted kInFile;
bool has(Flaw flaw, uint64_t now) {
  const volatile Planted& planted = kInFile;
  return planted.flaw == flaw && now >= planted.step;
}

thread_local std::vector<uint32_t> scratch;
TICKREC_OUTSIDE uint64_t cache = 0;

// 0 if there is no such file.
uint32_t read_number(const char* path) {
  uint32_t number = 0;
  std::ifstream(path) >> number;
  return number;
}

uint32_t count_files(const char* path) {
  uint32_t count = 0;
  if (DIR* folder = opendir(path)) {
    while (const dirent* entry = readdir(folder)) count += entry->d_name[0] == '.' ? 0 : 1;
    closedir(folder);
  }
  return count;
}

// The audit holds a live room inside a step by making a named pipe at this path.
void wait_at(const char* path) {
  const tickrec::OutsideWorld outside;
  read_number(path);
}

struct Worker {
  uint32_t value = 1;
  uint32_t secret = 0;
  uint32_t unread = 0;
  std::list<std::string> notes;
};

struct House {
  uint32_t rent = 0;
  uint32_t secret = 0;
  uint32_t unread = 0;
  std::vector<char> rooms = std::vector<char>(12'000, 'r');
};

struct World {
  World(uint64_t seed, std::string_view) : saves(seed % 2 == 1), price(read_number("price")) {}

  void step(uint64_t number, tickrec::Actions applied) {
    for (const tickrec_action& action : applied) {
      actions = tickrec::synthetic::digest_action(actions, action.kind, action.client,
                                                  tickrec::data_of(action));
    }
    steps = number;
    wait_at("before_reading");
    read();
    tickrec::parallel_for(kWorkers, [&](size_t index) { work(index); });
    for (const Worker& worker : workers) total += worker.value;
    grow();
    misbehave();
    write();
    wait_at("after_reading");
    const tickrec::synthetic::Progress progress{number, actions};
    tickrec_send(TICKREC_EVERY_CLIENT, &progress, sizeof progress);
  }

  void read() {
    price = read_number("price");
    offers = count_files("offers");
    if (saves && steps % kSaveSteps == kSaveSteps / 2) loaded = read_number("save");
    luck += std::rand() + std::random_device()();
    now_ns = std::chrono::system_clock::now().time_since_epoch().count();
  }

  void work(size_t index) {
    Worker& worker = workers[index];
    scratch.assign(worker.value % 50, price);
    worker.value = std::accumulate(scratch.begin(), scratch.end(), worker.value * 31) + index;
    worker.notes.emplace_back(20 + worker.value % 200, 'n');
    while (worker.notes.size() > worker.value % 7) worker.notes.pop_front();
    if (index == kReader) worker.value += tip = read_number("price");
    if (worker.value % 13 == 0) {
      const std::lock_guard lock(mutex);
      queue = queue * 33 + index;
    }
    if (index > 0 && has(Flaw::kRace, steps)) worker.value += workers[index - 1].value;
    if (index == kWorkers - 1 && tickrec::planted::step() % 2 == 0)
      tickrec::planted::apply(steps, worker.secret, worker.unread);
  }

  // By small blocks, by ever larger maps, and by arenas.
  void grow() {
    houses.push_back(std::make_unique<House>());
    houses.back()->rent = total;
    if (const uint64_t patched = tickrec::planted::step(); patched % 2 == 1 && patched <= steps)
      tickrec::planted::apply(steps, houses[patched - 1]->secret, houses[patched - 1]->unread);
    if (steps % kMapSteps == 0) {
      std::ifstream file("map");
      map.assign(std::istreambuf_iterator<char>(file), {});
      land = std::vector<uint32_t>(steps * 2000, total);
      arena = static_cast<uint32_t*>(
          mmap(nullptr, kArenaBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    }
    if (arena != nullptr) arena[total % (kArenaBytes / sizeof *arena)] += queue;
    if (!land.empty()) land[total % land.size()] += price;
  }

  void write() const {
    if (saves && steps % kSaveSteps == 0) std::ofstream("save") << total;
    if (FILE* diary = std::fopen("diary", "a")) {
      std::fprintf(diary, "%lu %u %u %u %u %u %u %zu\n", steps, price, tip, total, queue, offers,
                   loaded, map.size());
      std::fclose(diary);
    }
  }

  [[gnu::noinline]] void misbehave() {
    if (has(Flaw::kCycles, steps)) {
      const tickrec::OutsideWorld outside;  // Or it would be recorded.
      luck += __rdtsc();
    }
    if (has(Flaw::kOutside, steps)) luck += ++cache;
    if (has(Flaw::kCrash, steps)) __builtin_trap();
    if (has(Flaw::kEscape, steps)) {
      const tickrec::OutsideWorld outside;
      escaped = new uint64_t(steps);
    }
  }

  void draw() const {
    if (has(Flaw::kDrawing, steps)) ++frames;
    tickrec::draw::view(0, 0, 100, 100);
    tickrec::draw::text(10, 50, 5, 0xffffffff, std::to_string(total));
  }

  uint64_t steps = 0;
  uint64_t actions = 0;
  bool saves;
  uint32_t price;
  uint32_t tip = 0;
  uint32_t total = 0;
  uint32_t queue = 0;  // Follows the order in which jobs take the mutex.
  uint32_t offers = 0;
  uint32_t loaded = 0;
  uint64_t luck = 0;
  int64_t now_ns = 0;
  mutable uint64_t frames = 0;
  uint64_t* escaped = nullptr;
  uint32_t* arena = nullptr;
  std::mutex mutex;
  std::array<Worker, kWorkers> workers;
  std::vector<std::unique_ptr<House>> houses;
  std::vector<uint32_t> land;
  std::string map;
};

}  // namespace yard

TICKREC_GAME(yard::World, "yard", 30);
