#pragma once

#include <string_view>

#include "uplink/live_session.hpp"

// Small files that a machine's uplinks share. They are hints, so a failure counts as an empty file.
namespace tickrec::uplink {

// Empty, too, if the file is older than `max_age`.
Bytes read_cached(const LiveSession& session, std::string_view name, os::Duration max_age);
// Readers see the old content or the new.
void write_cached(const LiveSession& session, std::string_view name, BytesView content);

}  // namespace tickrec::uplink
