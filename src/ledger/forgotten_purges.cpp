#include "ledger/forgotten_purges.hpp"

#include <array>
#include <bitset>

#include "format/object.hpp"
#include "ledger/rows.hpp"

// docs/formats/ledger.md has the form of a row.
namespace tickrec::ledger {
namespace {

constexpr size_t kBlockBytes = 512;
constexpr size_t kKeyBytes = 2;
constexpr int kBitsOfMark = 4;
using Block = std::bitset<8 * kBlockBytes>;

Bytes digest_of(const MarkId& id) { return format::object_id(id.view()).bytes(); }

Block bits_of(const MarkId& id) {
  const Bytes digest = digest_of(id);
  ByteReader in(BytesView(digest).substr(kKeyBytes));
  Block block;
  for (int count = 0; count < kBitsOfMark; ++count) block.set(in.fixed<uint16_t>() % block.size());
  return block;
}

Block decode(BytesView bits) {
  Block block;
  if (bits.size() == kBlockBytes) {
    for (size_t bit = 0; bit < block.size(); ++bit)
      block[bit] = (static_cast<uint8_t>(bits[bit / 8]) >> bit % 8 & 1U) != 0;
  } else {
    for (ByteReader in(bits); !in.done();) block.set(in.fixed<uint16_t>() % block.size());
  }
  return block;
}

// A list while that is shorter, since a ledger that is full forgets purges to make room.
Bytes encode(const Block& block) {
  const bool is_list = block.count() * sizeof(uint16_t) < kBlockBytes;
  Bytes list;
  std::array<uint8_t, kBlockBytes> map{};
  for (size_t bit = 0; bit < block.size(); ++bit) {
    if (!block[bit]) continue;
    if (is_list) ByteWriter(list).fixed(static_cast<uint16_t>(bit));
    map[bit / 8] |= 1U << bit % 8;
  }
  return is_list ? list : Bytes(map.begin(), map.end());
}

}  // namespace

Bytes filter_key(const MarkId& id) {
  return row_key(kFilterRows, digest_of(id).substr(0, kKeyBytes));
}

bool may_name(const FilterRow& row, const MarkId& id) {
  return (bits_of(id) & ~decode(row.bits())).none();
}

void add_to(FilterRow& row, const MarkId& id) {
  row.set_bits(encode(decode(row.bits()) | bits_of(id)));
}

}  // namespace tickrec::ledger
