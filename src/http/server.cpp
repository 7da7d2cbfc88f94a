#include "http/server.hpp"

#include <poll.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <list>
#include <sstream>

#include "base/limits.hpp"
#include "base/log.hpp"
#include "os/address.hpp"
#include "os/connection.hpp"
#include "os/scope.hpp"
#include "os/server_tls.hpp"

namespace tickrec::http {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast::http;
using namespace std::chrono_literals;
using ErrorCode = boost::system::error_code;
using Parser = beast::request_parser<beast::string_body>;

// A browser opens six, so this is a studio's 300 engineers at once.
constexpr size_t kConnections = 2000;
constexpr uint32_t kHeaderBytes = 16 * limits::kKiB;
constexpr auto kHeaderTime = 30s;  // Which is also how long a connection may be idle.
// Enough to upload a patched build over a slow link.
constexpr auto kBodyTime = 2min;

// A socket, with TLS if it is given a session. Its calls throw once it is of no use.
class Stream {
 public:
  Stream(os::Loop& loop, os::Socket socket, os::ServerTls& server_tls)
      : loop_(loop), socket_(std::move(socket)), undecided_(&server_tls) {
    socket_.non_blocking(true);
    socket_.set_option(asio::ip::tcp::no_delay(true));
  }

  // Appends what arrives next. That is nothing, while TLS is being set up.
  os::Task<> read(Bytes& plain, os::Time deadline) {
    co_await until(os::Socket::wait_read, deadline);
    if (undecided_ != nullptr) tls_ = std::exchange(undecided_, nullptr)->open(socket_);
    Bytes arrived(64 * limits::kKiB, '\0');
    ErrorCode error;
    arrived.resize(socket_.read_some(asio::buffer(arrived), error));
    check(error);
    if (!tls_) {
      plain += arrived;
      co_return;
    }
    tls_->receive(arrived, plain);
    co_await write_raw(tls_->take_output(), deadline);
  }

  os::Task<> write(Bytes plain, os::Time deadline) {
    if (undecided_ != nullptr) fail(Cause::kUnavailable, "the peer has said nothing");
    if (!tls_) return write_raw(std::move(plain), deadline);
    tls_->send(plain);
    return write_raw(tls_->take_output(), deadline);
  }

  void finish_writing() { socket_.shutdown(os::Socket::shutdown_send); }

  // Makes the call that is under way fail, and any later one.
  void hang_up() {
    ErrorCode ignored;
    std::ignore = socket_.close(ignored);
  }

  bool has_peer_hung_up() {
    pollfd watched{.fd = socket_.native_handle(), .events = POLLRDHUP};
    return ::poll(&watched, 1, 0) > 0;
  }

 private:
  static void check(const ErrorCode& error) {
    if (error && error != asio::error::would_block)
      fail(Cause::kUnavailable, "{}", error.message());
  }

  os::Task<> until(os::Socket::wait_type ready_to, os::Time deadline) {
    const auto ready = std::make_shared<os::Signal>(loop_);
    socket_.async_wait(ready_to,
                       [ready](const ErrorCode& /*the next call sees it*/) { ready->notify(); });
    const bool in_time = loop_.now() < deadline && co_await ready->wait_until(deadline);
    if (!in_time) fail(Cause::kUnavailable, "the peer is too slow");
  }

  os::Task<> write_raw(Bytes bytes, os::Time deadline) {
    for (BytesView rest = bytes; !rest.empty();) {
      ErrorCode error;
      rest.remove_prefix(socket_.write_some(asio::buffer(rest), error));
      check(error);
      if (!rest.empty()) co_await until(os::Socket::wait_write, deadline);
    }
  }

  os::Loop& loop_;
  os::Socket socket_;
  os::ServerTls* undecided_;  // Until the first bytes have come.
  std::unique_ptr<os::TlsSession> tls_;
};

Request head_of(const Parser& parser, const std::string& peer) {
  Request request{parse_target(std::string(parser.get().target()))};
  request.method = parser.get().method_string();
  request.peer = peer;
  for (const auto& field : parser.get()) {
    request.headers[boost::to_lower_copy(std::string(field.name_string()))] = field.value();
  }
  return request;
}

Bytes serialize(Response response, bool head_only, bool keep_alive) {
  beast::response<beast::string_body> message;
  message.result(response.status);
  for (const auto& [name, value] : response.headers) message.set(name, value);
  if (!response.content_type.empty()) message.set("Content-Type", response.content_type);
  message.keep_alive(keep_alive);
  message.content_length(response.body.size());
  std::ostringstream head;
  head << message.base();
  return head_only ? head.str() : head.str() + response.body;
}

// The connections that have no admitted request in hand, longest idle first. Anyone can open such,
// so they give way to new ones.
class IdleStreams {
 public:
  // A stream is listed for as long as this lasts.
  class Entry {
   public:
    Entry(IdleStreams& idle, Stream& stream)
        : idle_(idle), place_(idle.streams_.insert(idle.streams_.end(), &stream)) {}
    Entry(const Entry&) = delete;
    ~Entry() { idle_.streams_.erase(place_); }

   private:
    IdleStreams& idle_;
    std::list<Stream*>::iterator place_;
  };

  void close_oldest() {
    if (!streams_.empty()) streams_.front()->hang_up();
  }

 private:
  std::list<Stream*> streams_;
};

// One connection's requests, answered in turn.
class Conversation {
 public:
  Conversation(os::Loop& loop, Handler& handler, IdleStreams& all_idle, Stream stream,
               std::string peer)
      : loop_(loop),
        handler_(handler),
        all_idle_(all_idle),
        stream_(std::move(stream)),
        peer_(std::move(peer)) {}

