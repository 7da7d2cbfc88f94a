// Plays gauge.so for 40 steps, and marks them. Meanwhile another thread is in the game's code
// ("call"), or flushes every stream in the middle of each step ("flush").
#include <dlfcn.h>
#include <fmt/format.h>
#include <tickrec/game.h>

#include <thread>
#include <tickrec/room.hpp>

int main(int, char** argv) try {  // GAME HABIT FOLDER
  constexpr uint64_t kSteps = 40;
  const bool calls = std::string_view(argv[2]) == "call";
  tickrec::Room room({.game = argv[1], .folder = argv[3], .unpaced = !calls});
  void* const game = dlopen(argv[1], RTLD_NOW | RTLD_NOLOAD);
  std::jthread caller;
  if (calls) {
    caller = std::jthread(reinterpret_cast<void (*)(uint64_t)>(dlsym(game, "exported_wait_for")),
                          kSteps);
  }
  *static_cast<void (**)()>(dlsym(game, "exported_pause")) = [] {
    std::thread([] { std::fflush(nullptr); }).join();
  };
  while (room.step_number() < kSteps) {
    if (!calls) room.add(TICKREC_ACTION_INPUT, 1, room.step_number(), "pause");
    room.step();
    if (calls) std::this_thread::sleep_for(std::chrono::milliseconds(33));
  }
  if (calls) caller.join();
  dlclose(game);
  room.mark({.client = 1, .step = kSteps});
  return room.finish(std::chrono::minutes(2)) ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "gauge-server: {}\n", error.what());
  return 2;
}
