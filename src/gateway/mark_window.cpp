#include "gateway/mark_window.hpp"

#include <algorithm>

#include "protocol/proof_steps.hpp"

namespace tickrec::gateway {

MarkState reach_of(const KnownHold& hold) {
  if (std::ranges::any_of(hold.copies, &Copy::readable)) return protocol::MarkSummary::HELD;
  const auto silent = [](const Copy& copy) { return !copy.recorder->up(); };
  return std::ranges::any_of(hold.copies, silent) ? protocol::MarkSummary::UNREACHABLE
                                                  : protocol::MarkSummary::LOST;
}

format::MarkWindow joined_window(const Mark& mark) {
  const MarkState best = reach_of(*mark.window());
  std::vector<format::MarkWindow> windows;
  for (const KnownHold& hold : mark.holds) {
    if (!hold.ended && hold.is_window() && reach_of(hold) == best)
      windows.push_back({hold.steps, hold.guaranteed});
  }
  return format::join_windows(std::move(windows));
}

bool has_outgrown_its_proof(const Mark& mark) {
  const auto is_widening = [](const KnownHold& hold) {
    return !hold.ended && hold.purpose == format::Hold::WIDENED;
  };
  if (std::ranges::none_of(mark.holds, is_widening)) return false;
  const format::Fact* const proof = mark.winning_fact("proof");
  const format::Fact* const steps = mark.winning_fact(protocol::kProofStepsKey);
  return proof != nullptr && proof->value() == "verified" &&
         (steps == nullptr || !protocol::proof_covers(steps->value(), joined_window(mark).steps));
}

}  // namespace tickrec::gateway
