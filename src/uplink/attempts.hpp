#pragma once

#include <functional>
#include <optional>
#include <set>

#include "protocol/hold_maker.hpp"
#include "uplink/holds/range_offers.hpp"
#include "uplink/spooled.pb.h"
#include "uplink/streams.hpp"

namespace tickrec::uplink {

// A mark's record in the spool, and the attempts to make its holds (rule 11). An attempt is saved
// before any recorder hears of it, and so is its withdrawal. One that a crash interrupts is
// undecided, so the next uplink simply goes on with it.
class Attempts {
 public:
  static constexpr std::string_view kSpoolPrefix = "mark/";

  // Gives a hold's steps and pieces, from those that are not gone, or nothing if none can be made.
  using Draft = std::function<std::optional<format::Hold>()>;

  Attempts(LiveSession& session, History& history, RecorderPool& pool, Streams& streams,
           protocol::ObjectSender& object_sender, RangeOffers& ranges, SpooledMark& record);

  // Goes on until the hold is held or refused, however long the recorders are out of reach. Gives
  // nothing if `draft` does. A hold that is held is still the record's attempt: the caller clears
  // that and saves what follows from it in one write.
  os::Task<std::optional<protocol::HoldResult>> settle(format::Hold::Purpose purpose, Draft draft);
  os::Task<> send_withdrawals();

  // Whether a recorder asked for one of the piece's objects, and nobody had it.
  bool is_gone(const format::Piece& piece) const;
  bool anything_gone() const { return !gone_.empty(); }
  void forget_what_was_gone() { gone_.clear(); }

  // Of the bytes that the window's recorders lacked, from 0 to 1.
  double part_sent() const { return part_sent_; }

  void save() const;
  void erase() const;

 private:
  bool start(format::Hold::Purpose purpose, std::optional<format::Hold> hold);
  protocol::HoldOrder order();
  os::Task<> renew(protocol::HoldOrder& stale);
  void withdraw(const std::set<os::Address>& asked);

  LiveSession& session_;
  History& history_;
  RecorderPool& pool_;
  Streams& streams_;
  protocol::ObjectSender& object_sender_;
  RangeOffers& ranges_;
  SpooledMark& record_;
  std::set<ObjectId> gone_;
  double part_sent_ = 0;
};

}  // namespace tickrec::uplink
