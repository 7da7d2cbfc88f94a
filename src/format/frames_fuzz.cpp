#include "base/error.hpp"
#include "format/frames.hpp"

using namespace tickrec;

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) try {
  if (size == 0) return 0;
  const BytesView bytes(data + 1, size - 1);
  if (data[0] == 'l') {
    format::decode_label(bytes);
  } else if (data[0] == 'b') {
    format::decode_batches(bytes);
  } else {
    const auto frames = format::decode_frames(bytes);
    TICKREC_ASSERT(format::decode_frames(format::encode_frames(frames)) == frames);
  }
  return 0;
} catch (const Error&) {
  return 0;
}
