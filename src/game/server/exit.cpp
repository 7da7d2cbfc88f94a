// A server's exit ends its threads and tells the host. The process goes on, so a re-run passes it.
#include "game/server/exit.hpp"

#include <cstdio>
#include <vector>

#include "game/runtime/outside_memory.hpp"
#include "game/runtime/process.hpp"
#include "game/server/host_orders.hpp"
#include "game/server/lasting.hpp"
#include "game/server/scheduler.hpp"

namespace tickrec::ingame {
namespace {

struct ExitHandler {
  void (*run)(void*);
  void* argument;
  const void* module;
};

// They are kept apart from the handlers, so that a patch's world compares with one of 0.2.0.
struct ExitStage {
  void (*run)(const void*);
  const void* argument;
  size_t earlier_handlers;
};
Lasting<std::vector<ExitStage>> exit_stages;

Lasting<std::vector<ExitHandler>> exit_handlers;
Lasting<std::vector<void (*)()>> quick_exit_handlers;

}  // namespace

void add_exit_stage(void (*run)(const void*), const void* argument) {
  exit_stages->push_back({run, argument, exit_handlers.is_made() ? exit_handlers->size() : 0});
}

void run_exit_handlers(const void* module, size_t spared) {
  // A handler may add others.
  for (size_t index = exit_handlers->size(); index-- > spared;) {
    const ExitHandler handler = (*exit_handlers)[index];
    if (module != nullptr && handler.module != module) continue;
    exit_handlers->erase(exit_handlers->begin() + static_cast<ptrdiff_t>(index));
    handler.run(handler.argument);
    index = exit_handlers->size();
  }
}

extern "C" {

int __wrap___cxa_atexit(void (*run)(void*), void* argument, void* module) {
  if (allocates_in_world()) exit_handlers->push_back({run, argument, module});
  return 0;
}

[[noreturn]] void __wrap__exit(int code) {
  if (is_in_outside_job()) exit_outside_job(__wrap__exit, code);
  order_host(wire::Order::Kind::kExit, code & UINT8_MAX);
  stop_threads();
}

[[noreturn]] void __wrap__Exit(int code) { __wrap__exit(code); }

int __wrap___cxa_at_quick_exit(void (*run)(), void* /*module*/) {
  if (allocates_in_world()) quick_exit_handlers->push_back(run);
  return 0;
}

[[noreturn]] void __wrap_quick_exit(int code) {
  if (is_in_outside_job()) exit_outside_job(__wrap_quick_exit, code);
  while (!quick_exit_handlers->empty()) {
    void (*const run)() = quick_exit_handlers->back();
    quick_exit_handlers->pop_back();
    run();
  }
  __wrap__exit(code);
}

[[noreturn]] void __wrap_exit(int code) {
  if (is_in_outside_job()) exit_outside_job(__wrap_exit, code);
  destroy_thread_locals();
  while (!exit_stages->empty()) {
    const ExitStage stage = exit_stages->back();
    exit_stages->pop_back();
    run_exit_handlers(nullptr, stage.earlier_handlers);
    stage.run(stage.argument);
  }
  run_exit_handlers(nullptr);
  std::fflush(nullptr);
  __wrap__exit(code);
}

}  // extern "C"
}  // namespace tickrec::ingame
