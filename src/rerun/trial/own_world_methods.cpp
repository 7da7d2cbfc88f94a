#include "rerun/trial/own_world_methods.hpp"

#include <fmt/ranges.h>

#include "rerun/trial/graft_method.hpp"
#include "rerun/trial/patched_pair.hpp"
#include "rerun/trial/side_by_side.hpp"
#include "rerun/trial/world_cache.hpp"

namespace tickrec::rerun {
namespace {

// A shorter wait needs no explanation.
constexpr os::Duration kLongWait = std::chrono::seconds(5);

std::optional<WorldCache> cache_for(const Occasion& occasion) {
  const Trial& trial = occasion.trial;
  if (trial.cache.empty() || trial.steps.first == Step(0)) return std::nullopt;
  return WorldCache(trial.cache, occasion.recording.session(), occasion.recorded,
                    fmt::format("{} {} {}", trial.ignored_paths, trial.player.afresh,
                                *occasion.patch_player.allowed_imports));
}

ReplayOptions watching(const PlayerOptions& player) {
  return {.player = player.silent(), .watch = true, .verify = false};
}

// The patch's own world of the step of `recorded`, if it sends the logged messages on the way there
// and then has the recorded values.
std::optional<Snapshot> reach(const Snapshot& recorded, const PatchedStart& from_0,
                              const Occasion& occasion) {
  const Trial& trial = occasion.trial;
  try {
    Replay patched(occasion.recording.session(), from_0.patched, {recorded.step, recorded.step},
                   watching(occasion.patch_player));
    for (;; patched.advance()) {
      if (patched.record().messages != MessageDigest{patched.answer().digest()})
        return std::nullopt;
      if (trial.progress) trial.progress(patched.step(), trial.steps);
      if (patched.at_end()) break;
    }
    // A snapshot has only the world.
    if (patched.answer().has_left_other_files() || !patched.answer().other_settings().empty())
      return std::nullopt;
    Snapshot reached = patched.snapshot();
    if (have_same_values(recorded.view(), reached.view(), from_0.comparing)) return reached;
  } catch (const Stopped&) {
    return std::nullopt;
  } catch (const Unrecorded&) {
    return std::nullopt;
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
  }
  return std::nullopt;
}

// Completes "the patch ...". Nothing if the play shows too little to be worth telling.
std::optional<std::string> outcome_of(const Report& report) {
  if (report.is_void() || report.cut_short || report.verdict() == Verdict::kDiverged ||
      (report.patched->stop && report.patched->stop->trap != 0))
    return std::nullopt;
  if (const std::optional<Step> failure = report.patched->first_failure())
    return fmt::format("fails in step {}", *failure);
  if (!report.first_difference) return "makes no difference";
  return fmt::format("differs from step {}, and does not fail", report.first_difference->step);
}

// An earlier attempt's world has that attempt's past, which the patch's own code may not give. So a
// play from it is told to whoever waits, and is never a verdict (rule 20).
void announce_preview(Occasion& occasion) {
  const auto cache = cache_for(occasion);
  if (!cache || occasion.trial.shown) return;
  for (const std::filesystem::path& file : cache->recent_files()) {
    const std::optional<Snapshot> cached = cache->read(file);
    if (!cached) continue;
    // What stands between two attempts is of no interest to the user.
    std::vector<Obstacle> obstacles = occasion.obstacles;
    const std::optional<PatchedStart> start = graft_onto(*cached, occasion);
    occasion.obstacles = std::move(obstacles);
    if (!start) continue;
    if (const auto outcome = outcome_of(play_pair(occasion.recording, occasion.trial, *start,
                                                  occasion.patch_player.silent()))) {
      occasion.trial.announce(
          fmt::format("Preview: in the world that an earlier attempt made, the patch {}. The "
                      "verdict follows, from a world of its own.",
                      *outcome));
    }
    return;
  }
}

}  // namespace

std::optional<PatchedStart> start_from_step_0(Occasion& occasion) {
  Recording& recording = occasion.recording;
  const Trial& trial = occasion.trial;
  const StepRange all{Step(0), trial.steps.last};
  const bool is_asked = trial.steps == all;
  if (!is_asked && (!trial.may_play_from_step_0 || !recording.reaches(all))) return std::nullopt;

  const Snapshot created = is_asked ? occasion.recorded : recorded_at(recording, all, trial);
  PatchedStart start = occasion.start(Method::kFromStep0, created,
                                      {.library = *trial.patched,
                                       .log_cursor = created.log_cursor,
                                       .program = occasion.patched,
                                       .seed = recording.session().seed()});
  if (trial.announce && !occasion.obstacles.empty() &&
      recording.time_to_play(trial.steps.first.number()) >= kLongWait) {
    trial.announce(fmt::format("The patch must play from step 0, because {}.",
                               occasion.obstacles.front().what));
    announce_preview(occasion);
  }
  // Such a build may have state that a snapshot would lose.
  const bool needs_one_process =
      occasion.has_older_patch() || occasion.patched->definition().owns_its_memory;
  if (is_asked || trial.shown || needs_one_process || !reach(created, start, occasion))
    return start;
  if (std::optional<Snapshot> reached = reach(occasion.recorded, start, occasion)) {
    if (const auto cache = cache_for(occasion)) cache->keep(*reached);
    return occasion.start(Method::kFromStep0, occasion.recorded, *std::move(reached));
  }
  return start;
}

std::optional<PatchedStart> start_in_cached_world(Occasion& occasion) {
  const auto cache = cache_for(occasion);
  if (!cache) return std::nullopt;
  const std::filesystem::path file = cache->file_of(*occasion.trial.patched);
  std::optional<Snapshot> cached = cache->read(file);
  if (!cached || cached->library != *occasion.trial.patched) return std::nullopt;
  WorldCache::note_use(file);
  return occasion.start(Method::kFromStep0, occasion.recorded, *std::move(cached));
}

}  // namespace tickrec::rerun
