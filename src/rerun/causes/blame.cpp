#include "rerun/causes/blame.hpp"

#include <nlohmann/json.hpp>

#include "base/text.hpp"
#include "rerun/causes/change_search.hpp"

namespace tickrec::rerun {
namespace {

constexpr uint64_t kSecondsInFirstLook = 30;

Json json_of(const SourceFrame& frame) {
  return {{"function", frame.function},
          {"file", frame.file.empty() ? Json() : Json(frame.file)},
          {"line", frame.line == 0 ? Json() : Json(frame.line)},
          {"lua", frame.is_lua}};
}

// Finds the steps after which the value differs, and the writes in the last `most_steps` of them.
Blame search_in(ShownBuild& build, StepRange steps, const std::string& path, uint64_t most_steps,
                const Progress& progress) {
  ChangedSteps changed = find_changed_steps(build, steps, path, most_steps, progress);
  Blame found{path, steps, changed.value, changed.count, {}, changed.unverified};
  if (changed.latest.empty()) return found;
  const StepRange again{changed.latest.front() - 1, changed.latest.back()};
  const auto replay = changed.shortly_before
                          ? build.replay_from(*std::move(changed.shortly_before), again)
                          : build.replay(again, {});
  for (const Step step : changed.latest) {
    while (replay->step() < step - 1) replay->advance();
    std::ranges::move(writes_in_next_step(*replay, path, progress),
                      std::back_inserter(found.writes));
  }
  return found;
}

}  // namespace

Blame blame(Recording& recording, Trial trial, const BlameQuestion& question) {
  StepRange steps = recording.steps(question.steps);
  const Step last_asked = steps.last;
  const bool ends_unfinished =
      steps.last > Step() && recording.unfinished_step_after(steps.last - 1) != nullptr;
  if (ends_unfinished) steps = {std::min(steps.first, steps.last - 1), steps.last - 1};
  const Step finished = steps.last;
  trial.steps = steps;
  if (trial.patched) trial.steps.first = patch_start(recording, question.steps, steps);
  if (question.steps.step) steps = trial.steps;
  trial.steps.last = last_asked;
  const uint64_t first_reach = kSecondsInFirstLook * recording.session().steps_per_second() + 1;
  // A lone step shows no change, and a look that keeps to the window starts near a checkpoint.
  if (steps.count() == 1 && !question.steps.from && !question.listed_steps && recording.mark())
    steps.first = std::clamp(recording.window().first, steps.last - first_reach, steps.last);
  const Progress progress = trial.progress;
  ShownBuild build(recording, std::move(trial));
  const auto search = [&](StepRange range) {
    return despite_interruptions([&] {
      return search_in(build, range, question.path, question.listed_steps.value_or(1), progress);
    });
  };
  const bool looks_back = !question.steps.from && !build.is_patched();
  Blame found = search(steps);
  const Step earliest = looks_back && found.changed_steps < question.listed_steps.value_or(1)
                            ? recording.with_lead_up(steps).first
                            : steps.first;
  if (found.changed_steps < question.listed_steps.value_or(0) && earliest < steps.first)
    found = search({earliest, steps.last});
  if (ends_unfinished) {
    const std::vector<ValueWrite> writes = despite_interruptions([&] {
      const auto replay = build.replay({steps.last, last_asked}, {.wait_at_first_step = true});
      return writes_in_next_step(*replay, question.path, progress, true);
    });
    if (!writes.empty()) found.value = writes.back().after;
    if (!writes.empty()) ++found.changed_steps;
    found.writes.insert(found.writes.end(), writes.begin(), writes.end());
    steps.last = found.searched.last = last_asked;
  }
  if (found.writes.empty() && looks_back) {
    // Each look goes back twice as far, so the cost follows the write's age.
    for (uint64_t reach = first_reach; found.writes.empty() && earliest < found.searched.first;
         reach *= 2) {
      const Step last = found.searched.first;
      found = search({std::max(earliest, last - reach), last});
    }
    found.searched.last = steps.last;
    found.unverified = recording.unhashed(found.searched);
  }
  if (found.writes.empty()) {
    if (recording.has_missed_steps())
      found.silent_recorders = std::max(recording.silent_recorders(), 1U);
    if (!found.value) {
      fail(Cause::kNotFound, "in {} there is no {}{}", found.searched, printable(question.path),
           found.silent_recorders > 0 ? "; a recorder that cannot be heard may have earlier steps"
                                      : "");
    }
  } else if (!question.listed_steps) {
    found.writes.erase(found.writes.begin(), found.writes.end() - 1);
  } else if (found.changed_steps > *question.listed_steps && found.writes.back().step > finished) {
    const Step oldest = found.writes.front().step;
    std::erase_if(found.writes, [&](const ValueWrite& write) { return write.step == oldest; });
  }
  return found;
}

Json to_json(const Blame& blame) {
  Json writes = Json::array();
  for (const ValueWrite& write : blame.writes) {
    Json stack = Json::array();
    for (const SourceFrame& frame : write.stack) stack.push_back(json_of(frame));
    writes.push_back({{"step", write.step.number()},
                      {"old", write.before},
                      {"new", write.after},
                      {"at", write.culprit() != nullptr ? json_of(*write.culprit()) : Json()},
                      {"on_path", write.is_on_path},
                      {"stack", std::move(stack)}});
  }
  return {{"path", blame.path},
          {"first_step", blame.searched.first.number()},
          {"last_step", blame.searched.last.number()},
          {"value", blame.value ? Json(*blame.value) : Json()},
          {"changed_steps", blame.changed_steps},
          {"unverified_steps", to_json(blame.unverified)},
          {"silent_recorders", blame.silent_recorders},
          {"writes", std::move(writes)}};
}

}  // namespace tickrec::rerun
