// A small server with the threads of a large one. It prints its UDP port. A packet is a byte that
// counts the client's packets, and then "hit", "ping", "mark NOTE" or "quit".
//
// Its bug: once a blow has broken the gate, the new gate takes no damage.
#include <arpa/inet.h>
#include <tickrec/background.h>
#include <tickrec/server.h>

#include <array>
#include <condition_variable>
#include <cstdio>
#include <deque>
#include <map>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace {

using namespace std::chrono_literals;

struct Gate {
  int health = 100;
  int times_broken = 0;
  bool is_being_built = false;
};

struct Blow {
  uint32_t player;
  int damage;
};

struct Castle {
  std::mutex mutex;
  Gate gate;
  std::vector<Blow> blows;  // Of this frame.
  std::map<uint32_t, int> scores;
  uint64_t tunnels = 0;
  uint64_t weather = 0;
};

class Outbox {
 public:
  void add(uint32_t player, std::string text) {
    const std::lock_guard lock(mutex_);
    packets_.emplace_back(player, std::move(text));
    has_packet_.notify_one();
  }

  std::pair<uint32_t, std::string> take() {
    std::unique_lock lock(mutex_);
    has_packet_.wait(lock, [&] { return !packets_.empty(); });
    auto packet = std::move(packets_.front());
    packets_.pop_front();
    return packet;
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_packet_;
  std::deque<std::pair<uint32_t, std::string>> packets_;
};

// A player's number is their port.
sockaddr_in address_of(uint32_t player) {
  return {AF_INET, htons(player), {htonl(INADDR_LOOPBACK)}};
}

void receive(int socket) {
  std::map<uint32_t, char> last_numbers;
  for (;;) {
    std::array<char, 200> packet{};
    sockaddr_in sender{};
    socklen_t size = sizeof sender;
    recvfrom(socket, packet.data(), packet.size() - 1, 0, reinterpret_cast<sockaddr*>(&sender),
             &size);
    const uint32_t player = ntohs(sender.sin_port);
    if (std::exchange(last_numbers[player], packet[0]) == packet[0]) continue;
    const std::string_view text = &packet[1];
    if (text == "quit") return;
    if (text == "ping") sendto(socket, "pong", 4, 0, reinterpret_cast<sockaddr*>(&sender), size);
    if (text == "hit") tickrec_put_input(player, text.data(), text.size());
    if (text.starts_with("mark ")) tickrec_mark(player, "ann", &text[5]);
  }
}

void send(int socket, Outbox& outbox) {
  pthread_setname_np(pthread_self(), "sender");
  for (;;) {
    const auto [player, text] = outbox.take();
    const sockaddr_in to = address_of(player);
    sendto(socket, text.data(), text.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
  }
}

[[gnu::noinline]] int strike(Gate& gate) {
  const int damage = gate.is_being_built ? 0 : 10;
  gate.health -= damage;
  if (gate.health == 0) gate = {100, gate.times_broken + 1, true};
  return damage;
}

[[gnu::noinline]] size_t play_frame(Castle& castle, Outbox& outbox) {
  castle.blows.clear();
  uint32_t player = 0;
  for (char input = 0; tickrec_take_input(&player, &input, 1) > 0;) {
    castle.blows.push_back({player, strike(castle.gate)});
    castle.scores[player] += castle.blows.back().damage;
    outbox.add(player, "damage " + std::to_string(castle.blows.back().damage));
  }
  while (const char* const answer = tickrec_next_answer(&player)) outbox.add(player, answer);
  return castle.blows.size();
}

// Most of its frame is never written, and so keeps what play_frame() has left there.
[[gnu::noinline]] void rest(std::chrono::steady_clock::time_point until) {
  std::this_thread::sleep_until(until);
  if (std::chrono::steady_clock::now() - until < 1h) return;
  std::array<char, 2000> complaint;
  std::snprintf(complaint.data(), complaint.size(), "late since %ld",
                until.time_since_epoch().count());
  std::puts(complaint.data());
}

void simulate(Castle& castle, Outbox& outbox) {
  pthread_setname_np(pthread_self(), "simulation");
  size_t blows_in_all = 0;
  for (;;) {
    const auto began = std::chrono::steady_clock::now();
    {
      const std::lock_guard lock(castle.mutex);
      blows_in_all += play_frame(castle, outbox);
    }
    if (blows_in_all == 1'000'000'000) std::puts("what a siege");
    rest(began + 33'333'334ns);
  }
}

[[gnu::noinline]] uint64_t dig_once(uint64_t rock) {
  return (rock ^ rock >> 29) * 0x9e3779b97f4a7c15 + 1;
}

void dig(Castle& castle) {
  pthread_setname_np(pthread_self(), "digger");
  tickrec_work_in_background();
  for (uint64_t rock = 1;; std::this_thread::sleep_for(700ms)) {
    for (int round = 0; round < 100'000; ++round) rock = dig_once(rock);
    const std::lock_guard lock(castle.mutex);
    castle.tunnels += rock % 3;
  }
}

void forecast(const void* today, size_t /*size*/, void* tomorrow, size_t /*size*/) {
  *static_cast<uint64_t*>(tomorrow) = *static_cast<const uint64_t*>(today) * 31 + 7;
}

void watch_sky(Castle& castle) {
  for (uint64_t weather = 0;; std::this_thread::sleep_for(200ms)) {
    tickrec_run_outside(forecast, &weather, sizeof weather, &weather, sizeof weather);
    const std::lock_guard lock(castle.mutex);
    castle.weather = weather;
  }
}

}  // namespace

int main() {
  const int udp = socket(AF_INET, SOCK_DGRAM, 0);
  sockaddr_in own = address_of(0);
  socklen_t size = sizeof own;
  if (bind(udp, reinterpret_cast<sockaddr*>(&own), size) != 0) return 1;
  getsockname(udp, reinterpret_cast<sockaddr*>(&own), &size);
  std::printf("%d\n", ntohs(own.sin_port));
  std::fflush(stdout);

  Castle castle;
  Outbox outbox;
  std::thread([&] { send(udp, outbox); }).detach();
  std::thread(simulate, std::ref(castle), std::ref(outbox)).detach();
  std::thread(dig, std::ref(castle)).detach();
  std::thread(watch_sky, std::ref(castle)).detach();
  receive(udp);
  std::exit(0);
}
