#include "sdk/shared_memory/messages.hpp"

// Of the link's messages, only a ticket ever crosses a network.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace tickrec;
  try {
    const Bytes encoded = shared_memory::encode(shared_memory::decode_ticket({data, size}));
    TICKREC_ASSERT(shared_memory::encode(shared_memory::decode_ticket(encoded)) == encoded);
  } catch (const Error& error) {
    TICKREC_ASSERT(error.cause() == Cause::kDamaged);
  }
  return 0;
}
