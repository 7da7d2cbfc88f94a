#include "rerun/remote/pieces.hpp"

#include <nlohmann/json.hpp>

namespace tickrec::rerun {
namespace {

Bytes bytes_of(uint64_t hash) {
  Bytes bytes;
  ByteWriter(bytes).fixed(hash);
  return bytes;
}

}  // namespace

SegmentTeller::SegmentTeller(Trial& trial, PlayWatcher watcher, StageTimes times, bool tells_last)
    : watcher_(std::move(watcher)), times_(std::move(times)), bounds_{trial.steps.first} {
  bounds_.insert(bounds_.end(), trial.joints.begin(), trial.joints.end());
  if (tells_last) bounds_.push_back(trial.steps.last);
  times_.end("locate");
  trial.on_played = std::bind_front(&SegmentTeller::note_step, this);
  trial.progress = [this, before = trial.progress](Step reached, StepRange steps) {
    if (!std::exchange(has_restored_, true)) times_.end("restore");
    if (before) before(reached, steps);
  };
}

void SegmentTeller::note_step(const Report& so_far, Step step) {
  if (!std::exchange(has_restored_, true)) times_.end("restore");
  if (!std::exchange(has_caught_up_, true)) times_.end("catch_up");
  if (watcher_.on_steps) watcher_.on_steps(step - bounds_.front());
  if (told_ + 1 < bounds_.size() && step == bounds_[told_ + 1]) tell(so_far);
}

void SegmentTeller::note_end(const Report& report) {
  const std::optional<Stop>& stop = report.original.stop;
  if (told_ + 2 == bounds_.size() && stop && stop->kind != Stop::Kind::kDiverged &&
      stop->step == bounds_.back() && !report.hashes.empty())
    tell(report);
}

void SegmentTeller::tell(const Report& so_far) {
  times_.end("play");
  TrialResult result;
  const PlayedPiece& piece = *result.mutable_piece() = as_piece(so_far, bounds_[told_++]);
  result.set_stage_times(to_line(times_.json()));
  protocol::PlayedSegment segment;
  segment.set_entry_hash(bytes_of(piece.hashes(0)));
  segment.set_exit_hash(bytes_of(*piece.hashes().rbegin()));
  segment.set_evidence(result.SerializeAsString());
  if (watcher_.on_segment) watcher_.on_segment(std::move(segment));
}

PlayedPiece as_piece(const Report& report, Step first) {
  PlayedPiece piece;
  piece.set_checkpoint_step(report.checkpoint_step.number());
  for (size_t place = first - report.steps.first; place < report.hashes.size(); ++place)
    piece.add_hashes(static_cast<uint64_t>(report.hashes[place]));
  for (const StepRange steps : report.unverified.ranges()) {
    if (steps.last < first) continue;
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
  StepSet played;
  played.add({steps.first, steps.first + (finished - 1)});
  whole.covered.by_hash.add(played.without(whole.unverified));
  whole.covered.by_messages.add(played.within(whole.unverified));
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
