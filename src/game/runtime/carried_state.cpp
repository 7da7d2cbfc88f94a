#include "game/runtime/carried_state.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <new>
#include <span>
#include <utility>

#include "game/runtime/console.hpp"
#include "game/runtime/instructions.hpp"
#include "game/runtime/process.hpp"
#include "game/runtime/process_settings.hpp"
#include "game/runtime/processor_model.hpp"
#include "game/runtime/shared_pages.hpp"

namespace tickrec::ingame {
namespace {

// libstdc++'s __cxa_exception, locale::facet and locale::_Impl, as far as they are needed.
struct CaughtException {
  std::array<void*, 4> type_and_handlers;
  CaughtException* next;
};
struct Facet {
  void* functions;
  int references;
};
struct LocaleParts {
  int references;
  Facet** facets;
  size_t count;
  Facet** caches;
};

// Each is zero while it is as the process started. A patch takes it over by its name and size.
struct CxxState {
  uint64_t terminate_handler, unexpected_handler, new_handler;
  uint64_t facet_kinds;  // Each kind is numbered as it is first used.
  std::array<decltype(Lane::exceptions), 1 + kJobLanes> exceptions;

  bool operator==(const CxxState&) const = default;
};

}  // namespace

extern "C" {
IN_WORLD(cxx_state) CxxState tickrec_cxx_state;

extern uint64_t _ZN10__cxxabiv119__terminate_handlerE, _ZN10__cxxabiv120__unexpected_handlerE;
// locale::id::_S_refcount and locale::_S_classic, if the game has locales.
[[gnu::weak, gnu::visibility("hidden")]] extern int _ZNSt6locale2id11_S_refcountE;
[[gnu::weak, gnu::visibility("hidden")]] extern LocaleParts* _ZNSt6locale10_S_classicE;
}

namespace {

CxxState first_state;
uint64_t first_float_modes = 0;

uint64_t float_modes() {
  uint32_t mxcsr = 0;
  uint16_t x87_control = 0;
  asm volatile("stmxcsr %0; fnstcw %1" : "=m"(mxcsr), "=m"(x87_control));
  return uint64_t{x87_control} << 32 | (mxcsr & MXCSR_MODES);
}

void set_float_modes(uint64_t modes) {
  const auto mxcsr = static_cast<uint32_t>(modes);
  const auto x87_control = static_cast<uint16_t>(modes >> 32);
  asm volatile("ldmxcsr %0; fldcw %1" ::"m"(mxcsr), "m"(x87_control) : "memory");
}

bool has_locales() { return &_ZNSt6locale2id11_S_refcountE != nullptr; }

// The world's locales hold references to these, which a restored process has not counted.
void pin_classic_facets() {
  constexpr int kMoreThanAnyWorldHolds = 1 << 30;
  if (&_ZNSt6locale10_S_classicE == nullptr || _ZNSt6locale10_S_classicE == nullptr) return;
  const LocaleParts& classic = *_ZNSt6locale10_S_classicE;
  for (Facet** const table : {classic.facets, classic.caches}) {
    for (Facet* const facet : std::span(table, classic.count)) {
      if (facet != nullptr)
        __atomic_store_n(&facet->references, kMoreThanAnyWorldHolds, __ATOMIC_RELAXED);
    }
  }
}

CxxState state_now() {
  CxxState now{_ZN10__cxxabiv119__terminate_handlerE,
               _ZN10__cxxabiv120__unexpected_handlerE,
               reinterpret_cast<uint64_t>(std::get_new_handler()),
               has_locales() ? static_cast<uint64_t>(_ZNSt6locale2id11_S_refcountE) : 0,
               {}};
  std::ranges::transform(tickrec_lanes, now.exceptions.begin(), &Lane::exceptions);
  for (auto& [caught, uncaught_count] : now.exceptions) {
    // An OutsideWorld scope has left its catch block by a jump.
    while (caught != nullptr && !is_in_world(caught))
      caught = static_cast<CaughtException*>(caught)->next;
  }
  return now;
}

using Handlers = std::array<uint64_t, 3>;  // To terminate, for the unexpected, and for new.
Handlers handlers_before_scope;

Handlers handlers_now() {
  return {_ZN10__cxxabiv119__terminate_handlerE, _ZN10__cxxabiv120__unexpected_handlerE,
          reinterpret_cast<uint64_t>(std::get_new_handler())};
}

void set_handlers(const Handlers& handlers) {
  _ZN10__cxxabiv119__terminate_handlerE = handlers[0];
  _ZN10__cxxabiv120__unexpected_handlerE = handlers[1];
  std::set_new_handler(reinterpret_cast<std::new_handler>(handlers[2]));
}

void set_state(const CxxState& state) {
  set_handlers({state.terminate_handler, state.unexpected_handler, state.new_handler});
  if (has_locales()) _ZNSt6locale2id11_S_refcountE = static_cast<int>(state.facet_kinds);
  for (size_t lane = 0; lane < tickrec_lanes.size(); ++lane)
    tickrec_lanes[lane].exceptions = state.exceptions[lane];
}

constexpr std::array kWords{&CxxState::terminate_handler, &CxxState::unexpected_handler,
                            &CxxState::new_handler, &CxxState::facet_kinds};

// A game that reads past a short action would find an earlier call's bytes, and a restored one not.
void wipe_input() {
  Exchange& call = exchange();
  uint64_t bytes = std::exchange(call.input_bytes, 0);
  if (const uint64_t count = std::exchange(call.action_count, 0); count > 0) {
    const tickrec_action& last = call.actions[count - 1];
    bytes = static_cast<const char*>(last.data) - call.input + last.size;
    std::memset(call.actions, 0, count * sizeof last);
  }
  std::memset(call.input, 0, std::min(bytes, Exchange::kInputBytes));
}

// These two run aside, since they take other paths in a restored process.

void take_state(int) {
  if (recall_instruction_results != nullptr) recall_instruction_results();
  // A patch's constructors start as the original's did.
  const uint64_t modes = exchange().call == Call::kAdopt ? 0 : world_header().float_modes;
  set_float_modes(modes != 0 ? modes : first_float_modes);
  take_processor_model();
  if (owns_its_memory()) return;
  if (exchange().call == Call::kResume) restore_process_settings();
  CxxState state = tickrec_cxx_state;
  for (const auto word : kWords) {
    if (state.*word == 0) state.*word = first_state.*word;
  }
  if (!process.may_change_world) state.exceptions = {};
  set_state(state);
  pin_classic_facets();
  take_console_pointers_from_world();
  take_standard_files_from_world();
}

// What has not changed is not written, or every step would have that page to hash.
void put_state(int) {
  if (log_instruction_results != nullptr) log_instruction_results();
  wipe_input();
  log_changed_console_formats();
  const Call call = exchange().call;
  if (call == Call::kCreate || call == Call::kStep || call == Call::kReload) {
    const uint64_t modes = float_modes() != first_float_modes ? float_modes() : 0;
    if (world_header().float_modes != modes) world_header().float_modes = modes;
  }
  if (owns_its_memory() || !process.may_change_world) return;
  write_shared_pages();
  CxxState state = state_now();
  for (const auto word : kWords) {
    if (state.*word == first_state.*word) state.*word = 0;
  }
  if (tickrec_cxx_state != state) tickrec_cxx_state = state;
  put_console_pointers_in_world();
  put_standard_files_in_world();
}

}  // namespace

void (*recall_instruction_results)() = nullptr;
void (*log_instruction_results)() = nullptr;

void remember_first_state() {
  first_state = state_now();
  first_float_modes = float_modes();
}

void note_start_of_scope() {
  handlers_before_scope = handlers_now();
  note_console_before_scope();
  note_standard_files_before_scope();
}

void note_end_of_scope() {
  const Handlers now = handlers_now();
  Handlers after = now;
  for (size_t which = 0; which < now.size(); ++which) {
    const uint64_t before = handlers_before_scope[which];
    // The world's own stays, since a restored process may run this scope again.
    if (now[which] != before && std::exchange(first_state.*kWords[which], now[which]) != before)
      after[which] = before;
  }
  if (after != now) set_handlers(after);
  note_console_after_scope();
  note_standard_files_after_scope();
}

void take_state_from_world() { run_aside(take_state); }
void put_state_in_world() { run_aside(put_state); }

}  // namespace tickrec::ingame
