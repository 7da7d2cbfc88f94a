#pragma once

#include <chrono>
#include <string>

#include "base/error.hpp"
#include "base/step.hpp"

namespace tickrec::rerun {

// Why a build did not reach the end of its steps.
struct Stop {
  enum class Kind : uint8_t { kCrashed, kHung, kDiverged };

  Kind kind;
  Step step;
  std::string how;             // Completes "the game ...", and names the step.
  uint64_t trap = 0;           // The address, if it crashed in code that a graft has replaced.
  bool lacks_reading = false;  // It diverged by asking for what the live room did not.
  bool has_taken_undecoded = false;  // In that step, as an Answer would have said.
};

// A server has ended by itself. A replay goes on, with steps in which nothing happens.
struct ServerExit {
  Step step;
  uint32_t code = 0;

  // Completes "the game ...".
  std::string how() const { return fmt::format("exited with code {} in step {}", code, step); }
};

// Thrown to a caller that only wanted the world, and caught by one that reports on builds.
class Stopped : public Error {
 public:
  explicit Stopped(Stop stop) : Error(Cause::kDamaged, text_of(stop)), stop_(std::move(stop)) {}
  const Stop& stop() const { return stop_; }

 private:
  static std::string text_of(const Stop& stop) {
    if (stop.kind != Stop::Kind::kDiverged) return "the game " + stop.how;
    return "this build is not deterministic: it " + stop.how + "; `tickrec rerun` says more";
  }

  Stop stop_;
};

// A patch was taken to hang in a step that is slow in the original too.
class NeedsLongerSteps : public Error {
 public:
  NeedsLongerSteps(const Stop& stop, std::chrono::milliseconds timeout)
      : Error(Cause::kUnavailable,
              "the game " + stop.how + "; allow it longer with --step-timeout"),
        timeout_(timeout) {}
  std::chrono::milliseconds timeout() const { return timeout_; }

 private:
  std::chrono::milliseconds timeout_;
};

// A build crashed, hung or gave up while it was loading or creating its world.
class GameDidNotStart : public Error {
 public:
  explicit GameDidNotStart(const std::string& text) : Error(Cause::kRefused, text) {}
};

// A build has asked for a file or for random bytes that the live room did not read. That is no
// crash, and nothing can say what it would have done next.
class Unrecorded : public Error {
 public:
  // `what` completes "the game ...".
  explicit Unrecorded(const std::string& what, std::chrono::milliseconds time_in_step = {})
      : Error(Cause::kInvalid, "the game " + what), what_(what), time_in_step_(time_in_step) {}
  const std::string& what_it_does() const { return what_; }
  std::chrono::milliseconds time_in_step() const { return time_in_step_; }

 private:
  std::string what_;
  std::chrono::milliseconds time_in_step_;
};

// A patch has called what no room records.
class UnrecordableCall : public Unrecorded {
 public:
  // `call` is the import's name, and perhaps more words.
  explicit UnrecordableCall(const std::string& call)
      : Unrecorded("calls " + call + ", which a room cannot record"),
        import_(call.substr(0, call.find(' '))) {}
  const std::string& import() const { return import_; }

 private:
  std::string import_;
};

// A patch has stopped just after a call that fails only in the sandbox.
class RefusedCall : public Unrecorded {
 public:
  explicit RefusedCall(std::string_view call)
      : Unrecorded(
            fmt::format("stops after it calls {}, which only a re-run's sandbox refuses", call)) {}
};

// The recorded build has done so in the step in which the live room died, which never got that far.
class PastLiveRoomsDeath : public Unrecorded {
 public:
  explicit PastLiveRoomsDeath(const Unrecorded& read)
      : Unrecorded(read.what_it_does() + ", since the live room died first", read.time_in_step()) {}
};

}  // namespace tickrec::rerun
