#pragma once

#include <array>
#include <compare>
#include <cstring>
#include <functional>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tickrec {

// A fixed-size random or hashed name. Protobuf fields hold bytes(); people see hex().
template <typename Tag, size_t Size>
class Id {
 public:
  static constexpr size_t kSize = Size;

  Id() = default;
  // Throws kInvalid unless there are exactly kSize bytes.
  explicit Id(BytesView bytes) {
    if (bytes.size() != Size)
      fail(Cause::kInvalid, "{} id has {} hex digits", Tag::kName, 2 * Size);
    std::memcpy(bytes_.data(), bytes.data(), Size);
  }
  static Id parse(std::string_view hex) { return Id(from_hex(hex)); }

  BytesView view() const { return {bytes_.data(), Size}; }
  Bytes bytes() const { return Bytes(view()); }
  std::string hex() const { return to_hex(view()); }

  bool operator==(const Id&) const = default;
  // By bytes. The first two nearly always decide, which is faster than a call to memcmp.
  std::strong_ordering operator<=>(const Id& other) const {
    for (size_t i = 0; i < Size; ++i) {
      if (bytes_[i] != other.bytes_[i])
        return static_cast<uint8_t>(bytes_[i]) <=> static_cast<uint8_t>(other.bytes_[i]);
    }
    return std::strong_ordering::equal;
  }

 private:
  std::array<char, Size> bytes_{};
};

// clang-format off
struct SessionTag  { static constexpr const char* kName = "a session"; };
struct MarkTag     { static constexpr const char* kName = "a mark"; };
struct HoldTag     { static constexpr const char* kName = "a hold"; };
struct RecorderTag { static constexpr const char* kName = "a recorder"; };
struct ObjectTag   { static constexpr const char* kName = "an object"; };
// clang-format on

using SessionId = Id<SessionTag, 16>;
using MarkId = Id<MarkTag, 10>;
using HoldId = Id<HoldTag, 16>;
using RecorderId = Id<RecorderTag, 8>;  // Names a data folder: an empty disk is a new recorder.
using ObjectId = Id<ObjectTag, 32>;     // SHA-256 of the stored bytes.

inline MarkId last_mark_id() { return MarkId(Bytes(MarkId::kSize, '\xff')); }
using BuildId = ObjectId;  // The object that lists a build's files.

}  // namespace tickrec

template <typename Tag, size_t Size>
struct std::hash<tickrec::Id<Tag, Size>> {
  size_t operator()(const tickrec::Id<Tag, Size>& id) const noexcept {
    size_t leading = 0;
    std::memcpy(&leading, id.view().data(), sizeof leading);
    return leading;
  }
};

template <typename Tag, size_t Size>
struct fmt::formatter<tickrec::Id<Tag, Size>> : tickrec::PlainFormatter {
  auto format(const tickrec::Id<Tag, Size>& id, fmt::format_context& context) const {
    return write(context, id.hex());
  }
};
