#include "protocol/rpc.hpp"

#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "base/limits.hpp"
#include "os/address.hpp"
#include "os/real_host.hpp"
#include "os/scope.hpp"
#include "os/signal.hpp"
#include "os/signing.hpp"
#include "protocol/recorder.pb.h"
#include "sim/universe.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

const os::Identity kAuthority = os::make_authority();

// A process that calls itself over loopback. Its server echoes a Fetch's ids as objects.
struct Echo {
  explicit Echo(Role role, int64_t expires_unix_ms = INT64_MAX,
                const os::Identity& signer = kAuthority)
      : real({make_token({"id", "sam", role, expires_unix_ms}, signer.private_key)}) {
    server.on<Fetch>(kReaders,
                     [this](const Caller&, Fetch request) { return echo(std::move(request)); });
  }

  os::Task<Fetch::Reply> echo(Fetch request) {
    ++handled;
    if (request.ids(0) == "absent") fail(Cause::kNotFound, "no such thing");
    if (request.ids(0) == "stall") co_await os::sleep_until(real.loop(), os::kNever);
    if (request.ids(0) == "huge") request.mutable_ids(0)->resize(limits::kMessageBytes);
    Fetch::Reply reply;
    reply.mutable_objects()->Swap(request.mutable_ids());
    co_return reply;
  }

  Bytes ask(const Bytes& text, os::Duration timeout = 60s) {
    Fetch request;
    request.add_ids(text);
    return real.run(call(real.host(), server.address(), request, timeout)).objects(0);
  }

  int handled = 0;
  os::RealHost real;
  Gatekeeper gatekeeper{real.loop(), kAuthority.certificate};
  Server server{real.host(), gatekeeper, "127.0.0.1:0"};
};

auto fails_with(const char* text) { return ThrowsMessage<Error>(HasSubstr(text)); }

TEST(Rpc, CarriesSmallAndLargeMessagesAndErrors) {
  Echo echo(Role::kEngineer);
  const Bytes large = echo.real.host().random.bytes(20'000'001);
  EXPECT_EQ(echo.ask("x"), "x");
  EXPECT_TRUE(echo.ask(large) == large);
  EXPECT_THAT([&] { echo.ask("absent"); }, fails_with("no such thing"));
}

TEST(Rpc, SaysThatAnAnswerIsTooLarge) {
  Echo echo(Role::kEngineer);
  EXPECT_THAT([&] { echo.ask("huge"); }, fails_with("bytes; the limit is 67108864"));
}

TEST(Rpc, GoesOnAfterATimeout) {
  Echo echo(Role::kEngineer);
  EXPECT_THAT([&] { echo.ask("stall", 20ms); }, fails_with("did not answer"));
  EXPECT_EQ(echo.ask("x"), "x");
}

TEST(Rpc, AServerThatIsOnlySlowGetsNoNewConnection) {
  struct Slow : os::Service {
    void admit(const std::string&, os::Duration) override { ++connections; }
    os::Task<Bytes> answer(std::string, Bytes request, os::Duration) override {
      if (request == "stall") co_await os::sleep_until(real.loop(), os::kNever);
      co_return request;
    }
    os::RealHost real;
    int connections = 0;
  } slow;
  os::Network& network = slow.real.host().network;
  const auto listener = network.listen("127.0.0.1:0", slow);
  const auto ask = [&](const char* text, os::Duration timeout) {
    return slow.real.run(network.call(listener->address(), text, timeout, os::Lane::kUrgent));
  };
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(ask("x", 60s), "x");
    EXPECT_THAT([&] { ask("stall", 5ms); }, fails_with("did not answer"));
  }
  EXPECT_EQ(slow.connections, 1);
}

os::Task<> until_behind(Echo& echo) {
  while (!echo.server.is_behind()) co_await os::yield(echo.real.loop());
}

TEST(Rpc, ARequestThatWaitedPastItsTimeoutIsDroppedAndTheServerKnowsThatItIsBehind) {
  Echo echo(Role::kEngineer);
  echo.ask("x");
  Fetch request;
  request.add_ids("late");
  auto late = os::attempt(call(echo.real.host(), echo.server.address(), request, 100ms));
  late.start();
  std::this_thread::sleep_for(1200ms);
  echo.real.run(until_behind(echo));
  EXPECT_EQ(echo.ask("x"), "x");
  EXPECT_EQ(echo.handled, 2);
}

