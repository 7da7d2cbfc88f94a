#include "sdk/server/network.hpp"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/un.h>

#include <set>

namespace tickrec::server {
namespace {

using Kind = wire::SocketRequest::Kind;
using wire::Event;

constexpr uint32_t kSocket = wire::kFirstOwnSocket;
constexpr int kMostSteps = 100'000;

struct Heard {
  Event event;
  uint32_t client;
  Bytes data;
};

wire::Address loopback(uint32_t host = 0) {
  const sockaddr_in plain{AF_INET, 0, {htonl(INADDR_LOOPBACK + host)}};
  wire::Address address{sizeof plain};
  std::memcpy(address.bytes.data(), &plain, sizeof plain);
  return address;
}

class NetworkTest : public testing::Test {
 protected:
  wire::Address open(uint32_t id, int type) {
    const wire::SocketSetUp socket{id, AF_INET, type, SOMAXCONN};
    const Bytes own = network.answer({Kind::kBind, socket, loopback()}).bytes;
    if (type == SOCK_STREAM) network.answer({Kind::kListen, socket});
    wire::Address address;
    address.size = own.copy(address.bytes.data(), own.size());
    return address;
  }

  // Takes steps until there have been that many events in all.
  void hear(size_t count) {
    for (int steps = 0; heard.size() < count && steps < kMostSteps; ++steps) {
      if (steps > 0) poll(nullptr, 0, 1);
      step();
    }
  }

  void step() {
    Bytes packed;
    StepInput input([&](const Action& action) {
      append_action(packed, action);
      heard.push_back({static_cast<Event>(action.kind), action.client, Bytes(action.data)});
    });
    network.receive(input);
    EXPECT_LE(packed.size(), limits::kStepBytes);
  }

  Network network;
  std::vector<Heard> heard;
};

TEST_F(NetworkTest, PastTheLimitTheSenderThatWasSilentLongestLeaves) {
  const wire::Address port = open(kSocket, SOCK_DGRAM);
  const Fd player = open_port({1, AF_INET, SOCK_DGRAM, 0, loopback()});
  const auto play = [&](size_t events) {
    send_to(player.get(), "move", port);
    hear(heard.size() + events);
  };
  play(2);
  for (uint32_t stranger = 1; stranger <= Network::kMostSenders; ++stranger) {
    if (stranger == Network::kMostSenders / 2) play(1);
    send_to(open_port({1, AF_INET, SOCK_DGRAM, 0, loopback(stranger)}).get(), "scan", port);
    hear(heard.size() + 2);
  }
  ASSERT_EQ(std::ranges::count(heard, Event::kLeave, &Heard::event), 1);
  EXPECT_EQ(std::ranges::find(heard, Event::kLeave, &Heard::event)->client, 2);
  play(1);
  EXPECT_EQ(heard.back().client, 1);
}

TEST_F(NetworkTest, ConnectionsThatFloodKeepWithinAStepAndStarveNoOther) {
  constexpr size_t kClients = 24;
  const wire::Address port = open(kSocket, SOCK_STREAM);
  std::vector<Fd> clients;
  while (clients.size() < kClients) {
    clients.emplace_back(socket(AF_INET, SOCK_STREAM, 0));
    ASSERT_EQ(connect(clients.back().get(), port.get(), port.size), 0);
  }
  hear(kClients);
  const Bytes flood(limits::kStepBytes, 'x');
  std::set<uint32_t> served;
  for (size_t steps = 0; steps < kClients; ++steps) {
    for (const Fd& client : clients) ::send(client.get(), flood.data(), flood.size(), MSG_DONTWAIT);
    heard.clear();
    hear(1);
    for (const Heard& packet : heard) served.insert(packet.client);
  }
  EXPECT_EQ(served.size(), kClients);
}

TEST_F(NetworkTest, AConnectionsErrorComesAfterItsBytesThoughItIsPaused) {
  const wire::Address port = open(kSocket, SOCK_STREAM);
  Fd client(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(connect(client.get(), port.get(), port.size), 0);
  hear(1);
  network.carry_out({wire::Order::Kind::kPause, 1}, {});
  ASSERT_EQ(send_to(client.get(), "the end"), 7);
  client = Fd();
  for (int steps = 0; heard.back().event != Event::kLeave && steps < kMostSteps; ++steps) {
    network.send(1, "ping");
    step();
  }
  ASSERT_EQ(heard.size(), 3);
  EXPECT_EQ(heard[1].data, "the end");
}

TEST(OpenPort, ReplacesTheFileOfAUnixSocketOnlyIfNobodyListens) {
  const std::string path = fmt::format("{}tickrec-port-{}", testing::TempDir(), getpid());
  sockaddr_un plain{AF_UNIX};
  path.copy(plain.sun_path, sizeof plain.sun_path - 1);
  wire::SocketSetUp set_up{kSocket, AF_UNIX, SOCK_STREAM, 1, {sizeof plain}};
  std::memcpy(set_up.local.bytes.data(), &plain, sizeof plain);
  Fd first = open_port(set_up);
  EXPECT_THROW(open_port(set_up), Error);
  first = Fd();
  EXPECT_NO_THROW(open_port(set_up));
  unlink(path.c_str());
}

TEST_F(NetworkTest, AHostThatTakesOverNumbersItsClientsAfterTheRecordedOnes) {
  wire::Ports ports{.last_client = 41};
  ports.bound[3] = {kSocket, AF_INET, SOCK_DGRAM, 0, open(kSocket, SOCK_DGRAM)};
  EXPECT_THROW(Network().take_over(ports), Error);  // The recorded server still has the port.
  network.carry_out({wire::Order::Kind::kClose, kSocket}, {});
  network.take_over(ports);
  send_to(open_socket({1, AF_INET, SOCK_DGRAM}).get(), "hello", ports.bound[3].local);
  hear(2);
  EXPECT_EQ(heard.at(0).event, Event::kJoin);
  EXPECT_EQ(heard.at(1).client, 42);
}

}  // namespace
}  // namespace tickrec::server
