#pragma once

#include "format/window.hpp"
#include "os/scope.hpp"
#include "protocol/mark_maker.hpp"
#include "protocol/rpc.hpp"
#include "simulation/referee.hpp"

namespace tickrec::simulation {

// Uses the cluster as the commands do, and checks what comes back against the rooms' own record.
class Engineer {
 public:
  Engineer(Studio& studio, Referee& referee);

  // While faults last, these may fail to get an answer, but must never get a wrong one.
  void start_rerun(const MarkId& mark);
  void start_listing();
  void start_widening(const MarkId& mark);
  // Marks any steps of the room, which may be gone or going.
  void start_marking(const FakeRoom& room);
  // Makes a new mark of steps that this one holds, which therefore cannot be gone.
  void start_marking_again(const MarkId& mark);
  // Stores a finished session of junk on a recorder.
  void start_filling(const os::Address& recorder, uint64_t bytes);

  void pause() { process_.pause(); }
  void resume() { process_.resume(); }

  // These run the universe until they have an answer.
  os::Outcome<> rerun_now(const MarkId& mark, StepRange steps);
  os::Outcome<> rerun_without_gateways_now(const MarkId& mark, std::vector<os::Address> seeds = {});
  os::Outcome<> restore_now(const FakeRoom& room, StepRange steps);
  template <typename Request>
  os::Outcome<typename Request::Reply> ask_now(const os::Address& to, const Request& request) {
    return process_.run(os::attempt(protocol::call(host_, to, request, kTimeout)));
  }
  os::Address any_gateway();

 private:
  static constexpr auto kTimeout = std::chrono::seconds(10);
  using Holders = google::protobuf::RepeatedPtrField<protocol::RecorderInfo>;

  os::Task<> rerun(MarkId mark, StepRange steps);
  os::Task<> rerun_without_gateways(MarkId mark, std::vector<os::Address> seeds = {});
  void record_opening(const MarkId& mark, os::Time began,
                      const protocol::LocateMark::Reply& located);
  os::Task<> replay_holds(MarkId mark, protocol::LocateMark::Reply located, StepRange steps);
  os::Task<> restore(const FakeRoom& room, StepRange steps);
  os::Task<> fetch_and_replay(const FakeRoom& room, format::WindowPlan plan, Holders holders);
  os::Task<> try_rerun(MarkId mark, os::Task<> rerunning);
  os::Task<> list();
  os::Task<> widen(MarkId mark);
  os::Task<> mark_old_history(const FakeRoom& room);
  // `held_by` is a mark that has all of `steps`, if one is known to.
  os::Task<> mark_steps(const FakeRoom& room, StepRange steps, std::optional<MarkId> held_by);
  os::Task<> fill(os::Address recorder, uint64_t bytes);

  Studio& studio_;
  Referee& referee_;
  sim::Process process_;
  os::Host& host_;
  protocol::Gateways gateways_;
  protocol::MarkMaker marker_;
  os::Scope tasks_;
};

}  // namespace tickrec::simulation
