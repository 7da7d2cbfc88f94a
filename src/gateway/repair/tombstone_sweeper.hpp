#pragma once

#include <map>
#include <set>

#include "gateway/index/readiness.hpp"
#include "gateway/repair/tombstone_scan.hpp"
#include "os/scope.hpp"

namespace tickrec::gateway {

// Repairs the tombstones that the index has forgotten (rule 12). It reads all of them, slowly,
// whenever a copy may have been lost. It copies those that are short, and tells the index of any
// that ends a hold which is still there.
class TombstoneSweeper {
 public:
  TombstoneSweeper(os::Host& host, Index& index, const Readiness& readiness);

  // Whether some of a draining recorder's old tombstones may still lack their copies elsewhere.
  bool needs(const RecorderId& recorder) const;

 private:
  using Copies = std::map<os::Address, protocol::Append>;

  os::Task<> run();
  uint64_t fleet_digest() const;
  // False if some tombstone is still short.
  os::Task<bool> sweep();
  bool plan_copies(const TombstoneScan::Entry& entry, Copies& copies) const;
  os::Task<bool> send(Copies copies);

  os::Host& host_;
  Index& index_;
  const Readiness& readiness_;
  std::set<RecorderId> emptied_;  // They were draining all through a sweep that left none short.
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
