#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "rerun/trial/input_stamps.hpp"
#include "rerun/trial/input_variations.hpp"
#include "rerun/trial/patch_method.hpp"
#include "rerun/trial/play.hpp"

namespace tickrec::rerun {

// What the window's play has shown, of all that a proof's other plays depend on.
struct PlayTerms {
  StepRange steps;
  Step failure;     // The original's first.
  Step start;       // Most plays start from the builds' worlds of this step,
  Step near_start;  // and the short ones from those of this.
  bool is_a_crash = false;
};

// Names one of those plays. It ends in the same way on any machine.
struct PlayTask {
  enum class Kind : uint8_t {
    kNudged,   // The window, with its inputs earlier or later.
    kShort,    // The same, but only around the bug.
    kNewRoom,  // The session's first steps, nudged, with another seed.
    kDelayed,  // The recorded inputs, `number` steps later, and with steps after them.
    kLong,
    kFarAhead,
    kRepeatedTrigger,
    kFromStep0,  // The recorded session. What the patch does before the window may undo its fix.
    kPaused,     // As kNudged, with steps in which nobody acts.
    kOtherSeed,  // The whole session, nudged, with another seed.
  };

  Kind kind;
  uint32_t number = 0;
  bool is_originals = false;  // Only the first three kinds and kPaused may be.

  bool is_long() const {
    return kind == Kind::kLong || kind == Kind::kRepeatedTrigger || kind == Kind::kFromStep0;
  }
  // If not, the patch opens a room of its own for it, or does not play.
  bool needs_patched_world() const {
    return !is_originals && kind != Kind::kNewRoom && kind != Kind::kFromStep0 &&
           kind != Kind::kOtherSeed;
  }
  auto operator<=>(const PlayTask&) const = default;
};

struct PlayResult {
  Play play;  // Only if the patch fails it.
  Ending ending;
};

// For one thread.
struct Contenders {
  Contender original;
  Contender patched;
};

// Makes and plays a proof's other plays. Any number of threads may call play(), each with its own
// copy of builds(). All else is for the thread that owns the recording.
class Plays {
 public:
  // `trial` must outlive it.
  Plays(Recording& recording, const Trial& trial, const PatchedStart& start,
        const PlayerOptions& patch_player, const PlayTerms& terms);

  // Before any task of kNewRoom, and of kFromStep0 or kOtherSeed. False if those steps are not
  // kept.
  bool add_other_rooms(Recording& recording);
  bool add_session(Recording& recording);
  // After add_other_rooms(). If so, those rooms may all have the recorded one's dice.
  bool may_seed_itself() const;
  // Whether the session's log, which may be long, has what could be the game's own joins or leaves.
  // Long plays then take account of them. None may be running.
  bool learn_own_stays(Recording& recording);
  bool knows_own_stays() const {
    return !own_stays_.join_kinds.empty() || !own_stays_.leave_kinds.empty();
  }

  const Trial& trial() const { return trial_; }
  const PlayTerms& terms() const { return terms_; }
  const Contenders& builds() const { return builds_; }
  size_t most_at_once() const;
  // About how many it plays, if it finishes.
  uint64_t steps_of(const PlayTask& task) const;
  // These two are estimates, in processor time.
  os::Duration time_to_open() const { return time_to_open_; }
  os::Duration time_for_a_step() const { return time_for_a_step_; }
  // Whether a worker would come by the same world and play.
  bool can_play_elsewhere(const PlayTask& task) const {
    return has_world_for_workers_ || !task.needs_patched_world();
  }
  // Fields of a PlayRequest that give them the patch's world. Empty if they make it themselves.
  const Bytes& world_to_send() const { return world_to_send_; }
  // Progress is told as that part of the steps.
  void note_progress(size_t done, size_t all) { done_ = (terms_.steps.count() - 1) * done / all; }

  PlayResult play(Contenders& lane, const PlayTask& task);
  PlayResult repeat(const Play& play) const;
  // If kFromStep0 has read a file in another step than the room did. No play may be running.
  Ending play_from_step_0_with_usual_files(Recording& recording);
  // Those of the patch's new integers that count by one in the failing step are run out just before
  // it, and it is played again. A failure counts if that integer never turns back in a long play.
  PlayResult try_with_counters_run_out(const std::vector<std::string>& new_state) const;

  // Whether a play met the recorded inputs so many times, and a second more, before it ended.
  bool got_through(const Ending& ending, uint64_t laps) const;
  // Whether the original has met this bug, and not another.
  bool shows_the_bug(const Ending& ending) const;

 private:
  // Of a long play. A bug that shows in one play of eight shows twice in one of four such plays 97
  // times in 100.
  static constexpr uint64_t kLaps = 16;

