#include <gmock/gmock.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/write.hpp>
#include <list>

#include "os/real_host.hpp"
#include "os/scope.hpp"
#include "os/tcp_network.hpp"

namespace tickrec::os {
namespace {

using namespace std::chrono_literals;
using boost::asio::ip::tcp;
using testing::HasSubstr;

// Longer than any test takes, on any machine.
constexpr Duration kAmple = 10min;

// It stands between a caller and its server, and always takes their bytes.
class Proxy {
 public:
  Proxy(boost::asio::io_context& io, const Address& server)
      : io_(io), server_(kLoopback, split_address(server).port), acceptor_(io, {kLoopback, 0}) {
    accept();
  }

  Address address() const { return join_address({"127.0.0.1", acceptor_.local_endpoint().port()}); }
  size_t connections() const { return links_.size(); }
  // What comes on the connections that are open now is never passed on.
  void forget() {
    for (Link& link : links_) link.is_forgotten = true;
  }
  // The next bytes on those are answered by hanging up, as by a machine that has rebooted.
  void reboot() {
    for (Link& link : links_) link.hangs_up = true;
  }
  // Until thaw(), nothing reaches the server on any connection.
  void freeze() { is_frozen_ = true; }
  void thaw() {
    is_frozen_ = false;
    boost::system::error_code ignored;
    for (Link& link : links_) boost::asio::write(link.far, boost::asio::buffer(link.held), ignored);
  }

 private:
  static inline const boost::asio::ip::address kLoopback = boost::asio::ip::address_v4::loopback();
  struct Link {
    tcp::socket near;
    tcp::socket far;
    bool is_forgotten = false;
    bool hangs_up = false;
    Bytes held;
  };

  void accept() {
    acceptor_.async_accept([this](const auto& error, tcp::socket near) {
      if (error) return;
      Link& link = links_.emplace_back(Link{std::move(near), tcp::socket(io_)});
      link.far.connect(server_);
      carry(link, link.near, link.far);
      carry(link, link.far, link.near);
      accept();
    });
  }

  void carry(Link& link, tcp::socket& from, tcp::socket& to) {
    const auto bytes = std::make_shared<std::array<char, 4096>>();
    from.async_read_some(boost::asio::buffer(*bytes), [&, bytes](auto error, size_t size) {
      if (error) return;
      if (link.hangs_up) return from.close();
      if (is_frozen_ && &from == &link.near) {
        link.held.append(bytes->data(), size);
      } else if (!link.is_forgotten) {
        boost::asio::write(to, boost::asio::buffer(*bytes, size), error);
      }
      carry(link, from, to);
    });
  }

  boost::asio::io_context& io_;
  tcp::endpoint server_;
  tcp::acceptor acceptor_;
  std::list<Link> links_;
  bool is_frozen_ = false;
};

class CheckedConnection : public testing::Test, Service {
 protected:
  void admit(const std::string& /*token*/, Duration /*waited*/) override {}
  Task<Bytes> answer(std::string /*token*/, Bytes request, Duration /*waited*/) override {
    probes += request.empty() ? 1 : 0;
    while (request == "slow" && probes < 3) co_await sleep(real.loop(), 1ms);
    co_return request;
  }

  void connect(ConnectionChecks checks) {
    network.emplace(real.io(), real.loop(), Credentials(), checks);
    ASSERT_TRUE(ask("first"));
  }
  Task<Outcome<Bytes>> call(const char* text, Duration timeout = kAmple) {
    return attempt(network->call(proxy.address(), text, timeout, Lane::kUrgent));
  }
  Outcome<Bytes> ask(const char* text, Duration timeout = kAmple) {
    return real.run(call(text, timeout));
  }
  Task<> until(std::function<bool()> is_so) {
    do co_await sleep(real.loop(), 2ms);
    while (!is_so());
  }

  int probes = 0;
  RealHost real;
  const std::unique_ptr<Listener> listener = real.host().network.listen("127.0.0.1:0", *this);
  Proxy proxy{real.io(), listener->address()};
  std::optional<TcpNetwork> network;
};

TEST_F(CheckedConnection, OneThatAProxyForgotIsReplacedUnderALongCall) {
  connect({.while_waiting = 50ms, .patience = 50ms, .grace = 10ms});
  proxy.forget();
  EXPECT_THAT(ask("lost").error().what(), HasSubstr("has been replaced"));
  EXPECT_EQ(*ask("found"), "found");
}

TEST_F(CheckedConnection, OneThatAProxyForgotIsReplacedAfterShortCallsTimedOut) {
  connect({.while_waiting = kAmple, .after_giving_up = 5ms, .patience = 50ms, .grace = 10ms});
  proxy.forget();
  EXPECT_FALSE(ask("lost", 1ms));
  real.run(until([&] { return probes > 0; }));
  EXPECT_TRUE(ask("lost or found") || ask("found"));
  EXPECT_GE(proxy.connections(), 2U);
}

TEST_F(CheckedConnection, ALongCallToALiveServerCostsOnlyProbes) {
  connect({.while_waiting = 5ms, .patience = kAmple});
  EXPECT_EQ(*ask("slow"), "slow");
  EXPECT_EQ(proxy.connections(), 1U);
}

TEST_F(CheckedConnection, ACallToAFrozenServerGoesOnWaiting) {
  connect({.while_waiting = 5ms, .patience = 5ms, .grace = kAmple});
  proxy.freeze();
  const size_t before = proxy.connections();
  Task<Outcome<Bytes>> waiting = call("waited");
  waiting.start();
  real.run(until([&] { return proxy.connections() > before + 1; }));
  proxy.thaw();
  real.run(until([&] { return waiting.done(); }));
  EXPECT_EQ(*waiting.await_resume(), "waited");
}

TEST_F(CheckedConnection, OneThatDiedWhileIdleCostsNoCall) {
  connect({.while_waiting = 1ms, .patience = kAmple});
  real.run(until([] { return true; }));
  proxy.reboot();
  EXPECT_EQ(*ask("again"), "again");
  EXPECT_EQ(proxy.connections(), 2U);
}

}  // namespace
}  // namespace tickrec::os
