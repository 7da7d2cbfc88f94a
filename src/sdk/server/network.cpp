#include "sdk/server/network.hpp"

#include <poll.h>

#include <ranges>

#include "base/log.hpp"

namespace tickrec::server {
namespace {

using Clock = std::chrono::steady_clock;
using wire::Event;

// The server is told to stop writing to a connection that has this much waiting.
constexpr size_t kStallBytes = 256 << 10;
constexpr std::chrono::seconds kLinger(60);
// A peer that has closed answers any byte with a reset, and drops what it has yet to send. So a
// connection's output waits this long for steps to catch up with its input.
constexpr std::chrono::seconds kMostHolding(2);
// So that one socket cannot take the room that others need.
constexpr int kMostReads = 4;
constexpr int kMostAccepts = 64;
constexpr int kMostDatagrams = 4096;

int pending_error(int fd) {
  int error = 0;
  socklen_t size = sizeof error;
  return getsockopt(fd, SOL_SOCKET, SO_ERROR, &error, &size) == 0 ? error : errno;
}

}  // namespace

Network::~Network() { std::ranges::for_each(sockets_ | std::views::values, give_up); }

void Network::take_over(const wire::Ports& ports) {
  last_client_ = ports.last_client;
  for (const wire::SocketSetUp& port : ports.bound) {
    if (port.id == 0) continue;
    sockets_[port.id] = {open_port(port), port.type == SOCK_DGRAM ? Socket::Kind::kDatagrams
                                                                  : Socket::Kind::kListener};
    sockets_[port.id].is_only_reopened = true;
  }
}

game::MachineFiles::Result Network::answer(const wire::SocketRequest& request) {
  using enum wire::SocketRequest::Kind;
  const uint32_t id = request.socket.id;
  const auto [place, is_new] = sockets_.try_emplace(id);
  Socket& socket = place->second;
  if (is_new) socket.fd = open_socket(request.socket);
  const int fd = socket.fd.get();
  const sockaddr* const address = request.address.get();
  const socklen_t size = request.address.view().size();
  const int result = fd < 0                    ? fd
                     : request.kind == kBind   ? bind(fd, address, size)
                     : request.kind == kListen ? listen(fd, request.socket.backlog)
                                               : connect(fd, address, size);
  if (const int error = errno; result != 0 && error != EINPROGRESS) {
    if (is_new) sockets_.erase(place);
    return {error};
  }
  if (request.socket.type == SOCK_DGRAM) {
    socket.kind = Socket::Kind::kDatagrams;
    // What it has taken until now was from anyone.
    for (int count = 0; socket.is_only_reopened && count < kMostDatagrams; ++count) {
      if (wire::Address sender; receive_from(fd, buffer_, sender) == -EAGAIN) break;
    }
  } else if (request.kind != kBind) {
    socket.kind = request.kind == kListen ? Socket::Kind::kListener : Socket::Kind::kConnecting;
  }
  return {0, Bytes(local_address(fd).view())};
}

void Network::receive(StepInput& input) {
  std::vector<uint32_t> ids;
  std::vector<pollfd> watched;
  for (const auto& [id, socket] : sockets_) {
    const bool awaits_room = socket.kind == Socket::Kind::kConnecting || !socket.unsent.empty();
    ids.push_back(id);
    watched.push_back(
        {socket.fd.get(), static_cast<int16_t>(POLLIN | (awaits_room ? POLLOUT : 0))});
  }
  poll(watched.data(), watched.size(), 0);
  const size_t first = std::ranges::lower_bound(ids, first_to_read_) - ids.begin();
  for (size_t count = 0; count < ids.size(); ++count) {
    const size_t index = (first + count) % ids.size();
    if (!input.has_room()) {
      first_to_read_ = ids[index];
      return;
    }
    attend(ids[index], sockets_.at(ids[index]), watched[index].revents, input);
  }
  catch_up(input);
}

// Shares the room that is left among the connections that have more.
void Network::catch_up(StepInput& input) {
  for (bool has_more = true; std::exchange(has_more, false) && input.has_room();) {
    for (auto& [id, socket] : sockets_) {
      if (!socket.behind_since || socket.is_paused) continue;
      receive_bytes(id, socket, input);
      has_more = true;
    }
  }
}

void Network::attend(uint32_t id, Socket& socket, int events, StepInput& input) {
  using enum Socket::Kind;
  socket.is_only_reopened = false;
  if (socket.kind == kConnecting && events != 0) {
    socket.kind = kConnection;
    socket.error = pending_error(socket.fd.get());
    if (socket.error == 0) input.add(Event::kConnected, id);
  }
  if (socket.kind == kConnection && events != 0) flush(socket);
  if (socket.lingers_until) {
    if (Clock::now() > *socket.lingers_until) give_up(socket);
    if (socket.unsent.empty()) sockets_.erase(id);
    return;
  }
  if (socket.error == 0 && (events & POLLERR) != 0) socket.error = pending_error(socket.fd.get());
  if (socket.kind == kConnection && socket.error != 0) {
    // Its error comes after all that it has received, even if the server is not reading.
    receive_bytes(id, socket, input);
    if (socket.behind_since) return;
  } else if (events != 0 && !socket.is_paused) {
    if (socket.kind == kDatagrams) receive_datagrams(id, socket, input);
    if (socket.kind == kListener) accept_connections(id, socket, input);
    if (socket.kind == kConnection) receive_bytes(id, socket, input);
  }
  if (const bool is_stalled = socket.unsent.size() > kStallBytes;
      std::exchange(socket.is_stalled, is_stalled) != is_stalled) {
    input.add(is_stalled ? Event::kStalled : Event::kDrained, id);
  }
  if (socket.error == 0) return;
  input.add(Event::kLeave, id, wire::bytes_of(std::exchange(socket.error, 0)));
  if (socket.kind == kConnection) sockets_.erase(id);
}

uint32_t Network::new_client() {
  do {
    last_client_ = last_client_ % (wire::kFirstOwnSocket - 1) + 1;
  } while (sockets_.contains(last_client_) || senders_by_client_.contains(last_client_));
  return last_client_;
}

void Network::receive_datagrams(uint32_t id, Socket& socket, StepInput& input) {
  for (int count = 0; count < kMostDatagrams && input.has_room(); ++count) {
    wire::Address address;
    const int64_t size = receive_from(socket.fd.get(), buffer_, address, &input_wait_);
    if (size < 0 && size != -EAGAIN) socket.error = static_cast<int>(-size);
    if (size < 0) return;
    Sender& sender = sender_at(id, socket, address, input);
    input.add(Event::kPacket, sender.client, BytesView(buffer_).substr(0, size), ++sender.sequence);
  }
}

Network::Sender& Network::sender_at(uint32_t id, Socket& socket, const wire::Address& address,
                                    StepInput& input) {
  if (const auto known = socket.senders.find(address); known != socket.senders.end()) {
    senders_.splice(senders_.end(), senders_, senders_by_client_.at(known->second));
    return senders_.back();
  }
  if (senders_.size() == kMostSenders) {
    input.add(Event::kLeave, senders_.front().client, wire::bytes_of(0));
    forget_sender(senders_.front().client);
  }
  const uint32_t client = new_client();
  socket.senders[address] = client;
  senders_by_client_[client] = senders_.insert(senders_.end(), {client, id, address});
  input.add(Event::kJoin, client,
            wire::bytes_of(wire::Peer{id, address, local_address(socket.fd.get())}));
  return senders_.back();
}

void Network::forget_sender(uint32_t client) {
  const auto sender = senders_by_client_.extract(client).mapped();
  sockets_.at(sender->socket).senders.erase(sender->address);
  senders_.erase(sender);
}

void Network::accept_connections(uint32_t id, const Socket& listener, StepInput& input) {
  for (int count = 0; count < kMostAccepts && input.has_room(); ++count) {
    wire::Peer peer{.socket = id};
    Fd fd = accept_from(listener.fd.get(), peer.remote);
    if (!fd) return;
    peer.local = local_address(fd.get());
    const uint32_t client = new_client();
    input.add(Event::kJoin, client, wire::bytes_of(peer));
    receive_bytes(client, sockets_[client] = {std::move(fd), Socket::Kind::kConnection}, input);
  }
}

void Network::receive_bytes(uint32_t id, Socket& socket, StepInput& input) {
  const auto behind_since = std::exchange(socket.behind_since, std::nullopt);
  for (int count = 0; !socket.has_ended_input; ++count) {
    if (count == kMostReads || !input.has_room()) {
      socket.behind_since = behind_since.value_or(Clock::now());
      return;
    }
    wire::Address unused;
    const int64_t size = receive_from(socket.fd.get(), buffer_, unused, &input_wait_);
    if (size < 0 && size != -EAGAIN && socket.error == 0) socket.error = static_cast<int>(-size);
    if (size < 0) return;
    if (size > 0) {
      input.add(id < wire::kFirstOwnSocket ? Event::kPacket : Event::kReply, id,
                BytesView(buffer_).substr(0, size), ++socket.sequence);
      continue;
    }
    socket.has_ended_input = true;
    if (socket.error == 0) input.add(Event::kLeave, id, wire::bytes_of(0));
  }
}

void Network::send(uint32_t client, BytesView packet) {
  if (const auto sender = senders_by_client_.find(client); sender != senders_by_client_.end())
    return send_datagram(sockets_.at(sender->second->socket), packet, sender->second->address);
  const auto connection = sockets_.find(client);
  if (connection == sockets_.end()) return;
  const bool was_waiting = !connection->second.unsent.empty();
  connection->second.unsent += packet;
  if (!was_waiting) flush(connection->second);
}

// One that cannot be sent is lost, as it might be on its way.
void Network::send_datagram(Socket& socket, BytesView packet, const wire::Address& address) {
  if (send_to(socket.fd.get(), packet, address) == -ECONNREFUSED) socket.error = ECONNREFUSED;
}

void Network::flush(Socket& socket) {
  if (!socket.unsent.empty() && socket.behind_since && !socket.is_paused && !socket.is_stalled &&
      Clock::now() < *socket.behind_since + kMostHolding)
    return;
  const int64_t sent = socket.unsent.empty() ? 0 : send_to(socket.fd.get(), socket.unsent);
  if (sent == -EAGAIN) return;
  if (sent < 0 && socket.error == 0) socket.error = static_cast<int>(-sent);
  if (socket.lingers_until) socket.lingers_until = Clock::now() + kLinger;
  socket.unsent.erase(0, sent < 0 ? Bytes::npos : sent);
  if (socket.unsent.empty() && std::exchange(socket.ends_output, false))
    shutdown(socket.fd.get(), SHUT_WR);
}

// A reset tells the peer that its stream is not whole.
void Network::give_up(Socket& socket) {
  if (socket.unsent.empty()) return;
  log::warning("a connection was reset, since its peer did not take all that was sent", "bytes",
               socket.unsent.size());
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.fd.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  socket.unsent.clear();
}

void Network::carry_out(wire::Order order, BytesView rest) {
  using enum wire::Order::Kind;
  const auto found = sockets_.find(order.number);
  if (found == sockets_.end()) return;
  Socket& socket = found->second;
  if (order.kind == kSendTo) {
    const auto address = wire::take<wire::Address>(rest);
    send_datagram(socket, rest, address);
  } else if (order.kind == kEndOutput) {
    socket.ends_output = true;
    flush(socket);
  } else if (order.kind == kSetOption) {
    set_option(socket.fd.get(), wire::take<wire::SocketOption>(rest));
  } else if (order.kind == kClose) {
    close(order.number);
  } else {
    socket.is_paused = order.kind == kPause;
  }
}

void Network::close(uint32_t id) {
  Socket& socket = sockets_.at(id);
  while (!socket.senders.empty()) forget_sender(socket.senders.begin()->second);
  socket.lingers_until = Clock::now() + kLinger;
  socket.behind_since.reset();
  flush(socket);
  if (socket.unsent.empty()) sockets_.erase(id);
}

void Network::close_all() {
  for (auto next = sockets_.begin(); next != sockets_.end();) close((next++)->first);
}

}  // namespace tickrec::server
