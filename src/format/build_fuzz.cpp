#include "format/build.hpp"
#include "format/object.hpp"

// The input is taken both as a manifest and as a library.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tickrec;
  const BytesView input(reinterpret_cast<const char*>(data), size);
  try {
    if (input.starts_with("tickrec")) {
      format::parse_build(format::object_id(input), input);
    } else {
      format::pack_build(input);
    }
  } catch (const Error&) {
    return 0;
  }
  return 0;
}
