#pragma once

#include <set>

#include "game/server/config.hpp"
#include "sdk/room/live_room.hpp"
#include "sdk/server/network.hpp"
#include "sdk/server/terminal.hpp"

namespace tickrec::server {

struct HostOptions {
  tickrec_room_options room{};  // Its game is what tickrec-link made.
  wire::Config config;          // In place of that one's config and step rate.
  uint32_t watched_client = 0;  // See Watchers.
};

// Runs a server as a room: it paces the steps, and is the server's network and terminal.
class Host {
 public:
  // Plays the server until each of its threads has waited once.
  explicit Host(const HostOptions& options);
  Host(const Host&) = delete;
  ~Host();

  const tickrec_room* room() const { return room_.get(); }
  // Once it has run.
  const Costs& costs() const { return costs_; }
  // Gives the server's exit code. It throws if the server fails.
  int run();

 private:
  void play_step();
  // What the step has sent so far. It may go on with work in the background.
  void send_replies();
  void replay();
  void await_next_step();
  void take_answers(StepInput& input);
  // `messages` are the step's so far, packed. Those that an earlier call had are passed over.
  void deliver(BytesView messages);
  void carry_out(BytesView order);
  void mark(uint32_t player, BytesView texts);
  void finish();

  Costs costs_;
  Network network_;
  Terminal terminal_;
  std::unique_ptr<tickrec_room> room_;
  const uint32_t watched_client_;
  capture::Duration period_{};
  capture::Clock::time_point due_;
  std::optional<capture::Clock::time_point> unanswered_since_;
  size_t delivered_bytes_ = 0;
  bool is_new_host_ = false;  // The next step connects the sockets again, so it gets no packets.
  std::optional<int> exit_code_;
  std::vector<std::pair<uint32_t, Bytes>> presses_;  // Of this step, by player.
  uint64_t press_count_ = 0;
  // The player of each pending press, by its number. That is no client's number, so no mark has it.
  std::map<uint64_t, uint32_t> pressers_;
  std::deque<Bytes> answers_;  // For the server, each as Event::kAnswer has it.
  std::set<std::string, std::less<>> refusals_;
};

}  // namespace tickrec::server
