#pragma once

#include <set>
#include <string>

#include "load/queries.hpp"

namespace tickrec::load {

constexpr double kRepairPromiseS = 60;
// A repair that is not done by then counts as infinitely slow.
constexpr double kRepairPatienceS = kRepairPromiseS + 10;

// Times how long marks take to have all their copies again. It counts the holders that the product
// lists, less the machines that the driver knows to be gone, so a gateway that has not noticed a
// loss does not make the repair look done.
class Repairs {
 public:
  explicit Repairs(Run& run) : run_(run), scope_(run.loop()) {}

  void note_destroyed(const std::string& machine) { destroyed_.insert(machine); }
  void time_from(double lost_s) { scope_.spawn(time(lost_s)); }
  os::Task<> finish() { return scope_.join(); }

 private:
  os::Task<> time(double lost_s);
  std::set<std::string> short_of_copies(const Holders& marks) const;

  Run& run_;
  std::set<std::string> destroyed_;
  os::Scope scope_;
};

}  // namespace tickrec::load
