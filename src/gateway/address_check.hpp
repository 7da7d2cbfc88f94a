#pragma once

#include <map>

#include "gateway/workers.hpp"
#include "os/host.hpp"
#include "os/scope.hpp"

namespace tickrec::gateway {

// A recorder or a worker is up if its reports arrive, but of use only if it can be called. This
// calls each in turn, at the address that it gives.
class AddressCheck {
 public:
  AddressCheck(os::Host& host, const Fleet& fleet, const Workers& workers);

  void warn(protocol::GetStatus::Reply& status) const;

 private:
  os::Task<> keep_checking_recorders();
  os::Task<> keep_checking_workers();
  os::Task<> check_recorder(RecorderId id, os::Address address);
  os::Task<> check_worker(os::Address address);

  os::Host& host_;
  const Fleet& fleet_;
  const Workers& workers_;
  // In a row, while it was up.
  std::map<RecorderId, unsigned> recorder_failures_;
  std::map<os::Address, unsigned> worker_failures_;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
