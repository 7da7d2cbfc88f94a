#pragma once

#include "format/window.hpp"
#include "os/scope.hpp"
#include "protocol/gateway.pb.h"
#include "protocol/rpc.hpp"
#include "simulation/referee.hpp"

namespace tickrec::simulation {

// Uses the cluster as the commands do, and checks what comes back against the rooms' own record.
class Engineer {
 public:
  Engineer(Studio& studio, Referee& referee);

  // While faults last, these may fail to get an answer, but must never get a wrong one.
  void start_rerun(const MarkId& mark);
  void start_release(const MarkId& mark);
  // Stores a finished session of junk on a recorder, so that eviction always has work.
  void start_filling(const os::Address& recorder, uint64_t bytes);

  // Once the faults are over: every promise is kept, and every gateway agrees.
  void audit();

 private:
  os::Task<> rerun(MarkId mark, os::Address gateway);
  os::Task<> try_rerun(MarkId mark);
  os::Task<> release(MarkId mark);
  os::Task<> fill(os::Address recorder, uint64_t bytes);
  void check_replay(const MarkId& mark, const format::WindowPlan& plan,
                    const std::map<ObjectId, Bytes>& objects);
  void audit_list(const os::Address& gateway);
  os::Address any_gateway();

  Studio& studio_;
  Referee& referee_;
  sim::Process process_;
  os::Host& host_;
  os::Scope tasks_;
};

}  // namespace tickrec::simulation
