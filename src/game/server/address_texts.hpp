#pragma once

#include <string>

#include "game/server/host_orders.hpp"

namespace tickrec::ingame {

// From "10.0.0.1" or "::1". Empty for anything else.
wire::Address parse_address(const std::string& text, uint16_t port = 0);
// The reverse, or the path of a Unix socket.
std::string host_text_of(const wire::Address& address);
// 0 for a Unix socket.
uint16_t port_in(const wire::Address& address);
// The 4 or 16 bytes that name the host.
std::string_view host_bytes_of(const wire::Address& address);

}  // namespace tickrec::ingame
