#pragma once

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

namespace tickrec {

// Binary data is a std::string, as in protobuf, so that it moves between layers without a copy.
using Bytes = std::string;
using BytesView = std::string_view;

// Each byte is compared with the next, so that memcmp() does the work.
inline bool is_zeroes(BytesView bytes) {
  return bytes.empty() || (bytes[0] == 0 && bytes.starts_with(bytes.substr(1)));
}

std::string to_hex(BytesView bytes);
// Accepts either letter case. Throws kInvalid.
Bytes from_hex(std::string_view hex);

// Appends little-endian fields to a buffer.
class ByteWriter {
 public:
  explicit ByteWriter(Bytes& out) : out_(out) {}

  template <typename T>
    requires std::is_trivially_copyable_v<T>
  void fixed(const T& value) {
    out_.append(reinterpret_cast<const char*>(&value), sizeof value);
  }
  void varint(uint64_t value);
  void raw(BytesView bytes) { out_.append(bytes); }
  void sized(BytesView bytes) {
    varint(bytes.size());
    raw(bytes);
  }

 private:
  Bytes& out_;
};

// Reads what ByteWriter wrote. Reading past the end throws kDamaged.
class ByteReader {
 public:
  explicit ByteReader(BytesView in) : rest_(in) {}

  template <typename T>
    requires std::is_trivially_copyable_v<T>
  T fixed() {
    T value;
    std::memcpy(&value, raw(sizeof value).data(), sizeof value);
    return value;
  }
  uint64_t varint();
  BytesView raw(size_t size);
  BytesView sized() { return raw(varint()); }

  BytesView rest() const { return rest_; }
  bool done() const { return rest_.empty(); }

 private:
  BytesView rest_;
};

}  // namespace tickrec
