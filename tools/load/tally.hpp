#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "load/listings.hpp"

namespace tickrec::load {

using Json = nlohmann::json;

// What a refused, shortened or unanswered press counts as.
constexpr double kInfinitelySlow = 1e9;

// A distribution that is small to store and exact to merge. Values are rounded up to three
// significant digits (two below 1), so a quantile is never better than the truth.
class Spread {
 public:
  void add(double value);
  void merge(const Spread& other);

  uint64_t count() const;
  // The least value that `fraction` of all are at or below; 0 if there are none.
  double quantile(double fraction) const;
  Json summary() const;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Spread, counts_)

 private:
  std::map<int64_t, uint64_t> counts_;  // By value, in hundredths.
};

// Named figures. The tallies of room groups and of machines add up to that of the run.
struct Tally {
  std::map<std::string, double> sums;
  std::map<std::string, double> peaks;
  std::map<std::string, Spread> spreads;

  void add(const std::string& name, double amount = 1) { sums[name] += amount; }
  void peak(const std::string& name, double value) { peaks[name] = std::max(peaks[name], value); }
  void sample(const std::string& name, double value) { spreads[name].add(value); }
  void merge(const Tally& other);

  double sum(const std::string& name) const;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Tally, sums, peaks, spreads)
};

constexpr size_t kNoGroup = SIZE_MAX;

// All that one driver has found out.
struct Findings {
  Tally cluster;
  std::vector<Tally> groups;
  std::vector<std::string> notes;  // The first few failures, in words.
  std::vector<PressTrace> presses;
  std::map<std::string, Tally> machines;     // MachineUse's, by period and kind of machine.
  std::map<std::string, Listings> listings;  // By gateway. Only the observer has them.

  // The cluster's, for what belongs to no group.
  Tally& of(size_t group) { return group < groups.size() ? groups[group] : cluster; }
  // Counts a failure under `name`, and keeps `what` if there is room.
  void fault(Tally& tally, const std::string& name, const std::string& what);
  void merge(const Findings& other);
  Tally total() const;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Findings, cluster, groups, notes, presses, machines, listings)
};

}  // namespace tickrec::load
