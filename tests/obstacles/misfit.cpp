// Games that cannot be re-run, and two that only look so. Each variant or config picks one.
#include <tickrec/game.hpp>

#include <dlfcn.h>
#include <unistd.h>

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

struct World {
  World(uint64_t, std::string_view config) : quirk(config) {
    if (quirk == "thread") std::thread(idle).detach();
    if (quirk == "dlopen") dlopen("libanl.so.1", RTLD_NOW);
    if (quirk == "joined_thread") std::thread([] {}).join();
    if (quirk == "outside_thread") {
      const tickrec::OutsideWorld outside;
      std::thread(idle).detach();
    }
  }

  void step(uint64_t number, tickrec::Actions) {
    if (quirk == "late_thread" && number == 150) std::thread(idle).detach();
    total += ++steps;
#ifdef HELPED
    total += misfit_helper();
#endif
  }

  std::string quirk;
  uint64_t total = 0;
};
TICKREC_DESCRIBE(World, quirk, total);

}  // namespace misfit

TICKREC_GAME(misfit::World, "misfit", 30);
