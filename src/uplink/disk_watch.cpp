#include "uplink/disk_watch.hpp"

#include "protocol/disk_speed.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kOutlierFactor = 4;
// While a recorder finds out whether its disk only had a hiccup.
constexpr os::Duration kFirstLook = 400ms;
constexpr os::Duration kLongestLook = 10s;
constexpr os::Duration kPingTime = 1s;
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

DiskWatch::DiskWatch(const Leaving& leaving)
    : leaving_(leaving),
      session_(leaving.session),
      streams_(leaving.streams),
      task_(session_.loop()) {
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
      const bool has_left =
          co_await leaving_.leave(slow->recorder(), leaving_.pool.healthy(), "leaving a slow disk");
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

}  // namespace tickrec::uplink
