#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "format/records.hpp"
#include "protocol/gateway.pb.h"
#include "protocol/hold_secret.hpp"
#include "protocol/known_zones.hpp"
#include "protocol/object_sender.hpp"
#include "protocol/rpc.hpp"

// The one way to put a hold on enough recorders to acknowledge it (rules 8 and 11).
namespace tickrec::protocol {

// Names more recorders to try, best first, given those that are already known. None ends the
// search. It throws kDenied if the gateways turn the token away.
using MoreRecorders = std::function<os::Task<Place::Reply>(std::vector<RecorderInfo>)>;
Place place_request(const format::SessionInfo& session, const std::vector<RecorderInfo>& known);
// Asks the gateways, which must outlive the result.
MoreRecorders placed_by(Gateways& gateways, const format::SessionInfo& session);

// Makes a Keep, which has all but its hold, in fewer bytes. Nothing means that the recorder has to
// be given the whole hold.
using ShortOffer = std::function<os::Task<std::optional<Keep::Reply>>(os::Address, Keep)>;

struct HoldOrder {
  format::Hold hold;  // With an id from give_fresh_id().
  unsigned copies = 3;
  // Best first: those that already have the objects. An address alone will do.
  std::vector<RecorderInfo> candidates;
  MoreRecorders more;  // Optional. Used when the candidates run out.
  // All the cluster's zones, if that is known. If not, one named zone is taken to imply a second.
  KnownZones zones;
  std::vector<Bytes> attached;  // Objects that no recorder has yet; they save a round trip.
  bool borrow = false;          // The session's other recorders probably have the objects.
  bool has_gateways = true;     // Only they move marks to make room.
  uint32_t up_to_percent = 0;   // As in Keep.
  Bytes saved_window;           // As in Keep.
  ShortOffer short_offer;       // Optional. Tried first with each recorder.
  // Only an awaited hold replaces a recorder for being slower than the others.
  Urgency urgency = Urgency::kAwaited;
  os::Duration timeout = std::chrono::seconds(60);  // Of one round. Its answers count no longer.
  // The least that the detector gives a recorder to show that it is alive. Its replacement may need
  // a whole base, so one that is merely slow gets six times as long.
  os::Duration patience = std::chrono::milliseconds(75);
  // Optional. A last copy that takes this long is also asked of one more recorder, if the budget
  // allows. That is no trouble.
  std::optional<os::Duration> hedge_after;
  // That one would have no more to do than the others had, so it is asked without waiting until the
  // last is an outlier, and for each that is late once any has finished.
  bool hedges_early = false;
  // Optional. With it the answer is never kUnreachable. It ends when another round is worth trying,
  // and may give the order other candidates and zones.
  std::function<os::Task<>(HoldOrder&)> renew;
  // Optional. Told at once of each recorder that fails or falls silent.
  std::function<void(const os::Address&)> on_trouble;
  OnProgress on_progress;  // Optional. Of all the copies together.
};

struct HoldResult {
  enum class Answer : uint8_t {
    kHeld,         // Synced on `copies` machines, across zones: it may be acknowledged.
    kShareFull,    // Too few recorders have room.
    kObjectsGone,  // See `gone`. A smaller hold may still work.
    kEnded,        // The mark was released, or this hold withdrawn.
    kDenied,       // The token is expired, revoked or not this cluster's.
    kUnreachable,  // Too few recorders answered. The same order may be tried again.
  };
  Answer answer = Answer::kUnreachable;
  std::string problem;  // For a user: what went wrong and what to do. Empty if held.
  std::vector<RecorderInfo> holders;
  std::vector<os::Duration> held_after;  // For each of those, from the start of the last round.
  std::vector<os::Address> asked;        // Any of these may have the hold.
  std::set<ObjectId> gone;
  bool build_has_diverged = false;
  // Of a new mark that is held: someone has released it meanwhile. That can still be undone.
  bool is_released = false;
  double share_used = 0;  // Of the fullest holder, from 0 to 1.
  // Of kShareFull: the shares would not be called full, but are past `up_to_percent`.
  bool only_past_limit = false;
  // Of kShareFull: the shares would not be called full, but their room is on too few machines.
  bool only_uneven = false;
  bool over_quota = false;  // Of kShareFull: the room that is left is for other teams (rule 52).

  bool held() const { return answer == Answer::kHeld; }
  // Throws `problem` unless held: as kUnavailable if unreachable, as kDenied if denied, and
  // otherwise as kRefused.
  void require_held() const;
};

// Asks `copies` recorders at once, and brings in another for each that is full, fails or falls
// silent. If a window's room is only on too few machines, it waits a moment for marks to move. It
// never withdraws anything. All that a hold repeats is decided in one loop: the detector says who
// is slow or silent, and the budget pays for hedges and retries (rules 39 and 40).
os::Task<HoldResult> make_hold(ObjectSender& object_sender, HoldOrder order);

// Ends a hold that was never acknowledged and never will be. Returns the recorders that did not
// confirm. If any did, the gateways pass the tombstone on to the rest.
os::Task<std::vector<os::Address>> withdraw_hold(os::Host& host, const format::Hold& hold,
                                                 const Bytes& secret,
                                                 std::vector<os::Address> asked);

// One whole attempt: gives the hold a fresh id, makes it, and withdraws it unless it is held. If it
// is, its holders become the order's candidates, for the holds that build on it. An uplink, which
// must remember an attempt through its own crash, takes these steps itself.
os::Task<HoldResult> hold_or_withdraw(ObjectSender& object_sender, HoldOrder& order);

}  // namespace tickrec::protocol
