#pragma once

#include <random>
#include <tickrec/room.hpp>

#include "common/twins.hpp"
#include "server/lobby.hpp"
#include "server/mark_desk.hpp"
#include "server/step_report.hpp"

namespace ashfall {

struct ServerOptions {
  tickrec::Room::Options room;  // With `unpaced`, it steps as soon as every player has answered.
  Endpoint listen;
  uint64_t steps = 0;  // How many to play; 0 for no end.
  double backend_messages_per_s = 0;
  uint32_t first_identity = 0;  // In a re-run: the recorded client that the first newcomer becomes.
  bool await_hashes = false;
  games::Twins::Options twins;
  Console console;
};

// Ashfall's dedicated server. It owns the sockets and the clock, as a studio's server does, and
// hands the room everything that should reach the world as an action.
class Server {
 public:
  explicit Server(const ServerOptions& options);

  tickrec::Room& room() { return room_; }
  // Serves the network until the next step is due, and plays it. False when the room is to end.
  bool tick();
  // Answers the last presses, says goodbye, and saves what is left of the session.
  void close();

 private:
  void serve_until_due();
  void serve_network(Clock::time_point until);
  void handle(Endpoint from, const Packet& packet);
  void greet(Endpoint from, const Packet& hello);
  void queue(Player& player, uint16_t kind, const Packet& packet);
  void dismiss(uint32_t client);
  void dismiss_the_silent();
  void hear_from_backend();
  void step();
  void recast(std::span<const tickrec::Room::Message> messages);
  void send(uint32_t client, const Packet& packet);

  ServerOptions options_;
  games::Twins twins_;
  UdpSocket socket_;
  StepReport report_;
  tickrec::Room room_;
  Lobby lobby_;
  MarkDesk marks_;
  std::vector<games::Action> actions_;  // For the next step, in order of arrival.
  std::mt19937_64 backend_random_;
  const bool is_rerun_;  // Started by `tickrec rerun --serve`.
  uint64_t steps_played_ = 0;
  Clock::time_point due_ = Clock::now();
};

}  // namespace ashfall
