#pragma once

#include "protocol/attendance.pb.h"
#include "schedule/play.hpp"

namespace tickrec::worker {

// What a worker's core leaves to the machine: the plays themselves. Each is called in its turn, and
// its arguments outlive its task.
class Player {
 public:
  virtual ~Player() = default;

  virtual os::Task<protocol::Query::Reply> play(const protocol::Query& query,
                                                schedule::Play& play) = 0;
  // Throws if there is no result, which another attempt may find.
  virtual os::Task<protocol::Verify::Reply> verify(const protocol::Verify& order) = 0;

  // What other programs leave it.
  virtual double spare_cores() const = 0;
  // The same in the last moments, for a caller who is about to decide.
  virtual double spare_cores_now() { return spare_cores(); }
  // Adds what kinds of play it can do.
  virtual void describe(protocol::WorkerLoad& /*load*/) const {}
  // Why the plays that have begun may never end. Usually empty.
  virtual std::string why_stuck() const { return {}; }
  // Why it plays badly otherwise. Usually empty.
  virtual std::string trouble() const { return {}; }
};

}  // namespace tickrec::worker
