// A server's exit ends its threads and tells the host. The process goes on, so a re-run passes it.
#include "game/server/exit.hpp"

#include <cstdio>
#include <vector>

#include "game/runtime/process.hpp"
#include "game/server/host_orders.hpp"
#include "game/server/lasting.hpp"
#include "game/server/scheduler.hpp"

namespace tickrec::ingame {
namespace {

struct ExitHandler {
  void (*run)(const void*);
  const void* argument;
  const void* module;
};

Lasting<std::vector<ExitHandler>> exit_handlers;
Lasting<std::vector<void (*)()>> quick_exit_handlers;

}  // namespace

void add_exit_handler(void (*run)(const void*), const void* argument) {
  exit_handlers->push_back({run, argument, nullptr});
}

void run_exit_handlers(const void* module) {
  // A handler may add others.
  for (size_t index = exit_handlers->size(); index-- > 0;) {
    const ExitHandler handler = (*exit_handlers)[index];
    if (module != nullptr && handler.module != module) continue;
    exit_handlers->erase(exit_handlers->begin() + static_cast<ptrdiff_t>(index));
    handler.run(handler.argument);
    index = exit_handlers->size();
  }
}

extern "C" {

int __wrap___cxa_atexit(void (*run)(const void*), void* argument, void* module) {
  if (allocates_in_world()) exit_handlers->push_back({run, argument, module});
  return 0;
}

[[noreturn]] void __wrap__exit(int code) {
  order_host(wire::Order::Kind::kExit, code & UINT8_MAX);
  stop_threads();
}

[[noreturn]] void __wrap__Exit(int code) { __wrap__exit(code); }

int __wrap___cxa_at_quick_exit(void (*run)(), void* /*module*/) {
  if (allocates_in_world()) quick_exit_handlers->push_back(run);
  return 0;
}

[[noreturn]] void __wrap_quick_exit(int code) {
  while (!quick_exit_handlers->empty()) {
    void (*const run)() = quick_exit_handlers->back();
    quick_exit_handlers->pop_back();
    run();
  }
  __wrap__exit(code);
}

[[noreturn]] void __wrap_exit(int code) {
  destroy_thread_locals();
  run_exit_handlers(nullptr);
  std::fflush(nullptr);
  __wrap__exit(code);
}

}  // extern "C"
}  // namespace tickrec::ingame
