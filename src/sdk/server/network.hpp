#pragma once

#include <list>
#include <map>

#include "game/io/machine_files.hpp"
#include "sdk/server/real_socket.hpp"
#include "sdk/server/step_input.hpp"

namespace tickrec::server {

// The real sockets of a live server. It turns what arrives into actions, and sends what the steps
// say. It never waits.
class Network {
 public:
  // Past this many senders of datagrams, the one that has been silent longest is said to leave.
  static constexpr size_t kMostSenders = 4096;

  Network() = default;
  Network(const Network&) = delete;
  ~Network();

  // Opens a recorded world's ports again. Its old clients are sent nothing.
  void take_over(const wire::Ports& ports);
  // A game::SocketOwner.
  game::MachineFiles::Result answer(const wire::SocketRequest& request);
  void receive(StepInput& input);
  const Durations& input_wait() const { return input_wait_; }

  // A socket or a client that is not known is passed over.
  void send(uint32_t client, BytesView packet);
  void carry_out(wire::Order order, BytesView rest);
  // As the server's exit does. receive() goes on sending what they had accepted.
  void close_all();
  bool has_sockets() const { return !sockets_.empty(); }

 private:
  struct Socket {
    enum class Kind : uint8_t { kIdle, kDatagrams, kListener, kConnecting, kConnection };

    Fd fd;
    Kind kind = Kind::kIdle;
    bool is_only_reopened = false;  // By take_over(), and not read yet.
    bool is_paused = false;
    bool has_ended_input = false;
    bool is_stalled = false;
    bool ends_output = false;  // Once `unsent` has gone.
    int error = 0;             // Of a send, until the server is told.
    // It has been closed, and stays only for `unsent`. Its peer must take some by then.
    std::optional<std::chrono::steady_clock::time_point> lingers_until;
    // Since when steps have had no room for all that it has received.
    std::optional<std::chrono::steady_clock::time_point> behind_since;
    uint32_t sequence = 0;
    Bytes unsent;
    std::map<wire::Address, uint32_t> senders;
  };
  struct Sender {
    uint32_t client = 0;
    uint32_t socket = 0;
    wire::Address address;
    uint32_t sequence = 0;
  };

  uint32_t new_client();
  void attend(uint32_t id, Socket& socket, int events, StepInput& input);
  void receive_datagrams(uint32_t id, Socket& socket, StepInput& input);
  Sender& sender_at(uint32_t id, Socket& socket, const wire::Address& address, StepInput& input);
  void forget_sender(uint32_t client);
  void accept_connections(uint32_t id, const Socket& listener, StepInput& input);
  void receive_bytes(uint32_t id, Socket& socket, StepInput& input);
  void catch_up(StepInput& input);
  static void send_datagram(Socket& socket, BytesView packet, const wire::Address& address);
  static void flush(Socket& socket);
  static void give_up(Socket& socket);
  void close(uint32_t id);

  std::map<uint32_t, Socket> sockets_;
  std::list<Sender> senders_;  // The one that was heard last is at the back.
  std::map<uint32_t, std::list<Sender>::iterator> senders_by_client_;
  uint32_t last_client_ = 0;
  uint32_t first_to_read_ = 0;  // Where the last step ran out of room.
  Bytes buffer_ = Bytes(limits::kActionBytes, '\0');
  Durations input_wait_;
};

}  // namespace tickrec::server
