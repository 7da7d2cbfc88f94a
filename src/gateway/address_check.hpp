#pragma once

#include <map>

#include "gateway/index/fleet.hpp"
#include "os/host.hpp"
#include "os/scope.hpp"
#include "protocol/gateway.pb.h"

namespace tickrec::gateway {

// A recorder is up if its reports arrive, but of use only if it can be called. This calls each in
// turn, at the address that it gives.
class AddressCheck {
 public:
  AddressCheck(os::Host& host, const Fleet& fleet);

  void warn(protocol::GetStatus::Reply& status) const;

 private:
  os::Task<> run();
  os::Task<> check(RecorderId id, os::Address address);

  os::Host& host_;
  const Fleet& fleet_;
  std::map<RecorderId, unsigned> failures_;  // In a row, while it was up.
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
