#pragma once

#include <map>

#include "gateway/workers.hpp"

namespace tickrec::gateway {

// A recorder or a worker is up if its reports arrive, but of use only if it can be called. No
// gateway tries that: each recorder calls the next on the ring anyway, and reports if it cannot,
// or if only small packets get there.
class AddressCheck {
 public:
  AddressCheck(const os::Loop& clock, const Fleet& fleet, const Workers& workers)
      : clock_(clock), fleet_(fleet), workers_(workers) {}

  void hear(const Recorder& from, const protocol::Inventory& inventory);
  void warn(protocol::GetStatus::Reply& status) const;

 private:
  struct Complaint {
    os::Time first;
    os::Time last;
  };

  void warn_of_lossy_links(protocol::GetStatus::Reply& status) const;

  const os::Loop& clock_;
  const Fleet& fleet_;
  const Workers& workers_;
  // By who makes them, and then by the address that it cannot reach.
  std::map<RecorderId, std::map<os::Address, Complaint>> complaints_;
  std::map<RecorderId, os::Address> lossy_links_;  // From each, to where.
};

}  // namespace tickrec::gateway
