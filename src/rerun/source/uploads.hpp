#pragma once

#include <optional>

#include "base/ids.hpp"
#include "base/shared_bytes.hpp"
#include "os/real_host.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::rerun {

// Patches that gateways keep in parts (src/format/upload.hpp). One goes to a single gateway, and is
// looked for at all. Calls block.
class Uploads {
 public:
  struct Sent {
    Bytes list;
    uint64_t new_bytes = 0;  // Compressed.
  };

  Uploads(os::RealHost& real, const protocol::Gateways& gateways)
      : real_(real), gateways_(gateways.in_turn()) {}

  // Sends only the parts that the gateway lacks. Throws kUnavailable if none takes them.
  Sent send(BytesView patch);
  // Nothing if no gateway that answers has a list of that id.
  std::optional<Bytes> find_list(const ObjectId& id);
  // Checks every part. Throws kNotFound if some are gone, and kUnavailable if a gateway that may
  // have them does not answer.
  SharedBytes fetch(BytesView list);

 private:
  uint64_t send_to(const os::Address& gateway, BytesView patch, BytesView list);
  // The parts, in order, with nothing for one that was not found.
  std::vector<std::optional<Bytes>> fetch_parts(const std::vector<ObjectId>& hashes);

  os::RealHost& real_;
  std::vector<os::Address> gateways_;
  std::optional<Error> silence_;  // Of a gateway that is then asked no more.
};

}  // namespace tickrec::rerun
