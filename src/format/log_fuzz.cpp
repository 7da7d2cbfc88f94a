#include "base/error.hpp"
#include "format/log.hpp"

// Any bytes either fail as damaged, or decode to records that survive another round trip.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tickrec;
  std::vector<StepRecord> records;
  try {
    records = format::decode_run({reinterpret_cast<const char*>(data), size});
  } catch (const Error&) {
    return 0;
  }
  TICKREC_ASSERT(format::decode_run(format::encode_run(records)) == records);
  return 0;
}
