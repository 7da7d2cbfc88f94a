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
  // `start` is a resident checkpoint, and stays so.
  PointChain(LiveSession& session, History& history, Entry& start);

  const std::vector<Step>& steps() const { return steps_; }
  // Whether it has that start, and either list of steps begins with the other.
  bool can_lead_to(const format::Piece& start, const std::vector<Step>& steps) const;
  // Begins to pack those of such a list that it lacks.
  void extend(const std::vector<Step>& steps);
  // The first so many, once they are packed. They end before one that has left the room's memory.
  os::Task<std::vector<format::Piece>> points(size_t count);
  // Null unless one of them has added it.
  const format::Object* find(const ObjectId& id) const;

  // Where its objects have been sent, so that later marks need send only new ones.
  std::vector<os::Address> stripes;

 private:
  os::Task<> pack_all();
  void keep(const format::Object& object) { objects_.try_emplace(object.id(), object); }
  shared_memory::RoomFeed::ObjectStore::Read reader(const ObjectId& id) const;

  LiveSession& session_;
  History& history_;
  const Pin start_;
  std::vector<Step> steps_;
  bool is_packing_ = false;
  std::vector<format::Piece> points_;
  std::unordered_map<ObjectId, format::Object> objects_;
  os::Scope packing_;
};

}  // namespace tickrec::uplink
