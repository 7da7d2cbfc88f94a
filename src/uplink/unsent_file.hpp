#pragma once

#include "uplink/live_session.hpp"

// A copy of a session's spool, from which another uplink can finish its work.
// docs/formats/unsent.md has the layout.
namespace tickrec::uplink {

// Of one of a spool's entries.
uint64_t checksum_of(BytesView key, BytesView value);
// Puts an entry from any copy of a spool into a sender's.
void put_copied_entry(Spool& spool, BytesView key, BytesView value);

uint64_t unsent_file_bytes(const LiveSession& session);
void write_unsent_file(const LiveSession& session, os::File& file);

// Fills an empty spool, and returns the room as it ended. Throws kDamaged, or kInvalid if the file
// is of another version.
std::unique_ptr<shared_memory::RoomFeed> read_unsent_file(os::File& file, Spool spool);
// Why a mark was refused, if the file was made after that, while its room lived. Throws the same.
std::optional<std::string> refusal_in_live_copy(os::File& file);

}  // namespace tickrec::uplink
