#include "rerun/trial/own_past.hpp"

#include "rerun/trial/outside_state.hpp"
#include "rerun/trial/side_by_side.hpp"
#include "state/compare/number_changes.hpp"

namespace tickrec::rerun {
namespace {

ReplayOptions watching(const PlayerOptions& player) {
  return {.player = player.silent(), .watch = true, .verify = false};
}

// The next step's hash and messages. Nothing if the play ends there.
std::optional<std::pair<uint64_t, uint64_t>> outcome_of_next_step(Replay& replay) {
  if (replay.at_end()) return std::nullopt;
  try {
    replay.advance();
  } catch (const Stopped&) {
    return std::nullopt;
  } catch (const Unrecorded&) {
    return std::nullopt;
  }
  return std::pair(replay.answer().hash(), replay.answer().digest());
}

// Whether a new process plays on from `reached` just as the one that made it does.
bool plays_on_alike(Replay& maker, const Snapshot& reached, const Occasion& occasion) {
  Replay restored(occasion.recording.session(), reached, {reached.step, maker.steps().last},
                  watching(occasion.patch_player));
  for (;;) {
    const auto outcome = outcome_of_next_step(maker);
    if (outcome != outcome_of_next_step(restored)) return false;
    if (!outcome) return true;
    if (occasion.trial.progress) occasion.trial.progress(maker.step(), occasion.trial.steps);
  }
}

// Rule 36: it has taken the live room's inputs, which need not be those that it has decoded.
bool decodes_otherwise(const Answer& original, const Answer& patched) {
  return original.decoded_inputs() != patched.decoded_inputs() ||
         (patched.has_taken_undecoded() && !original.has_taken_undecoded()) ||
         (patched.has_missed_own_input() && !original.has_missed_own_input());
}

// Looks for any sign that a pair of builds would not pass these steps. It explains none.
class PastJudge {
 public:
  // Both are watched, and must outlive it.
  PastJudge(const Replay& original, const Replay& patched,
            const types::Comparison::Options& options)
      : original_(original),
        patched_(patched),
        values_(original.world(), patched.world(), options) {}

  // For each step. False if the builds are to play from step 0 as a pair. After a doubt, each look
  // walks both worlds whole, so it looks only if that `is_due`.
  bool passes(bool is_due) {
    if (doubt_ && !is_due) return true;
    const types::Differences found =
        doubt_ ? values_.compare() : values_.compare(changes_of(original_, patched_));
    const bool is_first = patched_.step() == Step(0);
    // Only a pair can tell a constant from state.
    if (!found.values.empty() || !found.redefined.empty() || (is_first && found.unsettled))
      return false;
    if (!doubt_ && (found.unsettled || has_stray_reading(patched_.answer()) ||
                    (!is_first && decodes_otherwise(original_.answer(), patched_.answer()))))
      doubt_ = patched_.step();
    return true;
  }

  std::optional<Step> doubt() const { return doubt_; }

 private:
  const Replay& original_;
  const Replay& patched_;
  types::Comparison values_;
  std::optional<Step> doubt_;
};

bool has_stone(Step step, Step end, const format::SessionInfo& session) {
  const uint64_t apart = steps_between_stones(session);
  return step != Step(0) && step.number() % apart == 0 && end - step >= apart / 2;
}

// Takes `patched` from step 0 to the trial's first step. False if it does not get there alike.
bool play_beside_original(Replay& patched, const Occasion& occasion, const PatchedStart& from_0,
                          const OutsideState& outside, const Trail& trail, Reached& reached) {
  const format::SessionInfo& session = occasion.recording.session();
  const Step end = occasion.recorded.step;
  Replay original(session, from_0.original, {Step(0), end},
                  {.player = occasion.trial.player.silent(), .watch = true});
  PastJudge judge(original, patched, from_0.comparing);
  StoneCutter cutter{Stone()};
  for (;; original.advance(), patched.advance()) {
    const Step step = patched.step();
    const bool is_stones = has_stone(step, end, session);
    if (patched.record().messages != MessageDigest{patched.answer().digest()} ||
        !judge.passes(is_stones))
      return false;
    if (step != Step(0)) cutter.note(patched);
    if (is_stones && trail.can_keep() && !outside.is_kept_after(patched.answer()))
      trail.keep(cutter.cut(patched));
    if (occasion.trial.progress) occasion.trial.progress(step, occasion.trial.steps);
    reached.world.past.prints.push_back(print_of(patched.answer()));
    reached.files.note(patched.record().readings);
    if (step == end) break;
  }
  reached.world.past.doubt = judge.doubt();
  return true;
}

}  // namespace

std::optional<Reached> play_own_past(const Occasion& occasion, const PatchedStart& from_0,
                                     const Trail& trail) try {
  const Snapshot& recorded = occasion.recorded;
  const OutsideState outside(*occasion.patched, occasion.patch_player, *occasion.patched);
  ReplayOptions options = watching(outside.player());
  options.joints = {recorded.step};
  Replay patched(occasion.recording.session(), from_0.patched, {Step(0), occasion.trial.steps.last},
                 options);
  PatchedStart both = from_0;
  both.comparing.number_changes = std::make_shared<types::NumberChanges>();
  Reached reached{{recorded}, Serves::kAnySteps};
  // A snapshot has only the world.
  if (!play_beside_original(patched, occasion, both, outside, trail, reached) ||
      patched.answer().has_left_other_files() || !patched.answer().other_settings().empty())
    return std::nullopt;
  const Snapshot& world = reached.world.snapshot = patched.snapshot();
  if (!have_same_values(recorded.view(), world.view(), both.comparing)) return std::nullopt;
  if (!outside.is_kept_after(patched.answer())) return reached;
  reached.serves = Serves::kTheseSteps;
  if (patched.at_end() || plays_on_alike(patched, world, occasion)) return reached;
  return std::nullopt;
} catch (const Stopped&) {
  return std::nullopt;
} catch (const Unrecorded&) {
  return std::nullopt;
} catch (const Error& error) {
  if (error.cause() != Cause::kRefused) throw;
  return std::nullopt;
}

}  // namespace tickrec::rerun
