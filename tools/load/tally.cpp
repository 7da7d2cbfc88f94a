#include "load/tally.hpp"

#include <algorithm>
#include <cmath>

#include "base/log.hpp"

namespace tickrec::load {
namespace {

constexpr size_t kNotesOfOneName = 3;
constexpr size_t kMostNotes = 60;
constexpr size_t kNoteBytes = 400;

}  // namespace

void Spread::add(double value) {
  const auto hundredths =
      static_cast<int64_t>(std::ceil(std::clamp(value, 0.0, kInfinitelySlow) * 100));
  int64_t unit = 1;
  while (hundredths > unit * 1000) unit *= 10;
  ++counts_[(hundredths + unit - 1) / unit * unit];
}

void Spread::merge(const Spread& other) {
  for (const auto& [value, count] : other.counts_) counts_[value] += count;
}

uint64_t Spread::count() const {
  uint64_t total = 0;
  for (const auto& [value, count] : counts_) total += count;
  return total;
}

double Spread::quantile(double fraction) const {
  double wanted = std::ceil(fraction * static_cast<double>(count()) - 1e-9);
  for (const auto& [value, count] : counts_) {
    wanted -= static_cast<double>(count);
    if (wanted <= 0) return static_cast<double>(value) / 100;
  }
  return 0;
}

Json Spread::summary() const {
  return {{"count", count()},      {"p50", quantile(0.5)},    {"p90", quantile(0.9)},
          {"p99", quantile(0.99)}, {"p999", quantile(0.999)}, {"max", quantile(1)}};
}

void Tally::merge(const Tally& other) {
  for (const auto& [name, amount] : other.sums) add(name, amount);
  for (const auto& [name, value] : other.peaks) peak(name, value);
  for (const auto& [name, spread] : other.spreads) spreads[name].merge(spread);
}

double Tally::sum(const std::string& name) const {
  const auto found = sums.find(name);
  return found == sums.end() ? 0 : found->second;
}

void Findings::fault(Tally& tally, const std::string& name, const std::string& what) {
  tally.add(name);
  if (tally.sum(name) > kNotesOfOneName || notes.size() >= kMostNotes) return;
  log::warning(name, "what", what);
  notes.push_back(name + ": " + what.substr(0, kNoteBytes));
}

void Findings::merge(const Findings& other) {
  cluster.merge(other.cluster);
  groups.resize(std::max(groups.size(), other.groups.size()));
  for (size_t i = 0; i < other.groups.size(); ++i) groups[i].merge(other.groups[i]);
  for (const std::string& note : other.notes) {
    if (notes.size() < kMostNotes) notes.push_back(note);
  }
  presses.insert(presses.end(), other.presses.begin(), other.presses.end());
  for (const auto& [key, use] : other.machines) machines[key].merge(use);
  listings.insert(other.listings.begin(), other.listings.end());
}

Tally Findings::total() const {
  Tally all = cluster;
  for (const Tally& group : groups) all.merge(group);
  return all;
}

}  // namespace tickrec::load
