#include "rerun/trial/changed_files.hpp"

#include <fmt/ranges.h>

#include <charconv>

#include "base/text.hpp"
#include "rerun/files/placed_files.hpp"

namespace tickrec::rerun {
namespace {

constexpr const char* kObstacle = "changed_file";

// A float is printed in as few digits as will do, and so as its file is likely to have it.
bool is_among(const std::set<double>& numbers, std::string_view value) {
  double number = 0;
  const auto [end, error] = std::from_chars(value.begin(), value.end(), number);
  return error == std::errc() && end == value.end() && numbers.contains(number);
}

std::string what_was_compared(const Report& report) {
  return report.subject().check ? "messages, crashes and the check's result"
                                : "messages and crashes";
}

// A number that the user has edited is theirs, and none of an interpreter's.
void judge_by_edited_numbers(const PlacedFiles& placed, Report& report) {
  StepDifference& loaded = report.loaded.value();
  std::erase_if(loaded.fields, [&](const types::Difference& field) {
    return !is_among(placed.old_numbers, field.original) ||
           !is_among(placed.new_numbers, field.patched);
  });
  if (loaded.fields.empty() || !report.doubt || report.doubt->kind != Doubt::Kind::kChangedFiles)
    return;
  report.doubt.reset();
  report.first_difference = loaded;
}

void say_what_was_not_compared(Report& report) {
  const StepDifference& loaded = report.loaded.value();
  report.not_compared.push_back(
      fmt::format("the state from step {} on, since {}. From there only {} count.", loaded.step,
                  report.possible_difference.value().why.reason, what_was_compared(report)));
  if (report.doubt && report.doubt->kind == Doubt::Kind::kChangedFiles) {
    report.doubt->reason =
        fmt::format("{} are the same in {}, but from step {} on the state cannot be compared.",
                    "the " + what_was_compared(report), report.steps, loaded.step);
  }
  report.possible_difference.reset();
}

void doubt_unused_files(const PlacedFiles& placed, Report& report) {
  for (const std::string& path : placed.due) {
    if (placed.served->was_used(path)) continue;
    report.recorded_files.add_note(fmt::format("The patch never used {}.", printable(path)));
    if (report.verdict() != Verdict::kIdentical && report.verdict() != Verdict::kEquivalent)
      continue;
    report.doubt = {
        Doubt::Kind::kChangedFiles,
        fmt::format("the patch never used {}, so that file was not tried.", printable(path)),
        "Give its path as the game opens it. A file among the build's assets needs a new build."};
  }
}

void doubt_hard_link(const std::string& link, Report& report) {
  const Doubt doubt{
      Doubt::Kind::kChangedFiles,
      fmt::format("the room used {}, which is a hard link. Its other name may be that of a given "
                  "file that the room never used, which was then not tried.",
                  printable(link)),
      fmt::format("Give each changed file by itself. If one is that link's, use --file {}=NEW.",
                  printable(link))};
  if (report.verdict() == Verdict::kIdentical || report.verdict() == Verdict::kEquivalent)
    report.doubt = doubt;
  if (report.proof && report.proof->verdict == Verdict::kProved)
    report.proof = {Verdict::kInconclusive, doubt.reason, doubt.advice};
}

}  // namespace

Trial with_files_placed(Recording& recording, Trial trial) {
  if (!trial.files || trial.placed_files) return trial;
  const bool has_build = !trial.patched.value().empty();
  trial.placed_files = std::make_shared<const PlacedFiles>(
      place_files(recording, trial.steps.last, *trial.files, has_build));
  if (!has_build) trial.patched = fetch_library(recording, trial.steps);
  trial.cache.clear();  // Its worlds go by their builds alone.
  if (const auto& use = trial.placed_files->first_use; use && use->step <= trial.steps.first) {
    const StepRange steps{use->step == Step(0) ? Step(0) : use->step - 1, trial.steps.last};
    if (recording.reaches(steps)) trial.steps = steps;
  }
  return trial;
}

std::optional<Obstacle> obstacle_of_files(const Trial& trial, Step step) {
  TICKREC_ASSERT(!trial.files || trial.placed_files);
  if (!trial.files) return std::nullopt;
  const auto& use = trial.placed_files->first_use;
  if (!use || use->step > step) return std::nullopt;
  return Obstacle{kObstacle, printable(use->path),
                  fmt::format("the room used {} in step {}", printable(use->path), use->step)};
}

void give_up_values(Step step, const std::vector<std::string>& files, types::Differences found,
                    Report& report) {
  report.loaded = {step, std::move(found.values)};
  report.possible_difference = {
      step,
      {Doubt::Kind::kChangedFiles,
       fmt::format("reading {}{} leaves it otherwise", printable(files.at(0)),
                   files.size() > 1 ? " and more" : ""),
       "Give a --check for what the edit should change, or should leave as it is."}};
}

void account_for_files(const Trial& trial, Report& report) {
  if (!trial.placed_files) return;
  const PlacedFiles& placed = *trial.placed_files;
  report.recorded_files.set_changed(placed.changed, placed.spellings);
  for (const std::string& note : placed.notes) report.recorded_files.add_note(note);
  if (report.doubt && report.doubt->kind == Doubt::Kind::kCannotStart &&
      report.obstacles.front().kind == kObstacle) {
    report.doubt->advice =
        "Mark the bug in a session whose start is still kept, or record the changed files.";
    if (report.proof) report.proof->advice = report.doubt->advice;
    return;
  }
  if (report.loaded) {
    judge_by_edited_numbers(placed, report);
    say_what_was_not_compared(report);
  }
  if (report.patched) doubt_unused_files(placed, report);
  if (report.patched && placed.hard_link) doubt_hard_link(*placed.hard_link, report);
}

}  // namespace tickrec::rerun
