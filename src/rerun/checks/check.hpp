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
  CheckResult take_result() { return suspicion_.reset(), std::exchange(result_, {}); }
  // Whether the latest failures may be of half of a server's frame. They are taken back if the
  // frame turns out whole and sound, so go on to later steps if there are any.
  bool may_take_failures_back() const { return suspicion_.has_value(); }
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

  void ask_witness(const Sight& sight, bool is_whole);
  void look_at_whole_frames(const Sight& sight, bool is_inside);

  // A step that ends inside a server's frame is shown with the one that ends the frame. One that
  // waits for longer than this is taken to be idle.
  static constexpr int kMostStepsInFrame = 64;
  // For how long the end of a frame is waited for, to see whether a failure in it stands.
  static constexpr int kMostStepsInLongFrame = 4096;
  struct Suspicion {
    CheckResult before;
    Step step;
    uint64_t exercised = 0;  // In that step.
  };
  struct OpenFrame {
    Step first;
    int steps = 0;
    Bytes actions, messages;
  };

  std::optional<OpenFrame> frame_;
  // A server may sleep inside a frame or between two, and the check is shown both. This copy is
  // shown neither. Once it has refuted a failure, it alone goes on.
  std::unique_ptr<Check> witness_;
  std::optional<CheckSource> source_;  // Until the witness has been made.
  std::optional<Suspicion> suspicion_;
  bool trusts_only_witness_ = false;
  int most_steps_in_frame_ = kMostStepsInFrame;
  CheckResult result_;
  Step step_;
  std::optional<types::Value> root_;  // Of that step.
  Step next_look_at_keys_;
  LuaMemory memory_;
  std::chrono::nanoseconds deadline_{};  // Of this thread's processor time.
  std::unique_ptr<lua_State, void (*)(lua_State*)> lua_;
};

}  // namespace tickrec::rerun
