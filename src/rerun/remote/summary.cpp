#include "rerun/remote/summary.hpp"

namespace tickrec::rerun {
namespace {

Conclusion conclusion_of(const Proof& proof) {
  if (proof.verdict == Verdict::kProved) return Conclusion::kPasses;
  if (proof.verdict == Verdict::kDiverged) return Conclusion::kDiffers;
  return proof.verdict == Verdict::kInconclusive ? Conclusion::kInconclusive
                                                 : Conclusion::kFailsCheck;
}

}  // namespace

Conclusion conclusion_of(const Report& report) {
  if (report.proof) return conclusion_of(*report.proof);
  const Verdict verdict = report.verdict();
  if (report.is_void()) return Conclusion::kInconclusive;
  if (verdict == Verdict::kCrashed || verdict == Verdict::kDiverged) return Conclusion::kDiffers;
  if (const auto& check = report.subject().check) {
    if (report.cut_short && check->failures == 0) return Conclusion::kInconclusive;
    if (check->outcome() != CheckResult::Outcome::kPassed) return Conclusion::kFailsCheck;
  }
  if (verdict == Verdict::kInconclusive) return Conclusion::kInconclusive;
  return verdict == Verdict::kDiffers ? Conclusion::kDiffers : Conclusion::kPasses;
}

Summary summarize(const Report& report) {
  return {to_json(report), to_text(report), conclusion_of(report)};
}

}  // namespace tickrec::rerun
