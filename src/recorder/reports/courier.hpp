#pragma once

#include <map>
#include <optional>

#include "os/scope.hpp"
#include "protocol/inventory.pb.h"
#include "recorder/directory/delegates.hpp"

namespace tickrec::recorder {

// Takes this recorder's inventories to the gateways. In a large fleet they go through its delegate,
// all in one call (rule 37). A gateway is called directly only if it is older, has asked for that,
// or has long been out of the delegate's reach.
class Courier {
 public:
  Courier(os::Host& host, Delegates& delegates, os::Address self);

  // One at a time for each gateway. Throws if the gateway gives no reply.
  os::Task<protocol::Inventory::Reply> deliver(os::Address gateway,
                                               const protocol::Inventory& inventory, bool urgent);
  bool is_direct(const os::Address& gateway) const;
  // For a short while, starting with the inventory that is on its way.
  void go_directly(const os::Address& gateway);
  // Someone waits for what is on its way.
  void hurry();
  // The next of the times at which reports to all gateways go together.
  os::Time next_departure(os::Duration period) const;
  void forget(const os::Address& gateway) { ways_.erase(gateway); }

 private:
  // To one gateway.
  struct Way {
    std::optional<protocol::Relay::Parcel> parcel;  // Until it has a delivery.
    std::optional<protocol::Delivery> delivery;
    os::Time due = os::kNever;  // For a call, if no other parcel makes one.
    protocol::Backoff asking{std::chrono::milliseconds(500), std::chrono::seconds(16)};
    os::Duration heartbeat{};
    os::Time direct_until = os::Time::min();
    os::Time direct_try = os::kNever;  // Set while the delegate cannot reach it.
  };

  os::Task<std::optional<protocol::Delivery>> send_through_delegate(
      os::Address gateway, const protocol::Inventory& inventory, bool urgent);
  os::Task<protocol::Inventory::Reply> send_directly(os::Address gateway,
                                                     const protocol::Inventory& inventory);
  os::Task<> keep_calling();
  os::Task<> call(os::Address delegate);

  os::Host& host_;
  Delegates& delegates_;
  const os::Address self_;
  std::map<os::Address, Way> ways_;
  uint64_t parcels_ = 0;
  os::Signal changed_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
