// players PORT SECONDS: six players who speak Cube 2's protocol over loopback. They run about and
// shoot. Near the end one of them changes its name over and over, and another presses F8.
#include <enet/enet.h>

#include <array>
#include <random>
#include <string>
#include <vector>

namespace {

// The protocol's numbers for the messages that they use.
enum Message : uint8_t {
  kConnect = 0,
  kServerInfo = 1,
  kPosition = 4,
  kText = 5,
  kShoot = 8,
  kDied = 11,
  kTrySpawn = 16,
  kSpawnState = 17,
  kSpawn = 18,
  kSwitchName = 104,
};
constexpr int kPistol = 6;
constexpr int kTicksPerSecond = 30;

class Packet {
 public:
  // Small numbers take a byte, and others a marker and four.
  Packet& numbers(std::initializer_list<int> values) {
    for (const int value : values) {
      const bool is_small = value > -127 && value < 128;
      if (!is_small) bytes_ += '\x81';
      bytes_.append(reinterpret_cast<const char*>(&value), is_small ? 1 : 4);
    }
    return *this;
  }
  Packet& text(const std::string& words) { return bytes_ += words + '\0', *this; }
  void send(ENetPeer* server, uint8_t channel = 1) const {
    enet_peer_send(server, channel,
                   enet_packet_create(bytes_.data(), bytes_.size(), ENET_PACKET_FLAG_RELIABLE));
  }

 private:
  std::string bytes_;
};

struct Player {
  ENetHost* host = enet_host_create(nullptr, 1, 3, 0, 0);
  ENetPeer* server = nullptr;
  int number = -1;
  int life = 1;

  void hear(const uint8_t* bytes) {
    if (bytes[0] == kServerInfo) {
      number = bytes[1];
      Packet()
          .numbers({kConnect})
          .text("player")
          .numbers({0})
          .text("")
          .text("")
          .text("")
          .send(server);
    }
    if (bytes[0] == kDied && bytes[1] == number) Packet().numbers({kTrySpawn}).send(server);
    if (bytes[0] == kSpawnState) life = bytes[2];
    if (bytes[0] == kServerInfo || bytes[0] == kSpawnState)
      Packet().numbers({kSpawn, life, kPistol}).send(server);
  }

  void listen() {
    for (ENetEvent event; enet_host_service(host, &event, 0) > 0;) {
      if (event.packet != nullptr && event.channelID == 1) hear(event.packet->data);
      enet_packet_destroy(event.packet);
    }
  }

  void run(int tick) const {
    const int x = (tick + 20 * number) % 120;
    Packet()
        .numbers({kPosition, number, 0, 0, x, 2, number, 2, 0, 2, 0, 0, 0, 9, 0, 0})
        .send(server, 0);
  }

  void shoot(const Player& victim, int tick) const {
    Packet()
        .numbers({kShoot, tick * 33, kPistol, 0, 0, 0, 16, 0, 0})
        .numbers({1, victim.number, victim.life, 16, 1, 100, 0, 0})
        .send(server);
  }

  void rename(int tick) const {
    Packet().numbers({kSwitchName}).text("name" + std::to_string(tick)).send(server);
  }
};

}  // namespace

int main(int /*count*/, char** arguments) {
  const ENetAddress address{htonl(INADDR_LOOPBACK), static_cast<uint16_t>(std::stoi(arguments[1]))};
  const int press = std::stoi(arguments[2]) * kTicksPerSecond;
  std::array<Player, 6> players;
  for (Player& player : players) player.server = enet_host_connect(player.host, &address, 3, 0);
  std::mt19937 dice(1);
  for (int tick = 0; tick < press + kTicksPerSecond; ++tick, usleep(33'000)) {
    for (Player& player : players) {
      player.listen();
      if (player.number < 0) continue;
      player.run(tick);
      if (dice() % 40 == 0) player.shoot(players[dice() % players.size()], tick);
      if (tick % 300 == 100 + 20 * player.number) player.rename(tick);
    }
    if (tick > press - 3 * kTicksPerSecond && tick % 4 == 0) players[0].rename(tick);
    if (tick == press) Packet().numbers({kText}).text("F8").send(players[1].server);
  }
}
