#include "uplink/mark_answers.hpp"

namespace tickrec::uplink {
namespace {

using protocol::HoldResult;
using shared_memory::Answer;

// Only a re-run can tell that a game breaks the rules, so the answer to a saved press says what is
// known so far. One that is shortened has its own reason, which comes first.
void tell_of_verification(Answer& saved, bool build_has_diverged) {
  if (saved.reason == "cannot_rerun") return;
  if (saved.reason.empty() && build_has_diverged) saved.reason = "diverged";
  if (build_has_diverged) {
    if (!saved.text.empty()) saved.text += ". Besides, ";
    saved.text +=
        "another mark of this build did not re-run as it was played, so this one may not. "
        "`tickrec marks --proof diverged` lists those";
  } else if (saved.text.empty()) {
    saved.text = "not yet verified";
  }
}

const char* word_for(const HoldResult& refusal) {
  if (refusal.only_past_limit) return "flooding";
  if (refusal.over_quota) return "over_quota";
  if (refusal.only_uneven) return "shares_uneven";
  if (refusal.answer == HoldResult::Answer::kShareFull) return "share_full";
  return refusal.answer == HoldResult::Answer::kDenied ? "denied" : "released";
}

std::string text_for(const SpooledMark& mark, const HoldResult& refusal) {
  if (refusal.answer != HoldResult::Answer::kShareFull || mark.share_percent() == 0 ||
      refusal.over_quota)
    return refusal.problem;
  return fmt::format(
      "you have pressed very often, and on many recorders the share of storage for marks is "
      "over {}% full, so the rest is kept for other testers. List marks with `tickrec "
      "marks`, free some of yours with `tickrec release`, and try again",
      mark.share_percent());
}

Answer refusal_of(const SpooledMark& mark, std::string reason, std::string text) {
  if (const std::string& why = mark.mark().obstacle(); !why.empty())
    text = fmt::format("this room cannot be re-run: {}. Besides, {}", why, text);
  return {.reason = std::move(reason), .text = std::move(text)};
}

}  // namespace

Answer answer_for(const SpooledMark& mark, const HoldResult& result) {
  if (!result.held()) return refusal_of(mark, word_for(result), text_for(mark, result));
  if (result.is_released) {
    return refusal_of(mark, "released",
                      "the mark has been released; `tickrec release --undo` brings it back");
  }
  TICKREC_ASSERT(mark.has_attempt() && !result.holders.empty());
  const format::Hold& hold = mark.attempt();
  Answer answer{
      .outcome = hold.shortened().empty() ? Answer::Outcome::kSaved : Answer::Outcome::kShortened,
      .steps = format::to_range(hold.steps()),
      .reason = mark.shortened_by(),
      .text = hold.shortened()};
  for (const protocol::RecorderInfo& holder : result.holders)
    answer.holders.push_back(holder.address());
  tell_of_verification(answer, result.build_has_diverged);
  return answer;
}

Answer answer_for_missing_step(const SpooledMark& mark, std::string reason,
                               std::string_view shortfall) {
  return refusal_of(mark, std::move(reason),
                    fmt::format("step {} cannot be re-run, so it was not saved: {}",
                                mark.mark().step(), shortfall));
}

}  // namespace tickrec::uplink
