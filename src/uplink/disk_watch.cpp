#include "uplink/disk_watch.hpp"

#include "base/log.hpp"
#include "protocol/disk_speed.hpp"
#include "protocol/spares.hpp"
#include "protocol/spread.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kOutlierFactor = 4;
// While a recorder finds out whether its disk only had a hiccup.
constexpr os::Duration kFirstLook = 400ms;
constexpr os::Duration kLongestLook = 10s;
constexpr os::Duration kPingTime = 1s;
// For the new stream to catch up, at 2 MB/s. After that the old one counts again.
constexpr os::Duration kMoveTime = 10s;
constexpr os::Duration kMoveTimePerByte = 500ns;
constexpr os::Duration kRestIfNoSpare = 30s;
// All its rooms leave together, and each sends a base. For a disk that is only a little slow, that
// is dearer than a few presses' wait.
constexpr std::chrono::milliseconds kVerySlowSync = 250ms;
constexpr std::chrono::milliseconds kLastingSlowness = 20s;

bool is_worth_leaving(const protocol::DiskSpeed& disk) {
  return disk.slow_for_ms() > 0 && (disk.sync_ms() >= kVerySlowSync.count() ||
                                    disk.slow_for_ms() >= kLastingSlowness.count());
}

}  // namespace

DiskWatch::DiskWatch(LiveSession& session, History& history, RecorderPool& pool, Streams& streams)
    : session_(session), history_(history), pool_(pool), streams_(streams), task_(session.loop()) {
  task_.spawn(run());
}

os::Task<> DiskWatch::run() {
  for (os::Duration look_interval = kFirstLook;;) {
    while (outlier() == nullptr) {
      co_await streams_.changed().wait();
      look_interval = kFirstLook;
    }
    co_await ask_for_speeds();
    const Stream* slow = outlier();
    os::Duration rest = std::exchange(look_interval, std::min(2 * look_interval, kLongestLook));
    if (slow != nullptr && is_worth_leaving(slow->disk())) {
      const bool has_left = co_await leave(slow->recorder());
      if (!has_left) rest = kRestIfNoSpare;
    }
    co_await os::sleep(session_.loop(), session_.host.budget.paced(rest));
  }
}

Stream* DiskWatch::outlier() const {
  if (!streams_.established() || session_.ended) return nullptr;
  Stream* slowest = nullptr;
  uint32_t least_ms = UINT32_MAX;
  for (const os::Address& address : streams_.current()) {
    Stream* stream = streams_.find(address);
    least_ms = std::min(least_ms, stream->disk().sync_ms());
    if (slowest == nullptr || stream->disk().sync_ms() > slowest->disk().sync_ms())
      slowest = stream;
  }
  const uint32_t most_ms = slowest != nullptr ? slowest->disk().sync_ms() : 0;
  const bool stands_out =
      most_ms >= protocol::kSlowSync.count() && most_ms / kOutlierFactor >= least_ms;
  return stands_out && streams_.flowing() ? slowest : nullptr;
}

// A hiccup of storage that they share may not have reached the others' last replies.
os::Task<> DiskWatch::ask_for_speeds() {
  os::Group<os::Address, protocol::Ping::Reply> pings(session_.loop());
  for (const os::Address& address : streams_.current())
    pings.add(address, protocol::call(session_.host, address, protocol::Ping(), kPingTime));
  while (auto pong = co_await pings.next()) {
    if (Stream* stream = streams_.find(pong->key))
      stream->note_disk(pong->outcome ? pong->outcome->disk() : protocol::DiskSpeed());
  }
}

// Those in a zone that the other copies lack, if there are any.
std::vector<RecorderInfo> DiskWatch::spares_for(const RecorderInfo& slow) const {
  protocol::Spread staying;
  for (const os::Address& address : streams_.current()) {
    if (address != slow.address()) staying.add(streams_.find(address)->recorder());
  }
  std::vector<RecorderInfo> spares = pool_.healthy();
  std::erase_if(spares, [&](const RecorderInfo& spare) {
    return streams_.find(spare.address()) != nullptr || staying.has_machine(spare);
  });
  const auto adds_no_zone = [&](const RecorderInfo& spare) { return staying.has_zone(spare); };
  const bool is_second_zone = staying.zones() < 2 && !staying.has_zone(slow);
  if (is_second_zone || !std::ranges::all_of(spares, adds_no_zone))
    std::erase_if(spares, adds_no_zone);
  return spares;
}

os::Task<bool> DiskWatch::leave(RecorderInfo slow) {
  const Entry* base = history_.latest(format::Piece::BASE);
  if (base == nullptr || !streams_.may_move()) co_return false;
  auto finding =
      protocol::find_cheapest_spare(session_.host, spares_for(slow), base->piece, kPingTime);
  const std::optional<protocol::Spare> spare = co_await finding;
  Stream* stream = streams_.find(slow.address());
  if (!spare || stream == nullptr) co_return false;
  log::info("leaving a slow disk", "recorder", slow.address(), "sync_ms", stream->disk().sync_ms(),
            "for", spare->recorder.address());
  pool_.prefer(spare->recorder);
  pool_.note_slow_disk(slow.address());
  streams_.leave_until(*stream, session_.now() + kMoveTime +
                                    kMoveTimePerByte * static_cast<int64_t>(spare->lacking_bytes));
  co_return true;
}

}  // namespace tickrec::uplink
