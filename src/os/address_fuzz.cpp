#include "os/address.hpp"

#include "base/error.hpp"

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace tickrec;
  try {
    const os::HostAndPort parts = os::split_address({data, size});
    TICKREC_ASSERT(!parts.host.empty());
  } catch (const Error& error) {
    TICKREC_ASSERT(error.cause() == Cause::kInvalid);
  }
  return 0;
}
