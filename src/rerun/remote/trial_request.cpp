#include "rerun/remote/trial_request.hpp"

#include <ranges>

#include "format/upload.hpp"
#include "rerun/remote/patch_workers.hpp"
#include "rerun/remote/search.hpp"
#include "rerun/remote/summary.hpp"
#include "rerun/source/uploads.hpp"
#include "rerun/trial/allowed_imports.hpp"
#include "rerun/trial/batch.hpp"
#include "rerun/trial/memory_turn.hpp"
#include "rerun/trial/plain_run.hpp"
#include "rerun/trial/remote_plays.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec::rerun {
namespace {

using namespace std::chrono_literals;

constexpr const char* kAllowedImports = "TICKREC_ALLOW_IMPORTS";

Trial trial_in(const TrialRequest& request) {
  Trial trial;
  trial.steps = {Step(request.first_step()), Step(request.last_step())};
  if (trial.steps.empty()) fail(Cause::kInvalid, "there are no steps to play");
  if (request.has_check()) trial.check = {request.check_name(), request.check()};
  trial.ignored_paths.assign(request.ignored_paths().begin(), request.ignored_paths().end());
  trial.prove = request.prove();
  trial.first_step_is_chosen = request.first_step_is_chosen();
  trial.finish_original = request.finish_original();
  Step previous = trial.steps.first;
  for (const uint64_t joint : request.joints()) {
    if (Step(joint) <= previous || Step(joint) >= trial.steps.last)
      fail(Cause::kInvalid, "a play's segments must lie in order within its steps");
    trial.joints.push_back(previous = Step(joint));
  }
  trial.list_hashes = request.list_hashes() || request.is_piece() || !trial.joints.empty();
  trial.hash_from_scratch = request.hash_from_scratch();
  trial.player.afresh = request.afresh();
  trial.player.step_timeout = std::chrono::milliseconds(request.step_timeout_ms());
  trial.jobs = std::clamp(request.jobs(), 1U, capture::usable_processors());
  return trial;
}

std::unique_ptr<ClusterRecording> open(const TrialRequest& request, const Cluster& cluster,
                                       StepRange steps) {
  if (request.located_mark().empty())
    return ClusterRecording::of_session(cluster, to_hex(request.session()), steps);
  auto located = format::parse<protocol::LocateMark::Reply>(request.located_mark(), "the mark");
  if (located.holds().empty()) fail(Cause::kInvalid, "the mark has no hold");
  return ClusterRecording::of_located(cluster, std::move(located));
}

// Why it went wrong is left to a play from the first step.
std::optional<PlayedPiece> play_piece(Recording& recording, Trial trial, bool follows_another,
                                      const PlayWatcher& watcher, StageTimes& times) {
  struct WouldCatchUp : std::exception {};
  if (follows_another) {
    trial.follows_another = true;
    if (Step(recording.plan(trial.steps).checkpoint().steps().first()) != trial.steps.first)
      return std::nullopt;
    // That checkpoint may yet prove to be out of reach.
    trial.progress = [](Step reached, StepRange steps) {
      if (reached < steps.first) throw WouldCatchUp();
    };
  }
  SegmentTeller teller(trial, watcher, times, true);
  try {
    const Report report = despite_interruptions([&] { return run_plain(recording, trial, times); });
    if (report.verdict() == Verdict::kDiverged) return std::nullopt;
    teller.note_end(report);
    return as_piece(report, trial.steps.first);
  } catch (const WouldCatchUp&) {
    return std::nullopt;
  } catch (const PastLiveRoomsDeath&) {
    return std::nullopt;
  }
}

PlayedSteps play_asked_intervals(Recording& recording, const Trial& trial, const IntervalPlay& play,
                                 const PlayWatcher& watcher) {
  const SharedBytes library = unpack_on_worker(trial.patched.value_or(SharedBytes()));
  PlayerOptions patch_player = trial.player;
  patch_player.is_patch = true;
  patch_player.allowed_imports = imports_allowed_in(recording.session());
  return play_intervals(recording, play, {library, patch_player, trial.player}, watcher);
}

}  // namespace

