#include "base/bytes.hpp"

#include <boost/algorithm/hex.hpp>

#include "base/error.hpp"
#include "base/text.hpp"

namespace tickrec {

std::string to_hex(BytesView bytes) {
  std::string hex(2 * bytes.size(), '0');
  boost::algorithm::hex_lower(bytes, hex.begin());
  return hex;
}

Bytes from_hex(std::string_view hex) {
  Bytes bytes;
  try {
    boost::algorithm::unhex(hex, std::back_inserter(bytes));
  } catch (const boost::algorithm::hex_decode_error&) {
    fail(Cause::kInvalid, "'{}' is not hexadecimal", printable(hex));
  }
  return bytes;
}

void ByteWriter::varint(uint64_t value) {
  for (; value >= 0x80; value >>= 7) out_.push_back(static_cast<char>(value | 0x80));
  out_.push_back(static_cast<char>(value));
}

uint64_t ByteReader::varint() {
  uint64_t value = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const auto byte = fixed<uint8_t>();
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
  fail(Cause::kDamaged, "a number in the data is too long");
}

BytesView ByteReader::raw(size_t size) {
  if (size > rest_.size()) fail(Cause::kDamaged, "the data ends too early");
  const BytesView taken = rest_.substr(0, size);
  rest_.remove_prefix(size);
  return taken;
}

}  // namespace tickrec
