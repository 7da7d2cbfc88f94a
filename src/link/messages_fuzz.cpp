#include "link/messages.hpp"

// Of the link's messages, only a ticket ever crosses a network.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace tickrec;
  try {
    const Bytes encoded = link::encode(link::decode_ticket({data, size}));
    TICKREC_ASSERT(link::encode(link::decode_ticket(encoded)) == encoded);
  } catch (const Error& error) {
    TICKREC_ASSERT(error.cause() == Cause::kDamaged);
  }
  return 0;
}
