#pragma once

#include <deque>
#include <map>
#include <memory>

#include "os/scope.hpp"
#include "recorder/directory/delegates.hpp"

namespace tickrec::recorder {

// A delegate's work: it passes other recorders' inventories on to the gateways, in bundles.
//
// Each gateway has at most one bundle in flight from here, so a slow one gets fewer calls and never
// more (rule 39). Nothing is kept that its sender does not have too.
class Relay {
 public:
  // No answer takes longer, whatever the gateways do.
  static constexpr std::chrono::milliseconds kLongestAnswer{2500};

  Relay(os::Host& host, const Delegates& delegates)
      : host_(host), delegates_(delegates), changed_(host.loop), tasks_(host.loop) {}

  os::Task<protocol::Relay::Reply> answer(protocol::Relay request);

 private:
  struct Parcel {
    uint64_t id = 0;
    Bytes inventory;  // Until it is sent.
    protocol::Delivery delivery;
    os::Time done_at = os::kNever;
  };
  // To one gateway.
  struct Line {
    explicit Line(os::Loop& loop) : hurried(loop) {}
    std::map<os::Address, std::shared_ptr<Parcel>> latest;  // By sender.
    std::deque<std::shared_ptr<Parcel>> waiting;
    bool is_running = false;
    bool is_urgent = false;
    os::Time last_sent = os::Time::min();
    os::Time in_flight_since = os::kNever;
    os::Signal hurried;
  };

  std::shared_ptr<Parcel> take(const os::Address& sender, protocol::Relay::Parcel& given);
  os::Duration gap() const;
  os::Task<> run(os::Address gateway, Line& line);
  os::Task<protocol::Relay::Reply> send(os::Address gateway, protocol::Bundle::Inventories bundled);
  void forget_old();

  os::Host& host_;
  const Delegates& delegates_;
  std::map<os::Address, Line> lines_;
  os::Time next_forgetting_;
  os::Signal changed_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
