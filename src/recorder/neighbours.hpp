#pragma once

#include "protocol/inventory.pb.h"
#include "recorder/volume.hpp"

namespace tickrec::recorder {

// A few other recorders, as a gateway last named them. Every recorder remembers its own, so a
// gateway that starts from nothing can tell when it has not yet heard from all.
class Neighbours {
 public:
  using List = google::protobuf::RepeatedPtrField<protocol::RecorderInfo>;

  Neighbours(os::Loop& loop, Volume& volume) : loop_(loop), volume_(volume) {}

  // It may do nothing: gateways repeat the list every second, and need not agree on it.
  void offer(const List& neighbours);
  List list() const;
  // For recovery.
  void adopt(const Place& place, BytesView payload);

 private:
  os::Loop& loop_;
  Volume& volume_;
  Record record_{EntryKind::kNeighbours, {}};  // An Inventory, whose sequence counts the changes.
  os::Time written_ = os::Time::min();
};

}  // namespace tickrec::recorder
