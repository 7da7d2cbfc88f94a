// server GAME.so FOLDER PORT: the network loop. It runs until a player's F8 is saved. Cube 2's own
// client needs only `bind F8 [say F8]`.
#include <enet/enet.h>

#include <tickrec/room.hpp>

int main(int /*count*/, char** arguments) {
  tickrec::Room room({.game = arguments[1], .seed = 1, .folder = arguments[2]});
  const ENetAddress address{htonl(INADDR_LOOPBACK), enet_uint16(atoi(arguments[3]))};
  ENetHost* const host = enet_host_create(&address, 32, 3, 0, 0);
  for (ENetEvent event; !room.next_answer(); usleep(33'000)) {
    for (; enet_host_service(host, &event, 0) > 0; enet_packet_destroy(event.packet)) {
      const ENetPacket got = event.packet ? *event.packet : ENetPacket{};
      const auto bytes = std::string(got.data, got.data + got.dataLength) + char(event.channelID);
      room.add(event.type % 3, event.peer - host->peers + 1, 0, bytes);
      if (bytes.ends_with({"F8\0\1", 4})) room.mark({.step = room.step_number()});
    }
    for (const auto& [client, bytes] : room.step()) {
      auto* sent = enet_packet_create(bytes.data(), bytes.size() - 1, ENET_PACKET_FLAG_RELIABLE);
      if (enet_peer_send(&host->peers[client - 1], bytes.back(), sent) < 0)
        enet_packet_destroy(sent), enet_peer_disconnect(&host->peers[client - 1], 0);
    }
  }
  room.finish();
}
