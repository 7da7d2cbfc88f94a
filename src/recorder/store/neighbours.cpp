#include "recorder/store/neighbours.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "format/records.hpp"

namespace tickrec::recorder {
namespace {

using protocol::RecorderInfo;

// Gateways may name different neighbours, and each change is a write to the disk.
constexpr os::Duration kLeastTimeBetweenOffers = std::chrono::milliseconds(500);

// No host's name has a slash, so nothing is ever called there.
constexpr std::string_view kDisowned = "formerly/";

void disown(RecorderInfo& recorder) {
  if (!is_disowned(recorder.address())) recorder.mutable_address()->insert(0, kDisowned);
}

}  // namespace

bool is_disowned(const os::Address& address) { return address.starts_with(kDisowned); }

Bytes fenced_id(BytesView own_id, const os::Address& address) {
  return format::object_id(Bytes(own_id) + address).bytes().substr(0, RecorderId::kSize);
}

void Neighbours::take_over(const RecorderInfo& self, const std::vector<os::Address>& gateways,
                           const std::vector<os::Address>& seeds) {
  const bool same_settings =
      std::ranges::equal(gateways, known_.gateways()) && std::ranges::equal(seeds, known_.seeds());
  if (same_settings && known_.address() == self.address()) return;
  const os::Address before = last_address().value_or(self.address());
  if (!same_settings && before != self.address()) {
    log::info("the folder has a new address and new settings, so it forgets where the others were",
              "was", before);
    if (std::ranges::find_first_of(gateways, known_.gateways()) == gateways.end() &&
        !gateways.empty())
      disown_seeds(seeds);
    disown_addresses();
  }
  known_.set_address(self.address());
  known_.mutable_gateways()->Assign(gateways.begin(), gateways.end());
  known_.mutable_seeds()->Assign(seeds.begin(), seeds.end());
  if (known_.sequence() > 0) write();
}

// Older folders have only the recorder's own line in the roster.
std::optional<os::Address> Neighbours::last_address() const {
  if (!known_.address().empty()) return known_.address();
  if (known_.members().empty()) return std::nullopt;
  return known_.members(0).recorder().address();
}

Neighbours::List Neighbours::all_but(const RecorderInfo& self) const {
  List all;
  const auto add = [&](const RecorderInfo& other) {
    if (other.id() != self.id() && other.id().size() == RecorderId::kSize &&
        !is_disowned(other.address()))
      *all.Add() = other;
  };
  std::ranges::for_each(list(), add);
  for (const protocol::Member& member : members()) {
    if (!member.gone()) add(member.recorder());
  }
  return all;
}

bool Neighbours::has_member_at(const os::Address& address) const {
  return std::ranges::any_of(members(), [&](const protocol::Member& member) {
    return member.recorder().address() == address;
  });
}

// With other gateways it may be in another cluster, whose settings still name the first one's.
void Neighbours::disown_seeds(const std::vector<os::Address>& seeds) {
  known_.clear_disowned_seeds();
  for (const os::Address& seed : seeds) {
    if (std::ranges::count(known_.seeds(), seed) > 0 || has_member_at(seed))
      known_.add_disowned_seeds(seed);
  }
}

void Neighbours::disown_addresses() {
  Members& members = *known_.mutable_members();
  const auto is_gone = std::mem_fn(&protocol::Member::gone);
  members.erase(std::remove_if(members.begin(), members.end(), is_gone), members.end());
  for (protocol::Member& member : members) disown(*member.mutable_recorder());
  for (RecorderInfo& neighbour : *known_.mutable_neighbours()) disown(neighbour);
}

std::vector<os::Address> Neighbours::seeds() const {
  std::vector<os::Address> seeds;
  for (const os::Address& seed : known_.seeds()) {
    if (std::ranges::count(known_.disowned_seeds(), seed) == 0) seeds.push_back(seed);
  }
  return seeds;
}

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
  // One that has been met since is of this cluster after all.
  auto& disowned = *known_.mutable_disowned_seeds();
  const auto is_met = std::bind_front(&Neighbours::has_member_at, this);
  disowned.erase(std::remove_if(disowned.begin(), disowned.end(), is_met), disowned.end());
  write();
}

void Neighbours::save_standing(Bytes standing) {
  if (standing == known_.standing() && is_written_) return;
  known_.set_standing(std::move(standing));
  ++standings_saved_;
  write();
}

os::Task<> Neighbours::sync() {
  if (standings_synced_ == standings_saved_) co_return;
  while (!is_written_ || !record_.synced()) {
    if (!is_written_ || !record_.placed()) volume_.write(record_, Lane::kHolds);
    is_written_ = true;
    std::vector<Place> places(1, record_.place());
    co_await volume_.sync(std::move(places));
  }
  standings_synced_ = standings_saved_;
}

void Neighbours::write() {
  known_.set_sequence(known_.sequence() + 1);
  record_.payload = known_.SerializeAsString();
  is_written_ = volume_.try_write(record_, Lane::kHolds);
  if (is_written_) record_.place().segment->start_sync();
}

void Neighbours::adopt(const Place& place, BytesView payload) {
  auto found = format::parse<protocol::Acquaintances>(payload, "the list of neighbours");
  if (found.sequence() <= known_.sequence()) return;
  known_ = std::move(found);
  record_.payload = payload;
  record_.settle(place);
}

}  // namespace tickrec::recorder
