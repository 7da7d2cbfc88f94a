// Leads each action to its socket, and keeps a step's messages within their limit.
#include "game/runtime/exchange.hpp"
#include "game/server/events.hpp"
#include "game/server/lasting.hpp"
#include "game/server/socket.hpp"

namespace tickrec::ingame {
namespace {

// The rest is left for orders.
constexpr size_t kStepOutputBytes = Exchange::kOutputBytes / 2;
constexpr size_t kMostOverheadBytes =
    sizeof(MessageHeader) + sizeof(wire::Order) + sizeof(wire::Address);

Lasting<std::map<uint32_t, uint32_t>> sockets_by_client;
// It starts afresh in each step. In the world, it would be named whenever a packet's size changed.
TICKREC_OUTSIDE size_t bytes_sent_in_step = 0;

}  // namespace

void route_client(uint32_t client, uint32_t socket) {
  sockets_by_client->erase(client);
  if (socket != 0) sockets_by_client->emplace(client, socket);
}

size_t room_to_send() { return kStepOutputBytes - std::min(kStepOutputBytes, bytes_sent_in_step); }
void note_sent(size_t bytes) { bytes_sent_in_step += bytes + kMostOverheadBytes; }

void begin_network_step() {
  for (const auto& [id, socket] : Socket::all()) socket->begin_step();
  bytes_sent_in_step = 0;
}

void end_network_step() {
  if (bytes_sent_in_step == 0) return;
  for (const auto& [id, socket] : Socket::all()) socket->end_step();
  bytes_sent_in_step = 0;
}

void take_network_event(wire::Event event, uint32_t client, std::string_view data) {
  if (event == wire::Event::kNewHost) {
    for (const auto& [id, socket] : Socket::all()) socket->take_event(event, id, {});
    return shun_forgotten_clients();
  }
  const auto route = sockets_by_client->find(client);
  Socket* const known = Socket::with_id(route != sockets_by_client->end() ? route->second : client);
  if (event != wire::Event::kJoin) {
    if (known != nullptr) known->take_event(event, client, data);
    return;
  }
  if (known != nullptr || client == 0 || client >= wire::kFirstOwnSocket) return;
  ports.last_client = client;
  const auto peer = wire::take<wire::Peer>(data);
  if (Socket* const reached = Socket::with_id(peer.socket)) reached->take_peer(client, peer);
}

}  // namespace tickrec::ingame
