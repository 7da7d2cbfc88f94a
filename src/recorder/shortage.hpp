#pragma once

#include <map>

#include "os/task.hpp"
#include "protocol/inventory.pb.h"
#include "recorder/changes.hpp"

namespace tickrec::recorder {

// The room that marks have lately lacked in this recorder's share. Gateways make it, if others
// have room for what is here, and a press then waits for that instead of being refused.
class Shortage {
 public:
  Shortage(os::Loop& loop, Changes& changes) : loop_(loop), changes_(changes), weighed_(loop) {}

  // Whether room is being made for it. A new shortage waits a moment for a gateway's word.
  os::Task<bool> note_refusal(HoldId hold, uint64_t bytes);
  void note_held(const HoldId& hold) { refused_.erase(hold); }
  // As in Usage.
  uint64_t wanted_bytes() const;
  void hear_from_gateway(const protocol::Inventory::Reply& reply);

 private:
  struct Refusals {
    os::Time first;
    os::Time last;
    uint64_t bytes = 0;
  };

  os::Loop& loop_;
  Changes& changes_;
  std::map<HoldId, Refusals> refused_;
  uint64_t weighed_bytes_ = 0;  // The shortage that a gateway last answered.
  os::Time word_due_ = os::Time::min();
  uint64_t promised_bytes_ = 0;
  os::Time promised_at_ = os::Time::min();
  os::Signal weighed_;
};

}  // namespace tickrec::recorder
