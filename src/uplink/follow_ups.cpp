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
  const format::WindowPlan plan = format::plan_window(pieces, steps);
  if (!plan.runnable) return {};
  Hold hold = format::hold_for(plan);
  hold.clear_pieces();
  for (const Piece& piece : plan.pieces()) {
    const StepRange covered = format::to_range(piece.steps());
    const bool is_new =
        piece.kind() == Piece::LOG
            ? !is_in_window_hold(piece, mark)
            : piece.kind() == Piece::BASE && covered.first.number() != mark.window_base();
    if (is_new) *hold.add_pieces() = piece;
  }
  return hold;
}

Hold aftermath(const LiveSession& session, const SpooledMark& mark,
               const std::vector<Piece>& pieces) {
  const StepRange after{Step(mark.mark().step()), with_aftermath(session, mark).last};
  return extension(mark, pieces, logged_part(pieces, after));
}

Hold lead_up(const LiveSession& session, const SpooledMark& mark,
             const std::vector<Piece>& pieces) {
  if (mark.share_used() >= kShareForLeadUp) return {};
  const Step marked(mark.mark().step());
  const Step first = marked - session.steps_in(session.options.lead_up_s);
  return extension(mark, pieces, {std::max(first, session.first_step()), marked});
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
           const std::vector<Piece>& pieces) {
  if (purpose == Hold::AFTERMATH) return aftermath(session, mark, pieces);
  if (purpose == Hold::LEAD_UP) return lead_up(session, mark, pieces);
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

std::optional<Hold> draft_follow_up(Hold::Purpose purpose, const LiveSession& session,
                                    const SpooledMark& mark, const std::vector<Piece>& pieces) {
  Hold hold = draft(purpose, session, mark, pieces);
  if (hold.pieces().empty()) return std::nullopt;
  return hold;
}

}  // namespace tickrec::uplink
