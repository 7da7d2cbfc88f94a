#pragma once

#include <functional>

#include "base/readings.hpp"

namespace tickrec {

// Unpacks readings that come in blocks, which are cut anywhere. Only one that is cut is copied.
class ReadingStream {
 public:
  using Take = std::function<void(const Reading&)>;

  explicit ReadingStream(Take take) : take_(std::move(take)) {}

  void add(BytesView block);
  // Whether the blocks so far end with a whole reading.
  bool is_whole() const { return begun_.empty(); }

 private:
  const Take take_;
  Bytes begun_;
};

}  // namespace tickrec
