// UDP. Each address that sends to a socket is a client, until the host says that it has left.
#include <netinet/in.h>

#include <set>

#include "game/server/lasting.hpp"
#include "game/server/socket.hpp"

namespace tickrec::ingame {
namespace {

// A whole step's datagrams arrive at once, so it holds more than the kernel would.
constexpr size_t kMostUnreadBytes = 4 << 20;
constexpr size_t kLargestOverIpv4 = 65'507;
constexpr size_t kLargestOverIpv6 = 65'527;

// The clients of an earlier host that this one has not heard from. No socket sends to them.
Lasting<std::set<wire::Address>> former_clients;
// The server sent to these before it heard from them, so they are its services and not its clients.
Lasting<std::set<wire::Address>> services;
// The latest that spoke first, and that their sockets no longer know.
Lasting<std::set<wire::Address>> forgotten_clients;
Lasting<std::list<wire::Address>> order_of_forgetting;
constexpr size_t kMostRemembered = 4096;

void note_if_service(const wire::Address& address) {
  if (services->size() < kMostRemembered && !services->contains(address) &&
      !forgotten_clients->contains(address) &&
      std::ranges::none_of(Socket::all(),
                           [&](const auto& socket) { return socket.second->has_heard(address); }))
    services->insert(address);
}

void note_forgotten(const wire::Address& address) {
  if (services->contains(address) || !forgotten_clients->insert(address).second) return;
  order_of_forgetting->push_back(address);
  if (order_of_forgetting->size() <= kMostRemembered) return;
  forgotten_clients->erase(order_of_forgetting->front());
  order_of_forgetting->pop_front();
}

class DatagramSocket final : public Socket {
 public:
  explicit DatagramSocket(int family) : Socket(family, SOCK_DGRAM) {}
  ~DatagramSocket() override {
    while (!addresses_.empty()) forget(addresses_.begin()->first);
  }

  uint32_t events() const override {
    return (!unread_.empty() || has_ended_ ? POLLIN : 0) | (can_send() ? POLLOUT : 0) |
           (error_ != 0 ? POLLERR : 0);
  }

  int64_t unread_bytes() const override {
    return unread_.empty() ? 0 : static_cast<int64_t>(unread_.front().bytes.size());
  }

  int64_t read(Transfer& transfer) override {
    if (error_ != 0) return take_error();
    if (unread_.empty()) return has_ended_ && is_blocking ? 0 : -EAGAIN;
    const Datagram& next = unread_.front();
    const size_t size = next.bytes.size(), count = transfer.fill(next.bytes);
    transfer.peer = next.sender;
    transfer.was_cut = count < size;
    if ((transfer.flags & MSG_PEEK) == 0) {
      held_bytes_ -= sizeof next + size;
      unread_.pop_front();
    }
    return static_cast<int64_t>((transfer.flags & MSG_TRUNC) != 0 ? size : count);
  }

  int64_t write(Transfer& transfer) override {
    const wire::Address& to = transfer.peer.size > 0 ? transfer.peer : remote_;
    if (to.size == 0) return -EDESTADDRREQ;
    if (reinterpret_cast<const sockaddr_in*>(to.get())->sin_port == 0) return -EINVAL;
    if (transfer.left() > (family() == AF_INET ? kLargestOverIpv4 : kLargestOverIpv6))
      return -EMSGSIZE;
    if (error_ != 0) return take_error();
    if (!can_send()) return -EAGAIN;
    if (!is_on_host()) {
      const int bound = ask_host(wire::SocketRequest::Kind::kBind, any_address(family()));
      if (bound < 0) return bound;
    }
    const std::string bytes = transfer.gather(SIZE_MAX);
    if (const auto client = clients_.find(to); client != clients_.end()) {
      tickrec_send(client->second, bytes.data(), bytes.size());
    } else if (!former_clients->contains(to)) {
      note_if_service(to);
      order_host(wire::Order::Kind::kSendTo, id(), {wire::bytes_of(to), bytes});
    }
    note_sent(bytes.size());
    return static_cast<int64_t>(bytes.size());
  }

  int connect(const wire::Address& address) override {
    const int result = ask_host(wire::SocketRequest::Kind::kConnect, address);
    if (result == 0) remote_ = address;
    return result;
  }

  // As in the kernel, it wakes readers even when it fails.
  int shut_down(bool input, bool /*output*/) override {
    has_ended_ = has_ended_ || input;
    note_change();
    return remote_.size > 0 ? 0 : -ENOTCONN;
  }

  void end_step() override {
    if (!can_send()) note_change();
  }

  bool has_heard(const wire::Address& address) const override { return clients_.contains(address); }

  void take_peer(uint32_t client, const wire::Peer& peer) override {
    // A host that takes the world over knows none of its clients.
    if (const auto old = clients_.find(peer.remote); old != clients_.end()) forget(old->second);
    former_clients->erase(peer.remote);
    clients_[peer.remote] = client;
    addresses_[client] = peer.remote;
    route_client(client, id());
  }

  void take_event(wire::Event event, uint32_t client, std::string_view data) override {
    if (client == id() && event == wire::Event::kLeave) {
      error_ = wire::take<int32_t>(data);
      return note_change();
    }
    if (event == wire::Event::kNewHost) return meet_new_host();
    const auto sender = addresses_.find(client);
    if (sender == addresses_.end()) return;
    if (event == wire::Event::kLeave) return forget(client);
    if (event != wire::Event::kPacket || held_bytes_ > kMostUnreadBytes) return;
    unread_.push_back({sender->second, std::string(data)});
    held_bytes_ += sizeof(Datagram) + data.size();
    note_change();
  }

 private:
  struct Datagram {
    wire::Address sender;
    std::string bytes;
  };

  static bool can_send() { return room_to_send() >= kLargestOverIpv6; }

  // It has opened only the ports, and connected none. Any other socket is made again as it sends.
  void meet_new_host() {
    for (const auto& [address, client] : std::map(clients_)) {
      services->contains(address) ? forget(client) : void(former_clients->insert(address));
    }
    if (!is_port()) {
      set_up_.local = {};
    } else if (remote_.size > 0) {
      error_ = -ask_host(wire::SocketRequest::Kind::kConnect, remote_);
    }
  }

  void forget(uint32_t client) {
    note_forgotten(addresses_.at(client));
    clients_.erase(addresses_.at(client));
    addresses_.erase(client);
    route_client(client, 0);
  }

  std::list<Datagram> unread_;
  size_t held_bytes_ = 0;
  std::map<wire::Address, uint32_t> clients_;
  std::map<uint32_t, wire::Address> addresses_;
  bool has_ended_ = false;
};

}  // namespace

void shun_forgotten_clients() {
  former_clients->insert(forgotten_clients->begin(), forgotten_clients->end());
}

std::shared_ptr<Socket> make_datagram_socket(int family) {
  return std::make_shared<DatagramSocket>(family);
}

}  // namespace tickrec::ingame
