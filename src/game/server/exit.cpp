// A server's exit ends its threads and tells the host. The process goes on, so a re-run passes it.
#include "game/server/exit.hpp"

#include <algorithm>
#include <cstdio>
#include <vector>

#include "game/runtime/outside_memory.hpp"
#include "game/runtime/process.hpp"
#include "game/server/host_orders.hpp"
#include "game/server/lasting.hpp"
#include "game/server/loading.hpp"
#include "game/server/scheduler.hpp"

extern "C" [[gnu::visibility("hidden")]] void* __dso_handle;  // The program's, and its libraries'.

namespace tickrec::ingame {
namespace {

struct ExitHandler {
  void (*run)(void*);
  void* argument;
  const void* module;
};

// How many of the handlers each stage ends after. It is kept apart from them, so that a patch's
// world compares with one of 0.2.0.
Lasting<std::vector<size_t>> exit_stages;

Lasting<std::vector<ExitHandler>> exit_handlers;
Lasting<std::vector<void (*)()>> quick_exit_handlers;

// `is_due` is given a handler and its stage.
void run_those(const auto& is_due) {
  // A handler may add others.
  for (size_t index = exit_handlers->size(); index-- > 0;) {
    const ExitHandler handler = (*exit_handlers)[index];
    const auto later_ends = std::ranges::upper_bound(*exit_stages, index);
    if (!is_due(handler, static_cast<size_t>(later_ends - exit_stages->begin()))) continue;
    exit_handlers->erase(exit_handlers->begin() + static_cast<ptrdiff_t>(index));
    std::for_each(later_ends, exit_stages->end(), [](size_t& end) { --end; });
    handler.run(handler.argument);
    index = exit_handlers->size();
  }
}

}  // namespace

void run_exit_handlers(const void* module) {
  run_those([=](ExitHandler one, size_t) { return module == nullptr || one.module == module; });
}

void run_exit_stage(size_t stage) {
  run_those([=](ExitHandler one, size_t its_stage) {
    return its_stage == stage && (one.module == nullptr || one.module == &__dso_handle);
  });
}

void run_latest_exit_handlers() {
  run_those([](ExitHandler, size_t stage) { return stage == exit_stages->size(); });
}

void end_exit_stage() {
  exit_stages->push_back(exit_handlers.is_made() ? exit_handlers->size() : 0);
}

extern "C" {

int __wrap___cxa_atexit(void (*run)(void*), void* argument, void* module) {
  if (allocates_in_world()) exit_handlers->push_back({run, argument, module});
  return 0;
}

[[noreturn]] void __wrap__exit(int code) {
  if (is_in_outside_job()) exit_outside_job(__wrap__exit, code);
  leave_loop_to({__wrap__exit, code});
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
  leave_loop_to({__wrap_quick_exit, code});
  while (!quick_exit_handlers->empty()) {
    void (*const run)() = quick_exit_handlers->back();
    quick_exit_handlers->pop_back();
    run();
  }
  __wrap__exit(code);
}

[[noreturn]] void __wrap_exit(int code) {
  if (is_in_outside_job()) exit_outside_job(__wrap_exit, code);
  leave_loop_to({__wrap_exit, code});
  destroy_thread_locals();
  end_loaded_files();
  run_exit_handlers(nullptr);
  std::fflush(nullptr);
  __wrap__exit(code);
}

}  // extern "C"
}  // namespace tickrec::ingame
