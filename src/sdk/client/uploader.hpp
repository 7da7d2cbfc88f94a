#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "sdk/client/outbox.hpp"
#include "sdk/client/secure_stream.hpp"

namespace tickrec::client {

// One client's recording: gathers frames into batches, and keeps a connection to the receiver.
// tickrec/client.h states each call's contract.
class Uploader {
 public:
  explicit Uploader(BytesView ticket);

  void sent(uint32_t sequence, BytesView input);
  void received(Step step, BytesView message);
  void frame(Step shown);
  void screenshot(Step step, BytesView image, bool for_mark);
  void poll();
  bool finish(std::chrono::milliseconds wait);
  tickrec_client_status status() const;

 private:
  using Clock = std::chrono::steady_clock;

  void close_batch();
  void exchange();
  Clock::duration patience() const;
  void disconnect(std::string_view why);
  void poll_until(Clock::time_point deadline);

  shared_memory::Ticket ticket_;
  std::vector<SocketAddress> addresses_;  // Of the receiver, which may listen at only one of them.
  size_t address_ = 0;                    // The one in use.
  size_t failures_ = 0;                   // Connections in a row that were never established.
  Outbox outbox_;

  format::Frame frame_;
  std::vector<format::Frame> batch_;
  size_t batch_traffic_ = 0;  // How many inputs and messages it holds.
  Clock::time_point batch_due_;

  std::optional<SecureStream> stream_;
  Bytes unread_;
  size_t backlog_bytes_ = 0;  // Encrypted, and not yet taken by the socket.
  Clock::time_point connect_at_;
  Clock::time_point heard_at_;  // The last sign that the connection works.
};

}  // namespace tickrec::client
