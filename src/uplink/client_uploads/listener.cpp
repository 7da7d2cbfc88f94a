#include "uplink/client_uploads/listener.hpp"

#include <netdb.h>
#include <netinet/in.h>

#include <array>

#include "base/log.hpp"
#include "os/address.hpp"

namespace tickrec::client_uploads {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxConnections = 512;
constexpr auto kHandshakeTime = 10s;
constexpr auto kPortRetryInterval = 500ms;
// Small, so that a backlog stays at the client, which can reorder and drop it.
constexpr int kReceiveBufferBytes = 96 << 10;
constexpr size_t kMaxUnsentReceiptBytes = 64 << 10;
// What handling an upload or a read costs of an allowance, however small it is.
constexpr double kUploadOverheadBytes = 2e3;
constexpr double kReadOverheadBytes = 500;

Fd listen_at(client::SocketAddress address, const os::Address& text) {
  Fd socket = address.open_socket();
  const int on = 1;
  const int off = 0;
  ::setsockopt(socket.get(), IPPROTO_IPV6, IPV6_V6ONLY, &off, sizeof off);
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &kReceiveBufferBytes, sizeof(int));
  if (::bind(socket.get(), address.get(), address.size) != 0 ||
      ::listen(socket.get(), kMaxConnections) != 0)
    fail_errno("listen for clients' uploads at " + text);
  return socket;
}

// At the first of the host's addresses that this machine has. A client tries them all.
Fd listen_at(const os::HostAndPort& where) {
  const os::Address text = os::join_address(where);
  const std::vector<client::SocketAddress> addresses = client::SocketAddress::resolve(text);
  for (size_t index = 0;; ++index) {
    try {
      return listen_at(addresses.at(index), text);
    } catch (const Error&) {
      if (index + 1 == addresses.size()) throw;
    }
  }
}

uint16_t port_of(const Fd& socket) {
  client::SocketAddress bound;
  std::array<char, NI_MAXSERV> port{};
  ::getsockname(socket.get(), bound.get(), &bound.size);
  ::getnameinfo(bound.get(), bound.size, nullptr, 0, port.data(), port.size(), NI_NUMERICSERV);
  return std::stoi(port.data());
}

}  // namespace

Listener::Listener(os::RealHost& real, shared_memory::RoomFeed& room, uplink::ClientSink& sink,
                   const protocol::Settings& settings)
    : real_(real),
      room_(room),
      upload_receiver_(
          real.loop(), sink, [&room] { return room.state().step; },
          std::bind_front(&Listener::send_receipt, this)),
      closed_(real.loop()),
      scope_(real.loop()) {
  os::HostAndPort where =
      os::split_address(settings.listen.empty() ? "127.0.0.1:0" : settings.listen);
  if (where.port == 0 && !room.intake_address().empty())
    where.port = os::split_address(room.intake_address()).port;
  bool is_elsewhere = false;
  try {
    socket_ = listen_at(where);
  } catch (const Error& error) {
    // The room's log matters more than its clients' uploads, so the uplink carries on.
    log::warning("taking another port for uploads", "error", error.what());
    socket_ = listen_at({where.host, 0});
    is_elsewhere = true;
  }
  room.set_intake_address(settings.advertised(os::join_address({where.host, port_of(socket_)})));
  const bool tickets_miss_it = is_elsewhere && !settings.advertise.empty();
  scope_.spawn(tickets_miss_it ? accept_once_free(where) : accept());
}

// The last room's uplink keeps its port for a while, for its own clients.
os::Task<> Listener::accept_once_free(os::HostAndPort where) {
  for (bool is_free = false; !is_free;) {
    co_await os::sleep(real_.loop(), kPortRetryInterval);
    try {
      socket_ = listen_at(where);
      is_free = true;
    } catch (const Error& error) {
      log::debug("the port for uploads is still taken", "error", error.what());
    }
  }
  log::info("the port for uploads has come free", "port", where.port);
  co_await accept();
}

