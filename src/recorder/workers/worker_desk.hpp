#pragma once

#include "protocol/inventory.pb.h"
#include "recorder/directory/directory.hpp"
#include "recorder/reports/reporters.hpp"
#include "recorder/workers/attendance.hpp"
#include "recorder/workers/verifier.hpp"

namespace tickrec::recorder {

// All of a recorder's dealings with workers, and what its reports say of them.
class WorkerDesk {
 public:
  // All of these must outlive it.
  WorkerDesk(os::Host& host, const Store& store, const protocol::RecorderInfo& self,
             const protocol::Gatekeeper& gatekeeper, Directory& directory, Reporters& reporters);

  // The reply lacks the revocations.
  protocol::Attend::Reply answer(const protocol::Attend& request);
  Attendance& attendance() { return attendance_; }

  void tell(const os::Address& gateway, protocol::Inventory& inventory);
  void hear(const os::Address& gateway, const protocol::Inventory::Reply& reply);

 private:
  struct Gateway {
    bool is_older = false;
    bool knows_time = false;
    os::Time answers_until;
  };

  protocol::LocateMark::Reply own_copies(const MarkId& mark) const;
  std::vector<protocol::WorkerLoad> all_workers();

  os::Loop& loop_;
  const Store& store_;
  const protocol::RecorderInfo& self_;
  const protocol::Gatekeeper& gatekeeper_;
  std::map<os::Address, Gateway> gateways_;  // Those that have lately answered.
  Attendance attendance_;
  Verifier verifier_;
};

}  // namespace tickrec::recorder
