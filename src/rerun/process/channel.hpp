#pragma once

#include <google/protobuf/message_lite.h>

#include <optional>
#include <span>

#include "base/bytes.hpp"
#include "base/fd.hpp"
#include "os/loop.hpp"
#include "rerun/process/interruption.hpp"

namespace tickrec::rerun {

// One end of the socket between a re-run and its game's process. What cannot be sent at once is
// sent while receiving, so two ends that both write never wait for each other.
class Channel {
 public:
  struct Closed {};
  struct TimedOut {};
  struct Patience {
    os::Duration left = os::Duration::max();
    std::optional<OwnTime> peer;  // If given, only the time that it has had counts.
  };

  // Whether a message that it receives may have all that a step has read from files.
  enum class Readings { kFew, kAll };

  Channel(Fd socket, Readings readings) : socket_(std::move(socket)), readings_(readings) {}

  void queue(const google::protobuf::MessageLite& message);
  void queue(BytesView bytes) { unsent_.append(bytes); }
  size_t queued_bytes() const { return unsent_.size() - sent_; }
  // Sends what the socket takes now.
  void send_some();
  // Waits until all is sent. Throws Closed.
  void flush();

  // Whether some of what is next has been read from the socket already.
  bool has_unread() const { return !unread_.empty(); }
  // Both use up `patience` as they wait, and throw Closed or TimedOut. A message that makes no
  // sense counts as Closed.
  void receive(google::protobuf::MessageLite& message, Patience& patience);
  void receive(std::span<char> bytes, Patience& patience);

 private:
  void fill(Patience& patience);

  Fd socket_;
  Readings readings_;
  Bytes unsent_;
  size_t sent_ = 0;
  bool peer_is_gone_ = false;
  Bytes buffer_ = Bytes(128 << 10, '\0');
  std::span<char> unread_;
};

}  // namespace tickrec::rerun
