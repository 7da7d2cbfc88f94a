#include "recorder/store/pools.hpp"

namespace tickrec::recorder {

Bytes Pool::encode() const {
  Bytes payload;
  ByteWriter out(payload);
  out.fixed(id);
  for (const StoredObject* object : pins.objects()) out.fixed(object->id);
  return payload;
}

void Pools::add(std::span<const ObjectNumber> objects, bool frees_room) {
  format::Piece named;
  for (const ObjectNumber object : objects) named.add_objects(objects_.at(object).id.bytes());
  Pool& pool = add(PoolId{random_()}, named);
  try {
    volume_.write_row(pool, frees_room);
  } catch (const Error&) {
    erase(pool.id);
    throw;
  }
}

void Pools::adopt(const Place& place, BytesView payload) {
  ByteReader in(payload);
  const auto id = in.fixed<PoolId>();
  if (pools_.contains(id)) return;
  format::Piece named;
  while (!in.done()) named.add_objects(in.fixed<ObjectId>().bytes());
  add(id, named).settle(place);
}

Pool& Pools::add(PoolId id, const format::Piece& named) {
  Pool& pool = pools_.try_emplace(id, id, objects_, named).first->second;
  const bool is_whole = pool.pins.present();
  for (const ObjectNumber object : pool.pins.numbers()) {
    if (is_whole || !pool_of_.contains(object)) pool_of_[object] = &pool;
  }
  unnamed_.push_back(id);
  return pool;
}

void Pools::forget_unnamed() {
  for (const PoolId id : std::exchange(unnamed_, {})) {
    if (const Pool* pool = find(id); pool != nullptr && pool->rows_ == 0) erase(id);
  }
}

void Pools::erase(PoolId id) {
  const Pool& pool = pools_.at(id);
  for (const ObjectNumber object : pool.pins.numbers()) {
    if (of(object) == &pool) pool_of_.erase(object);
  }
  pools_.erase(id);
}

const Pool* Pools::find(PoolId id) const {
  const auto found = pools_.find(id);
  return found == pools_.end() ? nullptr : &found->second;
}

const Pool* Pools::of(ObjectNumber object) const {
  const auto found = pool_of_.find(object);
  return found == pool_of_.end() ? nullptr : found->second;
}

std::vector<PoolId> Pools::broken() const {
  std::vector<PoolId> ids;
  for (const auto& [id, pool] : pools_) {
    if (!pool.pins.present()) ids.push_back(id);
  }
  return ids;
}

void Pools::count_row(PoolId id, int sign) {
  const auto found = pools_.find(id);
  if (found == pools_.end()) return;
  found->second.rows_ += sign;
  if (found->second.rows_ == 0) erase(id);
}

void Pools::count_need(PoolId id, Need need, TeamNumber team, int sign) {
  const auto found = pools_.find(id);
  if (found == pools_.end()) return;
  Pool& pool = found->second;
  pool.needs_.at(static_cast<size_t>(need)) += sign;
  const bool is_in_share = pool.needs_[static_cast<size_t>(Need::kShare)] > 0;
  if (!is_in_share && pool.needs_[static_cast<size_t>(Need::kBin)] == 0) return pool.held_.reset();
  if (!pool.held_) pool.held_.emplace(objects_, pool.pins, team);
  if (pool.held_->team() == TeamNumber() && team != TeamNumber()) pool.held_->set_team(team);
  pool.held_->set_outside_share(!is_in_share);
}

}  // namespace tickrec::recorder
