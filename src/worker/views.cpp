#include "worker/views.hpp"

#include <nlohmann/json.hpp>

#include "base/json.hpp"
#include "base/limits.hpp"
#include "base/text.hpp"
#include "format/upload.hpp"
#include "game/loader/definition.hpp"
#include "protocol/gateway.pb.h"
#include "rerun/causes/blame.hpp"
#include "rerun/remote/patch_workers.hpp"
#include "rerun/source/uploads.hpp"
#include "rerun/trial/batch.hpp"
#include "worker/frames.hpp"
#include "worker/newsletter.hpp"

namespace tickrec::worker {
namespace {

using protocol::Query;
using rerun::Timeline;

constexpr uint64_t kMostValues = 100'000;
constexpr size_t kMostChanges = 10'000;
// More than its slot, since someone is waiting and other slots are mostly idle.
constexpr unsigned kJobsForAProof = 4;
// A view that waits for another of the same steps holds a slot, so it too must be stopped in time.
constexpr std::chrono::milliseconds kWaitBetweenReports{200};

std::string text(const Query& query, const std::string& name) {
  const auto found = query.params().find(name);
  return found == query.params().end() ? "" : found->second;
}

std::optional<uint64_t> number(const Query& query, const std::string& name) {
  const std::string digits = text(query, name);
  if (digits.empty()) return std::nullopt;
  return parse_whole_number(digits, name);
}

// Where a patch takes over, if that is given apart from the steps to show. `early` is step 0.
std::optional<Step> named_start(const Query& query, const rerun::Trial& trial) {
  if (!trial.patched || trial.first_step_is_chosen) return std::nullopt;
  if (const std::optional<uint64_t> start = number(query, "start")) return Step(*start);
  return number(query, "early").value_or(0) != 0 ? std::optional(Step(0)) : std::nullopt;
}

std::string report_view(const Query& query, rerun::Recording& recording, rerun::Trial trial) {
  if (const std::string lua = text(query, "check"); !lua.empty()) trial.check = {"check", lua};
  trial.prove = number(query, "quick").value_or(0) == 0;
  trial.jobs = kJobsForAProof;
  return to_line(rerun::full_report(recording, trial));
}

std::string blame_view(const Query& query, rerun::Recording& recording, rerun::Trial trial) {
  rerun::BlameQuestion question{text(query, "path"),
                                {.step = number(query, "step"), .to = number(query, "to")}};
  if (const std::optional<Step> start = named_start(query, trial)) {
    trial.first_step_is_chosen = true;
    trial.steps.first = *start;
  }
  if (trial.first_step_is_chosen) question.steps.from = trial.steps.first.number();
  return to_line(to_json(rerun::blame(recording, std::move(trial), question)));
}

using PlayedView = std::string (*)(const Query&, rerun::Recording&, rerun::Trial);

// One that is played anew each time, or null.
PlayedView played_view(const std::string& name) {
  if (name == "report") return report_view;
  return name == "blame" ? blame_view : nullptr;
}

struct Occasion {
  Step marked;
  const rerun::Progress& progress;
};

std::string inspect_view(const Query& query, Timeline& timeline, const Occasion& occasion) {
  const StepRange steps = timeline.steps();
  const Step usual =
      number(query, "to") ? steps.last : std::clamp(occasion.marked, steps.first, steps.last);
  const Step step(number(query, "step").value_or(usual.number()));
  const rerun::Answer answer = timeline.answer(step);
  rerun::Sight sight{timeline.world(step), timeline.record(step)};
  sight.is_patched = timeline.is_patched();
  if (step == timeline.steps().last) sight.unfinished = timeline.unfinished();
  if (timeline.was_played(step)) sight.messages = answer.messages();
  return to_line(sight.json(text(query, "path"),
                            std::min(number(query, "limit").value_or(1000), kMostValues),
                            limits::kMessageBytes - limits::kMiB));
}

std::string history_view(const Query& query, Timeline& timeline, const Occasion& occasion) {
  rerun::Follower follower(text(query, "path"), timeline.is_patched());
  Json changes = Json::array();
  Step step = timeline.steps().first;
  for (; step <= timeline.steps().last && changes.size() < kMostChanges; ++step) {
    occasion.progress(step, timeline.steps());
    const StepRecord& record = timeline.record(step);
    if (follower.has_changed(timeline.world(step), record))
      changes.push_back(follower.json(record));
  }
  return to_line({{"path", text(query, "path")},
                  {"unverified_steps", rerun::to_json(follower.unverified())},
                  {"changes", std::move(changes)},
                  {"more", step <= timeline.steps().last}});
}

std::string frames_view(const Query& query, Timeline& timeline, const Occasion& /*occasion*/) {
  const StepRange steps = timeline.steps();
  return pack_frames(timeline, Step(number(query, "step").value_or(steps.first.number())),
                     number(query, "count").value_or(1),
                     std::clamp<uint64_t>(number(query, "every").value_or(1), 1, steps.count()));
}

// Both are objects, with members.
std::string with_members(std::string object, const Json& more) {
  object.back() = ',';
  return object + to_line(more).substr(1);
}

using TimelineView = std::string (*)(const Query&, Timeline&, const Occasion&);

TimelineView timeline_view(const std::string& name) {
  if (name == "inspect") return inspect_view;
  if (name == "history") return history_view;
  if (name == "frames") return frames_view;
  fail(Cause::kInvalid,
       "there is no view '{}'; there are report, inspect, history, blame and frames",
       printable(name));
}

rerun::Patch read_patch(Bytes body, const std::string& id, rerun::Uploads uploads) {
  const bool is_an_id = id.size() == 2 * ObjectId::kSize &&
                        std::ranges::all_of(id, [](unsigned char c) { return std::isxdigit(c); });
  if (body.empty() && is_an_id) body = uploads.find_list(ObjectId::parse(id)).value_or("");
  if (body.empty()) fail(Cause::kNotFound, "this worker no longer has that build; send it again");
  rerun::Patch patch =
      rerun::unpack_patch(format::is_upload_list(body) ? uploads.fetch(body) : std::move(body));
  if (!patch.build.empty()) const game::Definition is_a_game{elf::File(patch.build)};
  return patch;
}

}  // namespace

std::string Views::choose_build(const Query& query, const rerun::Cluster& cluster,
                                rerun::Trial& trial) {
  std::string id =
      query.body().empty() ? text(query, "build") : format::object_id(query.body()).hex();
  if (id.empty()) return id;
  std::shared_ptr<const rerun::Patch> patch = builds_.find(id);
  if (!patch) {
    patch = builds_.find_or_keep(id, std::make_shared<const rerun::Patch>(read_patch(
                                         query.body(), id, {cluster.real, cluster.gateways})));
  }
  trial.patched = patch->build;
  trial.files = patch->files;
  return id;
}

std::string Views::answer(const Query& query, const Bench& bench) {
  const PlayedView play = played_view(query.view());
  const TimelineView view = play != nullptr ? nullptr : timeline_view(query.view());
  const rerun::StepChoice choice{.from = number(query, "from"), .to = number(query, "to")};
  protocol::DescribeMark describe;
  describe.set_mark(query.mark());
  const auto described = bench.cluster.real.run(bench.cluster.gateways.call(describe));
  const protocol::MarkSummary& mark = described.summary();
  // Locating a mark lists all that it holds, which may be hours, so steps that were played before
  // do without. A released mark is never shown from memory: locating it throws.
  std::unique_ptr<rerun::ClusterRecording> located;
  const auto recording = [&]() -> rerun::ClusterRecording& {
    if (located) return *located;
    rerun::Gaps gaps;
    auto opened = rerun::ClusterRecording::of_mark(bench.cluster, query.mark(), gaps);
    // Steps that the caller names are shown if they can be. Nothing else rests on half a window.
    if (!choice.from || !choice.to || !query.body().empty() || !text(query, "build").empty())
      gaps.require_none();
    located = std::move(opened);
    return *located;
  };
  rerun::Trial trial;
  trial.steps = choice.from && choice.to && !mark.has_release()
                    ? StepRange{Step(*choice.from), Step(*choice.to)}
                    : recording().steps(choice);
  if (trial.steps.first > trial.steps.last)
    fail(Cause::kInvalid, "the first step is after the last");
  trial.ignored_paths = rerun::split_paths(text(query, "ignore"));
  trial.player.afresh = number(query, "afresh").value_or(0) != 0;
  trial.first_step_is_chosen = choice.from && number(query, "whole").value_or(0) == 0;
  trial.progress = bench.progress;
  const std::string build = choose_build(query, bench.cluster, trial);

  Json common{{"build", build.empty() ? Json() : Json(build)},
              {"ledger_confirmed", described.as_of().confirmed()}};
  if (!build.empty()) {
    common["has_library"] = trial.patched && !trial.patched->empty();
    common["has_files"] = trial.files != nullptr;
  }
  if (play == report_view && trial.patched)
    rerun::use_workers(trial, bench.settings, recording(), {.urgency = query.urgency()});
  std::optional<Newsletter> newsletter;
  if (play == report_view) newsletter.emplace(trial, bench.tell);
  if (play != nullptr) return with_members(play(query, recording(), std::move(trial)), common);

  // Marks of one session share a play only if the patch takes over at the same step.
  Step patch_start = trial.steps.first;
  if (const std::optional<Step> start = named_start(query, trial)) {
    patch_start = *start;
  } else if (trial.patched && !trial.first_step_is_chosen) {
    patch_start = choice.from ? recording().window().first
                              : rerun::patch_start(recording(), choice, trial.steps);
  }
  Recent<Played>& recent = trial.steps.count() == 1 ? single_steps_ : timelines_;
  const auto played = recent.find_or_keep(
      fmt::format("{} {} {} {} {} {} {}", to_hex(mark.mark().session()), patch_start.number(),
                  trial.steps, trial.patched && trial.first_step_is_chosen, build,
                  trial.player.afresh, text(query, "ignore")),
      std::make_shared<Played>());
  std::unique_lock lock(played->mutex, std::defer_lock);
  while (!lock.try_lock_for(kWaitBetweenReports)) bench.progress(trial.steps.first, trial.steps);
  if (!played->timeline) played->timeline.emplace(recording(), trial, patch_start);
  Timeline& timeline = *played->timeline;
  common["first_step"] = timeline.steps().first.number();
  common["last_step"] = timeline.steps().last.number();
  common["stopped"] = timeline.stop() ? Json(rerun::Stopped(*timeline.stop()).what()) : Json();
  if (view == frames_view && timeline.drawing_stop()) common["stopped"] = *timeline.drawing_stop();
  return with_members(view(query, timeline, {Step(mark.mark().step()), bench.progress}), common);
}

}  // namespace tickrec::worker
