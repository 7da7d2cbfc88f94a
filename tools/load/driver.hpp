#pragma once

#include "load/events.hpp"
#include "load/evictions.hpp"
#include "load/report.hpp"

namespace tickrec::load {

// One run of a workload from start to finish: set-up, load, audit.
class Driver {
 public:
  // `token` is what the other machines' drivers show.
  Driver(Run& run, std::string token);

  // Returns its own findings, and those that it keeps for machines that events hit.
  os::Task<std::vector<Part>> run();

 private:
  os::Task<> set_up();
  os::Task<> load();
  os::Task<> audit();
  os::Task<> audit_all(os::Time lists_until);

  bool rejoins() const;
  // On separate machines: when the audit starts, and when the servers stop at the latest.
  double audit_starts_s(double turn) const;  // From 0 for the first driver to 1 for the last.
  double closes_s() const;
  Part own_part(bool complete) const;
  os::Task<> mirror(bool complete);
  os::Task<> keep_mirroring();
  os::Task<Json> take_part(Json entry);
  os::Task<> wait_for_other_audits();
  os::Task<Json> take_audited(Json machine);
  void check_owner_came();

  Run& run_;
  Peers peers_;
  Servers servers_;
  Evictions evictions_;
  Judge judge_;
  Meter meter_;
  Rooms rooms_;
  Presses presses_;
  Faults faults_;
  Events events_;
  std::vector<Part> kept_parts_;
  std::set<Machine> audited_;  // The observer hears of each.
  os::Signal all_audited_;
  os::Scope scope_;
};

}  // namespace tickrec::load
