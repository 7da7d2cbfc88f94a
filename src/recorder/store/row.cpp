#include "recorder/store/row.hpp"

namespace tickrec::recorder {
namespace {

static_assert(sizeof(Row::Head) == 144 && sizeof(Row::Claim) == 16 && sizeof(Row::Hold) == 48 &&
              sizeof(Row::PoolUse) == 9);

template <typename Item>
void write_all(ByteWriter& out, const std::vector<Item>& items) {
  out.sized({reinterpret_cast<const char*>(items.data()), items.size() * sizeof(Item)});
}

template <typename Item>
void read_all(ByteReader& in, std::vector<Item>& items) {
  const BytesView bytes = in.sized();
  items.resize(bytes.size() / sizeof(Item));
  bytes.copy(reinterpret_cast<char*>(items.data()), items.size() * sizeof(Item));
}

}  // namespace

BytesView Row::decode(BytesView payload) {
  ByteReader in(payload);
  head = in.fixed<Head>();
  read_all(in, claims);
  read_all(in, holds);
  read_all(in, pools);
  return in.sized();
}

Bytes Row::encode() const {
  Bytes payload;
  ByteWriter out(payload);
  out.fixed(head);
  write_all(out, claims);
  write_all(out, holds);
  write_all(out, pools);
  out.sized(team_name == nullptr ? BytesView() : *team_name);
  return payload;
}

}  // namespace tickrec::recorder
