// usage: sockets udp|tcp|flood ADDRESS   Talks to itself there.
#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <csignal>
#include <string>
#include <thread>
#include <vector>

#include "show.hpp"

namespace {

struct Address {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  bool operator==(const Address& other) const {
    return size == other.size && std::memcmp(&storage, &other.storage, size) == 0;
  }
};

Address here;
char buffer[70'000];

Address address_of(int descriptor) {
  Address address;
  getsockname(descriptor, address.get(), &address.size);
  return address;
}

int make(int type) { return socket(here.storage.ss_family, type, 0); }

int bound(int type) {
  const int descriptor = make(type);
  SHOW(bind(descriptor, here.get(), here.size));
  return descriptor;
}

int option(int descriptor, int level, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  return getsockopt(descriptor, level, name, &value, &size) == 0 ? value : -1;
}

void try_udp() {
  const int one = bound(SOCK_DGRAM), other = bound(SOCK_DGRAM | SOCK_NONBLOCK);
  Address to = address_of(other), from;
  SHOW(bind(one, here.get(), here.size));
  SHOW(bind(make(SOCK_DGRAM), to.get(), to.size));
  SHOW(listen(one, 1));
  SHOW(recv(other, buffer, 10, 0));
  SHOW(send(one, "x", 1, 0));
  SHOW(sendto(one, buffer, sizeof buffer, 0, to.get(), to.size));
  for (const char* text : {"first", "", "a long one", "cut", "last"})
    SHOW(sendto(one, text, std::strlen(text), 0, to.get(), to.size));
  SHOW(events(other, POLLIN));
  int unread = 0;
  SHOW(ioctl(other, FIONREAD, &unread) + unread);
  SHOW(fcntl(other, F_SETFL, 0));
  SHOW(recv(other, buffer, 100, MSG_PEEK));
  SHOW(recvfrom(other, buffer, 100, 0, from.get(), &from.size));
  SHOW(from == address_of(one));
  SHOW(recv(other, buffer, 100, 0));
  SHOW(recv(other, buffer, 2, MSG_TRUNC));
  iovec parts[] = {{buffer, 1}, {buffer + 2, 1}};
  msghdr message{.msg_iov = parts, .msg_iovlen = 2};
  SHOW(recvmsg(other, &message, 0));
  std::printf("%s %d\n", buffer, message.msg_flags);
  mmsghdr several[] = {{message}, {message}};
  SHOW(recvmmsg(other, several, 2, MSG_WAITFORONE, nullptr));
  const timeval patience{0, 40'000};
  SHOW(setsockopt(other, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience));
  SHOW(recv(other, buffer, 100, 0));

  // A port is free at once, and one that nobody has refuses.
  SHOW(close(other));
  const int again = make(SOCK_DGRAM);
  SHOW(bind(again, to.get(), to.size));
  SHOW(connect(one, to.get(), to.size));
  SHOW(write(one, buffer, 60'000));
  SHOW(read(again, buffer, sizeof buffer));
  SHOW(close(again));
  SHOW(send(one, "x", 1, 0));
  SHOW(recv(one, buffer, 1, 0));
  SHOW(recv(again, buffer, 1, 0));
}

std::pair<int, int> connected_pair(int listener) {
  Address to = address_of(listener), from;
  const int caller = make(SOCK_STREAM);
  SHOW(connect(caller, to.get(), to.size));
  const int called = accept(listener, from.get(), &from.size);
  SHOW(from == address_of(caller) && to == address_of(called));
  return {caller, called};
}

void try_tcp() {
  const int listener = bound(SOCK_STREAM), yes = 1;
  SHOW(accept(listener, nullptr, nullptr));
  SHOW(read(listener, buffer, 1));
  SHOW(listen(listener, 8));
  SHOW(events(listener));
  SHOW(option(listener, SOL_SOCKET, SO_ACCEPTCONN));
  const auto [caller, called] = connected_pair(listener);
  SHOW(setsockopt(called, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes));
  SHOW(option(called, IPPROTO_TCP, TCP_NODELAY));
  SHOW(recv(called, buffer, 1, MSG_DONTWAIT));
  SHOW(write(caller, "one ", 4));
  SHOW(dprintf(caller, "%s", "two"));
  SHOW(recv(called, buffer, 6, MSG_WAITALL));
  std::puts(buffer);
  SHOW(shutdown(caller, SHUT_WR));
  SHOW(write(caller, "x", 1));
  SHOW(events(called, POLLRDHUP));
  SHOW(read(called, buffer, 100));
  SHOW(read(called, buffer, 100));
  const int copy = dup(called);
  SHOW(close(called));
  SHOW(write(copy, "back", 4));
  SHOW(close(copy));
  SHOW(recv(caller, buffer, 100, MSG_WAITALL));
  SHOW(events(caller));

  const auto [rude, hurt] = connected_pair(listener);
  const linger at_once{1, 0};
  SHOW(setsockopt(rude, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once));
  SHOW(close(rude));
  SHOW(events(hurt, POLLIN));
  SHOW(read(hurt, buffer, 1));
  SHOW(write(hurt, "x", 1));

  Address to = address_of(listener);
  const int patient = make(SOCK_STREAM | SOCK_NONBLOCK),
            refused = make(SOCK_STREAM | SOCK_NONBLOCK);
  SHOW(connect(patient, to.get(), to.size));
  SHOW(events(patient, POLLOUT));
  SHOW(option(patient, SOL_SOCKET, SO_ERROR));
  SHOW(close(listener));
  SHOW(connect(make(SOCK_STREAM), to.get(), to.size));
  SHOW(connect(refused, to.get(), to.size));
  SHOW(events(refused, POLLOUT));
  SHOW(option(refused, SOL_SOCKET, SO_ERROR));
}

// More than any buffer or step holds, to a reader that starts late.
void try_flood() {
  const int listener = bound(SOCK_STREAM);
  SHOW(listen(listener, 8));
  const auto [writer, reader] = connected_pair(listener);
  std::vector<uint32_t> sent(6 << 20), received(sent.size());
  for (size_t index = 0; index < sent.size(); ++index) sent[index] = index / 64;
  const size_t bytes = sent.size() * sizeof sent[0];
  size_t early = 0;
  for (pollfd room{writer, POLLOUT, 0}; early < bytes && poll(&room, 1, 300) == 1;)
    early +=
        send(writer, reinterpret_cast<char*>(sent.data()) + early, bytes - early, MSG_DONTWAIT);
  SHOW(early < bytes);
  std::thread rest([&, writer = writer] {
    send(writer, reinterpret_cast<char*>(sent.data()) + early, bytes - early, 0);
    close(writer);
  });
  SHOW(recv(reader, received.data(), bytes, MSG_WAITALL));
  SHOW(sent == received);
  SHOW(read(reader, buffer, 1));
  rest.join();
}

}  // namespace

int main(int /*count*/, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  addrinfo* found = nullptr;
  SHOW(getaddrinfo(arguments[2], "0", nullptr, &found));
  std::memcpy(here.get(), found->ai_addr, here.size = found->ai_addrlen);
  const std::string part = arguments[1];
  part == "udp" ? try_udp() : part == "tcp" ? try_tcp() : try_flood();
}
