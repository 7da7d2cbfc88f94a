// The system calls behind a server's sockets. Every descriptor here is non-blocking.
#pragma once

#include <span>

#include "base/bytes.hpp"
#include "base/fd.hpp"
#include "game/server/wire.hpp"
#include "sdk/server/costs.hpp"

namespace tickrec::server {

namespace wire = server_wire;

// With its options, but no address. If it is not open, errno says why.
Fd open_socket(const wire::SocketSetUp& set_up);
// Also bound, and listening, as a recorded world had it. Throws if it cannot be.
Fd open_port(const wire::SocketSetUp& set_up);
void set_option(int fd, const wire::SocketOption& option);
wire::Address local_address(int fd);
std::string to_text(const wire::Address& address);

// As the system calls do, with a negative errno for a failure. `waits` gets the time for which the
// kernel has kept those bytes.
int64_t receive_from(int fd, std::span<char> to, wire::Address& sender, Durations* waits = nullptr);
int64_t send_to(int fd, BytesView bytes, const wire::Address& address = {});
// Not open if none is waiting.
Fd accept_from(int fd, wire::Address& peer);

}  // namespace tickrec::server
