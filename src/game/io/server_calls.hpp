// The calls that only a recorded server makes. Each is an `ask` of call_table.cpp.
#pragma once

#include "game/io/io_source.hpp"

namespace tickrec::game {

// What Fact::kInput is filed under. Its version counts the step's earlier tries to take one.
constexpr const char* kInputsSubject = "its inputs";

// Does a server_wire::SocketRequest to a real socket, and gives that socket's own address.
using SocketOwner = std::function<MachineFiles::Result(BytesView request)>;
// For the process's one game. With none, as under the doctor, every request seems to work.
void set_socket_owner(SocketOwner owner);

namespace calls {

int64_t socket(IoSource& io, const IoCall& call);
int64_t look_up_host(IoSource& io, const IoCall& call);
int64_t sync_outside(IoSource& io, const IoCall& call);
int64_t put_input(IoSource& io, const IoCall& call);
int64_t take_input(IoSource& io, const IoCall& call);

}  // namespace calls
}  // namespace tickrec::game
