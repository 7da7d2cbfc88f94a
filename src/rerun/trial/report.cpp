#include "rerun/trial/report.hpp"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

namespace tickrec::rerun {
namespace {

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
          {"advice", proof.advice.empty() ? Json() : Json(proof.advice)}};
}

Json to_json(const CutShort& cut) {
  return {{"step", cut.step.number()}, {"reason", cut.why.reason}, {"advice", cut.why.advice}};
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

std::string verdict_line(const Report& report) {
  switch (report.verdict()) {
    case Verdict::kInconclusive:
      return fmt::format("Inconclusive: {}\n{}\n", report.doubt->reason, report.doubt->advice);
    case Verdict::kDiverged:
      return fmt::format("Diverged: this build is not deterministic. It {}.\n",
                         report.original.stop->how);
    case Verdict::kCrashed:
      return fmt::format("Crashed: the patched build {}.\n", report.patched->stop->how);
    case Verdict::kDiffers:
      return fmt::format("Differs: the patch first changes step {}, of {}.\n",
                         report.first_difference->step, report.steps);
    default:
      break;
  }
  if (report.untried) {
    return fmt::format(
        "No difference in state or messages, in {}, from the recorded world of step {}.\n",
        report.steps, report.steps.first);
  }
  if (report.patched) {
    return fmt::format("No difference in state or messages, in {}.\n", report.steps);
  }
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
  if (const auto& cut = report.cut_short)
    text += fmt::format("Cut short: {} {}\n", cut->text(), cut->why.advice);
  const bool is_a_pass = report.verdict() == Verdict::kIdentical ||
                         (report.proof && report.proof->verdict == Verdict::kProved);
  if (report.untried && is_a_pass) {
    text += fmt::format("The patch did not play {}. With --from 0 it plays them too.\n",
                        *report.untried);
  }
  return text + hand_over_lines(report);
}

std::string check_lines(const Side& side, std::string_view whose) {
  if (!side.check) return "";
  std::string text = fmt::format("On the {}, the check {}\n", whose, describe(*side.check));
  for (const std::string& note : side.check->notes) text += "  " + note + "\n";
  return text;
}

std::string proof_lines(const Proof& proof) {
  const char* const heading = proof.verdict == Verdict::kProved         ? "Proved"
                              : proof.verdict == Verdict::kInconclusive ? "Inconclusive"
                                                                        : "Not proved";
  return fmt::format("{}: {}{}{}\n", heading, proof.explanation, proof.advice.empty() ? "" : " ",
                     proof.advice);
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

std::string CutShort::text() const {
  return fmt::format("step {} and later ones cannot be played, since {}", step, why.reason);
}

std::optional<Step> Side::first_failure() const {
  if (check && check->first_failure) return check->first_failure;
  return stop ? std::optional(stop->step) : std::nullopt;
}

std::optional<Step> Report::first_departure() const {
  if (first_difference) return first_difference->step;
  return patched && patched->stop ? std::optional(patched->stop->step) : std::nullopt;
}

Verdict Report::verdict() const {
  if (original.stop && original.stop->kind == Stop::Kind::kDiverged) return Verdict::kDiverged;
  if (doubt) return Verdict::kInconclusive;
  if (patched && patched->stop) return Verdict::kCrashed;
  return first_difference ? Verdict::kDiffers : Verdict::kIdentical;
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

std::string hand_over_lines(const Report& report) {
  std::string text;
  if (report.from_step_0)
    text = fmt::format("Replayed from step 0, because {}\n", *report.from_step_0);
  if (!report.started_afresh.empty()) {
    text += fmt::format("Started afresh at step {}: {}\n", report.steps.first,
                        fmt::join(report.started_afresh, ", "));
  }
  for (const std::string& note : report.hand_over_notes) text += "Carried over: " + note + "\n";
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
      {"unverified_steps", to_json(report.unverified)},
      {"last_matched_step", report.last_matched ? Json(report.last_matched->number()) : Json()},
      {"outlived_live_room", report.outlived_live_room},
      {"original", to_json(report.original)},
      {"difference_from_live", to_json(report.from_live, "live", "rerun")},
      {"suspects", report.suspects},
      {"patched", report.patched ? to_json(*report.patched) : Json()},
      {"first_difference", to_json(report.first_difference)},
      {"cut_short", report.cut_short ? to_json(*report.cut_short) : Json()},
      {"from_step_0", report.from_step_0 ? Json(*report.from_step_0) : Json()},
      {"proof", report.proof ? to_json(*report.proof) : Json()},
      {"carried_over", report.hand_over_notes},
      {"started_afresh", report.started_afresh},
      {"not_compared", report.not_compared},
      {"times_ms", report.stage_times.json()}};
  StepSet untried;
  if (report.untried) untried.add(*report.untried);
  json["untried_steps"] = to_json(untried);
  json["reason"] = report.doubt ? Json(report.doubt->reason) : Json();
  json["advice"] = report.doubt ? Json(report.doubt->advice) : Json();
  for (const StateHash hash : report.hashes) json["hashes"].push_back(hex(hash));
  if (report.full_hash) json["full_hash"] = hex(*report.full_hash);
  return json;
}

std::string to_text(const Report& report) {
  std::string verdict = verdict_line(report);
  // What the builds did in a doubtful run would only be taken for an answer.
  if (report.verdict() == Verdict::kInconclusive) return verdict;
  return verdict +
         (report.verdict() == Verdict::kDiverged ? divergence_lines(report) : findings(report)) +
         (report.proof ? proof_lines(*report.proof) : "");
}

}  // namespace tickrec::rerun
