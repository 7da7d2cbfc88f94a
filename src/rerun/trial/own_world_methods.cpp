#include "rerun/trial/own_world_methods.hpp"

#include "rerun/trial/graft_method.hpp"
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
                    trial.ignored_paths);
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
    Snapshot reached = patched.snapshot();
    if (have_same_values(recorded, reached, from_0.comparing)) return reached;
  } catch (const Stopped&) {
    return std::nullopt;
  } catch (const Unrecorded&) {
    return std::nullopt;
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
  }
  return std::nullopt;
}

// The recording has no values for the state that both attempts add. So the earlier attempt's past
// stands in for the patch's only if they have the same hashes, for as long as the report finds no
// difference.
bool play_alike(const Snapshot& cached, const Snapshot& patched, const Report& report,
                const Occasion& occasion) {
  const std::optional<Step> departure = report.first_departure();
  const StepRange steps{cached.step,
                        std::max(cached.step, departure ? *departure - 1 : report.steps.last)};
  const ReplayOptions options = watching(occasion.patch_player);
  try {
    Replay earlier(occasion.recording.session(), cached, steps, options);
    Replay later(occasion.recording.session(), patched, steps, options);
    while (earlier.answer().hash() == later.answer().hash()) {
      if (later.at_end()) return true;
      earlier.advance();
      later.advance();
    }
  } catch (const Stopped&) {
    return false;
  } catch (const Unrecorded&) {
    return false;
  }
  return false;
}

// The patch may write its new state in an earlier step, where the cached build did not. Without
// that past it could do nothing, fail or crash, so only a world of its own may show those.
std::optional<Obstacle> doubt_cached_past(const Snapshot& cached, const Snapshot& patched,
                                          const Report& report, const Occasion& occasion) {
  if (report.verdict() == Verdict::kDiverged) return std::nullopt;
  if (report.verdict() == Verdict::kDiffers && !report.patched->first_failure()) {
    if (play_alike(cached, patched, report, occasion)) return std::nullopt;
  } else if (occasion.trial.announce &&
             occasion.recording.time_to_play(cached.step.number()) >= kLongWait) {
    const std::optional<Step> failure = report.patched->first_failure();
    occasion.trial.announce(
        fmt::format("From the world that an earlier attempt made, the patch {}. That is now tested "
                    "in a world of its own.",
                    failure ? fmt::format("fails in step {}", *failure)
                            : fmt::format("is {}", name_of(report.verdict()))));
  }
  return Obstacle{"cached_world", "",
                  "the patch may keep its new state otherwise than the earlier attempt did"};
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
  for (const std::filesystem::path& file : cache->files_for(*occasion.trial.patched)) {
    const std::optional<Snapshot> cached = cache->read(file);
    if (!cached) continue;
    // What stands between two attempts is of no interest to the user.
    std::vector<Obstacle> obstacles = occasion.obstacles;
    std::optional<PatchedStart> start = graft_onto(*cached, occasion);
    occasion.obstacles = std::move(obstacles);
    if (!start) continue;
    WorldCache::note_use(file);
    if (cached->library == *occasion.trial.patched) {
      start->method = Method::kFromStep0;
      return start;
    }
    start->method = Method::kCachedWorld;
    start->notes.emplace_back("the new state has the past that the earlier attempt gave it");
    start->obstacle_behind = [&occasion, cached, patched = start->patched,
                              grafts = start->obstacle_behind](const Report& report) {
      std::optional<Obstacle> found = grafts ? grafts(report) : std::nullopt;
      return found ? found : doubt_cached_past(*cached, patched, report, occasion);
    };
    return start;
  }
  return std::nullopt;
}

}  // namespace tickrec::rerun
