#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "os/network.hpp"
#include "os/tls.hpp"

namespace tickrec::os {

using Socket = boost::asio::ip::tcp::socket;

// The frame with this id opens a connection: a client's greeting, or a server's refusal.
constexpr uint32_t kGreetingId = 0;
constexpr BytesView kProtocolName = "tickrec";
constexpr uint8_t kWireVersion = 1;
// Longer than this, a partition has pushed TCP into waits that a new connection would not have.
constexpr Duration kLongestRetransmission = std::chrono::seconds(20);
// Callers have closed an idle connection by then, unless they have vanished.
constexpr Duration kLongestIdle = 2 * kIdleLife;

// Has the next acknowledgement wait for bytes that are about to be sent, which saves a packet.
void delay_acknowledgement(int socket);

// Loopback traffic never leaves the machine, so it alone goes unencrypted.
bool is_loopback(const boost::asio::ip::address& address);

// Throws kSystem.
boost::asio::ip::tcp::acceptor bind_to(boost::asio::io_context& io, const std::string& address);

// Numbered frames over one socket (docs/formats/wire.md). Frames may be queued before start().
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  struct Callbacks {
    std::function<void(uint32_t id, Bytes payload)> on_frame;  // Throwing an Error closes it.
    std::function<void(const Error&)> on_failure;              // Not called after close().
    std::function<bool()> wants_more = [] { return true; };    // See resume_reading().
    // For a server, in place of start()'s `tls`. It is called when the first bytes have come.
    std::function<std::unique_ptr<TlsSession>(Socket&)> choose_tls = nullptr;
    // For a server. It has `work` done on another thread, which then reads and decrypts the middle
    // of a large frame. That never blocks.
    std::function<void(std::function<void()> work)> read_elsewhere = nullptr;
  };

  Connection(Socket socket, uint64_t& bytes_sent, Callbacks callbacks)
      : socket_(std::move(socket)), bytes_sent_(bytes_sent), callbacks_(std::move(callbacks)) {}

  Socket& socket() { return socket_; }
  // Call once the socket is connected. `tls` is null for a plain one.
  // It breaks off once what it sends has gone unacknowledged for `dead_path`. TCP tests the path
  // whenever it has been idle for `keep_alive`.
  void start(std::unique_ptr<TlsSession> tls, Duration dead_path = kLongestRetransmission,
             Duration keep_alive = kLongestIdle);
  void close();
  // The same in one packet, where close() takes three. What is on its way may be lost.
  void reset();
  bool closed() const { return closed_; }
  bool started() const { return started_; }
  // Whether TCP is sending the same bytes again and again, at ever longer intervals.
  bool is_retransmitting();
  // Whether bytes are waiting to leave, or to be sent again.
  bool is_backed_up();
  uint64_t bytes_received() const { return bytes_received_; }
  Duration round_trip();
  // During on_frame: at least how long the frame's bytes waited to be read.
  Duration waited() const { return waited_; }

  void send(uint32_t id, Bytes payload);
  // Takes a frame back, unless it has begun to leave.
  void withdraw(uint32_t id);
  uint64_t queued_bytes() const { return queued_bytes_; }

  void limit_frames(uint64_t bytes) { frame_limit_ = bytes; }
  // Reading stops while wants_more() is false. This asks again.
  void resume_reading();
  // From now on, reading only notices that the peer has gone.
  void ignore_frames() { ignoring_ = true; }

 private:
  struct Header {
    uint32_t size;
    uint32_t id;
  };
  struct Outgoing {
    uint32_t id;
    Bytes payload;
    size_t done = 0;
  };

  void on_readable();
  void go_on(const std::optional<Error>& failure);
  BytesView read_some(size_t most_bytes);
  size_t middle_bytes() const;
  bool is_worth_lending();
  void lend();
  uint64_t read_middle();
  void read_available();
  void take_frames(BytesView plain, Duration waited);
  void write_more();
  Bytes next_batch();
  void break_off(const Error& error);

  Socket socket_;
  uint64_t& bytes_sent_;
  Callbacks callbacks_;
  std::unique_ptr<TlsSession> tls_;
  bool started_ = false;
  bool closed_ = false;

  bool reading_ = false;
  // Another thread has the socket's input, `tls_` and `payload_`. Until it is done, nothing is
  // encrypted, and the socket stays open, or its number could be given to another file.
  bool lent_ = false;
  bool ignoring_ = false;
  Duration waited_{};
  uint64_t bytes_received_ = 0;
  uint64_t frame_limit_ = 0;
  Bytes header_;
  Bytes payload_;

  std::deque<Outgoing> queue_;
  uint64_t queued_bytes_ = 0;
  Bytes writing_;
};

}  // namespace tickrec::os
