#pragma once

#include <set>
#include <string>

#include "protocol/gateway.pb.h"

namespace tickrec::protocol {

// Whether a server that hears `heard` of its `known` recorders, on `machines`, may set
// Place.Reply.all_zones. Each disk names a recorder of every zone, and all but one of `copies` may
// be new. A minority may have been cut off since before a zone was added.
inline bool knows_all_zones(size_t machines, size_t heard, size_t known, unsigned copies) {
  return machines >= copies && 2 * heard > known;
}

// A cluster's zones, as placements have named them. Silence never takes one off the list.
struct KnownZones {
  KnownZones() = default;
  KnownZones(std::initializer_list<std::string> some) : names(some) {}

  void learn(const Place::Reply& placement) {
    if (placement.all_zones()) names.clear();
    whole = whole || placement.all_zones();
    names.insert(placement.zones().begin(), placement.zones().end());
  }

  std::set<std::string> names;
  bool whole = false;  // A server that knew them all has been heard.
};

}  // namespace tickrec::protocol
