// Where a step's actions go, before any thread runs. An action that makes no sense is ignored.
#pragma once

#include "game/server/host_orders.hpp"

namespace tickrec::ingame {

extern wire::Ports& ports;

void begin_network_step();
void end_network_step();
void take_network_event(wire::Event event, uint32_t client, std::string_view data);
void take_console_input(std::string_view data);
void take_signal(int number);
// For any that a long jump has unblocked, or that found no room for a thread.
void offer_pending_signals();
void take_answer(uint32_t player, std::string_view text);

// As a step ends. A patch may take its decoded inputs later than the live room did.
void keep_untaken_inputs();

}  // namespace tickrec::ingame
