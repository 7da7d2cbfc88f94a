#pragma once

#include "protocol/recorder.pb.h"
#include "simulation/autopsy.hpp"
#include "simulation/studio.hpp"

namespace tickrec::simulation {

// Rule 51. It works out what the cold stores count as from their files and the recorders' disks,
// and takes nobody's word for it.
class ColdReferee {
 public:
  explicit ColdReferee(Studio& studio) : studio_(studio) {}

  // Notes are read as they pass from one recorder to another, and from disks: holders that each
  // pack a mark make the same note, and none need send it.
  void overhear(const protocol::Keep& keep);
  // Its files were just damaged or destroyed, and a read that is relied on may be from before.
  void on_harm(size_t store) { harmed_.insert(store); }
  void on_scrubbed() { harmed_.clear(); }

  using Disks = std::map<os::Address, Remains>;
  // How many machines the stores count as for `hold`. One counts only if every object can be read
  // from it by a note that is on three machines. A recorder that is `excused` may have had the
  // note.
  unsigned machines_for(const format::Hold& hold, const Disks& disks,
                        const std::function<bool(const os::Address&)>& excused);
  // What the stores of these names are declared to count as.
  unsigned machines_named(const google::protobuf::RepeatedPtrField<std::string>& names) const;

 private:
  bool has_all(const sim::BucketServer& bucket, const HoldId& note, const format::Hold& hold) const;

  Studio& studio_;
  std::map<HoldId, format::Hold> notes_;
  std::map<ObjectId, Bytes> parts_;
  std::set<size_t> harmed_;
};

}  // namespace tickrec::simulation
