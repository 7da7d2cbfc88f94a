#include "game/io/first_answers.hpp"

#include <fcntl.h>

#include "game/runtime/exchange.hpp"

namespace tickrec::game {

// A file's runs must not overlap, so they all come from one step. So do a device's.
FirstAnswers::Likeness FirstAnswers::likeness_of(const Reading& reading) {
  const bool is_run = reading.kind == ReadingKind::kBytes || reading.kind == ReadingKind::kDevice;
  return {reading.kind, std::string(reading.path), is_run ? 0 : reading.number};
}

bool FirstAnswers::wants(const Reading& reading) const {
  using enum ReadingKind;
  const ReadingKind kind = reading.kind;
  const bool only_looks =
      kind == kStatus || kind == kAccess || kind == kBytes || kind == kFolder ||
      (kind == kOpen && (reading.number & O_CREAT) == 0) ||
      (kind == kFact && reading.number < static_cast<uint64_t>(ingame::Fact::kState));
  return (kind == kDevice || (only_looks && reading.version == 0)) &&
         !earlier_.contains(likeness_of(reading));
}

// Files leave room for small answers, and set-up for what the steps ask.
bool FirstAnswers::has_room_for(ReadingKind kind, size_t bytes) const {
  const size_t most = (kind == ReadingKind::kBytes ? kMostBytes / 8 * 7 : kMostBytes);
  return packed_.size() + bytes <= (is_set_up_ ? most / 2 : most);
}

void FirstAnswers::add(const Reading& reading) {
  Bytes packed;
  append_reading(packed, reading);
  if (!has_room_for(reading.kind, packed.size())) return;
  packed_ += packed;
  in_step_.insert(likeness_of(reading));
}

void FirstAnswers::end_step() {
  earlier_.merge(in_step_);
  in_step_.clear();
  is_set_up_ = false;
}

BytesView FirstAnswers::next_copy() {
  if (++steps_since_copy_ * kLoggedBytesInStep < packed_.size()) return {};
  steps_since_copy_ = 0;
  return packed_;
}

}  // namespace tickrec::game
