#pragma once

#include <vector>

#include "ledger/agreement.pb.h"
#include "os/host.hpp"
#include "protocol/inventory.pb.h"

// Rule 30: once a cluster is in use, a server at a new address may be a drill's. It waits for an
// operator's word.
namespace tickrec::ledger {

// Whether a recorder, by its own Usage or load, is no member of the cluster that has these keepers.
// It may not have heard so yet.
template <typename Report>
bool is_stranger(const Keepers& keepers, const Report& report) {
  return keepers.in_use() && report.has_admitted_to() &&
         report.admitted_to() != keepers.lineage().origin();
}

// How long after the first mark the set-up of so many recorders goes on. It is for those that were
// started before that mark, and have yet to report or join. A large fleet does so at a pace.
os::Duration last_call_of_set_up(size_t recorders);

std::string why_not_admitted(const os::Address& address);
// Makes it say that the recorder's copies do not count, and why.
void note_awaited_admission(protocol::Usage& usage, const os::Address& address);

struct AdmissionResult {
  os::Address address;
  bool was_waiting = false;
  std::optional<Error> failure;
};
// Admits the recorders and gateways at these addresses, and waits until `deadline` for any that is
// starting. A recorder needs no gateway and no quorum for that. Safe to repeat.
os::Task<std::vector<AdmissionResult>> admit_servers(os::Host& host,
                                                     std::vector<os::Address> addresses,
                                                     os::Time deadline);

}  // namespace tickrec::ledger
