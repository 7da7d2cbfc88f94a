#include "server/lobby.hpp"

#include <algorithm>

#include "wire/view.hpp"

namespace ashfall {
namespace {

constexpr size_t kMaxNameBytes = 64;

template <typename Value>
Player* find_by(std::vector<Player>& players, Value Player::* field, const Value& value) {
  const auto found = std::ranges::find(players, value, field);
  return found == players.end() ? nullptr : &*found;
}

}  // namespace

Player* Lobby::find(uint32_t client) { return find_by(players_, &Player::client, client); }
Player* Lobby::at(Endpoint endpoint) { return find_by(players_, &Player::endpoint, endpoint); }
Player* Lobby::with_secret(uint64_t secret) { return find_by(players_, &Player::secret, secret); }

void Lobby::offer_identities(std::vector<uint32_t> clients) {
  for (const uint32_t client : clients) last_client_ = std::max(last_client_, client);
  std::erase_if(clients, [&](uint32_t client) { return find(client) != nullptr; });
  identities_ = std::move(clients);
}

Player* Lobby::add(uint64_t secret, std::string_view name) {
  if (players_.size() == kSeats) return nullptr;
  const uint32_t client = identities_.empty() ? ++last_client_ : identities_.front();
  std::erase(identities_, client);
  return &players_.emplace_back(Player{
      .client = client, .secret = secret, .name = std::string(name.substr(0, kMaxNameBytes))});
}

void Lobby::remove(uint32_t client) {
  std::erase_if(players_, [&](const Player& player) { return player.client == client; });
}

}  // namespace ashfall
