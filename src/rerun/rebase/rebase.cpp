#include "rerun/rebase/rebase.hpp"

#include "base/text.hpp"
#include "rerun/checks/kept_check.hpp"
#include "rerun/checks/lua_renames.hpp"
#include "rerun/rebase/conversion.hpp"
#include "rerun/rebase/lineage.hpp"
#include "rerun/rebase/new_session.hpp"
#include "rerun/rebase/rename_file.hpp"
#include "rerun/replay/first_answers.hpp"
#include "rerun/source/transfer.hpp"
#include "rerun/trial/patched_pair.hpp"
#include "rerun/trial/proof.hpp"

namespace tickrec::rerun {
namespace {

using Evidence = Rebased::Evidence;

// A world in which the new build plays as it should.
struct Accepted {
  Snapshot world;
  bool fails_check = false;
};

Snapshot play_from_step_0(const Occasion& occasion) {
  const Trial& trial = occasion.trial;
  const format::SessionInfo& session = occasion.recording.session();
  Replay room(
      session,
      {.library = *trial.patched,
       .log_cursor = {occasion.recording, occasion.recording.plan({Step(0), trial.steps.last})},
       .program = occasion.patched,
       .seed = session.seed()},
      trial.steps,
      {.player = occasion.patch_player.silent(),
       .watch = true,
       .wait_at_first_step = true,
       .verify = false});
  catch_up(room, trial);
  return room.snapshot();
}

std::optional<Step> first_failure_of(const Side& side) {
  return side.check ? side.check->first_failure : std::nullopt;
}

std::string how_it_departs(const Report& report) {
  if (!report.first_difference) return report.doubt.value().reason;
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
  } else if (!report.first_difference && !report.doubt && !report.possible_difference) {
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

// Nothing unless the build plays as it should on that world. Either way `result` says why.
std::optional<Accepted> try_world(const std::function<Snapshot()>& make, std::string_view way,
                                  const Snapshot& recorded, const Occasion& occasion,
                                  Rebased& result) {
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
    const auto lost = why_bug_is_lost(report, recorded.step, occasion.recording);
    if (result.evidence && lost) {
      result.evidence.reset();
      clause = *lost;
    }
    if (result.evidence) accepted = {*world, first_failure_of(*report.patched).has_value()};
  }
  if (result.evidence) result.explanation.clear();
  result.explanation += fmt::format("{}{}, {}", result.explanation.empty() ? "" : " ", way, clause);
  return accepted;
}

// With the build's tuned values if it plays as it should on those, or else with the recorded ones.
std::optional<Accepted> try_conversion(const Snapshot& recorded,
                                       const std::vector<std::string>& renames,
                                       const Occasion& occasion,
                                       const std::function<Snapshot()>& from_step_0,
                                       Rebased& result) {
  std::optional<Snapshot> converted, tuned;
  std::vector<std::string> on_tuning;
  const auto convert = [&] {
    types::FieldLessons lessons(*recorded.program, *occasion.patched);
    learn_from_new_rooms(recorded, occasion, lessons);
    if (std::string unused;
        from_step_0 && (lessons.has_renumbered_names() || lessons.has_tuned_values())) {
      if (const std::optional<Snapshot> own = attempt(from_step_0, unused))
        lessons.learn_from_own_world(recorded.world->view(), own->world->view());
    }
    converted = convert_world(recorded, renames, occasion, result.notes, &lessons);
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
    std::ranges::move(other_set_up(recorded, occasion, result.notes, &found->world),
                      std::back_inserter(result.notes));
  }
  return found;
}

std::optional<Accepted> find_world(const Occasion& occasion,
                                   const std::vector<std::string>& renames, Rebased& result) {
  const Trial& trial = occasion.trial;
  const Snapshot recorded = with_new_names(occasion.recorded, renames, *occasion.patched);
  std::optional<Snapshot> own;
  std::function<Snapshot()> from_step_0;
  if (occasion.recording.reaches({Step(0), trial.steps.last}))
    from_step_0 = [&] { return own ? *own : own.emplace(play_from_step_0(occasion)); };
  std::optional<Accepted> found;
  if (recorded.step != Step(0)) {
    found = try_conversion(recorded, renames, occasion, from_step_0, result);
    result.is_converted = found.has_value();
  }
  if (!found && !result.starts_spoilt && from_step_0) {
    if (trial.announce && !result.explanation.empty())
      trial.announce(result.explanation + " The build will now play from step 0.");
    found = try_world(from_step_0, "Played from step 0", recorded, occasion, result);
    if (found) result.notes.clear();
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
void require_exact_rerun(int file, const Trial& trial) {
  FileRecording written(fmt::format("/proc/self/fd/{}", file));
  const Report report = run_trial(written, {.steps = trial.steps, .player = trial.player.silent()});
  if (report.verdict() == Verdict::kDiverged) throw Stopped(report.original.stop.value());
}

}  // namespace

std::string_view name_of(Evidence evidence) {
  constexpr std::string_view kNames[] = {"same_play", "same_failure", "same_stop"};
  return kNames[static_cast<size_t>(evidence)];
}

Rebased rebase(Recording& recording, Trial trial, const RebaseOptions& options, os::Random& random,
               int file) {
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
  if (!accepted && result.starts_spoilt && !trial.first_step_is_chosen) {
    Trial longer = trial;
    if (uses_own_check) longer.check.reset();
    longer.steps.first = earliest_start(recording, trial.steps);
    longer.first_step_is_chosen = true;
    if (longer.steps.first < trial.steps.first)
      return rebase(recording, std::move(longer), options, random, file);
  }
  if (!accepted) {
    result.advice = result.starts_spoilt ? "Start with --from at a step in which the check holds."
                                         : advice_for(trial);
    return result;
  }

  TICKREC_ASSERT(result.evidence.has_value());  // Rule 23.
  if (accepted->fails_check) result.check = trial.check;
  result.mark = random.id<MarkId>();
  const NewMark identity{random.id<SessionId>(), result.mark, random.id<HoldId>().bytes(),
                         note_for_new_mark(*recording.mark(), result.explanation),
                         edits_for_new_mark(edits, MarkId(recording.mark()->id()), result)};
  record_new_session(recording, accepted->world, trial.steps.last, occasion.patch_player, identity,
                     file);
  require_exact_rerun(file, trial);
  return result;
}

}  // namespace tickrec::rerun
