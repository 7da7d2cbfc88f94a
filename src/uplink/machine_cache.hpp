#pragma once

#include <string_view>

#include "uplink/live_session.hpp"

// Small files that a machine's uplinks share. They are hints, so a failure counts as an empty file.
namespace tickrec::uplink {

// Empty, too, if the file is older than `max_age`.
Bytes read_cached(const LiveSession& session, std::string_view name, os::Duration max_age);
// Readers see the old content or the new.
void write_cached(const LiveSession& session, std::string_view name, BytesView content);

// Held until it is destroyed.
using MachineLock = std::shared_ptr<os::File>;
// Nothing if another uplink has it. Where the folder cannot be used, everyone has it.
std::optional<MachineLock> lock_machine_wide(const LiveSession& session, std::string_view name);

}  // namespace tickrec::uplink
