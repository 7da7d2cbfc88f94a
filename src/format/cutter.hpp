#pragma once

#include <functional>

#include "base/bytes.hpp"

namespace tickrec::format {

// Cuts a stream into parts at places that its content decides, so that bytes which have moved give
// the same parts. How the stream is handed over makes no difference. Recorders share parts only if
// all rooms cut alike, so the rule is part of the formats: see docs/formats/build.md.
class Cutter {
 public:
  using Take = std::function<void(BytesView part)>;

  // `most_bytes` is a power of two. A part has at least a quarter as many, unless it is the last.
  Cutter(size_t most_bytes, Take take) : most_bytes_(most_bytes), take_(std::move(take)) {}

  void add(BytesView bytes);
  // Gives what is left as a part. The next bytes start a new stream.
  void end();

 private:
  const size_t most_bytes_;
  const Take take_;
  Bytes part_;
};

}  // namespace tickrec::format
