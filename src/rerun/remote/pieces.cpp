#include "rerun/remote/pieces.hpp"

namespace tickrec::rerun {

std::optional<PlayedPiece> as_piece(const Report& report) {
  if (report.verdict() == Verdict::kDiverged) return std::nullopt;
  PlayedPiece piece;
  piece.set_checkpoint_step(report.checkpoint_step.number());
  for (const StateHash hash : report.hashes) piece.add_hashes(static_cast<uint64_t>(hash));
  for (const StepRange steps : report.unverified.ranges()) {
    piece.add_unverified(steps.first.number());
    piece.add_unverified(steps.last.number());
  }
  if (report.last_matched) piece.set_last_matched(report.last_matched->number());
  if (report.full_hash) piece.set_full_hash(static_cast<uint64_t>(*report.full_hash));
  piece.set_outlived_live_room(report.outlived_live_room);
  if (const std::optional<Stop>& stop = report.original.stop) {
    piece.mutable_stop()->set_hung(stop->kind == Stop::Kind::kHung);
    piece.mutable_stop()->set_step(stop->step.number());
    piece.mutable_stop()->set_how(stop->how);
  }
  return piece;
}

bool join_piece(Report& whole, StepRange steps, const PlayedPiece& piece) {
  const bool is_first = whole.hashes.empty();
  TICKREC_ASSERT(steps.first == whole.steps.first + (is_first ? 0 : whole.hashes.size() - 1));
  if (piece.has_stop() &&
      (steps.last != whole.steps.last || Step(piece.stop().step()) != steps.last))
    return false;
  const uint64_t finished = steps.count() - (piece.has_stop() ? 1 : 0);
  if (piece.hashes().empty() || std::cmp_not_equal(piece.hashes_size(), finished)) return false;
  if (!is_first && StateHash{piece.hashes(0)} != whole.hashes.back()) return false;

  if (is_first) whole.checkpoint_step = Step(piece.checkpoint_step());
  for (int place = is_first ? 0 : 1; place < piece.hashes_size(); ++place)
    whole.hashes.push_back(StateHash{piece.hashes(place)});
  for (int place = 0; place + 1 < piece.unverified_size(); place += 2)
    whole.unverified.add({Step(piece.unverified(place)), Step(piece.unverified(place + 1))});
  if (piece.has_last_matched()) whole.last_matched = Step(piece.last_matched());
  if (piece.has_full_hash() && steps.last == whole.steps.last)
    whole.full_hash = StateHash{piece.full_hash()};
  whole.outlived_live_room = piece.outlived_live_room();
  if (piece.has_stop()) {
    whole.original.stop = {piece.stop().hung() ? Stop::Kind::kHung : Stop::Kind::kCrashed,
                           steps.last, piece.stop().how()};
  }
  return true;
}

}  // namespace tickrec::rerun
