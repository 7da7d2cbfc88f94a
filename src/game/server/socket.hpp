// Sockets, as a server sees them. The host has the real ones: packets come from it as actions, and
// go to it as messages.
#pragma once

#include <list>
#include <map>

#include "game/server/byte_queue.hpp"

namespace tickrec::ingame {

class Socket : public Description {
 public:
  // With no `id`, it is one that the server makes.
  Socket(int family, int type, uint32_t id = 0);
  ~Socket() override;

  // Null if it has been closed.
  static Socket* with_id(uint32_t id);
  static const std::map<uint32_t, Socket*>& all();

  int bind(const wire::Address& address);
  virtual int listen(int /*backlog*/) { return -EOPNOTSUPP; }
  // Gives -EINPROGRESS if it is ready for writing once the outcome is known.
  virtual int connect(const wire::Address& /*address*/) { return -EISCONN; }
  virtual int accept(std::shared_ptr<Socket>& /*connection*/) { return -EOPNOTSUPP; }
  virtual int shut_down(bool input, bool output) = 0;
  int set_option(int level, int name, std::string_view value);
  int get_option(int level, int name, std::string& value);

  virtual void begin_step() {}
  // Wakes those who wait for the next step's room.
  virtual void end_step() {}
  // `client` is this socket, or one of its peers.
  virtual void take_event(wire::Event /*event*/, uint32_t /*client*/, std::string_view /*data*/) {}
  virtual void take_peer(uint32_t /*client*/, const wire::Peer& /*peer*/) {}
  virtual bool has_heard(const wire::Address& /*sender*/) const { return false; }

  uint32_t id() const { return set_up_.id; }
  int family() const { return set_up_.family; }
  wire::Address local_address() const;
  // Empty unless it is connected.
  virtual wire::Address remote_address() const { return remote_; }
  // Gives the negative errno that is waiting to be reported, once, or 0.
  int take_error() { return -std::exchange(error_, 0); }

 protected:
  // It then has its local address.
  int ask_host(wire::SocketRequest::Kind kind, const wire::Address& address);
  bool is_on_host() const { return set_up_.local.size > 0; }
  // For a host that takes the world over. Others can reach it without having heard from it.
  int list_as_port();
  bool is_port() const;

  wire::SocketSetUp set_up_;
  wire::Address remote_;
  int error_ = 0;
};

std::shared_ptr<Socket> make_datagram_socket(int family);
// For a new host, whether or not a socket is open: nothing is sent to those of closed sockets.
void shun_forgotten_clients();
std::shared_ptr<Socket> make_stream_socket(int family);

// The address, with nothing in it that does not tell two apart. Gives a negative errno if a socket
// of that family cannot use it.
int read_address(int family, const sockaddr* given, socklen_t size, wire::Address& address);
// Of any interface, and no port.
wire::Address any_address(int family);

// Sends the datagrams of `client` to that socket from now on, or with 0 to none.
void route_client(uint32_t client, uint32_t socket);
// How many more bytes this step's messages may have, and a note that they have more.
size_t room_to_send();
void note_sent(size_t bytes);

}  // namespace tickrec::ingame
