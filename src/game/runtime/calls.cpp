// Carries out the loader's calls, on the game's own stack.
#include <cstdarg>
#include <cstdio>
#include <cstring>
#include <exception>
#include <new>
#include <utility>

#include "game/runtime/carried_state.hpp"
#include "game/runtime/clocks.hpp"
#include "game/runtime/console.hpp"
#include "game/runtime/constructors_input.hpp"
#include "game/runtime/escaping_throws.hpp"
#include "game/runtime/open_files.hpp"
#include "game/runtime/process.hpp"
#include "game/runtime/processor_model.hpp"
#include "game/runtime/shared_pages.hpp"
#include "game/runtime/thread_locals.hpp"

extern "C" {
void tickrec_wipe_traces();  // In enter.S.
// From cmake/game_sections.ld.
extern void (*const tickrec_constructors_begin[])();
extern void (*const tickrec_constructors_end[])();
// std::ios_base::Init::Init() and std::locale::classic(), if the game uses them.
[[gnu::weak]] void _ZNSt8ios_base4InitC1Ev(void* object);
[[gnu::weak]] const void* _ZNSt6locale7classicEv();
// std::use_facet<std::ctype<char>>(), and that facet's _M_widen_init() and _M_narrow_init().
[[gnu::weak]] const void* _ZSt9use_facetISt5ctypeIcEERKT_RKSt6locale(const void* locale);
[[gnu::weak]] void _ZNKSt5ctypeIcE13_M_widen_initEv(const void* facet);
[[gnu::weak]] void _ZNKSt5ctypeIcE14_M_narrow_initEv(const void* facet);
// __gnu_cxx::__freeres(), which frees what the C++ runtime allocated as it was loaded.
void _ZN9__gnu_cxx9__freeresEv();
// Only in a server, which runs its constructors in its main thread.
[[gnu::weak, gnu::visibility("hidden")]] extern const char tickrec_server_name[];
// The sign that lgamma() leaves behind, if the game uses it. It lies outside the world.
[[gnu::weak, gnu::visibility("hidden")]] extern int __signgam;
}

