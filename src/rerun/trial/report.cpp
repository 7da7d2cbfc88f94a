#include "rerun/trial/report.hpp"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <ranges>

namespace tickrec::rerun {
namespace {

Json numbers_of(const std::vector<Step>& steps) {
  Json numbers = Json::array();
  for (const Step step : steps) numbers.push_back(step.number());
  return numbers;
}

std::string hex(StateHash hash) { return fmt::format("{:016x}", static_cast<uint64_t>(hash)); }

Json to_json(const std::optional<StepDifference>& difference, const char* first = "original",
             const char* second = "patched") {
  if (!difference) return nullptr;
  Json fields = Json::array();
  for (const types::Difference& field : difference->fields) {
    fields.push_back({{"path", field.path}, {first, field.original}, {second, field.patched}});
  }
  return {{"step", difference->step.number()},
          {"fields", fields},
          {"more_fields", difference->more_fields}};
}

Json to_json(const Side& side) {
  Json json{{"stop", nullptr}, {"check", nullptr}};
  if (const auto& stop = side.stop) {
    constexpr const char* kKinds[] = {"crashed", "hung", "diverged"};
    json["stop"] = {{"kind", kKinds[static_cast<int>(stop->kind)]},
                    {"step", stop->step.number()},
                    {"how", stop->how}};
  }
  if (const auto& check = side.check) {
    json["check"] = {
        {"outcome", name_of(check->outcome())},
        {"exercised", check->exercised},
        {"failures", check->failures},
        {"first_failure", check->first_failure ? Json(check->first_failure->number()) : Json()},
        {"message", check->message},
        {"notes", check->notes}};
  }
  return json;
}

Json to_json(const Proof& proof) {
  return {{"verdict", name_of(proof.verdict)},
          {"explanation", proof.explanation},
          {"advice", proof.advice.empty() ? Json() : Json(proof.advice)},
          {"plays_passed", proof.plays_passed},
          {"plays_cut_short", proof.plays_cut_short}};
}

Json to_json(const std::optional<DoubtfulStep>& found) {
  if (!found) return nullptr;
  return {
      {"step", found->step.number()}, {"reason", found->why.reason}, {"advice", found->why.advice}};
}

Json to_json(const std::vector<Obstacle>& obstacles) {
  Json list = Json::array();
  for (const Obstacle& one : obstacles) {
    list.push_back({{"kind", one.kind},
                    {"subject", one.subject},
                    {"reason", one.what},
                    {"advice", one.advice}});
  }
  return list;
}

// A stop is the evidence for its own step, and no later one can be played.
std::optional<StepRange> uncovered_steps(const Report& report) {
  StepRange steps = report.steps;
  if (const std::optional<Stop>& stop = report.original.stop) {
    if (stop->step == steps.first) return std::nullopt;
    if (steps.contains(stop->step)) steps.last = stop->step - 1;
  }
  return report.covered.first_gap_in(steps);
}

bool is_held_to_hashes(const Report& report) {
  return !report.method || report.method == Method::kGraft;
}

Json evidence_of(const Report& report) {
  Json kinds = Json::array();
  if (!report.method && report.doubt) return kinds;
  if (is_held_to_hashes(report) && !report.loaded) kinds.push_back("hashes");
  kinds.push_back("messages");
  if (report.first_byte_difference && !report.loaded) kinds.push_back("values");
  if (report.subject().check) kinds.push_back("check");
  return kinds;
}

// Completes a sentence on what a patch does in the report's steps (rule 21).
std::string question_of(const Report& report) {
  const Step first = report.steps.first;
  if (first == Step(0)) return "from the session's start";
  if (report.method == Method::kFromStep0)
    return fmt::format("which had the recorded values at step {}", first);
  return fmt::format("from the recorded world of step {}", first);
}

std::string method_line(const Report& report) {
  constexpr std::string_view kWays[] = {"by a graft", "by swapping Lua functions",
                                        "in a room of its own"};
  return fmt::format("Tried {}, {}, against the live room's {}.\n",
                     kWays[static_cast<int>(report.method.value())], question_of(report),
                     report.loaded               ? "messages"
                     : is_held_to_hashes(report) ? "hashes and messages"
                                                 : "messages and values");
}

std::string obstacle_lines(const Report& report) {
  constexpr size_t kMostListed = 20;
  std::string text;
  for (const Obstacle& one : report.obstacles | std::views::take(kMostListed))
    text += fmt::format("Obstacle: {}.{}{}\n", one.what, one.advice.empty() ? "" : " ", one.advice);
  if (report.obstacles.size() <= kMostListed) return text;
  return text + fmt::format("--json lists {} more.\n", report.obstacles.size() - kMostListed);
}

std::string list_fields(const StepDifference& difference, std::string_view first,
                        std::string_view second) {
  std::string text;
  for (const types::Difference& field : difference.fields) {
    text += fmt::format("  {}: {} {}, {} {}\n", field.path, first, field.original, second,
                        field.patched);
  }
  return difference.more_fields ? text + "  and more\n" : text;
}

bool is_after_loading(const Report& report) {
  return report.loaded && report.first_difference &&
         report.first_difference->step > report.loaded->step;
}

std::string divergence_lines(const Report& report) {
  std::string text;
  if (report.from_live) {
    text = fmt::format("By the live checkpoint of step {}, these differ:\n{}",
                       report.from_live->step, list_fields(*report.from_live, "live", "re-run"));
  }
  for (const std::string& suspect : report.suspects) text += fmt::format("Suspect: {}.\n", suspect);
  return text + "Find the cause with `tickrec doctor GAME.so`.\n";
}

std::string patch_lines(const Report& report) {
  std::string text;
  if (const auto& first = report.first_difference) {
    if (report.patched->stop) text += fmt::format("It first differs at step {}:\n", first->step);
    text += list_fields(*first, "original", "patched");
  }
  if (is_after_loading(report) && !report.loaded->fields.empty()) {
    text += fmt::format("The edit is in the state from step {}:\n{}", report.loaded->step,
                        list_fields(*report.loaded, "original", "patched"));
  }
  if (const auto& possible = report.possible_difference; possible && !report.doubt)
    text += fmt::format("Perhaps earlier: {} {}\n", possible->why.reason, possible->why.advice);
  if (const auto bytes = report.first_byte_difference;
      bytes && is_held_to_hashes(report) && bytes < report.first_departure())
    text += fmt::format("Its bytes first differ in step {}.\n", *bytes);
  if (report.cut_short)
    text += fmt::format("Cut short: {} {}\n", cut_short_text(report), report.cut_short->why.advice);
  text += method_line(report);
  if (report.is_confirmed) text += "Confirmed in a room of its own, from step 0.\n";
  return text + untried_line(report) + start_lines(report) + report.recorded_files.line();
}

std::string check_lines(const Side& side, std::string_view whose) {
  if (!side.check) return "";
  std::string text = fmt::format("On the {}, the check {}\n", whose, describe(*side.check));
  for (const std::string& note : side.check->notes) text += "  " + note + "\n";
  return text;
}

std::string findings(const Report& report) {
  std::string text;
  if (report.patched) text += patch_lines(report);
  if (report.original.stop) {
    text += fmt::format("The recorded build {}, which the live room had not finished either.\n",
                        report.original.stop->how);
  }
  text += unverified_lines(report.unverified);
  if (report.outlived_live_room) {
    text +=
        "The live room died at a point that the re-run passed, so the cause lies outside the "
        "game.\n";
  }
  text += check_lines(report.original, "original");
  return report.patched ? text + check_lines(*report.patched, "patch") : text;
}

}  // namespace

std::string verdict_line(const Report& report) {
  switch (report.verdict()) {
    case Verdict::kInconclusive: {
      const Doubt why = report.why_inconclusive().value();
      return fmt::format("Inconclusive: {}\n{}\n", why.reason, why.advice);
    }
    case Verdict::kDiverged:
      return fmt::format("Diverged: this build is not deterministic. It {}.\n",
                         report.original.stop->how);
    case Verdict::kCrashed:
      return fmt::format("Crashed: the patched build {}.\n", report.patched->stop->how);
    case Verdict::kDiffers:
      return fmt::format(
          "Differs: the patch {} step {}, of {}.\n",
          report.possible_difference || is_after_loading(report) ? "changes" : "first changes",
          report.first_difference->step, report.steps);
    case Verdict::kEquivalent:
      return fmt::format(
          "Equivalent: the same values and messages in {}, but other bytes from step {}.\n",
          report.steps, report.covered.by_values.ranges().front().first);
    default:
      break;
  }
  if (report.patched)
    return fmt::format("No difference in state or messages, in {}.\n", report.steps);
  uint64_t verified = report.steps.count();
  for (const StepRange steps : report.unverified.ranges()) verified -= steps.count();
  if (report.original.stop) verified -= report.steps.last - (report.original.stop->step - 1);
  // Nothing vouches for unhashed steps at the end.
  const bool ends_unhashed = report.unverified.covers({report.steps.last, report.steps.last});
  const StepRange matched{report.steps.first, ends_unhashed
                                                  ? report.last_matched.value_or(report.steps.first)
                                                  : report.steps.last};
  return fmt::format(
      "Identical: {} re-ran, and {} the live room's.\n", matched,
      verified == 1 ? "its hash matches" : fmt::format("all {} hashes match", verified));
}

std::string cut_short_text(const Report& report) {
  const DoubtfulStep& cut = report.cut_short.value();
  return fmt::format("step {} and later ones cannot be played, since {}", cut.step, cut.why.reason);
}

std::string proof_line(const Proof& proof) {
  const char* const heading = proof.verdict == Verdict::kProved         ? "Fixed"
                              : proof.verdict == Verdict::kInconclusive ? "Inconclusive"
                                                                        : "Not proved";
  return fmt::format("{}: {}{}{}\n", heading, proof.explanation, proof.advice.empty() ? "" : " ",
                     proof.advice);
}

std::optional<Step> Side::first_failure() const {
  if (check && check->first_failure) return check->first_failure;
  return stop ? std::optional(stop->step) : std::nullopt;
}

std::optional<Step> Report::first_departure() const {
  if (first_difference) return first_difference->step;
  return patched && patched->stop ? std::optional(patched->stop->step) : std::nullopt;
}

bool Report::is_void() const {
  return verdict() == Verdict::kInconclusive && doubt &&
         doubt->kind != Doubt::Kind::kUnexplainedBytes && doubt->kind != Doubt::Kind::kSetting &&
         doubt->kind != Doubt::Kind::kChangedFiles;
}

bool has_no_difference(const Report& report) {
  return report.verdict() == Verdict::kIdentical || report.verdict() == Verdict::kEquivalent;
}

Verdict Report::verdict() const {
  if (original.stop && original.stop->kind == Stop::Kind::kDiverged) return Verdict::kDiverged;
  if (doubt) return Verdict::kInconclusive;
  if (patched && patched->stop) return Verdict::kCrashed;
  if (first_difference) return Verdict::kDiffers;
  if (uncovered_steps(*this)) return Verdict::kInconclusive;
  return covered.by_values.empty() ? Verdict::kIdentical : Verdict::kEquivalent;
}

std::optional<Doubt> Report::why_inconclusive() const {
  if (doubt || verdict() != Verdict::kInconclusive) return doubt;
  return Doubt{Doubt::Kind::kUncovered,
               fmt::format("nothing was compared in {}.", uncovered_steps(*this).value()),
               "This is a fault of tickrec's. Please report it."};
}

std::string_view name_of(CheckResult::Outcome outcome) {
  constexpr std::string_view kNames[] = {"passed", "failed", "never_exercised"};
  return kNames[static_cast<int>(outcome)];
}

std::string describe(const CheckResult& check) {
  if (check.exercised == 0) return "was never exercised.";
  if (check.failures == 0) return fmt::format("passed {0} of {0} times.", check.exercised);
  return fmt::format("failed {} of {} times, first at step {}: {}", check.failures, check.exercised,
                     *check.first_failure, check.message);
}

Json to_json(const StepSet& steps) {
  Json pairs = Json::array();
  for (const StepRange range : steps.ranges()) {
    pairs.push_back({range.first.number(), range.last.number()});
  }
  return pairs;
}

std::string untried_line(const Report& report) {
  if (!report.untried || (report.proof && report.proof->verdict != Verdict::kProved)) return "";
  return fmt::format("The patch did not play {}. With --from {} it plays them too.\n",
                     *report.untried, report.untried->first - 1);
}

std::string start_lines(const Report& report) {
  std::string text;
  if (report.from_step_0) {
    text = fmt::format("Replayed from step 0, because {}\n",
                       report.obstacles.empty() ? *report.from_step_0
                                                : "the recorded world does not suit the patch.");
  }
  if (report.from_step_0 || !report.method) text += obstacle_lines(report);
  if (!report.started_afresh.empty()) {
    text += fmt::format("Started afresh at step {}: {}\n", report.steps.first,
                        fmt::join(report.started_afresh, ", "));
  }
  for (const std::string& note : report.notes) text += "Carried over: " + note + "\n";
  for (const std::string& part : report.not_compared) text += "Not compared: " + part + "\n";
  return text;
}

std::string unverified_lines(const StepSet& unverified) {
  std::string text;
  for (const StepRange steps : unverified.ranges()) {
    text += fmt::format("Unverified: the live room has no hash of {}.\n", steps);
  }
  return text;
}

Json to_json(const Report& report) {
  Json json{
      {"verdict", name_of(report.verdict())},
      {"session", report.session.hex()},
      {"mark", report.mark ? Json(report.mark->hex()) : Json()},
      {"first_step", report.steps.first.number()},
      {"last_step", report.steps.last.number()},
      {"checkpoint_step", report.checkpoint_step.number()},
      {"split_steps", numbers_of(report.split_steps)},
      {"unverified_steps", to_json(report.unverified)},
      {"last_matched_step", report.last_matched ? Json(report.last_matched->number()) : Json()},
      {"outlived_live_room", report.outlived_live_room},
      {"original", to_json(report.original)},
      {"difference_from_live", to_json(report.from_live, "live", "rerun")},
      {"suspects", report.suspects},
      {"patched", report.patched ? to_json(*report.patched) : Json()},
      {"first_difference", to_json(report.first_difference)},
      {"question", report.steps.first == Step(0) ? "session" : "window"},
      {"confirmed", report.is_confirmed},
      {"method", report.method ? Json(name_of(*report.method)) : Json()},
      {"evidence", evidence_of(report)},
      {"obstacles", to_json(report.obstacles)},
      {"first_byte_difference",
       report.first_byte_difference ? Json(report.first_byte_difference->number()) : Json()},
      {"possible_difference", to_json(report.possible_difference)},
      {"cut_short", to_json(report.cut_short)},
      {"from_step_0", report.from_step_0 ? Json(*report.from_step_0) : Json()},
      {"proof", report.proof ? to_json(*report.proof) : Json()},
      {"carried_over", report.notes},
      {"started_afresh", report.started_afresh},
      {"not_compared", report.not_compared},
      {"recorded_files", report.recorded_files.names()},
      {"changed_files", report.recorded_files.changed()},
      {"notes_on_files", report.recorded_files.notes()},
      {"loaded", to_json(report.loaded)},
      {"times_ms", report.stage_times.json()}};
  StepSet untried;
  if (report.untried) untried.add(*report.untried);
  if (report.unplayed) untried.add(*report.unplayed);
  json["untried_steps"] = to_json(untried);
  const std::optional<Doubt> doubt = report.why_inconclusive();
  json["doubt"] = doubt ? Json(name_of(doubt->kind)) : Json();
  json["reason"] = doubt ? Json(doubt->reason) : Json();
  json["advice"] = doubt ? Json(doubt->advice) : Json();
  for (const StateHash hash : report.hashes) json["hashes"].push_back(hex(hash));
  if (report.full_hash) json["full_hash"] = hex(*report.full_hash);
  return json;
}

std::string to_text(const Report& report) {
  std::string verdict = verdict_line(report);
  // What the builds did in a doubtful run would only be taken for an answer.
  if (report.is_void()) return verdict + (report.method ? "" : obstacle_lines(report));
  return verdict +
         (report.verdict() == Verdict::kDiverged ? divergence_lines(report) : findings(report)) +
         (report.proof ? proof_line(*report.proof) : "");
}

}  // namespace tickrec::rerun
