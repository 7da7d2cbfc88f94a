// The plays in which the window's inputs come round again and again.
#include <ranges>

#include "game/server/config.hpp"
#include "rerun/trial/plays.hpp"
#include "rerun/trial/server_inputs.hpp"

namespace tickrec::rerun {
namespace {

using enum Ending::Kind;

// The actions of that client and kind.
size_t count_of(const Action& like, const Play& play) {
  size_t count = 0;
  for (const StepRecord& record : play.records) {
    count += std::ranges::count_if(unpack_actions(record.actions), [&](const Action& action) {
      return action.client == like.client && action.kind == like.kind;
    });
  }
  return count;
}

// From that step on, those of the kinds that it has, but for inputs, joins and leaves. False if
// none.
bool leave_out_events(Play& play, Step from) {
  std::set<uint16_t> kinds;
  for (const Action& action :
       unpack_actions(play.records[from - play.records.front().step].actions))
    kinds.insert(action.kind);
  for (const uint16_t kind : {TICKREC_ACTION_INPUT, TICKREC_ACTION_JOIN, TICKREC_ACTION_LEAVE})
    kinds.erase(kind);
  for (StepRecord& record : play.records) {
    if (record.step < from) continue;
    Bytes kept;
    for (const Action& action : unpack_actions(record.actions)) {
      if (!kinds.contains(action.kind)) append_action(kept, action);
    }
    record.actions = std::move(kept);
  }
  return !kinds.empty();
}

// Those of the first half of the steps that have any, among its first so many records.
void leave_out_early_inputs(Play& play, size_t records) {
  std::vector<StepRecord*> with_inputs;
  for (StepRecord& record : play.records | std::views::take(records) | std::views::drop(1)) {
    if (std::ranges::count(unpack_actions(record.actions), TICKREC_ACTION_INPUT, &Action::kind) > 0)
      with_inputs.push_back(&record);
  }
  for (StepRecord* const record : with_inputs | std::views::take(with_inputs.size() / 2)) {
    Bytes kept;
    for (const Action& action : unpack_actions(record->actions)) {
      if (action.kind != TICKREC_ACTION_INPUT) append_action(kept, action);
    }
    record->actions = std::move(kept);
  }
}

// Each of those players keeps only its first so many actions of that kind.
Play with_fewer(Play play, uint16_t kind, const std::set<uint32_t>& clients, size_t most) {
  std::map<uint32_t, size_t> counts;
  for (StepRecord& record : play.records | std::views::drop(1)) {
    Bytes kept;
    for (const Action& action : unpack_actions(record.actions)) {
      if (action.kind != kind || !clients.contains(action.client) ||
          ++counts[action.client] <= most)
        append_action(kept, action);
    }
    record.actions = std::move(kept);
  }
  return play;
}

// Up to that step, those players have none.
Play with_inputs_only_after(Play play, Step step, const std::set<uint32_t>& clients) {
  const Play idle = with_fewer(play, TICKREC_ACTION_INPUT, clients, 0);
  std::ranges::copy_n(idle.records.begin(), step - play.records.front().step + 1,
                      play.records.begin());
  return play;
}

// The least numbers that the play does not use, one for each of those players.
std::map<uint32_t, uint32_t> strangers_for(const std::set<uint32_t>& clients, const Play& play) {
  std::set<uint32_t> used;
  for (const StepRecord& record : play.records) {
    for (const Action& action : unpack_actions(record.actions)) used.insert(action.client);
  }
  std::map<uint32_t, uint32_t> strangers;
  for (uint32_t next = 1; const uint32_t client : clients) {
    while (used.contains(next)) ++next;
    strangers[client] = next++;
  }
  return strangers;
}

// Each of those players stays after its first join, and its stranger makes its later visits.
Play with_visits_by(const std::map<uint32_t, uint32_t>& strangers, Play play) {
  std::map<uint32_t, size_t> joins;
  for (StepRecord& record : play.records | std::views::drop(1)) {
    Bytes kept;
    for (Action action : unpack_actions(record.actions)) {
      const bool is_join = action.kind == TICKREC_ACTION_JOIN;
      if (strangers.contains(action.client) && (is_join || action.kind == TICKREC_ACTION_LEAVE)) {
        const size_t visit = joins[action.client] += is_join ? 1 : 0;
        if (visit <= 1 && !is_join) continue;
        if (visit > 1) action.client = strangers.at(action.client);
      }
      append_action(kept, action);
    }
    record.actions = std::move(kept);
  }
  return play;
}

}  // namespace

// Both builds may stop at the repeat of what no room has twice, such as a backend's reply. The laps
// are then played without that.
PlayResult Plays::try_laps(Contenders& lane, Play play) const {
  for (;;) {
    PlayResult result = try_patch(lane, play, Excuse::kStopInThatStep);
    const Step step = result.ending.step;
    if (result.ending.kind != kSaysNothing || step <= window_.records.back().step ||
        got_through(result.ending, 2) || !leave_out_events(play, step))
      return result;
  }
}

Play Plays::long_play(size_t number, const Meanings& meanings) const {
  return {stamps_.renewed(nudge_in_laps(window_.records, earlier_joins_, kLaps * window_.steps,
                                        number, meanings)),
          meanings.repeated_kinds.empty()
              ? "when play goes on for longer"
              : "when play goes on for longer and repeats the actions that set the bug off, even "
                "one that may be a player's way to leave"};
}

// As many of the last of those steps as are kept. False if they cannot be had.
bool Plays::read_log(Recording& recording, StepRange steps,
                     const std::function<void(const StepRecord&)>& note) const {
  try {
    const StepRange kept = recording.runnable_end_of(steps);
    LogCursor log(recording, recording.plan(kept));
    for (Step step = kept.first; step <= kept.last; ++step) {
      note(log.at(step));
      log.forget_before(step);
      keep_going();
    }
  } catch (const Interrupted&) {
    throw;
  } catch (const Error& error) {
    if (error.cause() != Cause::kUnavailable && error.cause() != Cause::kDamaged) throw;
    return false;
  }
  return true;
}

bool Plays::is_just_before_the_bug(Step step) const {
  return step <= terms_.failure && step + session_.steps_per_second() > terms_.failure;
}

// A player can leave in each lap only if it can come back, and most have joined long before.
void Plays::learn_joins_of_leavers(Recording& recording) {
  Joins known = earlier_joins_;
  std::set<uint32_t> leavers;
  for (const StepRecord& record : window_.records) {
    note_joins(record, known);
    for (const Action& action : unpack_actions(record.actions)) {
      if (action.kind == TICKREC_ACTION_LEAVE && !known.contains(action.client) &&
          record.step <= terms_.failure)
        leavers.insert(action.client);
    }
  }
  if (leavers.empty() || terms_.steps.first == Step(0)) return;
  read_log(recording, {Step(0), terms_.steps.first},
           [&](const StepRecord& record) { note_joins(record, joins_of_leavers_); });
  std::erase_if(joins_of_leavers_, [&](const auto& join) { return !leavers.contains(join.first); });
}

// Whether the session's log, which may be long, has what could be the game's own joins or leaves.
bool Plays::learn_own_stays(Recording& recording) {
  if (std::ranges::all_of(window_.records,
                          [](const StepRecord& record) { return own_kinds_in(record).empty(); }))
    return false;
  StayFinder finder;
  if (!read_log(recording, {Step(0), terms_.steps.last},
                [&](const StepRecord& record) { finder.note(record); }))
    return false;
  own_stays_ = finder.found();
  return knows_own_stays();
}

void Plays::learn_laps(Contenders& lane) {
  const std::scoped_lock lock(learning_);
  if (knows_laps_) return;
  InputStamps stamps(window_.records);
  if (!stamps.empty() && ignores_repeated_inputs(lane.patched)) stamps_ = std::move(stamps);
  learn_triggers(lane);
  knows_laps_ = true;
}

// It does if a second lap of them leaves the world that no inputs leave, or never gets to the
// check. The first lap lacks the earlier half of its inputs: an old stamp is dropped even if it is
// new to the game, and a rising id is not.
bool Plays::ignores_repeated_inputs(Contender patched) const {
  patched.watch = [](const types::WorldView&) {};
  Play play{delay(window_.records, 2 * window_.records.size(), 0)};
  leave_out_early_inputs(play, window_.records.size());
  const Ending again = run(patched, play);
  for (StepRecord& record : play.records | std::views::drop(window_.records.size()))
    record.actions.clear();
  const Ending idle = run(patched, play);
  return again.kind == kFinished && idle.kind == kFinished &&
         (again.hash == idle.hash ||
          (again.last_tested == idle.last_tested && idle.last_tested <= past_the_bug_));
}

// The game's own kinds that set the bug off: those of the failing step, and what looks like an
// earlier leave, if the bug does not come without it.
void Plays::learn_triggers(Contenders& lane) {
  trigger_kinds_.clear();  // An earlier attempt may have been ended half way.
  doubtful_kinds_.clear();
  const size_t index = terms_.failure - window_.records.front().step;
  if (index < window_.records.size()) trigger_kinds_ = own_kinds_in(window_.records[index]);
  if (index == 0) return;
  std::set<uint16_t> others;
  for (const uint16_t kind : guessed_leave_kinds(window_.records)) {
    if (!trigger_kinds_.contains(kind)) try_without(lane, {kind});
    if (!trigger_kinds_.contains(kind)) others.insert(kind);
  }
  if (others.size() > 1) try_without(lane, others);  // Any one of several may be enough.
  for (const uint16_t kind : trigger_kinds_) doubtful_kinds_.erase(kind);
}

// A leave may only have moved the dice. A failure in another step is taken for the same bug if
// the patch gets past it.
void Plays::try_without(Contenders& lane, const std::set<uint16_t>& leave_kinds) {
  const auto comes_in = [&](const Play& play) {
    const Ending ending = run(lane.original, play);
    if (!shows_the_bug(ending)) return false;
    if (ending.step == terms_.failure) return true;
    doubtful_kinds_.insert(leave_kinds.begin(), leave_kinds.end());
    const Ending patched = run(lane.patched, play);
    return patched.kind == kFinished || patched.step > ending.step;
  };
  const std::deque<StepRecord> records = without_leaves(window_.records, leave_kinds);
  if (!comes_in({delay(records, window_.steps, 0)}) &&
      !comes_in({nudge_in_laps(records, earlier_joins_, kLaps * window_.steps, 0)}))
    trigger_kinds_.insert(leave_kinds.begin(), leave_kinds.end());
}

// No room has a player join or leave twice running. If the patch fails just where the play may
// first have done that, by a kind of the game's own, it is given one that does not. But the
// original must fail at that repeat too, and the kind must not be one that sets the bug off: to
// fail at its second use is just what half a fix does.
PlayResult Plays::try_long_play(Contenders& lane, size_t number, Meanings meanings) const {
  PlayResult result = try_laps(lane, long_play(number, meanings));
  if (!result.ending.is_failure()) return result;
  OwnStays& taken = meanings.stays;
  taken.joins = own_stays_.joins;
  for (const Action& repeat :
       own_stays_.first_repeats_in(result.play.records, result.ending.step)) {
    if (taken.is_join(repeat.kind) || taken.is_leave(repeat.kind)) continue;
    const bool is_leave = own_stays_.is_leave(repeat.kind);
    if (trigger_kinds_.contains(repeat.kind) ||
        !(is_leave ? fails_on_second_leave(lane.original, repeat, result.ending.kind)
                   : fails_if_repeated(lane.original, repeat, kStopped, 1)))
      continue;
    if (is_leave) return try_with_comebacks(lane, number, std::move(meanings), {repeat}, result);
    taken.join_kinds.insert(repeat.kind);
    return try_long_play(lane, number, std::move(meanings));
  }
  return result;
}

// The player comes back for each lap, so that what its leaves use up still runs out.
PlayResult Plays::try_with_comebacks(Contenders& lane, size_t number, Meanings meanings,
                                     const std::vector<Action>& leaves,
                                     const PlayResult& without) const {
  meanings.stays.joins = own_stays_.joins;
  meanings.stays.join_kinds = own_stays_.join_kinds;
  for (const Action& leave : leaves) meanings.stays.leave_kinds.insert(leave.kind);
  // It cannot if its join is not known. The last lap may end before one play's leave.
  const Play play = long_play(number, meanings);
  for (const Action& leave : leaves) {
    if (count_of(leave, play) + 1 < count_of(leave, without.play)) return without;
  }
  PlayResult with = try_long_play(lane, number, std::move(meanings));
  return with.ending.kind != kSaysNothing && got_through(with.ending, 2) ? with : without;
}

// A player who has left may linger, and a later repeat may come after the bug. So several are
// tried.
bool Plays::fails_on_second_leave(Contender& build, const Action& leave, Ending::Kind how) const {
  for (uint64_t steps_later = 1; steps_later < 2 * window_.steps; steps_later *= 2) {
    if (fails_if_repeated(build, leave, how, steps_later)) return true;
  }
  return false;
}

// In the step of the repeat, which is not that of the bug.
bool Plays::fails_if_repeated(Contender& build, const Action& action, Ending::Kind how,
                              uint64_t steps_later) const {
  const Play play{stutter(window_.records, action, steps_later)};
  if (play.records.empty() || play.records.back().step == terms_.failure) return false;
  const Ending ending = how == kStopped ? run_unchecked(build, play) : run(build, play);
  return ending.kind == how && ending.step == play.records.back().step;
}

// The other long plays leave out what may be a player's own way to leave, and the action that
// sets the bug off may look like that. If it is one, no room could have this play. Nothing shows
// that, so a failure stands.
PlayResult Plays::try_repeating_the_trigger(Contenders& lane, size_t number) const {
  PlayResult result;
  if (!trigger_kinds_.empty())
    result = try_long_play(lane, number, {.repeated_kinds = trigger_kinds_});
  if (!result.ending.is_failure() && !doubtful_kinds_.empty())
    result = try_repeating_the_doubtful(lane, number);
  if (!result.ending.is_failure()) result = try_repeating_the_join(lane, number);
  if (!result.ending.is_failure()) result = try_repeating_the_packets(lane, number);
  return result.ending.is_failure() ? result : try_repeating_the_visits(lane);
}

// A player who joins and stays, or who leaves and joined long ago, does so only once in the other
// long plays. A game may take no joins by now, so they come back only if they may have set the bug
// off: if they moved just before it, or if it does not come in its step without their moves.
PlayResult Plays::try_repeating_the_join(Contenders& lane, size_t number) const {
  std::map<uint32_t, Step> movers;
  for (const StepRecord& record : window_.records | std::views::drop(1)) {
    for (const Action& action : unpack_actions(record.actions)) {
      const bool is_leave = action.kind == TICKREC_ACTION_LEAVE;
      if (is_leave && !joins_of_leavers_.contains(action.client)) {
        movers.erase(action.client);
      } else if ((is_leave || action.kind == TICKREC_ACTION_JOIN) &&
                 record.step <= terms_.failure) {
        movers[action.client] = record.step;
      }
    }
  }
  std::set<uint32_t> near, earlier;
  for (const auto& [client, step] : movers)
    (is_just_before_the_bug(step) ? near : earlier).insert(client);
  PlayResult result = try_comebacks_of(near, lane, number);
  if (result.ending.is_failure() || earlier.empty() || !bug_needs_moves_of(earlier, lane.original))
    return result;
  earlier.merge(near);
  return try_comebacks_of(earlier, lane, number);
}

// Without them, one who leaves stays, and one who joins never acts.
bool Plays::bug_needs_moves_of(const std::set<uint32_t>& clients, Contender& original) const {
  Play play{delay(window_.records, terms_.failure - window_.records.front().step, 0)};
  std::set<uint32_t> absent;
  for (StepRecord& record : play.records | std::views::drop(1)) {
    Bytes kept;
    for (const Action& action : unpack_actions(record.actions)) {
      const bool is_move =
          action.kind == TICKREC_ACTION_JOIN || action.kind == TICKREC_ACTION_LEAVE;
      if (is_move && clients.contains(action.client)) absent.insert(action.client);
      if (!absent.contains(action.client)) append_action(kept, action);
    }
    record.actions = std::move(kept);
  }
  const Ending ending = run(original, play);
  return !shows_the_bug(ending) || ending.step != terms_.failure;
}

// Those of them who are there as a lap ends leave then. All come back for the next.
PlayResult Plays::try_comebacks_of(const std::set<uint32_t>& clients, Contenders& lane,
                                   size_t number) const {
  if (clients.empty()) return {};
  Joins joins = earlier_joins_;
  std::ranges::copy_if(joins_of_leavers_, std::inserter(joins, joins.end()),
                       [&](const auto& join) { return clients.contains(join.first); });
  std::set<uint32_t> present;
  for (const StepRecord& record : window_.records | std::views::drop(1)) {
    for (const Action& action : unpack_actions(record.actions)) {
      if (action.kind == TICKREC_ACTION_JOIN && clients.contains(action.client))
        present.insert(action.client);
      if (action.kind == TICKREC_ACTION_LEAVE) present.erase(action.client);
    }
  }
  std::deque<StepRecord> lap = delay(window_.records, window_.records.size(), 0);
  lap.back().actions.clear();
  for (const uint32_t client : present)
    append_action(lap.back().actions, {.kind = TICKREC_ACTION_LEAVE, .client = client});
  PlayResult result =
      try_laps(lane, {stamps_.renewed(nudge_in_laps(lap, joins, kLaps * window_.steps, number)),
                      "when a player leaves and comes back again and again"});
  if (!result.ending.is_failure()) return {};
  if (present.empty() || !fails_for_a_closed_lobby(lane, result, present)) return result;
  std::set<uint32_t> leavers;
  std::ranges::set_difference(clients, present, std::inserter(leavers, leavers.end()));
  return try_comebacks_of(leavers, lane, number);
}

// Their leaves were made up only so that they could join again. That shows nothing if the game no
// longer takes joins. The failure must also be none that the patch has put off: both builds have it
// in that step, though those players neither come back nor act.
bool Plays::fails_for_a_closed_lobby(Contenders& lane, const PlayResult& failed,
                                     const std::set<uint32_t>& clients) const {
  const Play once = with_fewer(failed.play, TICKREC_ACTION_JOIN, clients, 1);
  const Play idle = with_fewer(once, TICKREC_ACTION_INPUT, clients, 0);
  const auto fails_alike = [&](Contender& build) {
    const Ending ending = run(build, idle);
    return ending.kind == failed.ending.kind && ending.step == failed.ending.step;
  };
  if (!fails_alike(lane.original) || !fails_alike(lane.patched)) return false;
  const Step failure = terms_.failure, end = once.records.back().step;
  if (!leave_other_worlds(lane.patched, once, with_fewer(once, TICKREC_ACTION_JOIN, clients, 0),
                          failure)
           .value_or(false))
    return false;
  const std::optional<bool> is_noted = leave_other_worlds(lane.patched, failed.play, once, end);
  return is_noted && (!*is_noted || only_notes_late_joins(lane, failed.play, clients));
}

// What it notes may build up. So those who come back must be shut out, in that their inputs do
// nothing. And the patch must pass if they stay, while it notes as many visits by strangers.
bool Plays::only_notes_late_joins(Contenders& lane, const Play& comebacks,
                                  const std::set<uint32_t>& clients) const {
  const Step end = comebacks.records.back().step;
  const Play acting = with_inputs_only_after(comebacks, window_.records.back().step, clients);
  const Play idle = with_fewer(comebacks, TICKREC_ACTION_INPUT, clients, 0);
  if (leave_other_worlds(lane.original, acting, idle, end, &Ending::hashes) != false ||
      leave_other_worlds(lane.patched, acting, idle, end, &Ending::hashes) != false)
    return false;
  const std::map<uint32_t, uint32_t> strangers = strangers_for(clients, comebacks);
  const auto numbers = strangers | std::views::values;
  const Play visits = with_visits_by(strangers, comebacks);
  const Play none = with_fewer(visits, TICKREC_ACTION_JOIN, {numbers.begin(), numbers.end()}, 0);
  return run(lane.patched, visits).kind == kFinished &&
         leave_other_worlds(lane.patched, visits, none, end) == true;
}

// When they are played up to that step. Nothing unless both plays get there.
std::optional<bool> Plays::leave_other_worlds(Contender build, Play one, Play other, Step step,
                                              std::optional<StateHash> Ending::* by) const {
  build.watch = [](const types::WorldView&) {};
  const auto hash_of = [&](Play& play) {
    std::erase_if(play.records, [&](const StepRecord& record) { return record.step > step; });
    return run_unchecked(build, play).*by;
  };
  const std::optional<StateHash> first = hash_of(one), second = hash_of(other);
  return first && second ? std::optional(first != second) : std::nullopt;
}

// A server may leak something with each connection. Its players may have other numbers when they
// come back, or it may need their inputs to let them in. So a failure counts only if it comes both
// with those inputs and without, and not without the connections.
PlayResult Plays::try_repeating_the_visits(Contenders& lane) const {
  if (!server_wire::Config::is_a_servers(session_.config())) return {};
  const size_t recorded = window_.records.size();
  Play idle{delay(window_.records, kLaps * recorded, 0)};
  for (StepRecord& record : idle.records | std::views::drop(recorded)) record.actions.clear();
  auto records = with_visits_repeated(recorded, idle.records);
  if (!records) return {};
  PlayResult result =
      try_patch(lane, {*std::move(records), "when its clients connect again and again"},
                Excuse::kStopInThatStep);
  if (!result.ending.is_failure()) return {};
  Play as_recorded = result.play;
  for (size_t index = recorded; index < as_recorded.records.size(); ++index) {
    if (index % recorded != 0)
      as_recorded.records[index].actions = window_.records[index % recorded].actions;
  }
  if (!run(lane.patched, as_recorded).is_failure()) return {};
  const Ending alone = run(lane.patched, idle);
  return alone.kind == kFinished || alone.step > result.ending.step ? result : PlayResult();
}

// A server drops a client that falls silent, and then ignores its inputs. So here the packets come
// round again too. They may be garbage by then, so a failure counts only if the inputs bring it.
PlayResult Plays::try_repeating_the_packets(Contenders& lane, size_t number) const {
  if (!server_wire::Config::is_a_servers(session_.config())) return {};
  Play play = long_play(number);
  auto records = with_packets_repeated(window_.records.size(), std::move(play.records));
  if (!records) return {};
  play.records = *std::move(records);
  PlayResult result = try_patch(lane, play, Excuse::kStopInThatStep);
  if (!result.ending.is_failure()) return {};
  for (StepRecord& record : play.records | std::views::drop(window_.records.size()))
    record.actions.clear();
  const Ending idle = run(lane.patched, play);
  return idle.kind == kFinished || idle.step > result.ending.step ? result : PlayResult();
}

// Such an action may be one of two ways to the bug, or a leave that only moved the dice. So the
// patch must pass with it repeated, but its player may come back each time.
PlayResult Plays::try_repeating_the_doubtful(Contenders& lane, size_t number) const {
  Meanings repeating{.repeated_kinds = trigger_kinds_};
  repeating.repeated_kinds.insert(doubtful_kinds_.begin(), doubtful_kinds_.end());
  PlayResult result = try_long_play(lane, number, repeating);
  if (!result.ending.is_failure()) return result;
  std::vector<Action> leaves;
  for (const StepRecord& record : window_.records | std::views::drop(1)) {
    std::ranges::copy_if(unpack_actions(record.actions), std::back_inserter(leaves),
                         [&](const Action& one) { return doubtful_kinds_.contains(one.kind); });
  }
  return try_with_comebacks(lane, number, {.repeated_kinds = trigger_kinds_}, leaves, result);
}

}  // namespace tickrec::rerun
