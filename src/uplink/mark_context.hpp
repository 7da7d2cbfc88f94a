#pragma once

#include <deque>
#include <optional>

#include "format/window.hpp"
#include "uplink/checkpoint_picker.hpp"
#include "uplink/hold_queue.hpp"
#include "uplink/holds/range_offers.hpp"
#include "uplink/log_writer.hpp"
#include "uplink/split_points.hpp"
#include "uplink/streams.hpp"

namespace tickrec::uplink {

// What all of a session's marks use.
struct MarkContext {
  LiveSession& session;
  History& history;
  Reporter& reporter;
  LogWriter& log;
  CheckpointPicker& checkpoints;
  RecorderPool& pool;
  Streams& streams;
  protocol::ObjectSender& object_sender;
  const ClientSink& clients;
  os::Signal polled{session.loop()};  // The room was looked at.
  HoldQueue holds{session.loop()};
  // The latest refusal for a flooder's limit.
  struct PastLimit {
    protocol::HoldResult result;
    uint32_t share_percent = 0;
    os::Time at = os::Time::min();
  } past_limit;
  RangeOffers ranges{session.host, session.key()};
  SplitPoints splits{session, history, checkpoints, object_sender};
  // Holds of clients' pieces go one at a time. They are large, and each has most of the next one's.
  std::deque<MarkId> clients_queue;
  os::Signal clients_queue_moved{session.loop()};
};

}  // namespace tickrec::uplink
