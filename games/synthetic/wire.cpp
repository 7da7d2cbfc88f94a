#include "synthetic/wire.hpp"

#include <netinet/in.h>
#include <netinet/udp.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <system_error>

namespace tickrec::synthetic {
namespace {

constexpr size_t kBatch = 64;
constexpr int kBufferBytes = 1 << 20;

sockaddr_in loopback(uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

}  // namespace

Socket::Socket(uint16_t port)
    : fd_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)), buffers_(kBatch) {
  const sockaddr_in address = loopback(port);
  if (bind(fd_, reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    throw std::system_error(errno, std::generic_category(), "could not open a UDP port");
  setsockopt(fd_, SOL_SOCKET, SO_RCVBUF, &kBufferBytes, sizeof kBufferBytes);
}

Socket::~Socket() { close(fd_); }

uint16_t Socket::port() const {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getsockname(fd_, reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin_port);
}

void Socket::send_bytes(uint16_t port, std::span<const std::byte> bytes,
                        uint16_t packet_bytes) const {
  if (bytes.empty()) return;
  sockaddr_in address = loopback(port);
  iovec data{const_cast<std::byte*>(bytes.data()), bytes.size()};
  // The kernel cuts the bytes into datagrams, at a fraction of the cost of sending each.
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof packet_bytes)] = {};
  const cmsghdr cut{CMSG_LEN(sizeof packet_bytes), SOL_UDP, UDP_SEGMENT};
  std::memcpy(control, &cut, sizeof cut);
  std::memcpy(control + CMSG_LEN(0), &packet_bytes, sizeof packet_bytes);
  const msghdr message{&address, sizeof address, &data, 1, control, sizeof control, 0};
  if (sendmsg(fd_, &message, 0) < 0 && errno != EAGAIN)
    throw std::system_error(errno, std::generic_category(), "could not send a UDP packet");
}

std::span<const Packet> Socket::receive() {
  std::array<mmsghdr, kBatch> messages{};
  std::array<iovec, kBatch> data{};
  std::array<sockaddr_in, kBatch> senders{};
  for (size_t i = 0; i < kBatch; ++i) {
    data[i] = {&buffers_[i], sizeof buffers_[i]};
    messages[i].msg_hdr = {&senders[i], sizeof senders[i], &data[i], 1};
  }
  const int count = recvmmsg(fd_, messages.data(), kBatch, 0, nullptr);
  received_.clear();
  for (int i = 0; i < count; ++i) {
    const auto* bytes = reinterpret_cast<const char*>(&buffers_[i]);
    received_.push_back({ntohs(senders[i].sin_port), {bytes, messages[i].msg_len}});
  }
  return received_;
}

void wait_for_input(std::initializer_list<int> fds, Clock::time_point deadline) {
  std::vector<pollfd> watched;
  for (const int fd : fds) watched.push_back({.fd = fd, .events = POLLIN});
  const std::lldiv_t left =
      std::lldiv(std::max(deadline - Clock::now(), Clock::duration::zero()).count(), 1'000'000'000);
  const timespec timeout{left.quot, left.rem};
  ppoll(watched.data(), watched.size(), &timeout, nullptr);
}

}  // namespace tickrec::synthetic
