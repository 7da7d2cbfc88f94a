// A server's config comes from a recording, and its orders from a build that may be a stranger's.
#include "base/error.hpp"
#include "game/server/config.hpp"
#include "rerun/doctor/server_checks.hpp"
#include "rerun/trial/server_inputs.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tickrec;
  using server_wire::Config;
  const Bytes bytes(reinterpret_cast<const char*>(data), size);
  const Bytes packed = Config::unpack(Bytes(Config::kMagic) + bytes).pack();
  TICKREC_ASSERT(Config::unpack(packed).pack() == packed);
  try {
    if (size % 2 == 0) {
      doctor::ServerOrders().note(Step(1), bytes);
    } else {
      rerun::with_packets_as_actions(rerun::with_inputs_as_actions({{.readings = bytes}}));
    }
  } catch (const Error& error) {
    TICKREC_ASSERT(error.cause() == Cause::kDamaged);
  }
  return 0;
}
