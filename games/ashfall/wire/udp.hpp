#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

// The little that the server and the bots need of the operating system.
namespace ashfall {

using Clock = std::chrono::steady_clock;

struct Endpoint {
  uint32_t ip = 0;  // Both in network byte order.
  uint16_t port = 0;

  // Throws unless `host` is an IPv4 address.
  static Endpoint parse(const std::string& host, uint16_t port);
  auto operator<=>(const Endpoint&) const = default;
};

// Never blocks. A datagram that cannot be sent is lost, as any might be.
class UdpSocket {
 public:
  struct Datagram {
    Endpoint from;
    std::string bytes;
  };

  explicit UdpSocket(std::optional<Endpoint> local = std::nullopt);
  UdpSocket(const UdpSocket&) = delete;
  ~UdpSocket();

  int fd() const { return fd_; }
  uint16_t port() const;
  void send(Endpoint to, std::string_view bytes) const;
  std::optional<Datagram> receive() const;

 private:
  int fd_;
};

// Returns which of `fds` can be read, once one can, at `deadline`, or on a signal.
std::vector<bool> wait_readable(std::span<const int> fds, Clock::time_point deadline);

// The handler runs on the alternate stack, so it leaves nothing on the one that the game steps on.
void on_signal(int number, void (*handler)(int));

// From the first call on, SIGINT and SIGTERM only make this true.
bool stop_requested();

}  // namespace ashfall