  os::Task<> run() {
    idle_.emplace(all_idle_, stream_);
    for (bool keep_alive = true; keep_alive;) {
      Parser parser;
      parser.header_limit(kHeaderBytes);
      parser.body_limit(UINT64_MAX);  // The handler sets it, once it has seen the head.
      os::Outcome<Response> response = co_await os::attempt(answer(parser));
      if (hung_up_) co_return;
      idle_.emplace(all_idle_, stream_);
      keep_alive = parser.is_done() && parser.keep_alive();
      const bool head_only = parser.is_header_done() && parser.get().method() == beast::verb::head;
      Bytes bytes = serialize(response ? std::move(*response) : error_response(response.error()),
                              head_only, keep_alive);
      co_await stream_.write(std::move(bytes), loop_.now() + kBodyTime);
    }
    // Closing with some of a request unread could discard the response on its way.
    stream_.finish_writing();
    for (const os::Time deadline = loop_.now() + 2s;; unread_.clear()) {
      co_await stream_.read(unread_, deadline);
    }
  }

 private:
  os::Task<Response> answer(Parser& parser) {
    const os::Time header_deadline = loop_.now() + kHeaderTime;
    while (!parser.is_header_done()) co_await parse_more(parser, header_deadline);
    Request request = head_of(parser, peer_);
    Handler::Admission admission = handler_.admit(request);
    if (auto* refusal = std::get_if<Response>(&admission)) co_return std::move(*refusal);

    const uint64_t limit = std::get<uint64_t>(admission);
    // Only a caller who may send a large body keeps its place while that is awaited.
    if (limit > kSmallBodyBytes) idle_.reset();
    limits::check_bytes("the request's body", parser.content_length().value_or(0), limit);
    parser.body_limit(limit);
    const os::Time body_deadline = loop_.now() + kBodyTime;
    if (request.header("expect") == "100-continue") {
      Bytes go_on = "HTTP/1.1 100 Continue\r\n\r\n";
      co_await stream_.write(std::move(go_on), body_deadline);
    }
    while (!parser.is_done()) co_await parse_more(parser, body_deadline);
    idle_.reset();
    request.body = std::move(parser.get().body());
    // It may have waited out a pause or a partition, and its sender has since tried elsewhere.
    if (request.method != "GET" && request.method != "HEAD" && stream_.has_peer_hung_up())
      fail(Cause::kUnavailable, "nothing was done, since the sender has closed its connection");
    request.has_hung_up = [this] { return stream_.has_peer_hung_up(); };
    co_return co_await handler_.answer(std::move(request));
  }

  os::Task<> parse_more(Parser& parser, os::Time deadline) {
    ErrorCode error = beast::error::need_more;
    if (!unread_.empty()) unread_.erase(0, parser.put(asio::buffer(unread_), error));
    if (!error) co_return;
    if (error != beast::error::need_more || unread_.size() > kHeaderBytes) {
      fail(Cause::kInvalid, "the request cannot be read: {}", error.message());
    }
    hung_up_ = true;  // Unless the read succeeds.
    co_await stream_.read(unread_, deadline);
    hung_up_ = false;
  }

  os::Loop& loop_;
  Handler& handler_;
  IdleStreams& all_idle_;
  Stream stream_;
  std::optional<IdleStreams::Entry> idle_;
  std::string peer_;
  Bytes unread_;
  bool hung_up_ = false;
};

}  // namespace

class Server::Acceptor {
 public:
  Acceptor(os::RealHost& real, const os::Address& address, const os::Credentials& identity,
           Handler& handler)
      : real_(real),
        handler_(handler),
        acceptor_(os::bind_to(real.io(), address)),
        tls_(acceptor_.local_endpoint().address(), identity, os::TlsContext::Side::kWebServer),
        tasks_(real.loop()) {
    acceptor_.non_blocking(true);
    tasks_.spawn(accept());
  }

  os::Address address() const {
    const auto bound = acceptor_.local_endpoint();
    return os::join_address({bound.address().to_string(), bound.port()});
  }

 private:
  os::Task<> accept() {
    for (;;) {
      ErrorCode error;
      os::Socket socket = acceptor_.accept(error);
      if (!error) tasks_.spawn(converse(std::move(socket)));
      if (error == asio::error::would_block) {
        co_await real_.readable(acceptor_.native_handle());
      } else if (error) {
        co_await os::sleep(real_.loop(), 100ms);
      }
      // If all others are busy, the oldest idle one is the new one.
      while (tasks_.size() > kConnections + 1) {
        idle_.close_oldest();
        co_await os::sleep(real_.loop(), 1ms);
      }
    }
  }

  os::Task<> converse(os::Socket socket) {
    try {
      std::string peer = socket.remote_endpoint().address().to_string();
      Stream stream(real_.loop(), std::move(socket), tls_);
      Conversation conversation(real_.loop(), handler_, idle_, std::move(stream), std::move(peer));
      co_await conversation.run();
    } catch (const std::exception& error) {
      log::debug("HTTP connection ended", "why", error.what());
    }
  }

  os::RealHost& real_;
  Handler& handler_;
  asio::ip::tcp::acceptor acceptor_;
  os::ServerTls tls_;
  IdleStreams idle_;
  os::Scope tasks_;
};

Server::Server(os::RealHost& real, const os::Address& address, const os::Credentials& identity,
               Handler& handler)
    : acceptor_(std::make_unique<Acceptor>(real, address, identity, handler)) {}

Server::~Server() = default;

os::Address Server::address() const { return acceptor_->address(); }

}  // namespace tickrec::http
