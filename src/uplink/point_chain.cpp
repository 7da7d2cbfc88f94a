#include "uplink/point_chain.hpp"

#include "base/log.hpp"
#include "format/remakeable.hpp"

namespace tickrec::uplink {

PointChain::PointChain(LiveSession& session, History& history, Entry& start)
    : session_(session), history_(history), start_(start), packing_(session.loop()) {}

bool PointChain::can_lead_to(const format::Piece& start, const std::vector<Step>& steps) const {
  const auto [own, other] = std::ranges::mismatch(steps_, steps);
  return start.objects(0) == start_.entry().piece.objects(0) &&
         (own == steps_.end() || other == steps.end());
}

void PointChain::extend(const std::vector<Step>& steps) {
  if (steps.size() <= steps_.size()) return;
  steps_ = steps;
  if (!std::exchange(is_packing_, true)) packing_.spawn(pack_all());
}

os::Task<std::vector<format::Piece>> PointChain::points(size_t count) {
  co_await packing_.join();
  std::vector<format::Piece> first = points_;
  first.resize(std::min(count, first.size()));
  co_return first;
}

const format::Object* PointChain::find(const ObjectId& id) const {
  const auto found = objects_.find(id);
  return found == objects_.end() ? nullptr : &found->second;
}

shared_memory::RoomFeed::ObjectStore::Read PointChain::reader(const ObjectId& id) const {
  const format::Object* const own = find(id);
  if (own == nullptr) return history_.reader(id);
  return [object = *own] { return object.content(); };
}

os::Task<> PointChain::pack_all() {
  const shared_memory::RoomFeed::ObjectStore store{
      .find = std::bind_front(&PointChain::reader, this),
      .keep = std::bind_front(&PointChain::keep, this)};
  while (points_.size() < steps_.size()) {
    const Step step = steps_[points_.size()];
    const format::Piece earlier = points_.empty() ? start_.entry().piece : points_.back();
    auto packed =
        co_await os::attempt(session_.room.pack(format::Piece::SHORTCUT, step, earlier, store));
    if (!packed) {
      log::debug("split point not packed", "step", step, "error", packed.error().what());
      break;
    }
    for (const format::Object& object : packed->objects) keep(object);
    if (session_.info.create_us() > 0) format::inherit_remakeable(packed->piece, earlier);
    points_.push_back(std::move(packed->piece));
  }
  is_packing_ = false;
}

}  // namespace tickrec::uplink
