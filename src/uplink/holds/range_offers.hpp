#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "format/hold_ranges.hpp"
#include "protocol/hold_maker.hpp"

namespace tickrec::uplink {

// Offers a room's holds by their ranges, with each list once to each recorder (rule 45). It is only
// a short way to say a hold: a recorder stores the same if it is given every piece.
class RangeOffers {
 public:
  RangeOffers(os::Host& host, Bytes session_key)
      : host_(host), session_key_(std::move(session_key)) {}

  // Null if the hold has no ranges. This must outlive the result.
  protocol::ShortOffer offer_of(const format::Hold& hold);

 private:
  struct Recorder {
    std::set<ObjectId> lists;  // That it probably has.
    bool takes_ranges = true;
  };

  os::Task<std::optional<protocol::Keep::Reply>> offer(
      std::shared_ptr<const format::RangedHold> ranged, os::Address to, protocol::Keep request);

  os::Host& host_;
  Bytes session_key_;
  std::map<os::Address, Recorder> recorders_;
};

}  // namespace tickrec::uplink
