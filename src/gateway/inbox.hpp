#pragma once

#include <functional>
#include <list>

#include "base/bytes.hpp"
#include "os/signal.hpp"
#include "os/task.hpp"
#include "protocol/inventory.pb.h"

namespace tickrec::gateway {

// Takes inventories in. Hundreds of recorders may list all that they have at one moment, which is
// seconds of work, so large ones wait in line, and leave a third of the time to everything else.
class Inbox {
 public:
  using Hear = std::function<protocol::Inventory::Reply(const protocol::Inventory&)>;

  Inbox(os::Loop& loop, Hear hear) : loop_(loop), hear_(std::move(hear)) {}

  // From a serialised inventory to its encoded reply. Throws kUnavailable if the line is too long.
  os::Task<Bytes> take(Bytes inventory);

 private:
  class Place;

  os::Loop& loop_;
  Hear hear_;
  std::list<os::Signal> line_;
  uint64_t waiting_bytes_ = 0;
  os::Time next_large_;
  // Each is parsed into the memory of the last. Fresh memory took a third of a gateway's time.
  protocol::Inventory parsed_;
};

}  // namespace tickrec::gateway
