#include "base/error.hpp"
#include "format/lines.hpp"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace tickrec;
  try {
    Bytes chunk(3 * 4096 + 99, '\0');
    format::apply_lines({data, size}, chunk);
    format::apply_lines(format::encode_lines(chunk), chunk);
    TICKREC_ASSERT(is_zeroes(chunk));
  } catch (const Error& error) {
    TICKREC_ASSERT(error.cause() == Cause::kDamaged);
  }
  return 0;
}
