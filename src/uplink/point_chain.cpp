#include "uplink/point_chain.hpp"

#include "base/log.hpp"
#include "format/remakeable.hpp"

namespace tickrec::uplink {

PointChain::PointChain(LiveSession& session, History& history, Entry& start,
                       std::vector<Step> steps)
    : session_(session),
      history_(history),
      start_(start),
      steps_(std::move(steps)),
      packing_(session.loop()) {
  packing_.spawn(pack_all());
}

bool PointChain::is_of(const format::Piece& start, const std::vector<Step>& steps) const {
  return start.objects(0) == start_.entry().piece.objects(0) && steps == steps_;
}

os::Task<std::vector<format::Piece>> PointChain::points() {
  co_await packing_.join();
  co_return points_;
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
  for (const Step step : steps_) {
    const format::Piece earlier = points_.empty() ? start_.entry().piece : points_.back();
    auto packed =
        co_await os::attempt(session_.room.pack(format::Piece::SHORTCUT, step, earlier, store));
    if (!packed) {
      log::debug("split point not packed", "step", step, "error", packed.error().what());
      co_return;
    }
    for (const format::Object& object : packed->objects) keep(object);
    if (session_.info.create_us() > 0) format::inherit_remakeable(packed->piece, earlier);
    points_.push_back(std::move(packed->piece));
  }
}

}  // namespace tickrec::uplink
