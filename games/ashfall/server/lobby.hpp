#pragma once

#include <string>
#include <vector>

#include "wire/udp.hpp"

namespace ashfall {

struct Player {
  uint32_t client = 0;
  uint64_t secret = 0;
  std::string name;
  Endpoint endpoint;
  uint64_t heard_at_step = 0;
  int actions_this_step = 0;
};

// Who is connected, and where. None of this is in the world: the game knows only client ids.
class Lobby {
 public:
  // These give null if there is no such player.
  Player* find(uint32_t client);
  Player* at(Endpoint endpoint);
  Player* with_secret(uint64_t secret);

  // In a re-run, the world has players who are not connected. Newcomers become these, in order.
  void offer_identities(std::vector<uint32_t> clients);
  // Null if every seat is taken.
  Player* add(uint64_t secret, std::string_view name);
  void remove(uint32_t client);

  std::vector<Player>& players() { return players_; }

 private:
  uint32_t last_client_ = 0;
  std::vector<uint32_t> identities_;
  std::vector<Player> players_;
};

}  // namespace ashfall
