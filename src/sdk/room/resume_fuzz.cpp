#include "sdk/room/resume.hpp"

#include "base/error.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tickrec;
  try {
    const Bytes again =
        encode(room::decode_resume_point({reinterpret_cast<const char*>(data), size}));
    TICKREC_ASSERT(encode(room::decode_resume_point(again)) == again);
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
