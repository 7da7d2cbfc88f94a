#include "uplink/first_answer_writer.hpp"

namespace tickrec::uplink {

FirstAnswerWriter::FirstAnswerWriter(History& history) : history_(history) {
  const auto read = [&](const ObjectId& id) { return history.read(id).value(); };
  for (const auto& [number, entry] : history.resident()) {
    if (!format::has_first_answers(entry.piece)) continue;
    bytes_ += filter_.take_new(format::unpack_first_answers(entry.piece, read)).size();
    ++pieces_;
  }
}

void FirstAnswerWriter::note(BytesView readings) {
  if (pieces_ >= kMostPieces || bytes_ >= kMostBytes || !format::may_ask_again(readings)) return;
  // One large file must leave room for later, small answers.
  const Bytes first = filter_.take_new(readings, (kMostBytes - bytes_) / 16 * 15);
  bytes_ += first.size();
  unwritten_ += first;
}

void FirstAnswerWriter::write(StepRange session) {
  if (unwritten_.empty()) return;
  history_.add(format::pack_first_answers(std::exchange(unwritten_, {}), session));
  ++pieces_;
}

}  // namespace tickrec::uplink
