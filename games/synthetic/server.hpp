#pragma once

#include <tickrec/room.hpp>

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "common/json_line.hpp"
#include "common/twins.hpp"
#include "synthetic/rules.hpp"
#include "synthetic/wire.hpp"

namespace tickrec::synthetic {

struct ServerOptions {
  Room::Options room;
  Config game;
  std::string after_config;
  uint16_t port = 0;
  double messages_per_s = 0;
  games::Twins::Options twins;
  // So that a session is old when its bots come: steps with made-up inputs, which are not paced.
  uint64_t age_steps = 0;
  uint32_t age_players = 0;

  // A script, for tests that want no bots.
  std::optional<uint64_t> steps;
  uint32_t players = 0;
  std::set<uint64_t> marks;
  uint32_t lead_steps = 0;
  std::string note;
  std::set<uint64_t> lose_log_steps;
  std::set<uint64_t> lose_hash_steps;
  bool await_hashes = false;
  uint32_t patience_s = 10;  // For answers as the room ends, and then for the rest to be saved.
};

// Discards the next step's log record. Throws unless this program is synthetic-room-hooks.
void lose_log(Room& room);
void lose_hash(Room& room);

// One room of the synthetic game, on one thread. It prints what happens as lines of JSON.
class Server {
 public:
  // SIGINT and SIGTERM end the room, SIGUSR1 calls lose_log, and SIGUSR2 marks the current step.
  explicit Server(ServerOptions options);
  // Returns when the room has ended, and its presses are answered or have waited too long.
  void run();

 private:
  Room::Options room_options();
  void serve_until(Clock::time_point deadline);
  void take_signals();
  void take_requests();
  void take_arrivals();
  void press(const Press& press);
  void press_now();
  void pass_on_answers();
  void step(Clock::time_point due);
  void print_steps();
  void finish();
  bool is_ageing() const { return room_.step_number() < options_.age_steps; }

  ServerOptions options_;
  Clock::duration step_time_;
  int signals_;
  games::Twins twins_;
  Socket requests_;
  Socket inputs_;
  uint16_t bots_port_ = 0;
  Draws draws_;

  std::multimap<Clock::time_point, games::Action> arrivals_;
  Clock::time_point next_message_;
  uint64_t actions_digest_ = 0;

  std::map<uint64_t, Clock::time_point> unanswered_;  // When each press arrived, by its number.
  std::set<uint64_t> answered_;
  uint32_t saving_percent_ = 0;
  uint64_t own_presses_ = 0;

  // A step is printed once both are known, and a heavy step's hash comes late.
  std::deque<games::Json> costs_;
  std::deque<std::optional<uint64_t>> hashes_;

  bool ending_ = false;
  bool was_stopped_ = false;
  Room room_;
};

}  // namespace tickrec::synthetic
