#include "protocol/access.hpp"

// The input is taken both as a token and as the bytes that a token spells in hex.
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  using namespace tickrec;
  for (const std::string& token : {std::string(data, size), "tickrec1-" + to_hex({data, size})}) {
    try {
      protocol::role_name(protocol::read_token(token).role);
    } catch (const Error& error) {
      TICKREC_ASSERT(error.cause() == Cause::kDenied);
    }
  }
  return 0;
}
