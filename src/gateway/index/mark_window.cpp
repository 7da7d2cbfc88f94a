#include "gateway/index/mark_window.hpp"

#include <algorithm>

#include "protocol/proof_steps.hpp"

namespace tickrec::gateway {

MarkState reach_of(const KnownHold& hold) {
  const auto serves = [](const Copy& copy) { return copy.recorder->up() && copy.readable(); };
  if (std::ranges::any_of(hold.copies, serves)) return protocol::MarkSummary::HELD;
  const auto silent = [](const Copy& copy) { return !copy.recorder->up() || !copy.is_hot(); };
  return std::ranges::any_of(hold.copies, silent) ? protocol::MarkSummary::UNREACHABLE
                                                  : protocol::MarkSummary::LOST;
}

format::MarkWindow joined_window(const Mark& mark) {
  const MarkState best = reach_of(*mark.window());
  std::vector<format::MarkWindow> windows;
  for (const KnownHold& hold : mark.holds) {
    if (hold.is_shown_window() && reach_of(hold) == best)
      windows.push_back({hold.steps, hold.guaranteed});
  }
  return format::join_windows(std::move(windows));
}

bool has_steps_out_of_reach(const Mark& mark) {
  const auto is_out_of_reach = [&](const KnownHold& hold) {
    return hold.is_shown_window() && hold.saved && reach_of(hold) != protocol::MarkSummary::HELD &&
           !mark.does_without(hold);
  };
  if (std::ranges::none_of(mark.holds, is_out_of_reach)) return false;
  if (reach_of(*mark.window()) != protocol::MarkSummary::HELD) return true;
  const StepRange left = joined_window(mark).steps;
  return std::ranges::any_of(mark.holds, [&](const KnownHold& hold) {
    return is_out_of_reach(hold) && hold.steps.spanning(left) != left;
  });
}

bool has_outgrown_its_proof(const Mark& mark) {
  const auto is_widening = [](const KnownHold& hold) {
    return hold.is_shown_window() && hold.purpose == format::Hold::WIDENED;
  };
  if (std::ranges::none_of(mark.holds, is_widening)) return false;
  const ledger::EditRow* const proof = mark.winning_edit("proof");
  if (proof == nullptr || proof->value() != "verified") return false;
  const StepRange window = joined_window(mark).steps;
  // Every proof takes in the window that the mark was made with.
  const auto was_made_with = [&](const KnownHold& hold) {
    return hold.purpose == format::Hold::WINDOW && hold.steps.spanning(window) == hold.steps;
  };
  const ledger::EditRow* const steps = mark.winning_edit(protocol::kProofStepsKey);
  return std::ranges::none_of(mark.holds, was_made_with) &&
         (steps == nullptr || !protocol::proof_covers(steps->value(), window));
}

}  // namespace tickrec::gateway
