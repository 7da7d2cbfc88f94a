#include "http/message.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    tickrec::http::parse_target({reinterpret_cast<const char*>(data), size});
  } catch (const tickrec::Error& error) {
    TICKREC_ASSERT(error.cause() == tickrec::Cause::kInvalid);
  }
  return 0;
}
