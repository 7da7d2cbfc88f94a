#include "rerun/trial/graft_method.hpp"

#include <future>
#include <variant>

#include "base/text.hpp"
#include "graft/graft.hpp"
#include "rerun/replay/first_answers.hpp"
#include "rerun/trial/changed_files.hpp"
#include "rerun/trial/induction.hpp"
#include "rerun/trial/late_set_up.hpp"
#include "rerun/trial/script_method.hpp"
#include "rerun/trial/side_by_side.hpp"
#include "state/compare/renumbered_names.hpp"
#include "state/scripts/swap.hpp"

namespace tickrec::rerun {
namespace {

// For so long an engine is first played alone, to see what its statics ask again.
constexpr uint64_t kSecondsOfAskingAgain = 120;
constexpr uint64_t kSecondsOfAWindow = 60;

Obstacle obstacle_of(const graft::Obstacle& found) {
  return {std::string(name_of(found.reason)), printable(found.subject), printable(found.what),
          printable(found.advice)};
}

// Any integer of the world may hold such a number, which the patch would take for another name.
void add_renumberings(const types::Program& base, const types::Program& patched,
                      std::vector<Obstacle>& found) {
  for (const auto& [name, numbers] : types::find_renumbered_names(base.types(), patched.types())) {
    found.push_back(obstacle_of({graft::Reason::kLayout, name,
                                 fmt::format("the patch renumbers {} from {} to {}", name,
                                             numbers[types::kOriginal], numbers[types::kPatched]),
                                 "Add new numbers last."}));
  }
}

// Another script leaves other bytes, so the swap must give the values that loading it does.
bool are_set_up_alike(const Snapshot& ours, const Snapshot& theirs, const Occasion& occasion) {
  if (ours.hash == theirs.hash) return true;
  if (!scripts::changes_assets(*ours.program, *occasion.patched)) return false;
  const SwappedWorld swapped = swap_scripts_in(ours, occasion);
  return swapped.obstacles.empty() &&
         have_same_values(swapped.snapshot.view(), theirs.view(),
                          {.ignored_paths = occasion.trial.ignored_paths});
}

// Any changed function that has run leaves other dead words on the stacks of a server's threads, so
// its set-up is compared by value. Gives the first difference, as a clause.
std::optional<std::string> servers_other_set_up(const Snapshot& ours, const Snapshot& theirs,
                                                const Occasion& occasion) {
  const types::Differences found =
      types::Comparison(ours.view(), theirs.view(),
                        {.ignored_paths = occasion.trial.ignored_paths, .had_same_bytes = true})
          .compare();
  if (!found.values.empty()) {
    const auto& [path, original, patched] = found.values.front();
    return fmt::format("{} is {} in the original and {} in the patch", path, original, patched);
  }
  return found.redefined.empty() ? found.unsettled : found.redefined.front() + " is redefined";
}

using Programs = types::Both<std::shared_ptr<const types::Program>>;
using Step0 = std::variant<Snapshot, Obstacle>;

// A session that took another over lacks what that one read in set-up.
Obstacle unknown_set_up(const Occasion& occasion) {
  Obstacle obstacle = obstacle_of(graft::other_set_up());
  obstacle.what =
      "the patch may change set-up, which was played in the session that this one took over";
  obstacle.advice =
      fmt::format("With --from {} it takes that over as it is.", occasion.recorded.step);
  return obstacle;
}

// The code that ran before step 1 has left its work in the world, and will not run again. Gives the
// step 0 that both builds make.
Step0 shared_step_0(const Programs& programs, const Occasion& occasion) {
  const auto& [base, grafted] = programs;
  auto opening = open_room(base->file().shared_bytes(), occasion.recording, occasion.trial.player);
  auto theirs =
      open_room(grafted->file().shared_bytes(), occasion.recording, occasion.patch_player).get();
  auto ours = opening.get();
  if (ours && theirs) ours->program = base, theirs->program = grafted;  // To read their types once.
  if (!ours && !occasion.recording.session().parent_session().empty())
    return unknown_set_up(occasion);
  Obstacle obstacle = obstacle_of(graft::other_set_up());
  if (!ours) {
    obstacle.what = "the recorded build does not open its room again, so set-up cannot be compared";
    obstacle.advice = "Find the cause with `tickrec doctor`.";
  } else if (!theirs) {
    obstacle.what = "the patched build cannot open a room as the recorded one did";
  } else if (ours->messages == theirs->messages && are_set_up_alike(*ours, *theirs, occasion)) {
    return *std::move(ours);
  } else if (ours->messages == theirs->messages && base->threads() != nullptr) {
    const std::optional<std::string> difference = servers_other_set_up(*ours, *theirs, occasion);
    if (!difference) return *std::move(ours);
    obstacle.what += ": " + *difference;
  }
  return obstacle;
}

// Whether the patch may play before step 0 is compared. If that differs, the play must have been
// short, and have shown nothing.
bool can_play_meanwhile(const Occasion& occasion) {
  const Trial& trial = occasion.trial;
  return !trial.check && !trial.player.show_output &&
         trial.steps.count() <= kSecondsOfAWindow * occasion.recording.session().steps_per_second();
}

// Only an engine's own code knows what its saved bytes mean.
bool loads_alike(Snapshot world, const graft::Graft& graft, const Occasion& occasion) {
  if (graft.load_probe().empty()) return true;
  const StepRange none{world.step, world.step};
  world.library = graft.load_probe();
  try {
    const Replay loaded(occasion.recording.session(), std::move(world), none,
                        {.player = occasion.trial.player.silent(), .verify = false});
    return true;
  } catch (const GameDidNotStart&) {
    return false;
  }
}

std::optional<Snapshot> take_over(Snapshot world, std::shared_ptr<const types::Program> grafted,
                                  const Occasion& occasion) {
  if (scripts::changes_assets(*world.program, *occasion.patched)) {
    SwappedWorld swapped = swap_scripts_in(world, occasion);
    if (!swapped.obstacles.empty()) return std::nullopt;
    world = std::move(swapped.snapshot);
  }
  world.library = grafted->file().shared_bytes();
  world.program = std::move(grafted);
  return world;
}

std::vector<Obstacle> obstacles_behind(const Report& report, const graft::Graft& graft,
                                       GraftedPatch patch, const std::shared_future<Step0>& step_0,
                                       const Occasion& occasion) {
  if (step_0.valid()) {
    const auto* obstacle = std::get_if<Obstacle>(&step_0.get());
    // A difference is true of the recorded world, however that was set up.
    const bool needs_set_up =
        report.verdict() != Verdict::kDiffers && !occasion.trial.first_step_is_chosen;
    if (obstacle != nullptr && (needs_set_up || *obstacle != unknown_set_up(occasion)))
      return {*obstacle};
    if (obstacle == nullptr) patch.step_0 = std::get<Snapshot>(step_0.get());
  }
  const std::optional<Stop>& stop = report.subject().stop;
  if (const auto obstacle = graft.obstacle_at(stop ? stop->trap : 0))
    return {obstacle_of(*obstacle)};
  const Verdict verdict = report.verdict();
  if (!graft.depends_on_world() || verdict == Verdict::kDiverged) return {};
  const bool is_a_pass =
      report.patched && (verdict == Verdict::kIdentical || verdict == Verdict::kEquivalent);
  if (is_a_pass && occasion.before_confirming && patch.induction) {
    occasion.before_confirming();
    if (patch.induction->makes_the_same_start() || patch.induction->pass_by_values()) return {};
  }
  return try_late_set_up(occasion, patch, is_a_pass);
}

}  // namespace

std::future<std::optional<Snapshot>> open_room(const SharedBytes& library, Recording& recording,
                                               const PlayerOptions& player) {
  Snapshot room{.library = library,
                .log_cursor = LogCursor({{.readings = recording.set_up_readings()}}),
                .seed = recording.session().seed()};
  const auto open = [session = recording.session(), player](Snapshot start) {
    try {
      return std::optional(Replay(session, std::move(start), {},
                                  {.player = player.silent(), .watch = true, .verify = false})
                               .snapshot());
    } catch (const Unrecorded&) {
      return std::optional<Snapshot>();
    } catch (const Error& error) {
      if (error.cause() != Cause::kRefused) throw;
      return std::optional<Snapshot>();
    }
  };
  return std::async(std::launch::async, open, std::move(room));
}

std::optional<PatchedStart> start_by_graft(Occasion& occasion) {
  return graft_onto(occasion.recorded, occasion);
}

std::optional<PatchedStart> graft_onto(const Snapshot& base, Occasion& occasion) {
  if (const std::optional<Obstacle> obstacle = obstacle_of_files(occasion.trial, base.step)) {
    occasion.note(*obstacle);
    return std::nullopt;
  }
  PatchedStart start = occasion.start(Method::kGraft, occasion.recorded, base);
  start.comparing.had_same_bytes = start.has_recorded_world();
  const format::SessionInfo& session = occasion.recording.session();
  note_what_statics_ask(start.patched, session,
                        std::min(occasion.trial.steps.last,
                                 base.step + kSecondsOfAskingAgain * session.steps_per_second()),
                        occasion.trial.player);
  if (base.library == *occasion.trial.patched) {
    start.induction = Induction::of(occasion, start);
    return start;
  }

  const auto graft = std::make_shared<const graft::Graft>(
      *base.program, *occasion.patched, graft::Options{.afresh = occasion.trial.player.afresh});
  std::vector<Obstacle> found;
  std::ranges::transform(graft->obstacles(), std::back_inserter(found), obstacle_of);
  add_renumberings(*base.program, *occasion.patched, found);
  std::optional<SwappedWorld> swapped;
  if (scripts::changes_assets(*base.program, *occasion.patched)) {
    swapped = swap_scripts_in(base, occasion);
    found.insert(found.end(), swapped->obstacles.begin(), swapped->obstacles.end());
  }
  std::ranges::transform(graft->obstacles_in(base.world->view()), std::back_inserter(found),
                         obstacle_of);
  if (!loads_alike(base, *graft, occasion)) found.push_back(obstacle_of(graft::other_load()));
  std::shared_ptr<const types::Program> grafted;
  if (graft->obstacles().empty()) grafted = types::Program::of(graft->library());
  // Those of a large build take seconds, and nearly every report needs them.
  std::shared_future<void> reading;
  if (grafted && graft->library().size() >= SharedBytes::kLargeBytes && occasion.trial.jobs > 1)
    reading = std::async(std::launch::async, [grafted] { grafted->types(); });
  std::shared_future<Step0> step_0;
  if (grafted && !occasion.trial.has_passed_window &&
      (swapped ? swapped->obstacles.empty() : graft->may_change_step_0())) {
    occasion.recording.set_up_readings();  // Only this thread may fetch them.
    step_0 = std::async(std::launch::async, shared_step_0, Programs{base.program, grafted},
                        std::cref(occasion));
    if (!found.empty() || base.world != occasion.recorded.world || !can_play_meanwhile(occasion)) {
      const auto* obstacle = std::get_if<Obstacle>(&step_0.get());
      if (obstacle != nullptr && *obstacle != unknown_set_up(occasion)) found.push_back(*obstacle);
    }
  }
  for (const Obstacle& obstacle : found) occasion.note(obstacle);
  if (!found.empty()) return std::nullopt;

  if (swapped) {
    start.method = Method::kScriptSwap;
    start.changes_only_scripts = graft->changes_only_assets();
    start.patched = std::move(swapped->snapshot);
    start.comparing.had_same_bytes = false;
    start.comparing.had_scripts_swapped = base.world == occasion.recorded.world;
    start.notes = std::move(swapped->notes);
    start.started_afresh = std::move(swapped->started_afresh);
  }
  start.patched.library = graft->library();
  start.patched.program = grafted;
  for (const std::string& path : graft->new_globals())
    start.started_afresh.push_back(printable(path));
  start.has_side_memory = start.comparing.has_side_memory = !graft->new_globals().empty();
  start.side_memory = graft->side_memory();
  start.induction = Induction::of(occasion, start);
  const GraftedPatch patch{
      [&occasion, grafted](const Snapshot& world) { return take_over(world, grafted, occasion); },
      [graft](const elf::Symbol& variable) { return graft->is_near_a_change(variable); },
      [graft](const elf::Symbol& guard) { return graft->may_change_initialiser(guard); },
      start.induction};
  start.obstacles_behind = [&occasion, graft, patch, step_0, reading,
                            program = base.program](const Report& report) {
    return obstacles_behind(report, *graft, patch, step_0, occasion);
  };
  return start;
}

}  // namespace tickrec::rerun
