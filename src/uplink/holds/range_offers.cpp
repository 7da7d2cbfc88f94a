#include "uplink/holds/range_offers.hpp"

#include "base/limits.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::uplink {
namespace {

using protocol::Keep;

constexpr os::Duration kTimeout = std::chrono::seconds(4);
constexpr os::Duration kTimeoutPerByte = std::chrono::microseconds(10);  // 100 kB/s.
// Larger objects belong on the bulk connection.
constexpr size_t kMostAttachedBytes = 64 * limits::kKiB;
// Those of a few hours of presses. To forget them costs one larger offer.
constexpr size_t kMostKnownLists = 1024;

}  // namespace

protocol::ShortOffer RangeOffers::offer_of(const format::Hold& hold) {
  auto ranged = std::make_shared<const format::RangedHold>(format::with_ranges(hold));
  if (ranged->lists.empty()) return nullptr;
  return std::bind_front(&RangeOffers::offer, this, std::move(ranged));
}

os::Task<std::optional<Keep::Reply>> RangeOffers::offer(
    std::shared_ptr<const format::RangedHold> ranged, os::Address to, Keep request) {
  Recorder& recorder = recorders_[to];
  if (!recorder.takes_ranges || request.ByteSizeLong() > kMostAttachedBytes) co_return std::nullopt;
  if (recorder.lists.size() > kMostKnownLists) recorder.lists.clear();
  *request.mutable_hold() = ranged->hold;
  request.set_session_key(session_key_);
  for (const format::Object& list : ranged->lists) {
    if (!recorder.lists.contains(list.id())) request.add_lists(list.content());
  }
  const os::Duration timeout =
      kTimeout + kTimeoutPerByte * static_cast<int64_t>(request.ByteSizeLong());
  os::Outcome<Keep::Reply> reply =
      co_await os::attempt(protocol::call(host_, to, request, timeout));
  // Release 0.3.0 knows no such pieces. Any other objection will be raised again.
  if (!reply && reply.error().cause() == Cause::kInvalid) {
    recorder.takes_ranges = false;
    co_return std::nullopt;
  }
  if (reply->lacks_lists()) recorder.lists.clear();
  if (reply->answer() == Keep::Reply::MISSING) co_return std::nullopt;
  if (reply->answer() == Keep::Reply::HELD) {
    for (const format::Object& list : ranged->lists) recorder.lists.insert(list.id());
  }
  co_return std::move(*reply);
}

}  // namespace tickrec::uplink
