#pragma once

#include "uplink/checkpoint_picker.hpp"
#include "uplink/streams.hpp"

namespace tickrec::uplink {

// Between two bases, sends checkpoints to one recorder each, in turn. They shorten the way to an
// unmarked moment for a third of what more bases would cost. Nothing depends on them, so one that
// cannot be sent is skipped.
class Waypoints {
 public:
  Waypoints(LiveSession& session, History& history, CheckpointPicker& checkpoints, Streams& streams,
            protocol::ObjectSender& object_sender);

 private:
  os::Task<> run();
  std::optional<Step> due() const;
  os::Task<> send(Step step);

  LiveSession& session_;
  History& history_;
  CheckpointPicker& checkpoints_;
  Streams& streams_;
  protocol::ObjectSender& object_sender_;
  const uint64_t spacing_steps_;
  Step earliest_;  // For the next.
  uint64_t turn_;
  os::Scope task_;
};

}  // namespace tickrec::uplink