os::Task<> Listener::drain(os::Duration patience) {
  const os::Time deadline = real_.loop().now() + patience;
  while (!connections_.empty() && real_.loop().now() < deadline)
    co_await closed_.wait_until(deadline);
  scope_.cancel();
  socket_ = {};  // The uplink may live on for long, and the next room may need this very port.
  upload_receiver_.close();
}

void Listener::Connection::hang_up() {
  hung_up = true;
  ::shutdown(stream.fd(), SHUT_RDWR);
}

os::Task<> Listener::accept() {
  os::Loop& loop = real_.loop();
  for (;;) {
    co_await real_.readable(socket_.get());
    co_await os::sleep_until(loop, handshakes_.ready_at());
    handshakes_.spend(loop.now(), 1);
    Fd socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket) continue;
    make_room();
    const auto added =
        connections_.emplace(connections_.end(), std::move(socket),
                             std::bind_front(&shared_memory::RoomFeed::client_key, &room_));
    added->handshake_deadline = loop.after(kHandshakeTime, [added] { added->hang_up(); });
    scope_.spawn(serve(added));
  }
}

// Strangers go first, so that connections without a ticket cannot keep a tester out.
void Listener::make_room() {
  if (connections_.size() < kMaxConnections) return;
  const auto victim = std::ranges::min_element(connections_, {}, [](const Connection& connection) {
    return std::pair(connection.hung_up, connection.stream.established());
  });
  victim->hang_up();
}

os::Task<> Listener::serve(Place connection) {
  os::Outcome<> ended = co_await os::attempt(read(*connection));
  if (!ended && ended.error().cause() == Cause::kInvalid) {
    log::warning("a client was cut off", "client", connection->stream.client(), "error",
                 ended.error().what());
  }
  if (connection->welcomed) upload_receiver_.connection_ended(connection->stream.client());
  connections_.erase(connection);
  closed_.notify();
}

os::Task<> Listener::read(Connection& connection) {
  os::Loop& loop = real_.loop();
  client::SecureStream& stream = connection.stream;
  os::Allowance stranger(kClientBytesPerSecond / 16, 4 * kUploadOverheadBytes);
  for (;;) {
    co_await real_.readable(stream.fd());
    if (connection.hung_up) co_return;

    double cost = kReadOverheadBytes + static_cast<double>(stream.receive(connection.unread));
    if (stream.established() && !connection.welcomed) welcome(connection);
    for (; auto upload = client::take_upload(connection.unread); cost += kUploadOverheadBytes)
      upload_receiver_.take(stream.client(), std::move(*upload));
    stream.flush();

    if (!stream.established()) {
      stranger.spend(loop.now(), cost);
      co_await os::sleep_until(loop, stranger.ready_at());
      continue;
    }
    os::Allowance& own =
        client_bytes_.try_emplace(stream.client(), kClientBytesPerSecond, kClientBurstBytes)
            .first->second;
    own.spend(loop.now(), cost);
    all_bytes_.spend(loop.now(), cost);
    const os::Time ready_at = std::max(own.ready_at(), all_bytes_.ready_at());
    co_await os::sleep_until(loop, ready_at);
  }
}

// A client has one connection and one allowance, however often it connects.
void Listener::welcome(Connection& connection) {
  connection.welcomed = true;
  connection.handshake_deadline = {};
  for (Connection& other : connections_) {
    if (&other != &connection && other.stream.established() &&
        other.stream.client() == connection.stream.client())
      other.hang_up();
  }
  std::erase_if(client_bytes_, [&](const auto& entry) {
    return entry.second.ready_at() + 1min < real_.loop().now();
  });
}

void Listener::send_receipt(uint32_t client, const client::Receipt& receipt) {
  for (Connection& connection : connections_) {
    client::SecureStream& stream = connection.stream;
    if (connection.hung_up || !stream.established() || stream.client() != client) continue;
    try {
      stream.send(encode(receipt));
      if (stream.flush() > kMaxUnsentReceiptBytes) connection.hang_up();
    } catch (const Error&) {
      continue;  // It has gone, but what it sent before is still to be read.
    }
  }
}

}  // namespace tickrec::client_uploads
