// UDP between a synthetic room and its bots. They share a machine, and so a clock.
#pragma once

#include <tickrec/room.h>

#include <chrono>
#include <cstdint>
#include <cstring>
#include <initializer_list>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

namespace tickrec::synthetic {

using Clock = std::chrono::steady_clock;

// Each packet type has a size of its own, which is all that tells them apart.

// Bot to room, at the port that Snapshots come from. The room acts as if it had not come until
// `arrives`. That gives every packet its own exact delay, for one system call a step.
struct Input {
  Clock::time_point arrives;
  uint32_t client;
  uint32_t sequence;
  char random[4];
};

// Bots to room: asks for Snapshots, and for a Ticket for `client` unless that is 0.
struct Hello {
  uint32_t client;
};

// Bot to room.
struct Press {
  Clock::time_point arrived;
  uint64_t number;
  uint64_t step;
  uint32_t client;
  uint32_t lead_steps;
  int64_t clock_ms;  // The bot's own calendar, which may be wrong.
};

// Room to all bots.
struct Snapshot {
  uint64_t step;
};

// Room to bot.
struct Answer {
  uint64_t number;
  uint64_t outcome;
};

struct Ticket {
  uint32_t client;
  uint32_t size;
  char bytes[TICKREC_TICKET_BYTES];
};

struct Packet {
  uint16_t from_port;
  std::string_view bytes;

  template <typename T>
  std::optional<T> as() const {
    if (bytes.size() != sizeof(T)) return std::nullopt;
    T value;
    std::memcpy(&value, bytes.data(), sizeof value);
    return value;
  }
};

// A UDP socket on loopback that never blocks.
class Socket {
 public:
  explicit Socket(uint16_t port = 0);
  Socket(const Socket&) = delete;
  ~Socket();

  int fd() const { return fd_; }
  uint16_t port() const;

  template <typename T>
  void send(uint16_t port, const T& packet) const {
    send_each(port, std::span<const T>(&packet, 1));
  }
  // One datagram each, and at most 64.
  template <typename T>
  void send_each(uint16_t port, std::span<const T> packets) const {
    send_bytes(port, std::as_bytes(packets), sizeof(T));
  }
  // Up to 64 packets that are waiting. They are valid until the next call.
  std::span<const Packet> receive();

 private:
  void send_bytes(uint16_t port, std::span<const std::byte> bytes, uint16_t packet_bytes) const;

  int fd_;
  std::vector<Ticket> buffers_;  // The largest packet.
  std::vector<Packet> received_;
};

// Returns at `deadline`, or as soon as one of `fds` can be read. Negative ones are ignored.
void wait_for_input(std::initializer_list<int> fds, Clock::time_point deadline);

}  // namespace tickrec::synthetic
