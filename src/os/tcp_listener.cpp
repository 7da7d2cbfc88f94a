// The answering half of TcpNetwork.
#include <boost/asio/io_context.hpp>
#include <list>

#include "base/container.hpp"
#include "base/limits.hpp"
#include "base/log.hpp"
#include "base/text.hpp"
#include "os/address.hpp"
#include "os/scope.hpp"
#include "os/server_tls.hpp"
#include "os/tcp_network.hpp"
#include "os/thread_pool.hpp"

namespace tickrec::os {
namespace {

using boost::asio::ip::tcp;
using namespace std::chrono_literals;

// Until it has shown a token, a stranger may hold little memory, and not for long.
constexpr auto kGreetingTimeout = 20s;
constexpr uint64_t kGreetingBytes = 4 * limits::kKiB;
// Past either of these, a connection is not read until its answers drain.
constexpr size_t kCallsInProgress = 256;
constexpr uint64_t kQueuedReplyBytes = limits::kMessageBytes;

// They are not the loop's other threads, which a stalled disk can all hold up. Each reads over a
// gigabyte a second.
size_t reader_threads() {
  constexpr size_t kMost = 3;
  return std::min(static_cast<size_t>(usable_cores()) / 2, kMost);
}

// Returns the token in a greeting.
std::string read_greeting(uint32_t id, BytesView greeting) {
  if (id != kGreetingId || !greeting.starts_with(kProtocolName)) {
    fail(Cause::kDenied, "this is a tickrec server");
  }
  ByteReader in(greeting.substr(kProtocolName.size()));
  if (const auto version = in.fixed<uint8_t>(); version != kWireVersion) {
    fail(Cause::kDenied, "this server speaks wire version {}, not {}; upgrade the older side",
         kWireVersion, version);
  }
  return std::string(in.rest());
}

}  // namespace

tcp::acceptor bind_to(boost::asio::io_context& io, const Address& address) {
  const auto [host, port] = split_address(address);
  try {
    const auto found =
        tcp::resolver(io).resolve(host, std::to_string(port), tcp::resolver::passive);
    return {io, found.begin()->endpoint()};
  } catch (const boost::system::system_error& error) {
    fail(Cause::kSystem, "could not listen at {}: {}; choose another with --listen or --http",
         printable(address), error.code().message());
  }
}

class TcpNetwork::TcpListener : public Listener {
 public:
  TcpListener(TcpNetwork& network, const Address& address, Service& service)
      : network_(network),
        service_(service),
        acceptor_(bind_to(network.io_, address)),
        tls_(acceptor_.local_endpoint().address(), network.credentials_),
        answers_(network.loop_) {
    delay_acknowledgement(acceptor_.native_handle());  // Its connections inherit that.
    accept();
  }

  ~TcpListener() override {
    for (const auto& client : clients_) client->connection->close();
  }

  Address address() const override {
    const tcp::endpoint bound = acceptor_.local_endpoint();
    return join_address({bound.address().to_string(), bound.port()});
  }

 private:
  struct Client {
    std::shared_ptr<Connection> connection;
    std::optional<std::string> token;
    size_t in_progress = 0;
    size_t notice_bytes_sent = 0;
    Timer greeting_deadline;
  };
  using Place = std::list<std::shared_ptr<Client>>::iterator;

  void accept() {
    acceptor_.async_accept([this, alive = std::weak_ptr(alive_)](const auto& error, Socket socket) {
      if (alive.expired()) return;
      if (error) {
        log::warning("could not accept a connection", "cause", error.message());
        retry_ = network_.loop_.after(100ms, [this] { accept(); });
        return;
      }
      welcome(std::move(socket));
      accept();
    });
  }

  void welcome(Socket socket) {
    const auto place = clients_.insert(clients_.end(), std::make_shared<Client>());
    Client& client = **place;
    client.connection = std::make_shared<Connection>(
        std::move(socket), network_.bytes_sent_,
        Connection::Callbacks{
            [this, place](uint32_t id, Bytes frame) { on_frame(*place, id, std::move(frame)); },
            [this, place](const Error&) { drop(place); },
            [&client] {
              return client.in_progress < kCallsInProgress &&
                     client.connection->queued_bytes() < kQueuedReplyBytes;
            },
            std::bind_front(&ServerTls::open, &tls_), read_elsewhere()});
    client.greeting_deadline =
        network_.loop_.after(kGreetingTimeout, [this, place] { drop(place); });
    client.connection->limit_frames(kGreetingBytes);
    client.connection->start(nullptr);
  }

  std::function<void(std::function<void()>)> read_elsewhere() {
    if (reader_threads_ == 0) return nullptr;
    return [this](std::function<void()> work) { readers_.run(std::move(work)); };
  }

  void drop(Place place) {
    (*place)->greeting_deadline = {};
    (*place)->connection->close();
    clients_.erase(place);
  }

  void on_frame(const std::shared_ptr<Client>& client, uint32_t id, Bytes frame) {
    if (client->token) {
      ++client->in_progress;
      answers_.spawn(answer(client, id, std::move(frame), client->connection->waited()));
    } else {
      greet(*client, id, frame);
    }
  }

  // A refused client is left open until it goes or its deadline comes, since closing could discard
  // the reason.
  void greet(Client& client, uint32_t id, BytesView greeting) {
    client.connection->limit_frames(limits::kMessageBytes);
    try {
      std::string token = read_greeting(id, greeting);
      service_.admit(token, client.connection->waited());
      client.token = std::move(token);
      client.greeting_deadline = {};
    } catch (const Error& error) {
      client.connection->ignore_frames();
      client.connection->send(kGreetingId, error.what());
    }
  }

  Task<> answer(std::shared_ptr<Client> client, uint32_t id, Bytes request, Duration waited) {
    Bytes reply = co_await service_.answer(*client->token, std::move(request), waited);
    --client->in_progress;
    if (const Bytes& notices = network_.revocations_.notices();
        notices.size() > client->notice_bytes_sent) {
      client->connection->send(
          kNoticesId, notices.substr(std::exchange(client->notice_bytes_sent, notices.size())));
    }
    client->connection->send(id, std::move(reply));
    client->connection->resume_reading();
  }

  TcpNetwork& network_;
  Service& service_;
  tcp::acceptor acceptor_;
  ServerTls tls_;
  const size_t reader_threads_ = reader_threads();
  ThreadPool readers_{reader_threads_};
  std::list<std::shared_ptr<Client>> clients_;
  Timer retry_;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  Scope answers_;
};

std::unique_ptr<Listener> TcpNetwork::listen(const Address& address, Service& service) {
  return std::make_unique<TcpListener>(*this, address, service);
}

}  // namespace tickrec::os
