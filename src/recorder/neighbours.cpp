#include "recorder/neighbours.hpp"

#include <algorithm>

#include "format/records.hpp"

namespace tickrec::recorder {
namespace {

using protocol::RecorderInfo;

// Gateways may name different neighbours, and each change is a write to the disk.
constexpr os::Duration kLeastTimeBetweenOffers = std::chrono::milliseconds(500);

}  // namespace

void Neighbours::offer(const List& neighbours) {
  if (neighbours.empty() || offered_ > loop_.now() - kLeastTimeBetweenOffers) return;
  const auto bytes = &RecorderInfo::SerializeAsString;
  if (record_.placed() && std::ranges::equal(neighbours, list(), {}, bytes, bytes)) return;
  *known_.mutable_neighbours() = neighbours;
  offered_ = loop_.now();
  write();
  named_.notify();
}

void Neighbours::save(Members members) {
  *known_.mutable_members() = std::move(members);
  write();
}

void Neighbours::write() {
  known_.set_sequence(known_.sequence() + 1);
  record_.payload = known_.SerializeAsString();
  if (volume_.try_write(record_, Lane::kHolds)) record_.place().segment->start_sync();
}

void Neighbours::adopt(const Place& place, BytesView payload) {
  auto found = format::parse<protocol::Acquaintances>(payload, "the list of neighbours");
  if (found.sequence() <= known_.sequence()) return;
  known_ = std::move(found);
  record_.payload = payload;
  record_.settle(place);
}

}  // namespace tickrec::recorder
