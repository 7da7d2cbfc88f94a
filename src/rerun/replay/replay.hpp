#pragma once

#include <optional>

#include "rerun/process/player.hpp"
#include "rerun/replay/inspection.hpp"
#include "rerun/replay/opening.hpp"
#include "rerun/trial/world_guesser.hpp"
#include "rerun/trial/written_constants.hpp"
#include "state/hand_over/hand_over.hpp"

namespace tickrec::rerun {

class LaterSegments;

struct ReplayOptions {
  PlayerOptions player;
  bool watch = false;              // Keeps world() and the messages up to date.
  std::optional<StepRange> drawn;  // The steps whose shapes are wanted.
  bool play_first_step =
      false;  // Starts a step early if it can, so as to have that one's messages.
  bool wait_at_first_step = false;  // The game runs no further until go_on().
  // With that, for a patch that is only compared with the original: both worlds may lag behind
  // their step, as long as the patch repeats the live room.
  bool worlds_may_lag = false;
  bool verify = true;              // Compares every step with the log. Never for a patched build.
  bool uses_spare_cores = false;   // For the later steps of a long replay with no patch.
  bool hands_over_step_0 = false;  // Otherwise a patched build that starts there makes its world.
  format::DebugInfo debug_info = format::DebugInfo::kWithout;  // A watched world always has it.
  // On demand only if nothing is watched. Any call may then throw Pager::Failed, and a game that
  // gives an absent chunk to the system, or handles SIGSEGV itself, may diverge.
  Restoring restoring = Restoring::kWhole;
  std::optional<Control> control;          // If the patched build is a control's.
  int64_t made_up_number = 0;              // See HandOver::make_up().
  std::vector<std::string> also_reloaded;  // Assets, though the patch does not change them.
  bool keeps_old_assets = false;  // The patch's code gets the original's, and reloads only those.
};

// A build's world at one step, from which it can be played again.
struct Snapshot {
  Step step;
  StateHash hash{};
  SavedWorld world;
  Bytes library;
  LogCursor log_cursor;
  std::shared_ptr<const types::Program> program;  // Of the library, if it has been read already.
  types::FirstValues first_values;  // Of the new fields of the patch that took over from it.
  WrittenConstants written_constants;
  bool room_met_obstacle = false;
};

// A room that a build is to open with the session's config.
struct NewRoom {
  uint64_t seed = 0;
  Bytes library;
  LogCursor log_cursor;  // From step 0.
  std::shared_ptr<const types::Program> program;
  bool room_met_obstacle = false;
};

// One build moving forwards through a recording. The game runs ahead in its own process while the
// caller looks at each step in turn, so the two never take turns.
//
//   Replay replay(recording, steps, {.watch = true});
//   for (replay.catch_up(); !replay.at_end(); replay.advance()) look_at(replay.world());
class Replay {
 public:
  // The original build, at the nearest checkpoint at or before `steps`. Throws as open_steps does.
  // With `patched`, that build's process gets ready meanwhile, for the next constructor.
  Replay(Recording& recording, StepRange steps, const ReplayOptions& options,
         const Bytes* patched = nullptr);
  // The same, from a snapshot's step to `last`. If that has overwrites, it must wait there.
  Replay(const format::SessionInfo& session, Snapshot snapshot, Step last,
         const ReplayOptions& options, const Bytes* patched);
  // The same, from a world that the build creates. Throws kRefused if it cannot.
  Replay(const format::SessionInfo& session, NewRoom room, Step last, const ReplayOptions& options,
         const Bytes* patched);
  // The patched build that `original` was given. Call take_over() next.
  Replay(Replay& original, Bytes library);
  ~Replay();

  // Starts from the world of `original`, which is watched and has caught up; from step 0 it makes
  // its own. Throws kRefused if that cannot be done. If new fields have no default and may not
  // start afresh, it only names them, and cannot play.
  types::HandOver::Outcome take_over(Replay& original);
  // Of an original that has been taken over from: at this step, or the one before if it was played.
  // If its world was lagging then, the snapshot is of an earlier step.
  Snapshot snapshot(Step step) const;

