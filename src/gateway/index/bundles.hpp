#pragma once

#include <functional>

#include "os/turnstile.hpp"
#include "protocol/delegates.pb.h"
#include "protocol/inventory.pb.h"

namespace tickrec::gateway {

// Opens the bundles that delegates send. They stand in one line, and all other work has a turn
// between any two inventories.
class Bundles {
 public:
  using Hear = std::function<protocol::Inventory::Reply(const protocol::Inventory&)>;

  Bundles(os::Loop& loop, Hear hear);

  os::Task<protocol::Bundle::Reply> answer(protocol::Bundle bundle, os::Time gives_up);
  // Whether one has just waited long.
  bool is_behind() const { return loop_.now() < behind_until_; }

 private:
  os::Task<protocol::Bundle::Reply> open(protocol::Bundle bundle, os::Time came);

  os::Loop& loop_;
  Hear hear_;
  os::Turnstile line_;
  protocol::Inventory inventory_;  // Each is parsed into the memory of the last.
  os::Time behind_until_;
};

}  // namespace tickrec::gateway