TEST(Rpc, PeopleOvertakeUpkeepWhichKeepsItsOrder) {
  sim::Universe universe;
  universe.wires.usual_delay = {};
  sim::Process process(universe, "server");
  std::vector<std::string> served;
  auto& server = process.start<Server>(process.host(), process.gatekeeper(), "server:1");
  server.on_upkeep<Fetch>(kAnyone, [&](const Fetch& request) {
    served.push_back(request.ids(0));
    return Fetch::Reply();
  });
  server.on<Ping>(kAnyone, [&](const Caller&, const Ping&) {
    served.emplace_back("person");
    return Ping::Reply();
  });
  const auto send = [&](const Message& request) {
    universe.wires.send({"desk", "server:1", "server/desk", detail::encode_request(request)},
                        [](const os::Outcome<Bytes>&) {});
  };
  for (const char* name : {"a", "b", "c"}) {
    Fetch upkeep;
    upkeep.add_ids(name);
    send(upkeep);
  }
  send(Ping());
  universe.run_for(1s);
  EXPECT_THAT(served, testing::ElementsAre("person", "a", "b", "c"));
}

TEST(Rpc, TurnsAwayWrongRolesAndBadTokens) {
  EXPECT_THAT([] { Echo(Role::kRoom).ask("x"); }, fails_with("role room, which may not"));
  EXPECT_THAT([] { Echo(Role::kEngineer, 1).ask("x"); }, fails_with("has expired"));
  EXPECT_THAT([] { Echo(Role::kOperator, INT64_MAX, os::make_authority()).ask("x"); },
              fails_with("not from this cluster"));
}

TEST(Rpc, ARefusedCallerThatHasGoneKeepsNoConnection) {
  using boost::asio::ip::tcp;
  Echo echo(Role::kEngineer);
  boost::asio::io_context io;
  tcp::socket stranger(io);
  stranger.connect(
      {boost::asio::ip::address_v4::loopback(), os::split_address(echo.server.address()).port});
  const auto let_the_server_read = [&] {
    for (int turn = 0; turn < 5; ++turn) echo.ask("x");
  };
  boost::asio::write(stranger, boost::asio::buffer(Bytes(8, '\0')));  // An empty greeting.
  let_the_server_read();
  boost::asio::write(stranger, boost::asio::buffer(Bytes(100, 'x')));
  stranger.shutdown(tcp::socket::shutdown_send);
  let_the_server_read();

  stranger.non_blocking(true);
  Bytes heard;
  boost::system::error_code end;
  boost::asio::read(stranger, boost::asio::dynamic_buffer(heard), end);
  EXPECT_THAT(heard, HasSubstr("this is a tickrec server"));
  EXPECT_EQ(end, boost::asio::error::eof);
}

TEST(Rpc, RevokingATokenEndsItsOpenConnectionsRights) {
  Echo echo(Role::kEngineer);
  EXPECT_EQ(echo.ask("x"), "x");
  echo.gatekeeper.revoke("id");
  EXPECT_THAT([&] { echo.ask("x"); }, fails_with("was revoked"));
}

TEST(Rpc, GatewaysPassOverOneThatIsDown) {
  Echo echo(Role::kEngineer);
  const os::Address closed = Server(echo.real.host(), echo.gatekeeper, "127.0.0.1:0").address();
  Gateways gateways(echo.real.host(), {closed, closed, echo.server.address(), closed});
  Fetch request;
  request.add_ids("x");
  EXPECT_EQ(echo.real.run(gateways.call(request)).objects(0), "x");
}

// How many of `calls` are answered, when they all arrive within a few simulated milliseconds.
os::Task<int> count_answers(os::Host& host, int calls) {
  os::Group<int, Ping::Reply> pings(host.loop);
  for (int sent = 0; sent < calls; ++sent) pings.add(sent, call(host, "server:1", Ping(), 10s));
  int answers = 0;
  while (auto finished = co_await pings.next()) answers += finished->outcome ? 1 : 0;
  co_return answers;
}

int answered(sim::Process& caller, int calls) {
  return caller.run(count_answers(caller.host(), calls));
}

TEST(Rpc, AFloodSlowsOnlyItsOwnTokenAndAFleetIsNoFlood) {
  sim::Universe universe;
  sim::Process process(universe, "server");
  process.start<Server>(process.host(), process.gatekeeper(), "server:1")
      .on<Ping>(kAnyone, [](const Caller&, const Ping&) { return Ping::Reply(); });
  sim::Process flooder(universe, "flooder", Role::kEngineer);
  sim::Process fleet(universe, "fleet", Role::kRoom);

  constexpr int kCalls = 40'000;  // Ten for each of 4,000 rooms.
  EXPECT_THAT(answered(flooder, kCalls), testing::AllOf(testing::Ge(20'000), testing::Lt(kCalls)));
  EXPECT_EQ(answered(fleet, kCalls), kCalls);
  universe.run_for(1s);
  EXPECT_EQ(answered(flooder, 100), 100);
}

TEST(Access, ARoomWritesOnlyTheSessionsThatItsNameMade) {
  os::RealHost real;
  const SessionId session = new_session_id("east", real.host().random);
  EXPECT_NO_THROW(Caller({"1", "east", Role::kRoom}).require_writer_of(session, kReaders));
  EXPECT_THROW(Caller({"2", "west", Role::kRoom}).require_writer_of(session, kReaders), Error);
}

}  // namespace
}  // namespace tickrec::protocol