TrialRequest request_for(const ClusterRecording& recording, const Trial& trial) {
  TrialRequest request = request_for(recording.session(), trial);
  if (recording.mark() != nullptr) {
    // In one order, so that two callers' requests are equal whichever holder answered first. But
    // the one that has the split points stays in front, where a worker looks for it.
    protocol::LocateMark::Reply located = recording.located();
    const bool has_splits =
        std::ranges::count(located.holds(), format::Hold::SPLITS, &format::Hold::purpose) > 0;
    std::ranges::sort(*located.mutable_holders() | std::views::drop(has_splits ? 1 : 0), {},
                      &protocol::RecorderInfo::address);
    located.clear_provisional();  // The caller sees to that.
    request.set_located_mark(located.SerializeAsString());
  }
  return request;
}

TrialRequest request_for(const format::SessionInfo& session, const Trial& trial) {
  TrialRequest request;
  request.set_session(session.id());
  request.set_first_step(trial.steps.first.number());
  request.set_last_step(trial.steps.last.number());
  if (trial.check) {
    request.set_check_name(trial.check->name);
    request.set_check(trial.check->lua);
  }
  request.mutable_ignored_paths()->Assign(trial.ignored_paths.begin(), trial.ignored_paths.end());
  request.set_prove(trial.prove);
  request.set_first_step_is_chosen(trial.first_step_is_chosen);
  request.set_finish_original(trial.finish_original);
  request.set_list_hashes(trial.list_hashes);
  request.set_hash_from_scratch(trial.hash_from_scratch);
  request.set_afresh(trial.player.afresh);
  request.set_step_timeout_ms(std::min<int64_t>(trial.player.step_timeout / 1ms, UINT32_MAX));
  request.set_jobs(1);
  if (const char* const names = std::getenv(kAllowedImports)) request.set_allowed_imports(names);
  return request;
}

void take_callers_environment(const TrialRequest& request) {
  setenv(kAllowedImports, request.allowed_imports().c_str(), 1);
}

TrialResult carry_out(const TrialRequest& request, Bytes patched, const Cluster& cluster,
                      const PlayWatcher& watcher, const protocol::Settings* settings) {
  StageTimes times = StageTimes::since_process_start();
  Trial trial = trial_in(request);
  const auto recording = open(request, cluster, trial.steps);
  if (!patched.empty() && !request.is_piece()) {
    Patch patch = unpack_patch(format::is_upload_list(patched)
                                   ? Uploads(cluster.real, cluster.gateways).fetch(patched)
                                   : std::move(patched));
    trial.patched = std::move(patch.build);
    trial.files = std::move(patch.files);
  }
  const std::optional<MemoryTurn> turn = MemoryTurn::if_limited(*recording, trial);
  TrialResult result;
  if (request.is_piece()) {
    if (request.looks_further()) recording->pieces_around(trial.steps);
    times.end("locate");
    if (auto piece = play_piece(*recording, trial, request.follows_another(), watcher, times))
      *result.mutable_piece() = std::move(*piece);
  } else if (request.has_intervals()) {
    *result.mutable_intervals() =
        play_asked_intervals(*recording, trial, request.intervals(), watcher);
    times.end("play");
  } else if (request.is_a_case()) {
    // A batch's cases fill the workers already, and shares would only wait behind them.
    if (settings != nullptr) {
      use_workers(trial, *settings, *recording,
                  {.urgency = protocol::Query::BATCH, .takes_shares = false});
    }
    result.set_json(to_line(full_report(*recording, trial)));
  } else if (request.has_search_from()) {
    *result.mutable_searched() = search_piece(*recording, trial, Step(request.search_from()));
    times.end("play");
  } else if (!request.share().empty()) {
    result.set_share(
        despite_interruptions([&] { return play_share(*recording, trial, request.share()); }));
    times.end("other_plays");
  } else {
    trial.stage_times = times;
    trial.confirms = !trial.prove;
    std::optional<SegmentTeller> teller;
    if (!trial.patched && !trial.check) teller.emplace(trial, watcher, times, false);
    Report report = run_trial(*recording, trial);
    if (!request.list_hashes()) report.hashes.clear();
    const Summary summary = summarize(report);
    result.set_json(to_line(summary.json));
    result.set_text(summary.text);
    result.set_conclusion(static_cast<uint32_t>(summary.conclusion));
    times = report.stage_times;
  }
  result.set_stage_times(to_line(times.json()));
  return result;
}

}  // namespace tickrec::rerun
