#include "wire/udp.hpp"

#include <arpa/inet.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <stdexcept>
#include <system_error>

namespace ashfall {
namespace {

constexpr size_t kMaxDatagramBytes = 8192;
constexpr int kReceiveBufferBytes = 1 << 20;

volatile std::sig_atomic_t stop_signalled = 0;

sockaddr_in to_address(Endpoint endpoint) {
  return {.sin_family = AF_INET, .sin_port = endpoint.port, .sin_addr = {endpoint.ip}};
}

}  // namespace

Endpoint Endpoint::parse(const std::string& host, uint16_t port) {
  Endpoint endpoint{.port = htons(port)};
  if (inet_pton(AF_INET, host.c_str(), &endpoint.ip) != 1)
    throw std::invalid_argument(host + " is not an IPv4 address");
  return endpoint;
}

UdpSocket::UdpSocket(std::optional<Endpoint> local)
    : fd_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  if (fd_ < 0) throw std::system_error(errno, std::generic_category(), "could not open a socket");
  setsockopt(fd_, SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes, sizeof kReceiveBufferBytes);
  if (!local) return;
  const sockaddr_in address = to_address(*local);
  if (bind(fd_, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) return;
  const int error = errno;
  close(fd_);
  throw std::system_error(error, std::generic_category(),
                          "could not listen on UDP port " + std::to_string(ntohs(local->port)));
}

UdpSocket::~UdpSocket() { close(fd_); }

uint16_t UdpSocket::port() const {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getsockname(fd_, reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin_port);
}

void UdpSocket::send(Endpoint to, std::string_view bytes) const {
  const sockaddr_in address = to_address(to);
  sendto(fd_, bytes.data(), bytes.size(), 0, reinterpret_cast<const sockaddr*>(&address),
         sizeof address);
}

std::optional<UdpSocket::Datagram> UdpSocket::receive() const {
  std::array<char, kMaxDatagramBytes> buffer;
  sockaddr_in from{};
  socklen_t from_size = sizeof from;
  const ssize_t size = recvfrom(fd_, buffer.data(), buffer.size(), 0,
                                reinterpret_cast<sockaddr*>(&from), &from_size);
  if (size < 0) return std::nullopt;
  return Datagram{{from.sin_addr.s_addr, from.sin_port}, std::string(buffer.data(), size)};
}

std::vector<bool> wait_readable(std::span<const int> fds, Clock::time_point deadline) {
  std::vector<pollfd> polled;
  for (const int fd : fds) polled.push_back({.fd = fd, .events = POLLIN});
  const int64_t left_ns = std::max(deadline - Clock::now(), Clock::duration::zero()).count();
  const timespec timeout{.tv_sec = left_ns / std::nano::den, .tv_nsec = left_ns % std::nano::den};
  ppoll(polled.data(), polled.size(), &timeout, nullptr);
  std::vector<bool> readable(polled.size());
  for (size_t i = 0; i < polled.size(); ++i) readable[i] = polled[i].revents != 0;
  return readable;
}

void on_signal(int number, void (*handler)(int)) {
  struct sigaction action{};
  action.sa_handler = handler;
  action.sa_flags = SA_ONSTACK | SA_RESTART;
  sigaction(number, &action, nullptr);
}

bool stop_requested() {
  [[maybe_unused]] static const bool kCatching = [] {
    for (const int number : {SIGINT, SIGTERM}) on_signal(number, [](int) { stop_signalled = 1; });
    return true;
  }();
  return stop_signalled != 0;
}

}  // namespace ashfall