  // What the plays of both builds are made from.
  struct Script {
    std::deque<StepRecord> records;  // From the step at which the plays start.
    uint64_t steps = 0;
  };
  // What the original must do in a play, for the patch's stop to be put down to another bug. A play
  // that is one of many can be done without, so less will do there.
  enum class Excuse : uint8_t { kNone, kStopInThatStep, kStopByThen };

  PlayResult try_nudged(Contenders& lane, const PlayTask& task, const Script& script) const;
  PlayResult try_short(Contenders& lane, const PlayTask& task);
  PlayResult try_other_seed(Contenders& lane, uint32_t number) const;
  PlayResult try_patch(Contenders& lane, const Play& play, Excuse excuse) const;
  Ending judge_exit(Contenders& lane, const Play& play, Ending ending, Excuse excuse) const;
  Ending play_from_step_0(Contender& patched) const;
  Ending run(Contender& build, const Play& play) const;
  Ending run_unchecked(Contender& build, const Play& play) const;
  void watch_patch(const Play& play, std::function<void(const types::WorldView&)> watch) const;
  bool never_turns_back(const Counter& counter) const;
  void keep_going(const std::stop_token& stop = {}) const;

  PlayResult try_far_ahead(Contenders& lane) const;
  bool is_for_a_skipped_step(Contender& patched) const;
  bool fails_after_leap(Contender& build, uint64_t steps, uint64_t steps_late = 0) const;
  Play leaping(uint64_t steps, uint64_t steps_late) const;

  // These are in long_plays.cpp.
  Play long_play(size_t number, const Meanings& meanings = {}) const;
  bool read_log(Recording& recording, StepRange steps,
                const std::function<void(const StepRecord&)>& note) const;
  bool is_just_before_the_bug(Step step) const;
  void learn_joins_of_leavers(Recording& recording);
  void learn_laps(Contenders& lane);
  bool ignores_repeated_inputs(Contender patched) const;
  void learn_triggers(Contenders& lane);
  void try_without(Contenders& lane, const std::set<uint16_t>& leave_kinds);
  PlayResult try_laps(Contenders& lane, Play play) const;
  PlayResult try_long_play(Contenders& lane, size_t number, Meanings meanings) const;
  PlayResult try_with_comebacks(Contenders& lane, size_t number, Meanings meanings,
                                const std::vector<Action>& leaves, const PlayResult& without) const;
  bool fails_on_second_leave(Contender& build, const Action& leave, Ending::Kind how) const;
  bool fails_if_repeated(Contender& build, const Action& action, Ending::Kind how,
                         uint64_t steps_later) const;
  PlayResult try_repeating_the_trigger(Contenders& lane, size_t number) const;
  PlayResult try_repeating_the_packets(Contenders& lane, size_t number) const;
  PlayResult try_repeating_the_join(Contenders& lane, size_t number) const;
  PlayResult try_comebacks_of(const std::set<uint32_t>& clients, Contenders& lane,
                              size_t number) const;
  bool fails_for_a_closed_lobby(Contenders& lane, const PlayResult& failed,
                                const std::set<uint32_t>& clients) const;
  bool only_notes_late_joins(Contenders& lane, const Play& comebacks,
                             const std::set<uint32_t>& clients) const;
  std::optional<bool> leave_other_worlds(
      Contender build, Play one, Play other, Step step,
      std::optional<StateHash> Ending::* by = &Ending::hash) const;
  bool bug_needs_moves_of(const std::set<uint32_t>& clients, Contender& original) const;
  PlayResult try_repeating_the_visits(Contenders& lane) const;
  PlayResult try_repeating_the_doubtful(Contenders& lane, size_t number) const;

  const format::SessionInfo session_;
  const Trial& trial_;
  const PlayTerms terms_;
  PlayerOptions player_;
  const PlayerOptions patch_player_;
  std::shared_ptr<const Bytes> usual_from_step_0_;
  Step past_the_bug_;
  Contenders builds_;
  const os::Duration time_to_open_, time_for_a_step_;
  bool has_world_for_workers_ = true;
  Bytes world_to_send_;
  Script window_, new_room_;
  Play whole_session_;
  Joins earlier_joins_;
  Joins joins_of_leavers_;  // Older still, of those who leave before the bug.
  OwnStays own_stays_;      // Empty until they are learnt.
  std::atomic<uint64_t> done_ = 0;

  // The first play that needs each of these makes it.
  std::mutex nearing_, learning_;
  std::optional<Contenders> near_builds_;
  bool knows_laps_ = false;
  InputStamps stamps_;  // Empty unless the game needs new ones.
  std::set<uint16_t> trigger_kinds_;
  std::set<uint16_t> doubtful_kinds_;  // Without which the bug comes in another step.
};

}  // namespace tickrec::rerun
