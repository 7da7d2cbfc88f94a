#pragma once

#include <atomic>
#include <string>
#include <thread>
#include <vector>

#include "base/fd.hpp"
#include "os/loop.hpp"

namespace tickrec::load {

// Zones that are far apart, on one computer. Each has a network namespace, and a thread of this
// process carries the packets between them, late. The first is the one in which the caller is,
// which must be its own. Needs `ip` and /dev/net/tun.
class Sites {
 public:
  Sites(size_t count, os::Duration round_trip);

  size_t size() const { return sites_.size(); }
  static std::string address(size_t zone);
  // Open for as long as this exists. See InNetwork.
  int network(size_t zone) const { return sites_.at(zone).network.get(); }
  // Until then, packets from and to that zone are lost.
  void silence(size_t zone, os::Time until) { sites_.at(zone).silent_until = until; }
  uint64_t bytes_carried() const { return bytes_carried_; }

 private:
  struct Site {
    Fd network;
    Fd tunnel;
    std::atomic<os::Time> silent_until;
  };

  void carry(const std::stop_token& stop, os::Duration delay);

  std::vector<Site> sites_;
  std::atomic<uint64_t> bytes_carried_ = 0;
  std::jthread carrier_;
};

// While it exists, this thread is in another network namespace, and so is any process that it
// starts. With -1 it does nothing.
class InNetwork {
 public:
  explicit InNetwork(int network);
  InNetwork(const InNetwork&) = delete;
  ~InNetwork();

 private:
  Fd own_;
};

}  // namespace tickrec::load
