#pragma once

#include <unordered_map>

#include "os/scope.hpp"
#include "uplink/history.hpp"
#include "uplink/live_session.hpp"

namespace tickrec::uplink {

// A window's split points, each packed against the one before. They are of no use to a later
// uplink, so they stay out of the spool, and off the disk that has its copy.
class PointChain {
 public:
  // `start` is a resident checkpoint, and stays so. Packing begins at once.
  PointChain(LiveSession& session, History& history, Entry& start, std::vector<Step> steps);

  bool is_of(const format::Piece& start, const std::vector<Step>& steps) const;
  // Once all are packed. They end before the first that has left the room's memory.
  os::Task<std::vector<format::Piece>> points();
  // Null unless one of them has added it.
  const format::Object* find(const ObjectId& id) const;

 private:
  os::Task<> pack_all();
  void keep(const format::Object& object) { objects_.try_emplace(object.id(), object); }
  shared_memory::RoomFeed::ObjectStore::Read reader(const ObjectId& id) const;

  LiveSession& session_;
  History& history_;
  const Pin start_;
  const std::vector<Step> steps_;
  std::vector<format::Piece> points_;
  std::unordered_map<ObjectId, format::Object> objects_;
  os::Scope packing_;
};

}  // namespace tickrec::uplink
