#include "rerun/checks/check.hpp"

#include "base/limits.hpp"
#include "base/text.hpp"
#include "base/text_file.hpp"
#include "rerun/checks/lua_globals.hpp"
#include "rerun/checks/lua_renames.hpp"
#include "rerun/checks/lua_source.hpp"
#include "rerun/checks/lua_values.hpp"
#include "rerun/checks/lua_variables.hpp"
#include "rerun/checks/lua_widths.hpp"
#include "state/scripts/function.hpp"

namespace tickrec::rerun {
namespace {

constexpr uint64_t kSourceBytes = 1 * limits::kMiB;
constexpr size_t kMemoryBytes = 256 * limits::kMiB;
constexpr int kSecondsPerStep = 5;
constexpr int kInstructionsBetweenLooksAtTheClock = 100'000;
// On average. A check that keeps more has its tables looked through less often.
constexpr size_t kEntriesLookedAtInAStep = 1000;
constexpr size_t kMessageBytes = 1000;

// Not the time of day, since a pause is not the check's doing.
std::chrono::nanoseconds thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void open_harmless_libraries(lua_State* lua) {
  constexpr luaL_Reg kLibraries[] = {{LUA_GNAME, luaopen_base},
                                     {LUA_MATHLIBNAME, luaopen_math},
                                     {LUA_STRLIBNAME, luaopen_string},
                                     {LUA_TABLIBNAME, luaopen_table},
                                     {LUA_UTF8LIBNAME, luaopen_utf8}};
  for (const luaL_Reg& library : kLibraries) {
    luaL_requiref(lua, library.name, library.func, 1);
    lua_pop(lua, 1);
  }
  // Lua would seed it from the clock, and no two plays of a check would agree.
  if (luaL_dostring(lua, "math.randomseed(0)")) lua_error(lua);
  // The first four reach outside. With the rest, code could outlast the time limit.
  for (const char* name :
       {"dofile", "loadfile", "load", "print", "pcall", "xpcall", "setmetatable"}) {
    lua_pushnil(lua);
    lua_setglobal(lua, name);
  }
}

// string.format of the arguments from `first` on, or `otherwise` if there are none.
std::string format_arguments(lua_State* lua, int first, const std::string& otherwise) {
  const int count = lua_gettop(lua) - first + 1;
  if (count <= 0) return otherwise;
  lua_getglobal(lua, LUA_STRLIBNAME);
  lua_getfield(lua, -1, "format");
  lua_remove(lua, -2);
  lua_insert(lua, first);
  call_watched(lua, count, 1);
  return printable(std::string_view(luaL_checkstring(lua, -1)).substr(0, kMessageBytes));
}

}  // namespace

CheckSource CheckSource::read(const std::filesystem::path& path) {
  return {path.filename().string(), read_text_file(path)};
}

Check::Check(const CheckSource& source)
    : source_(source), memory_(kMemoryBytes), lua_(lua_newstate(allocate, this), lua_close) {
  limits::check_bytes("the check", source.lua.size(), kSourceBytes);
  const auto watch_clock = [](lua_State* lua, lua_Debug* /*event*/) {
    if (thread_time() > of(lua).deadline_) luaL_error(lua, "it ran for over %d s", kSecondsPerStep);
  };
  lua_sethook(lua_.get(), watch_clock, LUA_MASKCOUNT, kInstructionsBetweenLooksAtTheClock);
  run(guarded<load>, &source, "could not be loaded");
}

Check::~Check() = default;

void Check::look_at(const Sight& sight) {
  using enum ingame::FramePlace;
  const ingame::FramePlace place = sight.world.program().place_in_frame(sight.world.world());
  const bool is_whole = place != kInside && place != kAsleep;
  if (place != kNoSuchThread && source_) {
    witness_ = std::make_unique<Check>(*std::exchange(source_, std::nullopt));
    witness_->most_steps_in_frame_ = kMostStepsInLongFrame;
  }
  if (trusts_only_witness_) {
    witness_->result_ = result_;
    try {
      witness_->look_at_whole_frames(sight, !is_whole);
    } catch (const Error&) {
      result_ = witness_->result_;  // A failure stands even if the check errs afterwards.
      throw;
    }
    result_ = witness_->result_;
    return;
  }
  if (!witness_) return look_at_whole_frames(sight, place == kInside);
  const CheckResult before = result_;
  look_at_whole_frames(sight, place == kInside);
  if (result_.failures > before.failures && !is_whole && !suspicion_)
    suspicion_ = {before, step_, result_.exercised - before.exercised};
  if (is_whole && place != kAtEnd) suspicion_.reset();
  ask_witness(sight, is_whole);
}

// The witness is told the number of the suspected step, since a check may look only at that one.
void Check::ask_witness(const Sight& sight, bool is_whole) {
  StepRecord record = sight.record;
  if (suspicion_) record.step = suspicion_->step;
  try {
    witness_->look_at_whole_frames(
        {sight.world, record, sight.messages, sight.unfinished, sight.is_patched}, !is_whole);
  } catch (const Error& error) {
    if (error.cause() != Cause::kInvalid) throw;
    witness_.reset();
  }
  if (witness_ && witness_->frame_) return;
  const std::optional<Suspicion> suspicion = std::exchange(suspicion_, std::nullopt);
  if (!witness_) return;
  const CheckResult seen = witness_->take_result();
  if (!suspicion || !is_whole || seen.failures > 0 || seen.exercised < suspicion->exercised) return;
  result_.failures = suspicion->before.failures;
  result_.first_failure = suspicion->before.first_failure;
  result_.message = suspicion->before.message;
  result_.notes.push_back(fmt::format(
      "step {}: it fails only while a frame waits, so from here on it is not shown that wait",
      suspicion->step));
  trusts_only_witness_ = true;
}

void Check::look_at_whole_frames(const Sight& sight, bool is_inside) {
  step_ = sight.record.step;
  const auto call = [&](const Sight& shown) {
    run(guarded<call_check>, &shown, fmt::format("could not be run on step {}", step_));
  };
  if (!is_inside && !frame_) return call(sight);

  if (!frame_) frame_ = OpenFrame{step_, 0, {}, {}};
  frame_->actions += sight.record.actions;
  frame_->messages += sight.messages.value_or("");
  const std::string unchecked = fmt::format(
      "from step {} on, the server is inside a frame, which was not checked", frame_->first);
  std::erase(result_.notes, unchecked);
  if (is_inside && ++frame_->steps < most_steps_in_frame_)
    return result_.notes.push_back(unchecked);
  const OpenFrame frame = *std::exchange(frame_, std::nullopt);
  StepRecord record = sight.record;
  record.actions = frame.actions;
  call({sight.world, record, frame.messages, sight.unfinished, sight.is_patched});
}

std::optional<Bytes> Check::digest() {
  if (frame_ || suspicion_ || trusts_only_witness_) return std::nullopt;
  std::optional<Bytes> digest;
  const lua_CFunction take_digest = [](lua_State* lua) {
    *static_cast<std::optional<Bytes>*>(lua_touserdata(lua, 1)) = digest_of_variables(lua);
    return 0;
  };
  lua_pushcfunction(lua_.get(), take_digest);
  lua_pushlightuserdata(lua_.get(), &digest);
  lua_pcall(lua_.get(), 1, 0, 0);  // If memory runs out, there is none.
  return digest;
}

void Check::run(lua_CFunction function, const void* argument, std::string_view occasion) {
  lua_State* const lua = lua_.get();
  TICKREC_ASSERT(lua != nullptr);
  deadline_ = thread_time() + std::chrono::seconds(kSecondsPerStep);
  lua_settop(lua, 0);
  lua_pushcfunction(lua, function);
  lua_pushlightuserdata(lua, const_cast<void*>(argument));
  int status = LUA_OK;
  // The hook gives the check's line, but it is not called inside one of Lua's own functions.
  if (!finishes_within(std::chrono::seconds(kSecondsPerStep + 1),
                       [&] { status = lua_pcall(lua, 1, 0, 0); })) {
    std::ignore = lua_.release();  // It is in no state to be closed. `memory_` frees it.
    fail(Cause::kInvalid, "the check {}: it ran for over {} s", occasion, kSecondsPerStep);
  }
  if (status == LUA_OK) return;
  const char* const text = lua_tostring(lua, -1);
  fail(Cause::kInvalid, "the check {}: {}", occasion, printable(text ? text : "unknown error"));
}

int Check::load(lua_State* lua) {
  const auto& source = *static_cast<const CheckSource*>(lua_touserdata(lua, 1));
  open_harmless_libraries(lua);
  open_renames(lua);
  open_world_library(lua);
  lua_register(lua, "expect", guarded<expect>);
  lua_register(lua, "note", guarded<note>);
  const std::string name = "@" + source.name;
  // As it is written first, so that a syntax error quotes that.
  const std::string written(scripts::source_in(source.lua));
  const auto compiles = [&](const std::string& text) {
    return luaL_loadbufferx(lua, text.data(), text.size(), name.c_str(), "t") == LUA_OK;
  };
  if (!compiles(written) || !compiles(adapted_source(lua, written))) return lua_error(lua);
  open_widths(lua, written);
  refuse_unknown_globals(lua, scripts::compile(written, source.name), written);
  call_watched(lua, 0, 0);
  if (lua_getglobal(lua, "check") != LUA_TFUNCTION) {
    fail(Cause::kInvalid, "{} must define function check(world, step)", source.name);
  }
  of(lua).result_ = {};  // What it expected while loading says nothing about the world.
  return 0;
}

int Check::call_check(lua_State* lua) {
  const auto& sight = *static_cast<const Sight*>(lua_touserdata(lua, 1));
  lua_getglobal(lua, "check");
  // Lua may keep the last step's parts for long, since it does not know how much they hold.
  std::optional<types::Value>& root = of(lua).root_;
  if (root) root->forget_step();
  push_world_and_step(lua, root.emplace(types::Value::root(sight.world)), sight);
  call_watched(lua, 2, 0);
  Check& check = of(lua);
  if (check.step_ >= check.next_look_at_keys_)
    check.next_look_at_keys_ = check.step_ + refuse_old_keys(lua) / kEntriesLookedAtInAStep;
  return 0;
}

int Check::expect(lua_State* lua) {
  luaL_checkany(lua, 1);
  Check& check = of(lua);
  ++check.result_.exercised;
  check.result_.last_exercised = check.step_;
  if (is_true(lua, 1) || ++check.result_.failures > 1) return 0;
  luaL_where(lua, 1);
  const std::string line = printable(lua_tostring(lua, -1));
  lua_pop(lua, 1);
  check.result_.first_failure = check.step_;
  check.result_.message = format_arguments(lua, 2, line + " the condition is false");
  return 0;
}

int Check::note(lua_State* lua) {
  Check& check = of(lua);
  if (check.result_.notes.size() == CheckResult::kMostNotes) return 0;
  const std::string text = format_arguments(lua, 1, "");
  check.result_.notes.push_back(fmt::format("step {}: {}", check.step_, text));
  return 0;
}

Check& Check::of(lua_State* lua) {
  void* check = nullptr;
  lua_getallocf(lua, &check);
  return *static_cast<Check*>(check);
}

void* Check::allocate(void* check, void* block, size_t old_size, size_t size) {
  return static_cast<Check*>(check)->memory_.resize(block, old_size, size);
}

}  // namespace tickrec::rerun
