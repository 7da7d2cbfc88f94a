#include "format/first_answers.hpp"

#include <fcntl.h>

#include "base/limits.hpp"
#include "format/compression.hpp"
#include "game/runtime/exchange.hpp"

namespace tickrec::format {
namespace {

constexpr size_t kPartBytes = 4 * limits::kMiB;

// No game asks for these facts, and 0.2.0 passes over them.
constexpr BytesView kEndSubject = "its later answers";
constexpr BytesView kUnkeptSubject = "its unkept answers";
constexpr auto kStateFact = static_cast<uint64_t>(ingame::Fact::kState);

bool is_state(const Reading& reading, BytesView subject) {
  return reading.kind == ReadingKind::kFact && reading.number == kStateFact &&
         reading.path == subject;
}

bool is_constructors(const Reading& reading) {
  return reading.kind != ReadingKind::kDevice && reading.kind != ReadingKind::kClock &&
         is_constructors_version(reading.version);
}

bool only_looks(const Reading& reading) {
  if (is_constructors(reading)) return false;
  using enum ReadingKind;
  const ReadingKind kind = reading.kind;
  return kind == kStatus || kind == kAccess || kind == kBytes || kind == kFolder ||
         (kind == kOpen && (reading.number & O_CREAT) == 0) ||
         (kind == kFact && reading.number < kStateFact);
}

bool can_be_given_again(const Reading& reading) {
  return reading.kind == ReadingKind::kDevice || (only_looks(reading) && reading.version == 0);
}

Bytes packed(const std::vector<Reading>& readings) {
  Bytes all;
  for (const Reading& reading : readings) append_reading(all, reading);
  return all;
}

// Up to `until` each answer replaces the earlier ones. After it, they only fill gaps, and not in a
// file that is seen to have changed.
KnownAnswers known_at(const std::vector<StepsAnswers>& history, std::optional<Step> until) {
  KnownAnswers known;
  std::set<BytesView> changed_files;
  const auto take = [&](const Reading& reading, bool replaces) {
    const bool is_run = reading.kind == ReadingKind::kBytes;
    if (!replaces && known.news_in(reading) == KnownAnswers::News::kChange) {
      if (is_run) changed_files.insert(reading.path);
    } else if (replaces || !is_run || !changed_files.contains(reading.path)) {
      known.take(reading);
    }
  };
  for (const StepsAnswers& one : history) {
    for (const Reading& reading : one.first) {
      if (only_looks(reading)) take(reading, one.step <= until);
    }
    for (const Reading& reading : one.later) take(reading, one.step <= until);
  }
  return known;
}

Bytes first_draws(const std::vector<StepsAnswers>& history) {
  FirstAnswerFilter filter;
  Bytes draws;
  for (const StepsAnswers& one : history) {
    Bytes of_step;
    for (const Reading& reading : one.first) {
      if (reading.kind == ReadingKind::kDevice) append_reading(of_step, reading);
    }
    draws += filter.take_new(of_step);
  }
  return draws;
}

}  // namespace

bool may_ask_again(BytesView readings) {
  return std::ranges::any_of(unpack_readings(readings), [](const Reading& reading) {
    return reading.kind == ReadingKind::kFact && reading.path == ingame::kFirstAnswersSubject;
  });
}

Bytes FirstAnswerFilter::take_new(BytesView readings, size_t most_bytes) {
  std::vector<Reading> all = unpack_readings(readings);
  std::ranges::stable_partition(all,
                                [](const Reading& one) { return one.kind != ReadingKind::kBytes; });
  Bytes taken;
  decltype(given_) now_given;
  for (const Reading& reading : all) {
    if (!can_be_given_again(reading)) continue;
    // A file's runs must not overlap, so they all come from one step. So do a device's.
    const bool is_run =
        (reading.kind == ReadingKind::kBytes || reading.kind == ReadingKind::kDevice) &&
        reading.path != ingame::kStaticsSubject;
    std::tuple question{reading.kind, std::string(reading.path), is_run ? 0 : reading.number};
    if (given_.contains(question)) continue;
    const size_t before = taken.size();
    append_reading(taken, reading);
    if (taken.size() <= most_bytes) {
      now_given.insert(std::move(question));
    } else {
      taken.resize(before);
    }
  }
  given_.merge(now_given);
  return taken;
}

KnownAnswers last_answers_in(BytesView readings) {
  KnownAnswers last;
  for (const Reading& reading : unpack_readings(readings)) {
    const bool is_of_append =
        reading.kind == ReadingKind::kStatus && reading.number >= ingame::kStatusOfAppend;
    if (only_looks(reading) && !is_of_append) last.take(reading);
  }
  return last;
}

void append_unkept_path(Bytes& history, BytesView path) {
  append_reading(history, {ReadingKind::kFact, kUnkeptSubject, kStateFact, 0, 0, path});
}

void append_steps_end(Bytes& history, Step step, BytesView later_answers) {
  append_reading(history,
                 {ReadingKind::kFact, kEndSubject, kStateFact, step.number(), 0, later_answers});
}

Bytes history_of_set_up(BytesView readings) {
  Bytes history = FirstAnswerFilter().take_new(readings), later, own;
  const KnownAnswers first = last_answers_in(history), last = last_answers_in(readings);
  for (const BytesView path : last.paths()) {
    for (const Reading& reading : last.of(path)) {
      if (first.news_in(reading) != KnownAnswers::News::kNone) append_reading(later, reading);
    }
  }
  for (const Reading& reading : unpack_readings(readings)) {
    if (is_constructors(reading)) append_reading(own, reading);
  }
  history += own;
  append_steps_end(history, Step(0), later);
  return history;
}

// A reading ends with its answer.
BytesView after_set_up(BytesView history) {
  for (const Reading& reading : unpack_readings(history)) {
    if (is_state(reading, kEndSubject))
      return history.substr(reading.answer.data() + reading.answer.size() - history.data());
  }
  return {};
}

std::vector<StepsAnswers> unpack_history(BytesView history, Step last) {
  std::vector<StepsAnswers> steps;
  StepsAnswers next{.step = last};
  for (const Reading& reading : unpack_readings(history)) {
    if (is_state(reading, kEndSubject)) {
      next.step = Step(reading.version);
      next.later = unpack_readings(reading.answer);
      steps.push_back(std::exchange(next, {.step = last}));
    } else if (is_state(reading, kUnkeptSubject)) {
      next.unkept_paths.push_back(reading.answer);
    } else {
      next.first.push_back(reading);
    }
  }
  if (!next.first.empty()) steps.push_back(std::move(next));
  return steps;
}

AnswersAtStep answers_at(BytesView history, Step step) {
  const std::vector<StepsAnswers> steps = unpack_history(history);
  const KnownAnswers first = known_at(steps, std::nullopt), latest = known_at(steps, step);
  AnswersAtStep answers{.first = first_draws(steps)};
  if (!steps.empty()) {
    for (const Reading& reading : steps.front().first) {
      if (is_constructors(reading) || reading.kind == ReadingKind::kDevice)
        append_reading(answers.constructors, reading);
    }
  }
  for (const BytesView path : latest.paths()) {
    answers.first += packed(first.of(path));
    const std::vector<Reading> last = latest.of(path);
    const auto is_news = [&](const Reading& reading) {
      return first.news_in(reading) != KnownAnswers::News::kNone;
    };
    if (std::ranges::any_of(last, is_news)) answers.latest += packed(last);
  }
  for (const StepsAnswers& one : steps) {
    for (const BytesView path : one.unkept_paths) {
      if (one.step <= step) answers.unkept_paths.emplace(path);
    }
  }
  return answers;
}

Bytes draws_until(BytesView history, Step step) {
  const Bytes all = first_draws(unpack_history(history));
  std::vector<Reading> draws = unpack_readings(all);
  std::erase_if(draws, [&](const Reading& draw) {
    return draw.path != ingame::kStaticsSubject || draw.version > step.number();
  });
  return packed(draws);
}

Packed pack_first_answers(BytesView readings, StepRange steps) {
  TICKREC_ASSERT(!readings.empty());
  std::vector<Object> parts;
  for (size_t at = 0; at < readings.size(); at += kPartBytes)
    parts.emplace_back(compress(readings.substr(at, kPartBytes)));
  return pack(Piece::BUILD, {steps.first, std::max(steps.last, steps.first + 1)}, std::move(parts));
}

Bytes unpack_first_answers(const Piece& piece,
                           const std::function<Bytes(const ObjectId&)>& content_of) {
  Bytes readings;
  for (const Bytes& id : piece.objects()) {
    readings += decompress(content_of(ObjectId(id)), kPartBytes);
    if (readings.size() > limits::kReadingBytesAtOnce)
      fail(Cause::kDamaged, "an engine claims more first answers than any can have");
  }
  return readings;
}

}  // namespace tickrec::format
