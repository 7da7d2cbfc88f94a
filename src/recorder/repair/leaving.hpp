#pragma once

#include <vector>

#include "os/host.hpp"
#include "protocol/recorder.pb.h"
#include "recorder/store/holds.hpp"

namespace tickrec::recorder {

// The one way to drop copies that no tombstone covers (rule 14). While it lives they are leaving,
// and are confirmed to nobody, so two recorders cannot each rely on the other's copy.
class Leaving {
 public:
  Leaving(os::Host& host, Holds& holds, std::vector<HoldId> ids);
  Leaving(const Leaving&) = delete;
  ~Leaving();

  struct Answers {
    std::vector<protocol::RecorderInfo>
        confirmed_by;                // Each has all the holds, and is keeping them.
    bool is_live_somewhere = false;  // One of those has them outside its bin.
  };
  os::Task<Answers> ask(std::vector<os::Address> keepers, os::Duration timeout);
  // It spares any copy that has been asked for again meanwhile.
  void drop();

 private:
  Copy* leaving_copy(const HoldId& id);

  os::Host& host_;
  Holds& holds_;
  const std::vector<HoldId> ids_;
  const uint64_t nonce_;
};

}  // namespace tickrec::recorder
