#pragma once

#include "os/scope.hpp"
#include "protocol/bulk/bulk.pb.h"
#include "protocol/hold_maker.hpp"

namespace tickrec::uplink {

// Spreads one mark's large split points over the neighbours of one of its holders (rule 44). The
// holders are busy serving its shortcut, so they have a stripe only in a small cluster.
class Stripes {
 public:
  // `holders` are the mark's, the preferred first.
  Stripes(protocol::ObjectSender& object_sender, std::vector<os::Address> holders,
          std::string own_machine);

  // Whether a holder will describe the points. If so, its neighbours are now being asked.
  os::Task<bool> find_holder();
  // Whether all answered, and none would. Those that were only slow may do next time.
  bool was_refused() const { return refusals_ == holders_.size(); }
  // `order` is for a hold of purpose SPLITS that has the points, and their start as its hint. Their
  // `bytes` new bytes go to `chosen`, which if it is empty becomes those that have said yes by now.
  // Re-runs learn of the points at once, and fetch them as they arrive. Unless all is held, all is
  // withdrawn, and `chosen` is emptied.
  os::Task<bool> hold(protocol::HoldOrder order, uint64_t bytes, std::vector<os::Address>& chosen);

 private:
  void ask_neighbours(const protocol::OfferStripe::Reply& reply);
  os::Task<std::vector<os::Address>> takers();

  protocol::ObjectSender& object_sender_;
  os::Host& host_;
  const std::vector<os::Address> holders_;
  const std::string own_machine_;
  os::Address holder_;
  size_t refusals_ = 0;
  std::vector<os::Address> asked_;  // The preferred first.
  os::Group<os::Address, protocol::OfferStripe::Reply> offers_;
};

}  // namespace tickrec::uplink
