#include "sdk/shared_memory/rescue_log.hpp"

#include <xxhash.h>

// The input is read as a file, and then as the content of a record with a right checksum.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace tickrec;
  Bytes file;
  shared_memory::append_rescue_start(file, {});
  ByteWriter(file).fixed(std::array<uint64_t, 2>{size, XXH3_64bits(data, size)});
  file.append(data, size);
  try {
    shared_memory::RescueLog log;
    log.read({data, size});
    log.read(file);
    log.take_steps();
    log.waiting_presses();
  } catch (const Error& error) {
    TICKREC_ASSERT(error.cause() == Cause::kDamaged || error.cause() == Cause::kInvalid);
  }
  return 0;
}
