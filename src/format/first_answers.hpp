// The statics of an engine that owns its memory are not in its world, so once it is restored it may
// ask again for what the room read or drew long before. See docs/formats/readings.md.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <tuple>

#include "base/readings.hpp"
#include "format/known_answers.hpp"
#include "format/records.hpp"

namespace tickrec::format {

// Whether a step's readings are those of such an engine. Throws kDamaged.
bool may_ask_again(BytesView readings);

// Picks the first answer to each question out of a session's readings.
class FirstAnswerFilter {
 public:
  // Those of `readings` that no earlier call has given one like, within `most_bytes`. A file's
  // bytes go last. Throws kDamaged.
  Bytes take_new(BytesView readings, size_t most_bytes = SIZE_MAX);

 private:
  std::set<std::tuple<ReadingKind, std::string, uint64_t>> given_;
};

// What a step's readings leave known of each path, if that can be given again. Throws kDamaged.
KnownAnswers last_answers_in(BytesView readings);

// A history of answers has, for each step that brings any news: its first answers, any paths whose
// changes are no longer kept, and an end with its other news.
void append_unkept_path(Bytes& history, BytesView path);
void append_steps_end(Bytes& history, Step step, BytesView later_answers);
// The start of a history. Throws kDamaged.
Bytes history_of_set_up(BytesView readings);
BytesView after_set_up(BytesView history);

struct StepsAnswers {
  Step step;
  std::vector<Reading> first, later;
  std::vector<BytesView> unkept_paths;
};
// Any after the last end, as in a piece of 0.2.0, count for `last`. Throws kDamaged.
std::vector<StepsAnswers> unpack_history(BytesView history, Step last = Step(0));

// What an engine that is restored after some step may be given.
struct AnswersAtStep {
  // For a static's initialiser: the first answer to each question, and its draws.
  Bytes first;
  // For the rest of it, in place of those of the same paths: what the room had last read.
  Bytes latest;
  Bytes constructors;                               // All that its global constructors may have.
  std::set<std::string, std::less<>> unkept_paths;  // The room may have read otherwise since.
};
// Throws kDamaged.
AnswersAtStep answers_at(BytesView history, Step step);
// What statics had drawn by the end of `step`. Throws kDamaged.
Bytes draws_until(BytesView history, Step step);

// A BUILD piece of what was first answered by the last of `steps`, which start with the session.
Packed pack_first_answers(BytesView readings, StepRange steps);
// Throws kDamaged.
Bytes unpack_first_answers(const Piece& piece,
                           const std::function<Bytes(const ObjectId&)>& content_of);

}  // namespace tickrec::format
