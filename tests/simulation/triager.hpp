#pragma once

#include "os/scope.hpp"
#include "protocol/rpc.hpp"
#include "simulation/referee.hpp"

namespace tickrec::simulation {

// Reads, edits and releases marks under one token, and adds each request to the referee's
// histories.
class Triager {
 public:
  Triager(Studio& studio, Referee& referee, size_t number);

  // One request of any kind, or a read and a change that rests on it.
  void start_work_on(const MarkId& mark);
  // Runs the universe until it has an answer, which must be a confirmed one.
  void read_now(const MarkId& mark, const os::Address& gateway);
  const std::string& name() const { return name_; }
  const std::string& token_id() const { return token_id_; }

 private:
  using Change = std::function<bool(Registers&)>;

  os::Task<std::optional<Registers>> read(MarkId mark, os::Address gateway);
  os::Task<> read_and_edit(MarkId mark);
  os::Task<> edit(MarkId mark, std::optional<Registers> seen);
  os::Task<> release_if_fixed(MarkId mark);
  os::Task<> release_by_age(MarkId mark);
  // `matches` is absent if the registers do not decide that.
  os::Task<bool> release_matching(MarkId mark, protocol::MarkFilter filter, Change matches);
  void record_use_of_token(os::Time began);

  Studio& studio_;
  Referee& referee_;
  const std::string name_;
  const std::string token_id_;
  sim::Process process_;
  os::Host& host_;
  uint64_t edits_ = 0;
  os::Scope tasks_;
};

}  // namespace tickrec::simulation
