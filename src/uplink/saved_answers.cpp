#include "uplink/saved_answers.hpp"

namespace tickrec::uplink {
namespace {

// Marks share 256 lists, oldest first, so that they take few of the spool's slots.
constexpr size_t kListBytes = 48 << 10;

Bytes list_key(const MarkId& mark) { return "saved/" + mark.hex().substr(0, 2); }

}  // namespace

void remember_saved(Spool& spool, const MarkId& mark, const shared_memory::Answer& answer) {
  Bytes list = spool.get(list_key(mark)).value_or("");
  ByteWriter(list).sized(mark.bytes() + shared_memory::encode(answer));
  ByteReader kept(list);
  while (kept.rest().size() > kListBytes) kept.sized();
  spool.put(list_key(mark), kept.rest());
}

std::optional<shared_memory::Answer> recall_saved(const Spool& spool, const MarkId& mark) {
  const Bytes list = spool.get(list_key(mark)).value_or("");
  for (ByteReader in(list); !in.done();) {
    const BytesView item = in.sized();
    if (item.starts_with(mark.view()))
      return shared_memory::decode_answer(item.substr(mark.view().size()));
  }
  return std::nullopt;
}

}  // namespace tickrec::uplink
