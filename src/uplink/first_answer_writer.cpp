#include "uplink/first_answer_writer.hpp"

namespace tickrec::uplink {

using News = format::KnownAnswers::News;

// One large file must leave room for later, small answers.
size_t FirstAnswerWriter::Budget::bytes_left() const {
  return pieces >= kMostPieces || bytes >= kMostBytes ? 0 : (kMostBytes - bytes) / 16 * 15;
}

FirstAnswerWriter::FirstAnswerWriter(History& history) : history_(history) {
  const auto read = [&](const ObjectId& id) { return history.read(id).value(); };
  for (const auto& [number, entry] : history.resident()) {
    if (!format::has_first_answers(entry.piece)) continue;
    Bytes news = format::unpack_first_answers(entry.piece, read);
    filter_.take_new(news);
    remember(std::move(news));
    end_piece();
  }
}

void FirstAnswerWriter::note(Step step, BytesView readings) {
  if (first_.bytes_left() + later_.bytes_left() == 0 || !format::may_ask_again(readings)) return;
  const Bytes first = filter_.take_new(readings, first_.bytes_left());
  const format::KnownAnswers just_given = format::last_answers_in(first);
  const format::KnownAnswers last = format::last_answers_in(readings);
  Bytes unkept, later;
  for (const BytesView path : last.paths()) {
    if (unkept_paths_.contains(path)) continue;
    Bytes news;
    bool has_changed = false;
    for (const Reading& reading : last.of(path)) {
      const News since_first = just_given.news_in(reading);
      const News kind = since_first == News::kMore ? known_.news_in(reading) : since_first;
      if (kind != News::kNone) append_reading(news, reading);
      has_changed |= kind == News::kChange;
    }
    const auto changes = changes_.find(path);
    const bool may_change = changes == changes_.end() || changes->second < kMostChangesOfPath;
    if (later.size() + news.size() <= later_.bytes_left() && (may_change || !has_changed)) {
      later += news;
    } else if (has_changed) {
      format::append_unkept_path(unkept, path);
    }
  }
  if (first.empty() && unkept.empty() && later.empty()) return;
  Bytes news = first + unkept;
  format::append_steps_end(news, step, later);
  unwritten_ += news;
  remember(std::move(news));
}

void FirstAnswerWriter::remember(Bytes news) {
  const auto spend = [](Budget& budget, BytesView path, BytesView answer) {
    constexpr size_t kBytesOfHeader = 16;
    budget.bytes += kBytesOfHeader + path.size() + answer.size();
    budget.is_in_next_piece = true;
  };
  for (const auto& step : format::unpack_history(stored_.emplace_back(std::move(news)))) {
    for (const Reading& reading : step.first) {
      spend(first_, reading.path, reading.answer);
      known_.take(reading);
    }
    for (const BytesView path : step.unkept_paths) {
      spend(first_, path, {});
      unkept_paths_.insert(path);
    }
    std::set<BytesView> changed;
    for (const Reading& reading : step.later) {
      spend(later_, reading.path, reading.answer);
      if (known_.news_in(reading) == News::kChange) changed.insert(reading.path);
      known_.take(reading);
    }
    for (const BytesView path : changed) ++changes_[path];
  }
}

void FirstAnswerWriter::end_piece() {
  for (Budget* const budget : {&first_, &later_}) {
    if (std::exchange(budget->is_in_next_piece, false)) ++budget->pieces;
  }
}

void FirstAnswerWriter::write(StepRange session) {
  if (unwritten_.empty()) return;
  history_.add(format::pack_first_answers(std::exchange(unwritten_, {}), session));
  end_piece();
}

}  // namespace tickrec::uplink
