// Games that cannot be re-run, and some that only look so. Each variant or config picks one.
#include <tickrec/game.hpp>
#include <tickrec/jobs.hpp>

#include <dlfcn.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <thread>

extern "C" int misfit_helper();

namespace misfit {

#ifdef INITIAL_EXEC
[[gnu::tls_model("initial-exec")]]
#endif
thread_local int steps = 0;

void idle() {
  while (true) pause();
}

TICKREC_OUTSIDE std::atomic<uint64_t> lines_logged = 0;
TICKREC_OUTSIDE std::atomic<bool> should_log = false;
TICKREC_OUTSIDE std::thread* logger = nullptr;  // A re-run has none.

// As a logger's thread would, while the game steps.
void log_busily() {
  for (std::string line; should_log; ++lines_logged) {
    line = std::string(100 + lines_logged % 1000, '-');
    const tickrec::OutsideWorld outside;
    std::this_thread::yield();
  }
}

[[gnu::noinline]] void wait_for_logger() {
  if (!should_log) return;
  for (const uint64_t before = lines_logged; lines_logged < before + 2;) std::this_thread::yield();
}

// Closing the room unloads its code.
[[gnu::noinline]] void stop_logger() {
  if (should_log.exchange(false)) logger->join();
}

uint64_t page_faults() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_minflt;
}

struct World {
  World(uint64_t, std::string_view config) : quirk(config) {
    if (quirk == "thread") std::thread(idle).detach();
    if (quirk == "dlopen") dlopen("libanl.so.1", RTLD_NOW);
    if (quirk == "joined_thread") std::thread([] {}).join();
    if (quirk == "scan") std::sscanf("7% more", "%lu%% more", &total);
    if (quirk == "allocating_scan") std::sscanf("word", "%9ms", &word);
    if (quirk == "import") total = page_faults();
    if (quirk == "busy_outside_thread") {
      const tickrec::OutsideWorld outside;
      should_log = true;
      logger = new std::thread(log_busily);
    }
    if (quirk == "outside_thread") {
      const tickrec::OutsideWorld outside;
      std::thread(idle).detach();
    }
  }

  void step(uint64_t number, tickrec::Actions) {
    if (quirk == "late_thread" && number == 150) std::thread(idle).detach();
    if (number == 150) call_late();
    if (quirk == "import_and_crash" && number == 160) std::abort();
    total += ++steps;
#ifdef ENVIRON
    total += environ[0] != nullptr ? 1 : 0;
#endif
#ifdef HELPED
    total += misfit_helper();
#endif
  }

  void call_late() {
    if (quirk == "busy_outside_thread") {
      wait_for_logger();
      quirk += ", which has logged while this step ran";
      const tickrec::OutsideWorld outside;
      stop_logger();
    }
    if (quirk == "late_import" || quirk == "import_and_crash") total += page_faults();
    if (quirk == "import_in_job") {
      tickrec::parallel_for(8, [&](size_t job) {
        if (job == 5) total += page_faults();
      });
    }
    if (quirk == "outside_import") {
      const tickrec::OutsideWorld outside;
      page_faults();
    }
  }

  std::string quirk;
  char* word = nullptr;
  uint64_t total = 0;
};
TICKREC_DESCRIBE(World, quirk, total);

}  // namespace misfit

TICKREC_GAME(misfit::World, "misfit", 30);
