// usage: module_user MODULE OTHER_MODULE   Opens the first afresh for each of three maps.
#include <dlfcn.h>
#include <unistd.h>

#include <cstdio>

[[gnu::visibility("hidden")]] int calls = 100;

extern "C" int servers_number() { return ++calls; }

int main(int /*count*/, char** arguments) {
  const auto play = [](void* module) { reinterpret_cast<void (*)()>(dlsym(module, "play"))(); };
  if (dlopen("./missing.so", RTLD_NOW) == nullptr) std::puts(dlerror());
  void* const lasting = dlopen(arguments[2], RTLD_NOW);
  if (lasting == nullptr) return 9;
  for (int map = 0; map < 3; ++map) {
    void* const rules = dlopen(arguments[1], RTLD_NOW);
    dlclose(dlopen(arguments[1], RTLD_NOW));
    std::printf("%d\n", dlsym(rules, "calls") == nullptr && dlerror() != nullptr ? 1 : 0);
    for (int frame = 0; frame < 2; ++frame, usleep(150'000)) play(rules), play(lasting);
    dlclose(rules);
  }
}
