#include "load/sites.hpp"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <cstring>
#include <deque>

#include "base/error.hpp"
#include "load/child.hpp"

namespace tickrec::load {
namespace {

using namespace std::chrono_literals;

constexpr const char* kDevice = "sites";
// Large packets, so that one thread can carry some hundreds of MB a second.
constexpr size_t kPacketBytes = 60'000;
constexpr size_t kMostQueuedBytes = 256'000'000;
// In an IPv4 header, of the third number of the destination.
constexpr size_t kPlaceOfZone = 18;
constexpr int kReadsInARow = 64;

Fd own_network() {
  return {open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), "open this network"};
}

Fd open_tunnel(const std::string& address) {
  Fd tunnel(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "open /dev/net/tun");
  ifreq device{};
  std::strncpy(device.ifr_name, kDevice, IFNAMSIZ);
  device.ifr_flags = IFF_TUN | IFF_NO_PI;
  if (ioctl(tunnel.get(), TUNSETIFF, &device) != 0) fail_errno("make a link between zones");
  run_tool({"ip", "link", "set", kDevice, "up", "mtu", std::to_string(kPacketBytes), "txqueuelen",
            "20000"});
  run_tool({"ip", "route", "add", "10.0.0.0/16", "dev", kDevice, "src", address});
  return tunnel;
}

}  // namespace

InNetwork::InNetwork(int network) {
  if (network < 0) return;
  own_ = own_network();
  if (setns(network, CLONE_NEWNET) != 0) fail_errno("enter a zone's network");
}

InNetwork::~InNetwork() {
  if (own_.get() >= 0) setns(own_.get(), CLONE_NEWNET);
}

Sites::Sites(size_t count, os::Duration round_trip) : sites_(count) {
  for (size_t zone = 0; zone < count; ++zone) {
    const InNetwork comes_back(zone == 0 ? -1 : network(0));
    if (zone > 0) {
      if (unshare(CLONE_NEWNET) != 0) fail_errno("make a zone's network");
      run_tool({"ip", "link", "set", "lo", "up"});
      run_tool({"ip", "address", "add", address(zone), "dev", "lo"});
    }
    sites_[zone].network = own_network();
    sites_[zone].tunnel = open_tunnel(address(zone));
  }
  carrier_ = std::jthread(
      [this, round_trip](const std::stop_token& stop) { carry(stop, round_trip / 2); });
}

std::string Sites::address(size_t zone) { return fmt::format("10.0.{}.1", zone); }

void Sites::carry(const std::stop_token& stop, os::Duration delay) {
  struct Packet {
    os::Time due;
    int to;
    Bytes bytes;
  };
  std::deque<Packet> queue;
  size_t queued_bytes = 0;
  std::vector<pollfd> ends;
  for (const Site& site : sites_) ends.push_back({site.tunnel.get(), POLLIN});
  for (Bytes buffer(kPacketBytes, '\0'); !stop.stop_requested();) {
    poll(ends.data(), ends.size(), queue.empty() ? 100 : 1);
    const os::Time now = std::chrono::steady_clock::now();
    for (const Site& from : sites_) {
      for (int count = 0; count < kReadsInARow; ++count) {
        const ssize_t size = read(from.tunnel.get(), buffer.data(), buffer.size());
        if (size <= 0) break;
        const size_t zone = static_cast<uint8_t>(buffer[kPlaceOfZone]);
        const bool is_ipv4 = (buffer[0] >> 4) == 4;
        if (!is_ipv4 || zone >= sites_.size() || queued_bytes > kMostQueuedBytes ||
            now < std::max(from.silent_until.load(), sites_[zone].silent_until.load()))
          continue;
        queue.push_back({now + delay, sites_[zone].tunnel.get(), buffer.substr(0, size)});
        queued_bytes += size;
      }
    }
    for (; !queue.empty() && queue.front().due <= now; queue.pop_front()) {
      const Bytes& bytes = queue.front().bytes;
      queued_bytes -= bytes.size();
      if (write(queue.front().to, bytes.data(), bytes.size()) > 0) bytes_carried_ += bytes.size();
    }
  }
}

}  // namespace tickrec::load
