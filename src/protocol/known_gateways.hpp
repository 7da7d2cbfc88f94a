#pragma once

#include <map>
#include <vector>

#include "base/limits.hpp"
#include "os/network.hpp"

namespace tickrec::protocol {

// The gateways that a server keeps in touch with: those that it was configured with, for good, and
// those that gateways name, for as long as they do. While none answers, none is forgotten.
class KnownGateways {
 public:
  // Longer than a reboot, so that a gateway which comes back finds its callers still there.
  static constexpr os::Duration kMemory = std::chrono::minutes(10);

  struct Change {
    std::vector<os::Address> added;
    std::vector<os::Address> gone;
  };

  // False if it is known already, or there are too many.
  bool configure(const os::Address& gateway) { return keep(gateway, os::kNever); }
  // The same, for one that gives its own address. It is kept as if another had named it.
  bool introduce(const os::Address& gateway, os::Time now) { return keep(gateway, now + kMemory); }

  // `from` has answered, and named these gateways as up.
  template <typename Addresses>
  Change hear(const os::Address& from, const Addresses& named, os::Time now) {
    Change change;
    if (kept_until_.contains(from)) keep(from, now + kMemory);
    for (const os::Address& gateway : named) {
      if (keep(gateway, now + kMemory)) change.added.push_back(gateway);
    }
    for (const auto& [gateway, until] : kept_until_) {
      if (until <= now) change.gone.push_back(gateway);
    }
    for (const os::Address& gateway : change.gone) kept_until_.erase(gateway);
    return change;
  }

 private:
  bool keep(const os::Address& gateway, os::Time until) {
    if (!kept_until_.contains(gateway) && kept_until_.size() >= limits::kGateways) return false;
    const auto [entry, added] = kept_until_.try_emplace(gateway, until);
    entry->second = std::max(entry->second, until);
    return added;
  }

  std::map<os::Address, os::Time> kept_until_;
};

}  // namespace tickrec::protocol
