#pragma once

#include <map>

#include "base/readings.hpp"

namespace tickrec::format {

// One answer to each question about each path, and runs of its bytes that never overlap. It borrows
// from the readings, and ignores their versions.
class KnownAnswers {
 public:
  enum class News : uint8_t { kNone, kMore, kChange };

  News news_in(const Reading& reading) const;
  // It replaces whatever it contradicts.
  void take(const Reading& reading);

  std::vector<BytesView> paths() const;
  // Each has the version 0.
  std::vector<Reading> of(BytesView path) const;

 private:
  struct OfPath {
    std::map<std::pair<ReadingKind, uint64_t>, Reading> looks;
    std::map<uint64_t, Reading> runs;  // An empty one is the last.
  };

  std::map<BytesView, OfPath> by_path_;
};

}  // namespace tickrec::format
