#pragma once

#include "os/scope.hpp"
#include "protocol/rpc.hpp"
#include "simulation/referee.hpp"

namespace tickrec::simulation {

// Changes the cluster as an operator does, and adds each request to the referee's histories.
class Administrator {
 public:
  Administrator(Studio& studio, Referee& referee);

  // Drains a recorder for a while, unless one is being drained. Its disk is replaced if it becomes
  // safe to stop. Otherwise the drain is undone, however many tries that takes.
  void start_drain();
  // Tries until the token is revoked.
  void start_revocation(const std::string& token_id);
  bool is_done() const { return tasks_.size() == 0; }

 private:
  os::Task<> drain(os::Address recorder);
  os::Task<os::Outcome<protocol::Drain::Reply>> ask_drain(std::string id,
                                                          protocol::Drain::Change change);
  void check_safe_to_stop(const os::Address& recorder);
  os::Task<> revoke(std::string token_id);

  Studio& studio_;
  Referee& referee_;
  sim::Process process_;
  os::Host& host_;
  bool is_draining_ = false;
  os::Scope tasks_;
};

}  // namespace tickrec::simulation
