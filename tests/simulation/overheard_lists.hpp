#pragma once

#include <map>

#include "format/hold_ranges.hpp"
#include "protocol/recorder.pb.h"

namespace tickrec::simulation {

// For one who hears every Keep that is answered: its hold with every piece named.
class OverheardLists {
 public:
  format::Hold hold_in(const protocol::Keep& keep) {
    for (const Bytes& list : keep.lists()) lists_.emplace(format::object_id(list), list);
    return format::without_ranges(
        keep.hold(), [this](const ObjectId& id) { return format::unpack_list(lists_.at(id)); });
  }

 private:
  std::map<ObjectId, Bytes> lists_;
};

}  // namespace tickrec::simulation
