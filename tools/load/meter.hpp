#pragma once

#include <deque>

#include "load/machine_use.hpp"
#include "load/queries.hpp"
#include "load/servers.hpp"

namespace tickrec::load {

// Counts what the recorders and the network cost while the load runs. Totals are the kernel's. The
// recorders' own counters only divide the bytes written into kinds.
class Meter {
 public:
  Meter(Run& run, Servers& servers);

  // Takes the readings from which the load is counted.
  os::Task<> zero();
  // From time 0 to the end of the load.
  os::Task<> run();

  // Recorders that are up, by the bytes that they received lately, most first. Only the observer
  // knows.
  std::vector<Machine> busiest() const;
  // Counts a breach if a press was refused for a full share while there was room.
  os::Task<> check_share_full(std::string refusal);

 private:
  struct Reading {
    os::Time taken;
    ClusterStatus status;
  };

  void count_kernel_totals();
  void watch_machine();
  std::string kind_of_machine() const;
  os::Task<> time_own_lag();
  os::Task<> count_recorders_totals();
  os::Task<> take_reading();

  Run& run_;
  Servers& servers_;
  std::string ip_;
  MachineUse machine_use_;
  std::map<std::string, double> last_totals_;
  std::map<std::string, ClusterStatus::Counters> last_counters_;
  std::deque<Reading> readings_;  // The last few seconds'.
  bool reading_ = false;
  os::Signal read_;
};

}  // namespace tickrec::load
