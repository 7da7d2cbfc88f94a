#include "rerun/bisect/symptom.hpp"

namespace tickrec::rerun {
namespace {

using enum Finding::Outcome;

bool fails_check(const Side& side) { return side.check && side.check->first_failure; }

std::string how_it_plays(const Report& report) {
  if (!report.first_departure()) return "It plays as the recording does.";
  if (!report.first_difference) return fmt::format("It {}.", report.subject().stop->how);
  const auto& [step, fields, has_more] = *report.first_difference;
  if (fields.empty()) return fmt::format("It first differs in step {}.", step);
  return fmt::format("It first differs in step {}, where {} is {} and was {}.", step,
                     fields[0].path, fields[0].patched, fields[0].original);
}

Finding unanswered(const Doubt& doubt) { return {kSkipped, "There is no answer: " + doubt.reason}; }

}  // namespace

Symptom symptom_of(const Report& report) {
  const Side& side = report.subject();
  if (fails_check(side)) return Symptom::kFailsCheck;
  if (side.stop || report.original.stop) return Symptom::kStops;
  if (side.check) return Symptom::kFailsCheck;
  return report.first_departure() ? Symptom::kDiffers : Symptom::kPlaysAsRecorded;
}

Finding look_for(Symptom symptom, const Report& report) {
  if (report.is_void()) return unanswered(*report.doubt);
  if (symptom == Symptom::kDiffers || symptom == Symptom::kPlaysAsRecorded) {
    if (const auto doubt = report.why_inconclusive()) return unanswered(*doubt);
    const bool differs = report.first_departure().has_value();
    return {differs == (symptom == Symptom::kDiffers) ? kBad : kGood, how_it_plays(report)};
  }
  const Side& side = report.patched.value();
  const bool is_of_check = symptom == Symptom::kFailsCheck;
  if (is_of_check && fails_check(side)) return {kBad, "The check " + describe(*side.check)};
  if (side.stop) return {is_of_check ? kSkipped : kBad, fmt::format("It {}.", side.stop->how)};
  if (report.cut_short) return unanswered(report.cut_short->why);
  if (!is_of_check) return {kGood, "It plays to the end."};
  return {side.check.value().exercised > 0 ? kGood : kSkipped,
          "The check " + describe(*side.check)};
}

std::string_view name_of(Symptom symptom) {
  constexpr std::string_view kNames[] = {"fails_check", "stops", "differs", "plays_as_recorded"};
  return kNames[static_cast<size_t>(symptom)];
}

std::string_view name_of(Finding::Outcome outcome) {
  constexpr std::string_view kNames[] = {"good", "bad", "skipped"};
  return kNames[static_cast<size_t>(outcome)];
}

}  // namespace tickrec::rerun
