#include "game/io/reading_log.hpp"

#include <sched.h>

#include "game/runtime/exchange.hpp"

namespace tickrec::game {
namespace {

// No signal's handler may allocate. Few steps' results take a hundredth of this.
constexpr size_t kMostUnfinishedResultBytes = 2 << 20;
constexpr size_t kShortReadingBytes = 64;

}  // namespace

ReadingLog::Sink ReadingLog::sink_to(Bytes& readings) {
  return {.append = [&readings](BytesView more) { readings.append(more); },
          .take_back = [&readings](size_t bytes) { readings.resize(readings.size() - bytes); },
          .recall =
              [&readings](size_t distance, size_t size) {
                return std::optional(readings.substr(readings.size() - distance, size));
              }};
}

ReadingLog::InUse::InUse(ReadingLog& log) : log_(log) {
  while (log_.is_in_use_.test_and_set()) sched_yield();
  log_.take_back_unfinished_results();
}

ReadingLog::InUse::~InUse() { log_.is_in_use_.clear(); }

ReadingLog::ReadingLog() { unfinished_results_.reserve(kShortReadingBytes); }

void ReadingLog::begin_step() {
  unfinished_results_.clear();
  is_in_use_.clear();
}

size_t ReadingLog::append(const Reading& reading) {
  if (!sink_.append) return 0;
  packed_.clear();
  append_reading(packed_, reading);
  append_packed(packed_);
  return packed_.size();
}

void ReadingLog::append_packed(BytesView readings) {
  if (!sink_.append) return;
  sink_.append(readings);
  end_ += readings.size();
}

void ReadingLog::take_back(size_t bytes) {
  if (bytes > 0 && sink_.take_back) sink_.take_back(bytes);
  end_ -= bytes;
}

std::optional<Bytes> ReadingLog::recall(uint64_t end, size_t size) const {
  return sink_.recall ? sink_.recall(end_ - end + size, size) : std::nullopt;
}

void ReadingLog::get_unfinished_results_from(ingame::PackResults* pack) {
  pack_results_ = pack;
  unfinished_results_.reserve(kMostUnfinishedResultBytes);
}

BytesView ReadingLog::unfinished_results() const {
  const auto [bytes, size] = pack_results_ != nullptr ? pack_results_() : ingame::PackedResults{};
  return {reinterpret_cast<const char*>(bytes), size};
}

void ReadingLog::append_unfinished_results() {
  if (pack_results_ == nullptr || !sink_.append || is_in_use_.test_and_set()) return;
  const BytesView results = unfinished_results();
  if (!results.empty() && results.size() < kMostUnfinishedResultBytes / 2) {
    take_back_unfinished_results();
    append_reading(unfinished_results_,
                   {ReadingKind::kFact, ingame::kResultsSubject,
                    static_cast<uint64_t>(ingame::Fact::kState), 0, 0, results});
    sink_.append(unfinished_results_);
  }
  is_in_use_.clear();
}

void ReadingLog::append_last(const Reading& reading) {
  const size_t before = unfinished_results_.size();
  if (!sink_.append || unfinished_results_.capacity() - before < kShortReadingBytes ||
      is_in_use_.test_and_set())
    return;
  append_reading(unfinished_results_, reading);
  sink_.append(BytesView(unfinished_results_).substr(before));
  is_in_use_.clear();
}

void ReadingLog::take_back_unfinished_results() {
  if (unfinished_results_.empty()) return;
  sink_.take_back(unfinished_results_.size());
  unfinished_results_.clear();
}

}  // namespace tickrec::game
