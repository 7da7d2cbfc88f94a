#pragma once

#include <fmt/format.h>

#include <optional>

#include "format/object.hpp"

// An edit that `recover` makes is only as recent as the one that it copies. Its nonce says when
// that was made, and whoever orders edits by their times must go by that. See
// docs/formats/backup.md.
namespace tickrec::protocol {

constexpr unsigned kBitsOfRestoredTime = 42;
constexpr uint64_t kRestoredTimeMask = (uint64_t{1} << kBitsOfRestoredTime) - 1;

inline uint64_t nonce_to_restore(BytesView mark, uint64_t unix_ms) {
  const ObjectId digest = format::object_id(fmt::format("{} {}", to_hex(mark), unix_ms));
  return ByteReader(digest.view()).fixed<uint64_t>() << kBitsOfRestoredTime | unix_ms;
}

// Nothing if a person made the edit.
inline std::optional<uint64_t> restored_as_of(BytesView mark, uint64_t nonce) {
  const uint64_t unix_ms = nonce & kRestoredTimeMask;
  return nonce == nonce_to_restore(mark, unix_ms) ? std::optional(unix_ms) : std::nullopt;
}

}  // namespace tickrec::protocol
