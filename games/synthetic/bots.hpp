#pragma once

#include <tickrec/client.hpp>

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "synthetic/draws.hpp"
#include "synthetic/wire.hpp"

namespace tickrec::synthetic {

struct BotsOptions {
  uint16_t port = 0;
  uint32_t players = 64;
  uint64_t seed = 0;
  double latency_ms = 0;
  double loss_percent = 0;
  double clock_skew_s = 0;
  uint32_t screenshot_clients = 0;
  double screenshot_kb = 100;
};

// All the bots of one room, on one socket. Each line "press NUMBER BOT LEAD_S" on standard input
// presses F8, and what happens is printed as lines of JSON.
class Bots {
 public:
  explicit Bots(const BotsOptions& options);
  // Returns at the end of standard input.
  void run();

 private:
  struct Bot {
    uint32_t client = 0;
    int64_t skew_ms = 0;
    uint32_t inputs = 0;
    uint64_t newest_step = 0;
    std::deque<std::pair<Clock::time_point, uint64_t>> coming;  // Steps, and when each arrives.
    std::optional<Client> recording;

    uint64_t step_shown(Clock::time_point now);
    int64_t clock_ms() const;
  };

  // When a packet that is sent now arrives; nothing if it is lost.
  std::optional<Clock::time_point> arrival(Clock::time_point now);
  // Runs `deliver` when a packet that is sent now arrives.
  void transmit(std::function<void()> deliver);
  void after(Clock::duration delay, std::function<void()> action);

  void greet();
  bool take_commands();
  void take_packets();
  void play(uint16_t input_port, uint64_t step);
  void press(uint64_t number, uint32_t bot_index, double lead_s);
  void send_press(Press press, Clock::time_point give_up);
  void take_screenshot(Bot& bot, Clock::time_point due);
  void finish();

  BotsOptions options_;
  Draws draws_;
  Socket socket_;
  std::vector<Bot> bots_;
  std::multimap<Clock::time_point, std::function<void()>> timers_;
  std::string commands_;  // The start of a line that is not complete yet.
  std::set<uint64_t> unanswered_;
  std::optional<uint64_t> room_step_;
};

}  // namespace tickrec::synthetic
