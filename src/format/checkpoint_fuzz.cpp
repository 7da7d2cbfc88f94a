#include "format/checkpoint.hpp"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace tickrec;
  try {
    const format::Manifest manifest = format::decode_manifest({data, size});
    TICKREC_ASSERT(format::decode_manifest(format::encode_manifest(manifest)) == manifest);
  } catch (const Error& error) {
    TICKREC_ASSERT(error.cause() == Cause::kDamaged);
  }
  return 0;
}
