#pragma once

#include "base/ids.hpp"

namespace tickrec {

// The id of a mark that a room makes. No other session leads to the same id, so a recorder that is
// shown `salt` can tell whose the mark is without ever having seen it.
MarkId derive_mark_id(const SessionId& session, BytesView salt);

}  // namespace tickrec
