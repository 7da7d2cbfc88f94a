#pragma once

#include "protocol/access.hpp"

// Rooms often share one token. So a session's id also names a key that only its uplink has, and any
// recorder can tell its writer from the token's other users (journal/session-keys.md).
namespace tickrec::protocol {

Bytes new_session_key(os::Random& random);
// It is also one that new_session_id() could give, so recorders that know no keys take it.
SessionId session_id_of_key(BytesView key, std::string_view writer_name);
// Throws kDenied if the caller is a room, and the session has a key that is not `key`.
void require_session_key(const Caller& caller, const SessionId& session, BytesView key);

}  // namespace tickrec::protocol
