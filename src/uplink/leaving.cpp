#include "uplink/leaving.hpp"

#include "base/log.hpp"
#include "protocol/spares.hpp"
#include "protocol/spread.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kPingTime = 1s;
// For the new stream to catch up, at 2 MB/s. After that the old one counts again.
constexpr os::Duration kMoveTime = 10s;
constexpr os::Duration kMoveTimePerByte = 500ns;

// Those in a zone that the other copies lack, if there are any.
std::vector<RecorderInfo> fit_to_replace(Streams& streams, const RecorderInfo& left,
                                         std::vector<RecorderInfo> spares) {
  protocol::Spread staying;
  for (const os::Address& address : streams.current()) {
    if (address != left.address()) staying.add(streams.find(address)->recorder());
  }
  std::erase_if(spares, [&](const RecorderInfo& spare) {
    return streams.find(spare.address()) != nullptr || staying.has_machine(spare);
  });
  const auto adds_no_zone = [&](const RecorderInfo& spare) { return staying.has_zone(spare); };
  const bool is_second_zone = staying.zones() < 2 && !staying.has_zone(left);
  if (is_second_zone || !std::ranges::all_of(spares, adds_no_zone))
    std::erase_if(spares, adds_no_zone);
  return spares;
}

}  // namespace

os::Task<bool> Leaving::leave(RecorderInfo left, std::vector<RecorderInfo> spares, const char* why,
                              uint32_t most_streams) const {
  const Entry* base = history.latest(format::Piece::BASE);
  if (base == nullptr || !streams.may_move()) co_return false;
  auto finding =
      protocol::find_cheapest_spare(session.host, fit_to_replace(streams, left, std::move(spares)),
                                    base->piece, kPingTime, most_streams);
  const std::optional<protocol::Spare> spare = co_await finding;
  Stream* stream = streams.find(left.address());
  if (!spare || stream == nullptr || !streams.may_move()) co_return false;
  log::info(why, "recorder", left.address(), "sync_ms", stream->disk().sync_ms(), "for",
            spare->recorder.address());
  pool.prefer(spare->recorder);
  pool.shun(left.address());
  streams.leave_until(*stream, session.now() + kMoveTime +
                                   kMoveTimePerByte * static_cast<int64_t>(spare->lacking_bytes));
  co_return true;
}

}  // namespace tickrec::uplink
