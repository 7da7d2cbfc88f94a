#pragma once

#include <functional>

#include "os/scope.hpp"
#include "protocol/attendance.pb.h"
#include "protocol/gateway.pb.h"
#include "protocol/remaking/remake.pb.h"
#include "protocol/rpc.hpp"
#include "sim/universe.hpp"
#include "simulation/fake_room.hpp"

namespace tickrec::simulation {

// As much of a worker as makes fake rooms' step 0, for the recorders of its machine.
class FakeWorker {
 public:
  using FindRoom = std::function<const FakeRoom&(const SessionId&)>;

  FakeWorker(sim::Process& process, const std::string& machine, std::vector<os::Address> recorders,
             FindRoom find_room);

  os::Duration time_for_call = std::chrono::milliseconds(5);
  bool lies = false;  // Its keys are those of another world, but it gives the right hash.
  size_t keys_made = 0;
  size_t worlds_hashed = 0;

 private:
  os::Task<> keep_calling(protocol::Attend attend, os::Address recorder);
  os::Task<protocol::MakeChunks::Reply> make(protocol::MakeChunks request);

  os::Host& host_;
  FindRoom find_room_;
  protocol::Server server_;
  os::Scope tasks_;
};

}  // namespace tickrec::simulation
