#pragma once

#include "os/scope.hpp"
#include "protocol/rpc.hpp"
#include "simulation/referee.hpp"

namespace tickrec::simulation {

// Reads, edits, releases and restores marks under one token, and adds each request to the referee's
// histories. A mark's registers are its "owner", "status" and "state".
class Triager {
 public:
  Triager(Studio& studio, Referee& referee, size_t number);

  // One request of any kind, or a read and a change that rests on it.
  void start_work_on(const MarkId& mark) { tasks_.spawn(work_on(mark)); }
  // More often than not, with a purge.
  void start_release(const MarkId& mark);

  // These run the universe until they end, and are for when no fault should stop them.
  void read_now(const MarkId& mark, const os::Address& gateway);
  void change_now(const MarkId& mark, os::Duration limit);

  const std::string& name() const { return name_; }
  const std::string& token_id() const { return token_id_; }

 private:
  // What a change says that it saw.
  struct Seen {
    std::optional<std::string> owner;
    std::optional<uint64_t> version;
  };
  using Apply = std::function<bool(Registers&)>;

  os::Task<> work_on(MarkId mark);
  // Nothing is seen unless the answer is confirmed.
  os::Task<Seen> read(MarkId mark, os::Address gateway);
  os::Task<> edit(MarkId mark, Seen seen);
  os::Task<> release(MarkId mark, Seen seen, bool purge);
  os::Task<> restore(MarkId mark, Seen seen);
  os::Task<> release_if_fixed(MarkId mark, Seen seen);
  os::Task<> release_by_age(MarkId mark);
  os::Task<bool> release_matching(MarkId mark, Seen seen, protocol::MarkFilter filter);
  // Sends it once or several times, with one request id. Fills in the times of `change`, and
  // whether it was answered.
  template <typename Request>
  os::Task<os::Outcome<typename Request::Reply>> send(Request request, Seen seen,
                                                      Operation& change);

  Studio& studio_;
  Referee& referee_;
  const std::string name_;
  const std::string token_id_;
  sim::Process process_;
  os::Host& host_;
  uint64_t edits_ = 0;
  uint64_t changes_made_ = 0;
  os::Scope tasks_;
};

}  // namespace tickrec::simulation
