#pragma once

#include <map>

#include "gateway/index/fleet.hpp"
#include "os/network.hpp"
#include "protocol/gateway.pb.h"

namespace tickrec::gateway {

// Notices two running recorders with one id, which is what a copied data folder gives. Each is told
// where the other is, and the newer takes a new id. If they cannot meet, the status says so.
class DuplicateIds {
 public:
  DuplicateIds(const os::Loop& clock, const Fleet& fleet) : clock_(clock), fleet_(fleet) {}

  // Call it before the index hears the inventory. Returns the other address, or an empty one.
  os::Address hear(const protocol::Inventory& inventory);
  void warn(protocol::GetStatus::Reply& status) const;

 private:
  // The process that the newest listing of an id displaced.
  struct Displaced {
    uint64_t boot = 0;
    os::Address address;
    os::Time time;
    unsigned returns = 0;  // How many listings in a row came from the one displaced before.
  };

  const os::Loop& clock_;
  const Fleet& fleet_;
  std::map<RecorderId, Displaced> displaced_;
};

}  // namespace tickrec::gateway
