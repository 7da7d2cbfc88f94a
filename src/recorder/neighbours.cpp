#include "recorder/neighbours.hpp"

#include "format/records.hpp"

namespace tickrec::recorder {
namespace {

constexpr os::Duration kLeastTimeBetweenWrites = std::chrono::milliseconds(500);

protocol::Inventory decode(BytesView payload) {
  return format::parse<protocol::Inventory>(payload, "the list of neighbours");
}

}  // namespace

void Neighbours::offer(const List& neighbours) {
  if (neighbours.empty() || written_ > loop_.now() - kLeastTimeBetweenWrites) return;
  protocol::Inventory saved = decode(record_.payload);
  *saved.mutable_neighbours() = neighbours;
  if (record_.placed() && saved.SerializeAsString() == record_.payload) return;
  saved.set_sequence(saved.sequence() + 1);
  record_.payload = saved.SerializeAsString();
  written_ = loop_.now();
  if (volume_.try_write(record_, Lane::kHolds)) record_.place().segment->start_sync();
}

Neighbours::List Neighbours::list() const { return decode(record_.payload).neighbours(); }

void Neighbours::adopt(const Place& place, BytesView payload) {
  if (decode(payload).sequence() <= decode(record_.payload).sequence()) return;
  record_.payload = payload;
  record_.settle(place);
}

}  // namespace tickrec::recorder