namespace tickrec::ingame {

Process process;

namespace {

const tickrec_game& game = tickrec_game_definition;

// The rest of a growing heap starts at a multiple of this, so that in a new room too, most patches
// to constructors move nothing else.
constexpr uint64_t kReserveEndBytes = 2 << 20;

bool has_measured = false;  // And has not made its world since.

// As the library is loaded: the loader then takes the globals' first values, and some are imports.
[[gnu::constructor(101)]] void prepare_process() {
  prepare_stand_ins();
  tickrec_prepare_streams();
  if (const char* const why = close_gates()) load_failure = why;
}

// A loader that refuses the game, or whose game has failed, unloads it with no call.
[[gnu::destructor(101)]] void free_exception_pool() {
  if (!is_in_call()) _ZN9__gnu_cxx9__freeresEv();
}

void* state() {
  return owns_its_memory() ? process.own_state : reinterpret_cast<void*>(world_header().root);
}

// A stream would fill them at its first use, which is a later step in a restored process.
void fill_character_caches(const void* locale) {
  if (_ZSt9use_facetISt5ctypeIcEERKT_RKSt6locale == nullptr) return;
  const void* facet = _ZSt9use_facetISt5ctypeIcEERKT_RKSt6locale(locale);
  if (_ZNKSt5ctypeIcE13_M_widen_initEv != nullptr) _ZNKSt5ctypeIcE13_M_widen_initEv(facet);
  if (_ZNKSt5ctypeIcE14_M_narrow_initEv != nullptr) _ZNKSt5ctypeIcE14_M_narrow_initEv(facet);
}

// A restored world skips the constructors that would start the C++ runtime, so this does it.
void load(uint64_t answer_request, uint64_t schedule_jobs) {
  meet_scheduler(schedule_jobs);
  meet_loader(answer_request);
  if (load_failure != nullptr) fail_call("%s", load_failure);
  fill_error_texts();
  char unused = 0;
  if (_ZNSt8ios_base4InitC1Ev != nullptr) {
    _ZNSt8ios_base4InitC1Ev(&unused);
    remember_first_console_formats();
    remember_first_console_pointers();
  }
  if (_ZNSt6locale7classicEv != nullptr) fill_character_caches(_ZNSt6locale7classicEv());
  remember_first_state();
  remember_machines_processor();
}

void replace_own_state(void* state) {
  void* old = std::exchange(process.own_state, state);
  if (old != nullptr && game.destroy != nullptr) game.destroy(old);
}

// Runs `fill`, which may allocate from that range alone, and then seals what is left of it.
void fill_region(uint64_t begin, uint64_t end, void (*fill)()) {
  const FreeLists others = std::exchange(world_header().free_lists, {});
  const bool may_grow = std::exchange(process.may_grow, false);
  heap().add_region(begin, end);
  fill();
  heap().seal();
  process.may_grow = may_grow;
  world_header().free_lists = others;
}

// A patch's constructors cannot have the end of a world that grows: the patch would then allocate
// at other addresses than the original.
void keep_reserve() {
  WorldHeader& world = world_header();
  const uint64_t begin = world.heap_end;
  const uint64_t end =
      round_up(begin + room_for_constructors(world.constructor_bytes), kReserveEndBytes);
  if (!grow_world(end - begin + kWorldGrainBytes)) return;
  heap().seal();
  fill_region(begin, end, [] {});
  heap().add_region(end, world.heap_end);
  world.reserve_begin = begin;
  world.reserve_end = end;
}

uint64_t used_bytes() {
  return world_header().heap_end - world_header().heap_begin - heap().free_bytes();
}

void start_world() {
  if (owns_its_memory()) return;
  WorldHeader& world = world_header();
  heap().add_region(world.heap_begin, world.heap_end);
  const uint64_t used_before = used_bytes();
  // They have run on a scratch world, for heap_bytes(), and must not act on the disk again.
  const bool repeats = std::exchange(has_measured, false) && exchange().call == Call::kCreate;
  if (repeats) ask_loader(Request::kRepeat, "its constructors", 1);
  if (tickrec_server_name == nullptr) run_constructors();
  if (game.heap_bytes != nullptr) flush_files();  // As part of what is repeated.
  if (repeats) ask_loader(Request::kRepeat, "its constructors", 0);
  world.constructor_bytes = used_bytes() - used_before;
  keep_reserve();
}

void save() {
  if (!owns_its_memory()) return;
  WorldHeader& world = world_header();
  process.saved_bytes = 0;
  game.save(state());
  if (process.saved_bytes < world.saved_bytes) {
    std::memset(reinterpret_cast<char*>(world.heap_begin + process.saved_bytes), 0,
                world.saved_bytes - process.saved_bytes);
  }
  world.saved_bytes = process.saved_bytes;
  keep_engines_time();
}

// Their seed may be an address, so a re-run takes the room's, and only says if its own is another.
// A room of 0.2.0 logged none, and started with no seed.
void keep_constructors_rand() {
  RandState& rand = world_header().rand;
  if (is_live_room()) {
    std::memcpy(&rand, &process.constructors_rand, sizeof rand);
    ask_loader(Request::kLogState, kDiceSubject, 0, &rand, sizeof rand);
  } else if (ask_loader(Request::kRecallState, kDiceSubject, 0, &rand, sizeof rand) > 0 &&
             rand != process.constructors_rand) {
    ask_loader(Request::kLogState, kOtherDiceSubject, 0);
  }
}

// A room of 0.3.0 logged none.
void compare_constructors_variables() {
  uint64_t rooms = process.constructors_variables;
  if (is_live_room()) {
    ask_loader(Request::kLogState, kVariablesSubject, 0, &rooms, sizeof rooms);
  } else if (ask_loader(Request::kRecallState, kVariablesSubject, 0, &rooms, sizeof rooms) > 0 &&
             rooms != process.constructors_variables) {
    ask_loader(Request::kLogState, kOtherVariablesSubject, 0);
  }
}

void create(const Exchange& call) {
  ask_for_processor_model();
  if (owns_its_memory()) {
    keep_constructors_rand();
    compare_constructors_variables();
  }
  start_world();
  WorldHeader& world = world_header();
  void* created = game.create(call.arguments[0], call.input, call.input_bytes);
  if (owns_its_memory()) {
    replace_own_state(created);
    world.root = world.heap_begin;
  } else {
    world.root = reinterpret_cast<uint64_t>(created);
  }
  save();
}

void resume() {
  if (!owns_its_memory()) return;
  WorldHeader& world = world_header();
  // The live room did not load here, so what this does to the clocks and to rand() must not last.
  static WorldHeader before;
  std::memcpy(&before, &world, sizeof world);
  replace_own_state(game.load(reinterpret_cast<const void*>(world.root), world.saved_bytes));
  std::memcpy(&world, &before, sizeof world);
}

// The constructors get a region of their own, so that the inherited heap goes on to give the same
// addresses as it does in the original build. Given no bytes, they get the reserve.
void adopt(uint64_t constructor_bytes, uint64_t spare_bytes) {
  WorldHeader& world = world_header();
  const uint64_t end = world.heap_end;
  world.heap_end += constructor_bytes + spare_bytes;
  if (owns_its_memory()) return;
  if (constructor_bytes > 0) {
    fill_region(end, end + constructor_bytes, run_constructors);
  } else {
    world.reserve_is_used = 1;
    fill_region(world.reserve_begin, world.reserve_end, run_constructors);
  }
  // The original's table of open files is about to replace the patch's.
  if (has_file_open_to_read()) fail_call("a constructor leaves a file open to read");
  if (spare_bytes > 0) heap().add_region(end + constructor_bytes, world.heap_end);
}

[[gnu::always_inline]] inline void catch_exceptions(Exchange& call, const auto& work) {
  try {
    TICKREC_NOTE_ESCAPING_THROWS();
    work();
  } catch (const std::exception& exception) {
    if (process.has_refused_memory && dynamic_cast<const std::bad_alloc*>(&exception) != nullptr)
      fail_as_full("it asked for more than any world holds");
    std::snprintf(call.failure, sizeof call.failure, "it threw an exception: %s", exception.what());
  } catch (...) {
    std::strcpy(call.failure, "it threw something that is not a std::exception");
  }
}

// Not as it is loaded, since its answers come only later. Returns whether the call can go on.
[[gnu::noinline]] bool construct_engine(Exchange& call) {
  static bool has_begun = false;
  if (std::exchange(has_begun, true)) return true;
  run_aside([](int) { take_processor_model_for_constructors(); });
  process.is_constructing = process.may_change_world = true;
  catch_exceptions(call, run_constructors);
  detach_streams();
  end_constructors_input();
  process.is_constructing = false;
  process.outside_rand = process.constructors_rand;
  remember_first_state();
  tickrec_wipe_traces();
  return call.failure[0] == '\0';
}

void carry_out(Exchange& call) {
  const auto [first, second, third] = call.arguments;
  switch (call.call) {
    case Call::kLoad:
      if (third != 0) swap_thread_locals_at_scopes();
      return load(first, second);
    case Call::kUnload:
      return replace_own_state(nullptr);
    case Call::kHeapBytes:
      start_world();
      has_measured = true;
      call.result = game.heap_bytes(call.input, call.input_bytes);
      return;
    case Call::kCreate:
      return create(call);
    case Call::kResume:
      return resume();
    case Call::kStep:
      read_shared_pages();
      game.step(state(), call.step, call.actions, call.action_count);
      return save();
    case Call::kDraw:
      return game.draw(state());
    case Call::kAdopt:
      return adopt(first, second);
    case Call::kAllocate:
      call.result = reinterpret_cast<uint64_t>(allocate_in_world(first, second));
      return;
    case Call::kRelease:
      return release_in_world(reinterpret_cast<void*>(first));
    case Call::kConstruct:
      return reinterpret_cast<void (*)(uint64_t, uint64_t)>(first)(second, third);
    case Call::kReload:
      call.result = game.reload(state(), call.input) != 0;
      return save();
  }
}

}  // namespace

const char* load_failure = nullptr;

void run_constructors() {
  for (auto* next = tickrec_constructors_begin; next != tickrec_constructors_end; ++next) (*next)();
}

void fail_call(const char* format, ...) {
  take_turn();  // So that of several jobs that fail, the first gives the reason.
  va_list arguments;
  va_start(arguments, format);
  std::vsnprintf(exchange().failure, sizeof exchange().failure, format, arguments);
  va_end(arguments);
  if (exchange().failure[0] == '\0') std::strcpy(exchange().failure, "it gave no reason");
  abandon_call();
}

void abandon_call() {
  if (!is_in_job())
    process.may_use_heap = process.is_playing = process.is_constructing = process.takes_input =
        false;
  tickrec_leave(&lane());
}

extern "C" void tickrec_carry_out_call() {
  Exchange& call = exchange();
  const bool leaves_world_alone =
      call.call == Call::kLoad || call.call == Call::kUnload || call.call == Call::kDraw;
  if (owns_its_memory()) {
    note_calling_thread();
    if (call.call != Call::kLoad && call.call != Call::kUnload && !construct_engine(call)) return;
  }
  process.may_use_heap = !owns_its_memory() && !leaves_world_alone;
  process.is_playing = call.call != Call::kLoad && call.call != Call::kUnload;
  process.may_grow = game.heap_bytes == nullptr && !leaves_world_alone;
  forget_scopes();
  process.rest_of_tokens = nullptr;
  if (&__signgam != nullptr) __signgam = 0;
  process.may_change_world = !leaves_world_alone;
  process.clock_readings = 0;
  process.has_refused_memory = false;
  if (process.is_playing) {
    take_state_from_world();
    attach_streams();
  }
  catch_exceptions(call, [&] { carry_out(call); });
  leave_open_scopes();
  if (process.is_playing) {
    detach_streams();
    put_state_in_world();
  }
  process.may_use_heap = process.is_playing = false;
}

}  // namespace tickrec::ingame
