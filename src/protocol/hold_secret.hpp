#pragma once

#include "format/object.hpp"
#include "format/records.hpp"
#include "os/host.hpp"

// A hold's id is the hash of a secret that only its maker has, and that a withdrawal must show. So
// any recorder can enforce rule 11, even among rooms that share a token.
namespace tickrec::protocol {

inline HoldId hold_id_from(BytesView secret) {
  return HoldId(format::object_id(secret).view().substr(0, HoldId::kSize));
}

// Returns the secret.
[[nodiscard]] inline Bytes give_fresh_id(format::Hold& hold, os::Random& random) {
  Bytes secret = random.bytes(HoldId::kSize);
  hold.set_id(hold_id_from(secret).bytes());
  return secret;
}

}  // namespace tickrec::protocol
