#pragma once

#include <functional>

#include "base/limits.hpp"
#include "base/step_record.hpp"
#include "game/server/wire.hpp"

namespace tickrec::server {

// The actions of the next step, kept within a step's limit. What does not fit waits in the kernel.
class StepInput {
 public:
  explicit StepInput(std::function<void(const Action&)> add) : add_(std::move(add)) {}

  // For a packet of any size, and the few small events that may come with it.
  bool has_room() const { return used_bytes_ + 2 * limits::kActionBytes <= limits::kStepBytes; }

  void add(server_wire::Event event, uint32_t client, BytesView data = {}, uint32_t sequence = 0) {
    used_bytes_ += data.size() + kMostOverheadBytes;
    add_({static_cast<uint16_t>(event), client, sequence, data});
  }

 private:
  static constexpr size_t kMostOverheadBytes = 20;

  std::function<void(const Action&)> add_;
  size_t used_bytes_ = 0;
};

}  // namespace tickrec::server
