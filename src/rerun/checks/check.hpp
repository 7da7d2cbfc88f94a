#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "rerun/checks/lua_memory.hpp"
#include "rerun/replay/inspection.hpp"

struct lua_State;

namespace tickrec::rerun {

struct CheckSource {
  std::string name;  // For messages: the file's name.
  std::string lua;

  static CheckSource read(const std::filesystem::path& path);
};

struct CheckResult {
  enum class Outcome : uint8_t { kPassed, kFailed, kNeverExercised };
  static constexpr size_t kMostNotes = 20;

  uint64_t exercised = 0;  // Calls of expect().
  uint64_t failures = 0;
  Step last_exercised;
  std::optional<Step> first_failure;
  std::string message;  // Of the first failure. Safe for a terminal, as the notes are.
  std::vector<std::string> notes;

  Outcome outcome() const {
    if (failures > 0) return Outcome::kFailed;
    return exercised > 0 ? Outcome::kPassed : Outcome::kNeverExercised;
  }
};

// A condition on the world, in Lua: see docs/checks.md. It can reach nothing but the steps that it
// is shown, and its memory and its time for each step are bounded.
class Check {
 public:
  // Throws kInvalid if the source does not compile, or defines no function `check`.
  explicit Check(const CheckSource& source);
  Check(const Check&) = delete;
  ~Check();

  // Throws kInvalid for an error in the check itself, which is neither a pass nor a failure. It
  // must not be called again after that.
  void look_at(const Sight& sight);
  void forget_passes() { result_.exercised = result_.failures; }
  const CheckResult& result() const { return result_; }
  // The next result is then of later steps alone.
  CheckResult take_result() { return std::exchange(result_, {}); }
  // Of what it keeps from earlier steps: see digest_of_variables().
  std::optional<Bytes> digest();

 private:
  static Check& of(lua_State* lua);
  static void* allocate(void* check, void* block, size_t old_size, size_t size);
  static int expect(lua_State* lua);
  static int note(lua_State* lua);
  static int load(lua_State* lua);
  static int call_check(lua_State* lua);
  void run(int (*function)(lua_State*), const void* argument, std::string_view occasion);

  // A step that ends inside a server's frame is shown with the one that ends the frame. One that
  // waits for longer than this is taken to be idle.
  static constexpr int kMostStepsInFrame = 64;
  struct OpenFrame {
    Step first;
    int steps = 0;
    Bytes actions, messages;
  };

  std::optional<OpenFrame> frame_;
  CheckResult result_;
  Step step_;
  std::optional<types::Value> root_;  // Of that step.
  Step next_look_at_keys_;
  LuaMemory memory_;
  std::chrono::nanoseconds deadline_{};  // Of this thread's processor time.
  std::unique_ptr<lua_State, void (*)(lua_State*)> lua_;
};

}  // namespace tickrec::rerun
