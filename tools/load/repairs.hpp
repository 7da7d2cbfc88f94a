#pragma once

#include <set>
#include <string>

#include "load/judge.hpp"
#include "load/repair_watch.hpp"

namespace tickrec::load {

constexpr double kRepairPromiseS = 60;
// A repair that is not done by then counts as infinitely slow.
constexpr double kRepairPatienceS = kRepairPromiseS + 10;

// Times how long marks take to have all their copies again. It counts the holders that the product
// lists, less the machines that the driver knows to be gone, so a gateway that has not noticed a
// loss does not make the repair look done.
class Repairs {
 public:
  Repairs(Run& run, Peers& peers, Judge& judge);

  // Before the layout has moved its rooms.
  void note_destroyed(Machine machine);
  void time_from(double lost_s) { scope_.spawn(time(lost_s)); }
  os::Task<> finish() { return scope_.join(); }

 private:
  os::Task<> time(double lost_s);
  os::Task<RepairWatch> watch(double until_s);
  // Those of `marks` whose presses were destroyed with their rooms, and are in no judge's ledger.
  os::Task<std::set<std::string>> never_saved(std::set<std::string> marks);
  os::Task<Json> name_acknowledged(Json marks);

  Run& run_;
  Peers& peers_;
  Judge& judge_;
  std::set<std::string> destroyed_;
  std::set<std::string> destroyed_rooms_;
  os::Scope scope_;
};

}  // namespace tickrec::load
