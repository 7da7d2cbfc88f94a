#include "format/known_answers.hpp"

#include <algorithm>

namespace tickrec::format {
namespace {

// A file's end stands for all that would follow it.
uint64_t end_of(const Reading& run) {
  return run.answer.empty() ? UINT64_MAX
                            : run.number + std::min(run.answer.size(), UINT64_MAX - run.number);
}

Reading part_of(Reading run, uint64_t begin, uint64_t end) {
  run.answer = run.answer.substr(begin - run.number, end - begin);
  run.number = begin;
  return run;
}

auto first_that_passes(auto& runs, uint64_t offset) {
  const auto next = runs.lower_bound(offset);
  return next != runs.begin() && end_of(std::prev(next)->second) > offset ? std::prev(next) : next;
}

}  // namespace

KnownAnswers::News KnownAnswers::news_in(const Reading& reading) const {
  const auto found = by_path_.find(reading.path);
  if (found == by_path_.end()) return News::kMore;
  const auto& [looks, runs] = found->second;
  if (reading.kind != ReadingKind::kBytes) {
    const auto known = looks.find({reading.kind, reading.number});
    if (known == looks.end()) return News::kMore;
    const bool is_same =
        known->second.error == reading.error && known->second.answer == reading.answer;
    return is_same ? News::kNone : News::kChange;
  }
  uint64_t known_bytes = 0;
  for (auto next = first_that_passes(runs, reading.number);
       next != runs.end() && next->first < end_of(reading); ++next) {
    const Reading& run = next->second;
    if (run.answer.empty() != reading.answer.empty() || run.error != reading.error)
      return News::kChange;
    if (run.answer.empty()) return run.number <= reading.number ? News::kNone : News::kMore;
    const uint64_t begin = std::max(run.number, reading.number);
    const uint64_t end = std::min(end_of(run), end_of(reading));
    if (part_of(run, begin, end).answer != part_of(reading, begin, end).answer)
      return News::kChange;
    known_bytes += end - begin;
  }
  return known_bytes > 0 && known_bytes == reading.answer.size() ? News::kNone : News::kMore;
}

void KnownAnswers::take(const Reading& reading) {
  if (news_in(reading) == News::kNone) return;
  auto& [looks, runs] = by_path_[reading.path];
  Reading plain = reading;
  plain.version = 0;
  if (reading.kind != ReadingKind::kBytes) {
    looks[{reading.kind, reading.number}] = plain;
    return;
  }
  const uint64_t begin = reading.number, end = end_of(reading);
  std::vector<Reading> kept{plain};
  for (auto next = first_that_passes(runs, begin); next != runs.end() && next->first < end;
       next = runs.erase(next)) {
    const Reading& run = next->second;
    if (run.answer.empty()) continue;
    if (run.number < begin) kept.push_back(part_of(run, run.number, begin));
    if (end_of(run) > end) kept.push_back(part_of(run, end, end_of(run)));
  }
  for (const Reading& run : kept) runs[run.number] = run;
}

std::vector<BytesView> KnownAnswers::paths() const {
  std::vector<BytesView> paths;
  paths.reserve(by_path_.size());
  for (const auto& [path, answers] : by_path_) paths.push_back(path);
  return paths;
}

std::vector<Reading> KnownAnswers::of(BytesView path) const {
  std::vector<Reading> readings;
  if (const auto found = by_path_.find(path); found != by_path_.end()) {
    for (const auto& [question, look] : found->second.looks) readings.push_back(look);
    for (const auto& [offset, run] : found->second.runs) readings.push_back(run);
  }
  return readings;
}

}  // namespace tickrec::format
