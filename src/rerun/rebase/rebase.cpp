#include "rerun/rebase/rebase.hpp"

#include <unistd.h>

#include "base/text.hpp"
#include "game/runtime/exchange.hpp"
#include "rerun/checks/kept_check.hpp"
#include "rerun/checks/lua_renames.hpp"
#include "rerun/rebase/conversion.hpp"
#include "rerun/rebase/lineage.hpp"
#include "rerun/rebase/new_session.hpp"
#include "rerun/rebase/own_world.hpp"
#include "rerun/rebase/rename_file.hpp"
#include "rerun/rebase/same_failure.hpp"
#include "rerun/replay/first_answers.hpp"
#include "rerun/source/transfer.hpp"
#include "rerun/trial/patched_pair.hpp"
#include "rerun/trial/proof.hpp"

namespace tickrec::rerun {
namespace {

using Evidence = Rebased::Evidence;

// A shorter wait needs no explanation.
constexpr os::Duration kLongWait = std::chrono::seconds(5);
constexpr std::string_view kFromStep0 = "Played from step 0";

// A world in which the new build plays as it should.
struct Accepted {
  Snapshot world;
  bool fails_check = false;
  bool has_other_set_up = false;  // It is converted, and a new room has tuned values.
  bool is_own = false;            // The build has made it, from step 0.
};

// A room of the new build's own, before step 0.
Snapshot opening_of(const Occasion& occasion) {
  Recording& recording = occasion.recording;
  return {.library = *occasion.trial.patched,
          .log_cursor = {recording, recording.plan({Step(0), occasion.trial.steps.last})},
          .program = occasion.patched,
          .seed = recording.session().seed()};
}

Snapshot play_from_step_0(const Occasion& occasion) {
  const Trial& trial = occasion.trial;
  if (trial.announce && occasion.recording.time_to_play(trial.steps.first.number()) >= kLongWait)
    trial.announce("The build now plays from step 0, to show what world it makes itself.");
  Replay room(occasion.recording.session(), opening_of(occasion), trial.steps,
              {.player = occasion.patch_player.silent(),
               .watch = true,
               .wait_at_first_step = true,
               .verify = false});
  catch_up(room, trial);
  // It has played with the recorded room's dice, so this is not the world that it makes.
  if (room.answer().other_settings().contains(ingame::kOtherDiceSubject))
    fail(Cause::kRefused, "the build's constructors give rand() another seed than the room had");
  return room.snapshot();
}

std::optional<Step> first_failure_of(const Side& side) {
  return side.check ? side.check->first_failure : std::nullopt;
}

std::string how_it_departs(const Report& report) {
  if (!report.first_difference) return report.why_inconclusive().value().reason;
  const types::Difference& first = report.first_difference->fields.front();
  return fmt::format("in step {} {} is {}, and was {}.", report.first_difference->step, first.path,
                     first.patched, first.original);
}

// The new mark stands for the old one, so its steps must have the bug: a pass, and then the
// failure. Gives a clause if they may not.
std::optional<std::string> why_bug_is_lost(const Report& report, Step first,
                                           const Recording& recording) {
  const Side& ours = report.original;
  if (first != Step(0) && first_failure_of(ours) == first)
    return fmt::format("the check fails from the first step on, so its cause is before step {}.",
                       first);
  const StepRange window = recording.window();
  const auto origin = recording.mark()->origin();
  const bool has_a_test =
      ours.check || origin == format::MarkInfo::CRASH || origin == format::MarkInfo::HANG;
  if (has_a_test && !ours.first_failure() &&
      (first > window.first || report.steps.last < window.last))
    return "the original does not fail in these steps, which leave some of the mark's out.";
  return std::nullopt;
}

// Rule 23. The explanation is a clause that ends in a full stop.
std::optional<Evidence> judge(const Report& report, Step first, std::string& explanation) {
  const Side &ours = report.original, &theirs = report.patched.value();
  if (ours.stop && ours.stop->kind == Stop::Kind::kDiverged) throw Stopped(*ours.stop);
  const auto end_of = [](const Side& side) {
    return side.stop ? std::optional(std::pair(side.stop->kind, side.stop->step)) : std::nullopt;
  };
  const std::optional<Step> failure = first_failure_of(ours),
                            new_failure = first_failure_of(theirs);
  if (report.cut_short || (report.doubt && report.doubt->kind == Doubt::Kind::kUnrecorded)) {
    explanation = report.cut_short ? report.cut_short->why.reason : report.doubt->reason;
  } else if (end_of(ours) != end_of(theirs)) {
    explanation = theirs.stop ? fmt::format("the build {}.", theirs.stop->how)
                              : fmt::format("only the original {}.", ours.stop->how);
  } else if (failure != new_failure) {
    const auto result = [](std::optional<Step> step) {
      return step ? fmt::format("first fails the check in step {}", *step) : "passes the check";
    };
    explanation =
        fmt::format("the build {}, but the original {}.", result(new_failure), result(failure));
  } else if (!report.first_difference && !report.why_inconclusive() &&
             !report.possible_difference) {
    explanation = "every step has the live room's messages and values.";
    return Evidence::kSamePlay;
  } else if (failure > first) {
    explanation =
        fmt::format("the check first fails in step {}, as it does for the original.", *failure);
    return Evidence::kSameFailure;
  } else if (ours.stop && ours.stop->step > first + 1 && ours.stop->how == theirs.stop->how) {
    explanation = fmt::format("the build {}, as the original did.", theirs.stop->how);
    return Evidence::kSameStop;
  } else {
    explanation = how_it_departs(report);
    if (ours.check)
      explanation +=
          failure ? " The check fails from the first step on." : " The original passes the check.";
  }
  return std::nullopt;
}

// If it fails, `clause` says why.
std::optional<Snapshot> attempt(const std::function<Snapshot()>& make, std::string& clause) {
  try {
    return make();
  } catch (const Stopped& stopped) {
    clause = fmt::format("the build {}.", stopped.stop().how);
  } catch (const Unrecorded& unrecorded) {
    clause = fmt::format("the build {}.", unrecorded.what_it_does());
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
    clause = printable(error.what()) + ".";
  }
  return std::nullopt;
}

// With --from, a start that cannot be read is done without.
std::optional<Snapshot> own_world(const Occasion& occasion, std::string& clause) {
  try {
    return attempt([&] { return play_from_step_0(occasion); }, clause);
  } catch (const Error& error) {
    if (error.cause() != Cause::kUnavailable && error.cause() != Cause::kDamaged) throw;
    if (!occasion.trial.first_step_is_chosen) {
      fail(error.cause(), "{}. With --from {} a rebase does without the session's start",
           error.what(), occasion.trial.steps.first);
    }
    clause = printable(error.what()) + ".";
    return std::nullopt;
  }
}

void explain(Rebased& result, std::string_view way, const std::string& clause) {
  result.explanation += fmt::format("{}{}, {}", result.explanation.empty() ? "" : " ", way, clause);
}

// Nothing unless the build plays as it should on that world. Either way `result` says why.
std::optional<Accepted> try_world(const std::function<Snapshot()>& make, std::string_view way,
                                  const Snapshot& recorded, const Occasion& occasion,
                                  Rebased& result, std::optional<Report>* played = nullptr) {
  std::optional<Accepted> accepted;
  std::string clause;
  std::optional<Snapshot> world = attempt(make, clause);
  if (world && recorded.first_answers) {
    // An engine gets what it will get in the new mark. It must play as the room did with that.
    world->first_answers = recorded.first_answers;
    world->own_answers = std::make_shared<const std::map<uint64_t, Bytes>>(
        answers_to_offer(*recorded.first_answers, world->step));
  }
  if (world) {
    const PatchedStart start = occasion.start(Method::kFromStep0, recorded, *world);
    const Report report =
        play_pair(occasion.recording, occasion.trial, start, occasion.patch_player, {});
    result.evidence = judge(report, recorded.step, clause);
    result.starts_spoilt =
        recorded.step != Step(0) && first_failure_of(report.original) == recorded.step;
    auto lost = why_bug_is_lost(report, recorded.step, occasion.recording);
    if (result.evidence && result.evidence != Evidence::kSamePlay && !lost &&
        report.original.check && report.original.check->failures > 1) {
      if (const std::optional<Step> marked = missing_marked_failure(recorded, *world, occasion))
        lost = fmt::format("the build has an earlier failure, but not the marked one of step {}.",
                           *marked);
    }
    if (played != nullptr) *played = report;
    if (result.evidence && lost) {
      result.evidence.reset();
      clause = *lost;
    }
    if (result.evidence) accepted = {*world, first_failure_of(*report.patched).has_value()};
  }
  if (result.evidence) result.explanation.clear();
  explain(result, way, clause);
  return accepted;
}

// With the build's tuned values if it plays as it should on those, or else with the recorded ones.
std::optional<Accepted> try_conversion(const Snapshot& recorded, const Snapshot* own,
                                       const std::vector<std::string>& renames,
                                       const Occasion& occasion, Rebased& result) {
  std::optional<Snapshot> converted, tuned;
  std::vector<std::string> on_tuning;
  bool has_tuned_values = false;
  const auto convert = [&] {
    types::FieldLessons lessons(*recorded.program, *occasion.patched);
    learn_from_new_rooms(recorded, occasion, lessons);
    has_tuned_values = lessons.has_tuned_values();
    if (own != nullptr && (lessons.has_renumbered_names() || has_tuned_values))
      lessons.learn_from_own_world(recorded.world->view(), own->world->view());
    converted = convert_world(recorded, renames, occasion, result.notes, &lessons, own);
    tuned = with_tuned_values(*converted, lessons, on_tuning);
    return tuned.value_or(*converted);
  };
  constexpr std::string_view kWay = "With the world converted";
  std::optional<Accepted> found = try_world(convert, kWay, recorded, occasion, result);
  if (found) std::ranges::move(on_tuning, std::back_inserter(result.notes));
  if (!found && tuned) {
    result.explanation.clear();
    found = try_world([&] { return *converted; }, kWay, recorded, occasion, result);
  }
  if (found) {
    found->has_other_set_up = has_tuned_values;
    std::ranges::move(other_set_up(recorded, occasion, result.notes, &found->world),
                      std::back_inserter(result.notes));
  }
  return found;
}

// Whether the build, in its own room, shows its players what the original did and has no failure.
bool comes_through_the_moment(const Report& own) {
  const std::optional<Step> failure = own.original.first_failure();
  const Side& build = own.patched.value();
  return failure && !own.is_void() && !own.cut_short && !build.first_failure() &&
         (!own.first_other_messages || own.first_other_messages >= failure);
}

// Rule 23. A conversion guesses, and the build's own world does not. So that takes the converted
// one's place if it contradicts a guess, and has the bug too.
std::optional<Accepted> hold_against_own(Accepted converted, const Snapshot& own,
                                         const Snapshot& recorded, const Occasion& occasion,
                                         Rebased& result) {
  const Likeness likeness = compare_with_own(recorded, converted.world, own);
  Rebased other;
  std::optional<Report> report;
  std::optional<Accepted> found;
  try {
    found = try_world([&] { return own; }, kFromStep0, recorded, occasion, other, &report);
  } catch (const Error& error) {
    if (error.cause() != Cause::kInvalid) throw;  // The check reads what only the mark's world has.
  }
  if (found) found->is_own = true;
  if (likeness.is_same) return found ? found : converted;
  if (found && likeness.doubt) {
    result.evidence = other.evidence;
    result.explanation = other.explanation;
    result.notes = {"the converted world is not used: " + *likeness.doubt};
    result.is_converted = false;
    return found;
  }
  if (found) return converted;
  // It changes nothing in these steps, or in set-up, so what it changes before them is the cure.
  if (result.evidence == Evidence::kSamePlay && !converted.has_other_set_up &&
      !occasion.trial.first_step_is_chosen && report && comes_through_the_moment(*report)) {
    result.evidence.reset();
    result.is_converted = false;
    result.explanation = other.explanation +
                         " It fails only on the recorded build's world, so it "
                         "may have mended a cause from before these steps.";
    result.advice = fmt::format(
        "Use a build that still has the bug. If this one has, give --from {} to go by the recorded "
        "world.",
        recorded.step);
    return std::nullopt;
  }
  if (!report || report->original.first_failure())
    result.notes.emplace_back("played from step 0, the build does not meet the bug in this step");
  if (likeness.doubt) result.notes.push_back(*likeness.doubt);
  return converted;
}

std::optional<Accepted> find_world(const Occasion& occasion,
                                   const std::vector<std::string>& renames, Rebased& result) {
  const Snapshot recorded = with_new_names(occasion.recorded, renames, *occasion.patched);
  const bool has_start = occasion.recording.reaches({Step(0), occasion.trial.steps.last});
  std::string why_no_own;
  const std::optional<Snapshot> own = has_start ? own_world(occasion, why_no_own) : std::nullopt;
  std::optional<Accepted> found;
  if (recorded.step != Step(0))
    found = try_conversion(recorded, own ? &*own : nullptr, renames, occasion, result);
  result.is_converted = found.has_value();
  if (found && own) return hold_against_own(*std::move(found), *own, recorded, occasion, result);
  if (found && !has_start && occasion.recording.has_missed_steps() &&
      !occasion.trial.first_step_is_chosen) {
    fail(Cause::kUnavailable,
         "a recorder that may have the session's start cannot be heard. Try again when `tickrec "
         "status` shows it up, or give --from {} to go by the recorded world",
         recorded.step);
  }
  if (!has_start || result.starts_spoilt) return found;
  if (own) {
    found = try_world([&] { return *own; }, kFromStep0, recorded, occasion, result);
    if (!found) return found;
    found->is_own = true;
    result.notes.clear();
  } else if (found) {
    why_no_own.pop_back();
    result.notes.push_back("played from step 0, " + why_no_own);
  } else {
    explain(result, kFromStep0, why_no_own);
  }
  return found;
}

std::string advice_for(const Trial& trial) {
  if (!trial.check)
    return "If the build is meant to play otherwise, give a --check that the bug fails.";
  return "Use a build that still has the bug and is nearer to the recorded one, name renamed "
         "fields with --renamed, or start shortly before the bug with --from.";
}

protocol::EditValues edits_for_new_mark(protocol::EditValues edits, const MarkId& old_mark,
                                        Rebased& result) {
  const Lineage lineage = lineage_of(old_mark.hex(), edits);
  edits[protocol::kRebasedFromKey] = lineage.first_mark;
  edits[protocol::kRebasesKey] = std::to_string(lineage.rebases + 1);
  edits[protocol::kRebasedChecksKey] = rebased_checks_after(edits);
  edits.erase(protocol::kCheckKey);
  edits.erase(protocol::kCheckNameKey);
  try {
    if (result.check) edits.merge(edits_to_keep(*result.check));
  } catch (const Error& error) {
    result.why_no_check = fmt::format("it has no check: {}", error.what());
  }
  return edits;
}

// The two sentences of an earlier rebase make way, or they would in time crowd the tester's out.
std::string note_for_new_mark(const format::MarkInfo& old_mark, const std::string& explanation) {
  constexpr std::string_view kOrigin = "Rebased from mark ";
  std::string_view note = old_mark.note();
  for (int sentences = note.starts_with(kOrigin) ? 2 : 0; sentences > 0; --sentences) {
    const size_t end = note.find(". ");
    note = end == note.npos ? "" : note.substr(end + 2);
  }
  return fmt::format("{}{}. {}{}{}", kOrigin, MarkId(old_mark.id()), explanation,
                     note.empty() ? "" : " ", note);
}

// The evidence came from another play than the one that was recorded.
void require_exact_rerun(int file, StepRange steps, const Trial& trial) {
  FileRecording written(fmt::format("/proc/self/fd/{}", file));
  const Report report = run_trial(written, {.steps = steps, .player = trial.player.silent()});
  if (report.verdict() == Verdict::kDiverged) throw Stopped(report.original.stop.value());
}

// A fix may mend a cause from before the window, and then needs those steps. If they cannot be
// recorded, `file` is left empty.
bool record_with_start(const Snapshot& own, const Occasion& occasion, const NewMark& identity,
                       int file, std::string& clause) {
  const Trial& trial = occasion.trial;
  const auto record = [&] {
    const Snapshot opening = opening_of(occasion);
    record_new_session(occasion.recording, own, &opening, trial.steps.last, occasion.patch_player,
                       identity, file);
    require_exact_rerun(file, trial.steps, trial);
    require_exact_rerun(file, {Step(0), trial.steps.last}, trial);
    return own;
  };
  if (attempt(record, clause)) return true;
  clause.pop_back();
  if (ftruncate(file, 0) != 0 || lseek(file, 0, SEEK_SET) != 0) fail_errno("empty a memory file");
  return false;
}

Rebased rebase_steps(Recording& recording, Trial trial, bool may_start_earlier,
                     const RebaseOptions& options, os::Random& random, int file) {
  TICKREC_ASSERT(recording.mark() != nullptr);
  if (trial.steps.first >= trial.steps.last)
    fail(Cause::kInvalid, "a rebase needs steps to play; give --from an earlier step");
  const protocol::EditValues edits = latest_values(recording.facts());
  Rebased result{.check = options.check_beside ? options.check_beside : kept_check(edits)};
  result.steps = trial.steps;
  const bool uses_own_check = !trial.check;
  if (uses_own_check) trial.check = result.check;  // The occasion must know that there is one.
  const Occasion occasion(recording, trial);
  std::vector<std::string> renames =
      renames_between(options.listed_renames, *occasion.recorded.program, *occasion.patched);
  renames.insert(renames.end(), options.renames.begin(), options.renames.end());
  if (result.check) result.check->lua = with_renames(result.check->lua, renames);
  if (uses_own_check) trial.check = result.check;

  const std::optional<Accepted> accepted = find_world(occasion, renames, result);
  for (const std::string& line :
       renames_of_nothing(options.listed_renames, *occasion.recorded.program)) {
    result.notes.push_back(fmt::format(
        "the line {} is not used for a mark whose build has none of its names", printable(line)));
  }
  if (!accepted && result.starts_spoilt && may_start_earlier) {
    Trial longer = trial;
    if (uses_own_check) longer.check.reset();
    longer.steps.first = earliest_start(recording, trial.steps);
    if (longer.steps.first < trial.steps.first)
      return rebase_steps(recording, std::move(longer), false, options, random, file);
  }
  if (!accepted) {
    if (result.starts_spoilt)
      result.advice = "Start with --from at a step in which the check holds.";
    if (result.advice.empty()) result.advice = advice_for(trial);
    return result;
  }

  TICKREC_ASSERT(result.evidence.has_value());  // Rule 23.
  if (accepted->fails_check) result.check = trial.check;
  result.mark = random.id<MarkId>();
  const NewMark identity{random.id<SessionId>(), result.mark, random.id<HoldId>().bytes(),
                         note_for_new_mark(*recording.mark(), result.explanation),
                         edits_for_new_mark(edits, MarkId(recording.mark()->id()), result)};
  if (accepted->is_own && trial.steps.first != Step(0) && !trial.first_step_is_chosen) {
    std::string why;
    if (record_with_start(accepted->world, occasion, identity, file, why)) return result;
    result.notes.push_back("the steps before these are left out: " + why);
  }
  record_new_session(recording, accepted->world, nullptr, trial.steps.last, occasion.patch_player,
                     identity, file);
  require_exact_rerun(file, trial.steps, trial);
  return result;
}

}  // namespace

std::string_view name_of(Evidence evidence) {
  constexpr std::string_view kNames[] = {"same_play", "same_failure", "same_stop"};
  return kNames[static_cast<size_t>(evidence)];
}

Rebased rebase(Recording& recording, Trial trial, const RebaseOptions& options, os::Random& random,
               int file) {
  const bool may_start_earlier = !trial.first_step_is_chosen;
  return rebase_steps(recording, std::move(trial), may_start_earlier, options, random, file);
}

}  // namespace tickrec::rerun