  void go_on() { options_.wait_at_first_step = false; }
  // Goes on to the first of the steps. Those before it are not hashed, and cannot be looked at.
  // This and advance() throw Stopped, which ends the replay.
  void catch_up();
  void advance();
  // For an original that waits at its first step: advances without playing, if what `patched` has
  // just done shows the live room's next world. The first time that it does not, or `patched` is
  // null or no longer watched, the game takes over from there, and this returns false ever after.
  bool advance_like(const Replay* patched);
  // For such an original, once the patched build has stopped or has shown its world again: brings a
  // world that lags up to this step.
  void stop_lagging();
  // Nobody will look at a patched build's world again, so it only plays on.
  void stop_watching();
  bool at_end() const { return step_ == steps_.last; }

  bool is_paged() const { return opening_.pager != nullptr; }
  bool is_segmented() const { return later_ != nullptr; }
  Step checkpoint_step() const { return opening_.step; }
  Step step() const { return step_; }
  StepRange steps() const { return steps_; }
  const StepRecord& record() { return opening_.log_cursor.at(step_); }
  const StepRecord& next_record() { return opening_.log_cursor.at(step_ + 1); }
  // The hash, messages, changed pages and shapes of this step.
  const Answer& answer() const { return answer_; }
  // False for a step that was restored, whose messages are therefore not known.
  bool was_played() const { return was_played_; }
  types::WorldView world() const;
  const types::Program& program() const;
  std::shared_ptr<const types::Program> shared_program() const { return program(), program_; }
  Sight sight();

  // Reads every byte of the game's own memory. Only at the end.
  StateHash hash_from_scratch();
  const format::SessionInfo& session() const { return session_; }
  Recording* recording() const { return recording_; }  // Null unless it started from one.
  bool room_met_obstacle() const { return opening_.room_met_obstacle; }
  Player& player() const { return *player_; }
  const LogCursor& log_cursor() const { return opening_.log_cursor; }
  const Bytes& library() const { return opening_.library; }

 private:
  struct Shown {
    Step step;
    StateHash hash{};
  };

  Shown shown() const;
  std::unique_ptr<Player> start_patched(const Bytes& library) const;
  void start();
  void create(bool is_patched);
  Order order_to_take_over(Replay& original, const Answer& measured) const;
  bool takes_over() const { return steps_.first != Step(0) || options_.hands_over_step_0; }
  Order order_for(Order::Kind kind, Step step) const;
  void run_ahead();
  void order_steps();
  bool world_guesser(const Replay& patched);
  void stop_mimicking();
  void play_withheld_steps();
  Answer receive_next_step();
  void arrive(Answer answer);
  void verify();
  void check_the_rest_in_time();

  const format::SessionInfo& session_;
  uint64_t seed_ = session_.seed();
  const StepRange steps_;
  ReplayOptions options_;
  std::unique_ptr<Player> player_;
  std::unique_ptr<Player> patched_player_;  // Until the patched build's replay takes it.
  Opening opening_;
  std::vector<Order> overwrites_;
  mutable std::shared_ptr<const types::Program> program_;
  Step step_;
  Step ordered_;  // The last step that the game was told to run.
  Answer answer_;
  Shown shown_{step_};  // The step that the world is at. Only shown() has its hash.
  Shown shown_before_;  // What undoing its last edits makes it.
  Step unseen_until_;   // The game plays this far only to catch up with `step_`.
  std::shared_ptr<WorldFile> live_world_;  // That the patched build keeps, while this one lags.
  std::optional<WorldGuesser> world_guesser_;
  std::optional<std::pair<Step, SavedWorld>> last_mimicked_;
  Recording* recording_ = nullptr;  // If it started from one.
  types::FirstValues first_values_;
  WrittenConstants written_constants_;
  bool was_played_ = false;
  std::unique_ptr<LaterSegments> later_;
};

}  // namespace tickrec::rerun
