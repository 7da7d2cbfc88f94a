// The calls that only a recorded server makes. Each is an `ask` of call_table.cpp.
#pragma once

#include "game/io/io_source.hpp"

namespace tickrec::game {

// What Fact::kInput is filed under. Its version counts the step's earlier tries to take one.
constexpr const char* kInputsSubject = "its inputs";

// For a room that takes a world over, from a reading of that world's step: the inputs that had been
// put and not yet taken.
void inherit_waiting_inputs(IoState& state, const Reading& reading);

// Does a server_wire::SocketRequest to a real socket, and gives that socket's own address.
using SocketOwner = std::function<MachineFiles::Result(BytesView request)>;
// For the process's one game. With none, as under the doctor, every request seems to work.
void set_socket_owner(SocketOwner owner);

// Whether the file at that path is the server's module of that number. With none, any file is.
using ModuleJudge = std::function<bool(const char* path, uint64_t number)>;
void set_module_judge(ModuleJudge judge);

// Whether that path means a file with other bytes than its asset's. With none, no path does.
using AssetJudge = std::function<bool(const char* path, BytesView asset)>;
void set_asset_judge(AssetJudge judge);

namespace calls {

int64_t socket(IoSource& io, const IoCall& call);
int64_t look_up_host(IoSource& io, const IoCall& call);
int64_t sync_outside(IoSource& io, const IoCall& call);
int64_t check_module(IoSource& io, const IoCall& call);
int64_t check_asset(IoSource& io, const IoCall& call);
int64_t put_input(IoSource& io, const IoCall& call);
int64_t take_input(IoSource& io, const IoCall& call);

}  // namespace calls
}  // namespace tickrec::game
