#pragma once

#include <stop_token>

#include "rerun/trial/counters.hpp"
#include "rerun/trial/trial.hpp"

namespace tickrec::rerun {

// Steps that a room could have had, in which a build is put to the test.
struct Play {
  std::deque<StepRecord> records;  // The first is of the world from which it starts.
  std::string where;               // Completes "the patch fails ...".
  std::optional<uint64_t> seed;    // If the build opens a room of its own.
  Step first_checked;
  std::vector<Counter> run_out;  // In the world of that step.
};

// A build, ready to play on one thread.
struct Contender {
  Snapshot start;  // The plays that open no room begin with its world.
  std::function<void(const types::WorldView&)> watch;  // If set, it is shown each checked step.
  std::map<uint64_t, uint64_t> side_globals;           // As a Replay's, for that and for counters.
  std::stop_token stop;                                // Says that its play is no longer needed.
  std::shared_ptr<const FilesToServe> files;           // A patch's changed ones.
};

struct Ending {
  enum class Kind : uint8_t {
    kSaysNothing,  // Both builds stopped.
    kFinished,
    kCutShort,  // It wanted what the live room did not read.
    kStopped,   // It crashed or hung, or could not open its room.
    kFailedCheck,
    kCheckErred,
  };

  Kind kind = Kind::kSaysNothing;
  Step step;                        // In which it ended.
  std::string how;                  // For the last four. Completes "the patch ...".
  std::optional<Step> last_tested;  // The last step that it passed. Nothing if no check applied.
  uint64_t steps_passed = 0;  // After its first. If it has a check, those in which that applied.
  std::string import;         // If it is cut short for calling that.
  std::optional<ServerExit> exit;   // If it has finished so.
  std::optional<StateHash> hash;    // If it has finished, and was watched.
  std::optional<StateHash> hashes;  // The same, as a digest of every step's.

  bool is_failure() const { return kind >= Kind::kStopped; }
};

// `check` may be null. `keep_going` is called now and then, and may throw.
Ending play_out(const format::SessionInfo& session, const PlayerOptions& player, Contender& build,
                const Play& play, const CheckSource* check,
                const std::function<void()>& keep_going);

}  // namespace tickrec::rerun
