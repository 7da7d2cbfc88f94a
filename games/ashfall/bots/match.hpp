#pragma once

#include <tickrec/game.h>

#include <map>
#include <tickrec/room.hpp>

#include "bots/driver.hpp"
#include "bots/tester.hpp"

namespace ashfall {

// Bots against the real game library, with no network and no clock, so every run is the same.
class Match {
 public:
  struct Witness {
    uint32_t client;
    uint32_t step;
  };

  Match(const tickrec::Room::Options& options, uint32_t players) : room_(options) {
    while (last_client_ < players) join();
  }

  void play(int seconds) {
    for (int left = seconds * kStepsPerSecond; left > 0; --left)
      for (const auto& message : room_.step()) answer(message);
  }

  void replace_oldest_player() {
    room_.add(TICKREC_ACTION_LEAVE, players_.begin()->first, 0, {});
    players_.erase(players_.begin());
    join();
  }

  tickrec::Room& room() { return room_; }
  const View& view() const { return players_.begin()->second.view; }
  // Who first made each complaint, and when.
  const std::map<std::string_view, Witness>& complaints() const { return complaints_; }

 private:
  struct Player {
    Driver driver;
    Tester tester;
    View view;
  };

  void join() {
    players_[++last_client_];
    room_.add(TICKREC_ACTION_JOIN, last_client_, 0, {});
  }

  void answer(const tickrec::Room::Message& message) {
    Player& player = players_.at(message.client);
    player.view = read_view(message.data).value();
    const Input input = player.driver.play(player.view);
    room_.add(TICKREC_ACTION_INPUT, message.client, 0, input.bytes());
    if (const auto complaint = player.tester.watch(player.view))
      complaints_.try_emplace(complaint->tag, Witness{message.client, player.view.step});
  }

  tickrec::Room room_;
  std::map<uint32_t, Player> players_;
  uint32_t last_client_ = 0;
  std::map<std::string_view, Witness> complaints_;
};

}  // namespace ashfall
