#include "uplink/splits/stripes.hpp"

#include <algorithm>
#include <set>

#include "format/stripes.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using protocol::HoldOrder;
using protocol::OfferStripe;

// With the three holders, eight recorders then serve a re-run, and its room is the bottleneck.
constexpr size_t kMostStripes = 5;
constexpr size_t kFewestStripes = 3;
constexpr os::Duration kTimeToAnswer = 1s;
// Once the points are packed. The slowest stripe decides when all of them are there.
constexpr os::Duration kTimeForStragglers = 20ms;

// The objects that the points add to their start, in the order in which re-runs need them.
std::vector<Bytes> new_objects(const format::Hold& hold) {
  std::set<BytesView> seen(hold.hints(0).objects().begin(), hold.hints(0).objects().end());
  std::vector<Bytes> objects;
  for (const format::Piece& point : hold.pieces()) {
    if (seen.insert(point.objects(0)).second) objects.push_back(point.objects(0));
  }
  for (const format::Piece& point : hold.pieces()) {
    for (const Bytes& id : point.objects()) {
      if (seen.insert(id).second) objects.push_back(id);
    }
  }
  return objects;
}

HoldOrder order_at(const os::Address& recorder, HoldOrder order) {
  order.candidates.assign(1, {});
  order.candidates.front().set_address(recorder);
  order.hold.clear_pieces();
  return order;
}

}  // namespace

Stripes::Stripes(protocol::ObjectSender& object_sender, std::vector<os::Address> holders,
                 std::string own_machine)
    : object_sender_(object_sender),
      host_(object_sender.host()),
      holders_(std::move(holders)),
      own_machine_(std::move(own_machine)),
      offers_(host_.loop) {}

// A recorder of 0.3.0 answers with an error.
os::Task<bool> Stripes::find_holder() {
  const OfferStripe offer;
  for (const os::Address& holder : holders_) {
    auto reply = co_await os::attempt(protocol::call(host_, holder, offer, kTimeToAnswer));
    if (!reply || !reply->takes()) {
      if (reply || reply.error().cause() != Cause::kUnavailable) ++refusals_;
      continue;
    }
    holder_ = holder;
    ask_neighbours(*reply);
    co_return true;
  }
  co_return false;
}

// On the bulk lane, so that it is open in time.
void Stripes::ask_neighbours(const OfferStripe::Reply& reply) {
  std::vector<os::Address> busy{holder_};
  for (const protocol::RecorderInfo& neighbour : reply.neighbours()) {
    const bool is_busy = neighbour.machine() == own_machine_ ||
                         std::ranges::count(holders_, neighbour.address()) > 0;
    (is_busy ? busy : asked_).push_back(neighbour.address());
  }
  if (asked_.size() < kFewestStripes) asked_.insert(asked_.end(), busy.begin(), busy.end());
  asked_.resize(std::min(asked_.size(), kMostStripes + 1));
  for (const os::Address& to : asked_)
    offers_.add(to, protocol::call(host_, to, OfferStripe(), kTimeToAnswer, os::Lane::kBulk));
}

os::Task<std::vector<os::Address>> Stripes::takers() {
  const os::Time enough = host_.loop.now() + kTimeForStragglers;
  std::set<os::Address> willing;
  while (auto answer = co_await offers_.next(willing.size() < 2 ? os::kNever : enough)) {
    if (answer->outcome && answer->outcome->takes()) willing.insert(answer->key);
  }
  std::vector<os::Address> takers;
  for (const os::Address& address : asked_) {
    if (willing.contains(address) && takers.size() < kMostStripes) takers.push_back(address);
  }
  co_return takers;
}

os::Task<bool> Stripes::hold(HoldOrder order, uint64_t bytes, std::vector<os::Address>& chosen) {
  if (chosen.empty()) {
    std::vector<os::Address> willing = co_await takers();
    if (chosen.empty()) chosen = std::move(willing);  // Another mark may have been quicker.
  }
  const std::vector<os::Address> stripes = chosen;
  if (stripes.empty()) co_return false;
  const std::vector<format::Piece> points(order.hold.pieces().begin(), order.hold.pieces().end());
  const std::vector<Bytes> objects = new_objects(order.hold);

  std::vector<HoldOrder> orders(1, order_at(holder_, order));
  orders.front().hold.mutable_stripes()->Assign(stripes.begin(), stripes.end());
  format::set_striped_points(orders.front().hold, points);
  order.hold.set_purpose(format::Hold::STRIPE);
  order.hold.clear_hints();
  order.urgency = protocol::Urgency::kSplitPoints;
  for (size_t stripe = 0; stripe < stripes.size(); ++stripe) {
    format::Piece part;
    part.set_kind(format::Piece::SHORTCUT);
    *part.mutable_steps() = points.front().steps();
    for (const Bytes& id : objects) {
      if (format::stripe_of(id, stripes.size()) == stripe) part.add_objects(id);
    }
    if (part.objects().empty()) continue;
    part.set_bytes(bytes * part.objects_size() / objects.size());
    *orders.emplace_back(order_at(stripes[stripe], order)).hold.add_pieces() = std::move(part);
  }

  std::vector<Bytes> secrets;
  bool is_held = true;
  {
    os::Group<bool, protocol::HoldResult> holds(host_.loop);
    for (HoldOrder& one : orders) {
      secrets.push_back(protocol::give_fresh_id(one.hold, host_.random));
      holds.add(true, protocol::make_hold(object_sender_, one));
    }
    while (is_held && holds.pending() > 0) {
      auto made = co_await holds.next();
      is_held = made->outcome && made->outcome->held();
    }
  }
  if (is_held) co_return true;
  chosen.clear();
  os::Group<bool, std::vector<os::Address>> withdrawals(host_.loop);
  for (size_t at = 0; at < orders.size(); ++at) {
    withdrawals.add(true, protocol::withdraw_hold(host_, orders[at].hold, secrets[at],
                                                  {orders[at].candidates.front().address()}));
  }
  while (co_await withdrawals.next()) continue;
  co_return false;
}

}  // namespace tickrec::uplink
