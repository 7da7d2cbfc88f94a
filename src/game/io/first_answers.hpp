// The statics of an engine that owns its memory are not in its world, so once it is restored it may
// ask again for what the room read or drew long before. docs/formats/readings.md
#pragma once

#include <set>
#include <string>
#include <tuple>

#include "base/readings.hpp"

namespace tickrec::game {

// The path of the reading that holds a copy of them.
constexpr const char* kFirstAnswersSubject = "its first answers";

// What a live room keeps of them, to log again every few steps. Any past its limits are left out.
class FirstAnswers {
 public:
  static constexpr uint64_t kMostStepsBetweenCopies = 256;

  // Whether it is of a kind that is kept, and no earlier step has had one like it.
  bool wants(const Reading& reading) const;
  bool has_room_for(ReadingKind kind, size_t bytes) const;
  void add(const Reading& reading);
  void end_step();

  bool are_none() const { return packed_.empty(); }
  // Once for each step. All of them, packed, if that step is to log them, and otherwise nothing.
  BytesView next_copy();

 private:
  static constexpr size_t kLoggedBytesInStep = 1024;  // On average.
  static constexpr size_t kMostBytes = kMostStepsBetweenCopies * kLoggedBytesInStep;

  using Likeness = std::tuple<ReadingKind, std::string, uint64_t>;
  static Likeness likeness_of(const Reading& reading);

  Bytes packed_;
  std::set<Likeness> earlier_, in_step_;
  uint64_t steps_since_copy_ = 0;
  bool is_set_up_ = true;
};

}  // namespace tickrec::game
