#pragma once

#include "base/step_set.hpp"
#include "load/peers.hpp"
#include "load/servers.hpp"

// Eviction leaves steps missing between an old mark and the newer history. This tells those from
// steps that were lost.
namespace tickrec::load {

// The steps of a session that one recorder's log says it could restore, and then evicted.
StepSet evicted_in(std::string_view log, std::string_view session_hex);

// How many recorders must have evicted a step, for eviction to be why it is gone: all that were
// sent it, less those whose disks the workload harms, and at least one.
uint64_t evictions_needed(const Workload& workload);

class Evictions {
 public:
  Evictions(Run& run, Peers& peers, Servers& servers);

  // The steps that enough recorders have evicted. It asks every recorder's driver.
  os::Task<StepSet> of(std::string session);

 private:
  os::Task<> ask(Machine machine, std::string session_hex, StepSet& evicted);
  os::Task<Json> answer(Json entry);

  Run& run_;
  Peers& peers_;
  Servers& servers_;
};

}  // namespace tickrec::load
