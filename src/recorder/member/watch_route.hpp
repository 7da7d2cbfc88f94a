#pragma once

#include "recorder/member/watch_relay.hpp"

namespace tickrec::recorder {

// The way of a recorder's watch to its keeper.
//
// The ring is cut into a fixed number of arcs. The last recorder of each relays for the rest, so
// one that is alone in its arc, as most are in a small fleet, calls its keeper itself.
class WatchRoute {
 public:
  // The other recorders that are known, the next on the ring first.
  using Followers = std::function<std::vector<os::Address>()>;

  // In a larger fleet, the keepers could not answer all who go round their relays, or a call for
  // each watch that a relay is given (rule 37).
  static constexpr size_t kLargestUnpaced = 2000;

  // `self` and `client` must outlive it.
  WatchRoute(os::Host& host, const protocol::RecorderInfo& self, const ledger::Client& client,
             uint64_t arcs, Followers followers, std::function<size_t()> fleet_size);

  // Those of one arc must choose their keeper alike.
  uint64_t arc() const { return arc_of(self_.address()); }
  // It has no reply if a relay failed, or names another keeper. The watch then goes on that way.
  os::Task<ledger::RelayWatch::Reply> call(os::Address keeper, ledger::Watch watch,
                                           os::Duration timeout);
  // For another recorder.
  os::Task<ledger::RelayWatch::Reply> answer(ledger::RelayWatch request, os::Time gives_up);

 private:
  uint64_t place_of(const os::Address& address) const;
  uint64_t arc_of(const os::Address& address) const;
  std::optional<os::Address> choose_relay();

  os::Host& host_;
  const protocol::RecorderInfo& self_;
  const uint64_t arcs_;
  Followers followers_;
  std::function<size_t()> fleet_size_;
  WatchRelay relay_;
  os::Time relays_until_ = os::Time::min();  // Another has lately come this way.
  os::Time direct_until_ = os::Time::min();
  std::map<os::Address, os::Time> shunned_;  // Until when.
};

}  // namespace tickrec::recorder
