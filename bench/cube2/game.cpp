// Goes into Cube 2's server in place of ENet's host: actions are its events, and its packets become
// messages. A packet's channel follows its bytes, and one that does not exist ends a connection.
// ENet numbers a join and a leave as tickrec does, and an input 3 for tickrec's 0.
#include <tickrec/game.h>

#include "engine.h"

extern ENetHost* serverhost;
extern ENetSocket pongsock;
void initserver(bool listen, bool dedicated), serverslice(bool dedicated, uint timeout);
static ENetPeer peers[MAXCLIENTS + 1];
static const tickrec_action *unread, *end;

enet_uint32 enet_time_get() { return serverhost->serviceTime; }
int enet_host_check_events(ENetHost*, ENetEvent* event) {
  if (unread == end) return unread = end = nullptr, 0;
  const auto& [kind, client, sequence, size, data] = *unread++;
  *event = {ENetEventType(kind ? kind : 3), &peers[client], ((const uchar*)data)[size - 1]};
  return event->packet = kind ? nullptr : enet_packet_create(data, size - 1, 0), 1;
}
int enet_peer_send(ENetPeer* peer, enet_uint8 channel, ENetPacket* packet) {
  vector<uchar> bytes;
  bytes.put(packet->data, packet->dataLength), bytes.add(channel);
  return tickrec_send(peer - peers, bytes.getbuf(), bytes.length()), 0;
}
void enet_peer_disconnect(ENetPeer* peer, enet_uint32) { tickrec_send(peer - peers, "\xff", 1); }
extern "C" int do_nothing() { return 0; }  // The link gives it the rest of ENet's names.

static void* create(uint64_t seed, const char*, size_t) {
  return seedMT(seed), initserver(false, false), pongsock = 0, serverhost = new ENetHost{};
}
static void step(void*, uint64_t number, const tickrec_action* actions, size_t count) {
  unread = actions, end = actions + count, serverhost->serviceTime = number * 33;
  serverslice(true, 0);
}
const tickrec_game tickrec_game_definition{TICKREC_GAME_INTERFACE, "cube2", 30, {}, create, step};
