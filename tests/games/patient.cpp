// A game for `tickrec doctor` to examine. Each macro that CMakeLists.txt defines plants one fault.
#include <sys/auxv.h>
#include <sys/resource.h>
#include <unistd.h>
#include <x86intrin.h>

#include <chrono>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <regex>
#include <thread>

#include "tickrec/game.hpp"

namespace patient {

TICKREC_OUTSIDE uint64_t route_cache = 0;
TICKREC_OUTSIDE std::string* last_log_line = nullptr;

#ifdef ENVIRONMENT
// A room would record getenv().
[[gnu::noinline]] bool search_environment(std::string_view prefix) {
  char** setting = environ;
  while (*setting != nullptr && !std::string_view(*setting).starts_with(prefix)) ++setting;
  return *setting != nullptr;
}

bool has_variable(std::string_view prefix) {
  const tickrec::OutsideWorld outside;  // Its end wipes the environment's addresses.
  return search_environment(prefix);
}
#endif

struct World {
  static uint64_t heap_bytes(std::string_view) { return 1 << 20; }
  World(uint64_t, std::string_view) {}

  void step(uint64_t number, tickrec::Actions actions) {
    angle = std::sin(angle + static_cast<double>(actions.size())) + std::exp(-angle);
    log(number);
    misbehave(number, actions);
  }

  // What a healthy game may do.
  static void log(uint64_t number) {
    const tickrec::OutsideWorld outside;
    delete last_log_line;
    last_log_line = new std::string("this game has reached step " + std::to_string(number));
  }

  [[gnu::noinline]] void misbehave([[maybe_unused]] uint64_t number,
                                   [[maybe_unused]] tickrec::Actions actions) {
#if defined(WALL_CLOCK)
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    spawn_time = usage.ru_utime.tv_usec + usage.ru_stime.tv_usec + usage.ru_minflt;
#elif defined(CYCLE_COUNTER)
    const tickrec::OutsideWorld outside;  // Or it would be recorded.
    spawn_time = __rdtsc();
#elif defined(UNSEEDED_RANDOM)
    char letters[] = "abcdefghijklmnop";
    std::memcpy(&loot, strfry(letters), sizeof loot);
#elif defined(OUTSIDE_CACHE)
    if (route_cache == 0) route_cache = number;
    route = route_cache;
#elif defined(ADDRESS_ORDER)
    const tickrec::OutsideWorld outside;
    std::map<std::unique_ptr<char[]>, uint64_t> by_address;
    for (uint64_t id = 0; id < 16; ++id) by_address.emplace(new char[1000 + 300 * id], id);
    for (const auto& [address, id] : by_address) turn_order = 31 * turn_order + id;
#elif defined(STORED_FILE)
    const tickrec::OutsideWorld outside;
    if (number == 20) log_file = std::fopen("/dev/null", "w");
#elif defined(SECOND_THREAD)
    if (number != 20) return;
    const tickrec::OutsideWorld outside;
    std::thread([this] {
      for (;; ++loaded_chunks) std::this_thread::sleep_for(std::chrono::microseconds(100));
    }).detach();
#elif defined(REGEX)  // No fault: it copies padding from the stack into the world.
    static const std::regex digits("(\\d)(\\d+)");
    loot += std::regex_search(std::to_string(number), digits) ? 1 : 0;
#elif defined(KEPT_ACTION)
    if (!actions.empty()) last_input = actions.back().data;
#elif defined(KEPT_VIEW)
    static std::string_view undescribed;
    loot += undescribed.starts_with("player") ? 1 : 0;
    if (!actions.empty()) undescribed = tickrec::data_of(actions.back());
#elif defined(ENVIRONMENT)
    if (number < 20) return;
    if (has_variable("PATIENT_LOOT=")) ++loot;
    if (has_variable("PATIENT_GREETING=")) tickrec::send_message(1, "hello");
#elif defined(HIDDEN_IMPORTS)    // It calls none of them in the steps that the doctor plays.
    static void (*volatile const table[])() = {reinterpret_cast<void (*)()>(&sbrk)};
    if (number < 1'000'000) return;
    table[0]();
    loot += getauxval(AT_HWCAP) + std::strlen(strsignal(1));
    angle = static_cast<double>(std::cbrt(static_cast<long double>(angle)));
#elif defined(DECOY)             // No fault: the call is the last five bytes of a constant.
    asm volatile(".byte 0x48, 0xb8, 0, 0, 0; call iconv@PLT" ::: "rax");
#elif defined(CONDITIONAL_CALL)  // As Clang ends a function. It is never taken.
    asm volatile("cmp %%rax, %%rax; jne iconv@PLT" ::: "cc");
#elif defined(OUTSIDE_FILE)      // No fault yet, but it leaves the file's address on the stack.
    FILE* volatile file = fmemopen(nullptr, 16, "w+");
    static_cast<void>(std::fclose(file));
#endif
  }

  void draw() const {
#ifdef DRAWING_WRITES
    ++frames;
#endif
    tickrec::draw::text(0, 0, 1, 0xffffffff, "the angle is now " + std::to_string(angle));
  }

  double angle = 0;
  uint64_t spawn_time = 0;
  uint64_t loot = 0;
  uint64_t route = 0;
  uint64_t turn_order = 0;
  FILE* log_file = nullptr;
  uint64_t loaded_chunks = 0;
  const void* last_input = nullptr;
  mutable uint64_t frames = 0;
};
TICKREC_DESCRIBE(World, angle, spawn_time, loot, route, turn_order, log_file, loaded_chunks,
                 last_input, frames);

}  // namespace patient

TICKREC_GAME(patient::World, "patient", 30);
