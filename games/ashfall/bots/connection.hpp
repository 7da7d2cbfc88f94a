#pragma once

#include <map>
#include <random>

#include "wire/packet.hpp"
#include "wire/udp.hpp"

namespace ashfall {

// How bad a bot's network is, each way.
struct Conditions {
  double latency_ms = 0;  // Each packet takes 0.5 to 1.5 times this, so packets pass each other.
  double loss_percent = 0;
};

// One bot's socket to the server, behind a simulated network.
class Connection {
 public:
  Connection(Endpoint server, Conditions conditions, uint64_t seed)
      : server_(server), conditions_(conditions), random_(seed) {}

  int fd() const { return socket_.fd(); }
  void send(const Packet& packet);
  // For a last word, after which nothing is left to deliver delayed packets.
  void send_at_once(const Packet& packet) { socket_.send(server_, packet.encode()); }

  void read_socket();
  // Sends what is due to leave, and gives the next datagram that is due to arrive.
  std::optional<std::string> receive();
  Clock::time_point next_due() const;

 private:
  using InFlight = std::multimap<Clock::time_point, std::string>;

  void launch(InFlight& direction, std::string datagram);
  static std::optional<std::string> land(InFlight& direction);

  Endpoint server_;
  Conditions conditions_;
  std::mt19937_64 random_;
  UdpSocket socket_;
  InFlight outbound_;
  InFlight inbound_;
};

}  // namespace ashfall
