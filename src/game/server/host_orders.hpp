// What a server tells its host. A re-run has none, so nothing comes of it there.
#pragma once

#include <initializer_list>

#include "game/server/wire.hpp"

namespace tickrec::ingame {

namespace wire = server_wire;

// The host carries orders out after the step, in turn with the packets.
void order_host(wire::Order::Kind kind, uint32_t number,
                std::initializer_list<std::string_view> parts = {});

// For what a recorded server cannot do. The host logs `what` once. It gives `-error`.
int refuse(std::string_view what, int error);

}  // namespace tickrec::ingame
