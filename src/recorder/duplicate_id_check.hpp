#pragma once

#include "os/scope.hpp"
#include "protocol/recorder.pb.h"
#include "recorder/disk/identity.hpp"

namespace tickrec::recorder {

// A recorder that starts on a copy of a live one's folder has that one's id, and gateways would
// take each one's listing for the other's. Its data is a true copy, so it only needs a new id.
class DuplicateIdCheck {
 public:
  // A new id goes into both `identity` and `self`.
  DuplicateIdCheck(os::Host& host, Identity& identity, protocol::RecorderInfo& self)
      : host_(host),
        identity_(identity),
        self_(self),
        started_(host.loop.now()),
        tasks_(host.loop) {}

  struct Move {
    os::Address was_at;
    std::vector<os::Address> gateways;        // Those that it has now.
    std::vector<std::string> gateways_heard;  // As in Ping.Reply.
  };

  // Takes a new id if a recorder at `address`, which may be empty, has had this one for longer.
  // But if that one is at `was_at` and has other gateways, this is a backup that has met its
  // cluster, and the process ends.
  void start(const os::Address& address, const Move& move);
  // Never 0, which is what an older recorder gives.
  os::Duration uptime() const { return host_.loop.now() - started_ + std::chrono::milliseconds(1); }

 private:
  os::Task<> check(os::Address address, Move move);

  os::Host& host_;
  Identity& identity_;
  protocol::RecorderInfo& self_;
  os::Time started_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
