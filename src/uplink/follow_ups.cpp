#include "uplink/follow_ups.hpp"

#include "format/window.hpp"

namespace tickrec::uplink {
namespace {

using format::Hold;
using format::Piece;

// The ten minutes before are a luxury: they must not be why a later F8 is refused.
constexpr double kShareForLeadUp = 0.5;

// The first of `wanted`'s steps that the log reaches with no gap.
StepRange logged_part(const std::vector<Piece>& pieces, StepRange wanted) {
  const format::WindowPlan plan = format::plan_window(pieces, wanted);
  if (!plan.gaps.empty()) wanted.last = std::max(wanted.first, plan.gaps.front().first - 1);
  return wanted;
}

bool is_in_window_hold(const Piece& run, const SpooledMark& mark) {
  const StepRange held = format::to_range(mark.window_log());
  const StepRange steps = format::to_range(run.steps());
  // Of a step that hung, that hold has only the beginning.
  if (!mark.unfinished_run().empty() && steps.contains(held.last))
    return ObjectId(run.objects(0)) == format::object_id(mark.unfinished_run());
  return held.contains(steps.first) && held.contains(steps.last);
}

// A hold for `steps`, with only the bases and the log outside the acknowledged hold's.
Hold extension(const SpooledMark& mark, std::vector<Piece> pieces, StepRange steps) {
  // Starting from the window's own base or an earlier one, the two holds' logs join up.
  std::erase_if(pieces, [&](const Piece& piece) {
    return piece.kind() == Piece::SHORTCUT ||
           (piece.kind() == Piece::BASE && piece.steps().first() > mark.window_base());
  });
  format::WindowPlan plan = format::plan_window(pieces, steps);
  if (!plan.runnable) return {};
  Hold hold = format::hold_for(std::move(plan));
  const auto is_held = [&](const Piece* piece) {
    if (piece->kind() == Piece::LOG) return is_in_window_hold(*piece, mark);
    return piece->kind() != Piece::BASE || piece->steps().first() == mark.window_base();
  };
  auto& all = *hold.mutable_pieces();
  const auto held =
      std::stable_partition(all.pointer_begin(), all.pointer_end(), std::not_fn(is_held));
  all.erase(all.begin() + (held - all.pointer_begin()), all.end());
  return hold;
}

Hold aftermath(const LiveSession& session, const SpooledMark& mark, std::vector<Piece> pieces) {
  const StepRange after =
      logged_part(pieces, {Step(mark.mark().step()), with_aftermath(session, mark).last});
  return extension(mark, std::move(pieces), after);
}

Hold lead_up(const LiveSession& session, const SpooledMark& mark, std::vector<Piece> pieces) {
  if (mark.share_used() >= kShareForLeadUp) return {};
  const StepRange steps{start_of_lead_up(session, mark), Step(mark.mark().step())};
  return extension(mark, std::move(pieces), steps);
}

// The pieces that pass `wanted`, with the acknowledged steps.
template <typename Predicate>
Hold addition(const SpooledMark& mark, const std::vector<Piece>& pieces, Predicate wanted) {
  Hold hold;
  *hold.mutable_steps() = format::to_steps(shared_memory::decode_answer(mark.answer()).steps);
  *hold.mutable_asked() = hold.steps();
  *hold.mutable_window() = mark.asked();
  hold.mutable_window()->set_first(std::max(mark.asked().first(), mark.window_base()));
  for (const Piece& piece : pieces) {
    if (wanted(piece)) *hold.add_pieces() = piece;
  }
  return hold;
}

Hold draft(Hold::Purpose purpose, const LiveSession& session, const SpooledMark& mark,
           std::vector<Piece> pieces) {
  if (purpose == Hold::AFTERMATH) return aftermath(session, mark, std::move(pieces));
  if (purpose == Hold::LEAD_UP) return lead_up(session, mark, std::move(pieces));
  if (purpose == Hold::SHORTCUT)
    return addition(mark, pieces,
                    [](const Piece& piece) { return piece.kind() == Piece::SHORTCUT; });
  const StepRange steps = with_aftermath(session, mark);
  return addition(mark, pieces, [&](const Piece& piece) {
    return format::to_range(piece.steps()).overlaps(steps);
  });
}

}  // namespace

StepRange with_aftermath(const LiveSession& session, const SpooledMark& mark) {
  const StepRange window = format::to_range(mark.asked());
  return {window.first, window.last + session.steps_in(session.options.aftermath_s)};
}

Step start_of_lead_up(const LiveSession& session, const SpooledMark& mark) {
  const Step first = Step(mark.mark().step()) - session.steps_in(session.options.lead_up_s);
  return std::max(first, session.first_step());
}

std::optional<Hold> draft_follow_up(Hold::Purpose purpose, const LiveSession& session,
                                    const SpooledMark& mark, std::vector<Piece> pieces) {
  Hold hold = draft(purpose, session, mark, std::move(pieces));
  if (hold.pieces().empty()) return std::nullopt;
  return hold;
}

}  // namespace tickrec::uplink
