#pragma once

#include <list>

#include "load/peers.hpp"
#include "load/reruns.hpp"

namespace tickrec::load {

struct HeldMark {
  std::string id;
  Machine judge = 0;
  double acknowledged_s = 0;
  bool prefill = false;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(HeldMark, id, judge, acknowledged_s, prefill)
};

// Takes charge of a mark from its acknowledgement on: re-runs it, releases it and audits it. Each
// mark goes to the judge on a machine that no event destroys, so the ledger outlives its room.
class Judge {
 public:
  Judge(Run& run, Peers& peers);

  struct Verdict {
    bool rerun = false;  // Whether the mark was drawn for a re-run.
    bool exact = false;
    PhaseTimes phases_ms;
  };
  // Hands the mark to a judge on neither the room's machine nor, if possible, a holder's.
  // Returns at the end of its first re-run.
  os::Task<Verdict> hand_over(Mark mark);
  // Restores a step that has no mark, on another machine. Returns whether it was exact.
  os::Task<bool> restore(Window moment, Machine room_machine);
  Reruns& reruns() { return reruns_; }

  // The marks in this judge's own ledger, and what a burst does to one.
  std::vector<HeldMark> held();
  void release_now(const std::string& mark);
  void rerun_now(const std::string& mark);
  // Whether the mark is in this judge's ledger, held or not.
  bool knows(const std::string& mark) const;
  // As the product now reports them.
  os::Task<std::vector<Machine>> holders_of_oldest();

  // Waits for the re-runs and releases that are under way.
  os::Task<> settle();
  // `event_times_s` are when events happened. Gateways are asked only until `lists_until`.
  os::Task<> audit(std::vector<double> event_times_s, os::Time lists_until);
  // After an audit, or one that was cut short.
  void count_unchecked();

 private:
  enum class State : uint8_t { kHeld, kReleasing, kReleased };
  struct Case {
    Mark mark;
    Machine machine = 0;  // Where its re-runs are asked for.
    State state = State::kHeld;
    unsigned reruns_under_way = 0;
    bool suspect = false;  // A re-run could not play, so the audit must try it.
    bool lost = false;
    bool is_checked = false;  // The audit has done with it.
  };

  // A random one of the neighbours that are furthest from the data, however busy it is.
  Machine any_desk(Machine room_machine, const std::vector<Machine>& holders);
  os::Task<Json> take_mark(Json entry);
  os::Task<Json> take_moment(Json entry);
  os::Task<Reruns::Result> rerun(Case& held, Reruns::Scratch& scratch);
  // Its time is a sample of `figure`.
  os::Task<> rerun_again(Case& held, double at_s, const char* figure, bool unsplit = false);
  os::Task<> rerun_patched(Case& held, std::shared_ptr<Reruns::Scratch> scratch);
  os::Task<> release(Case& held, double at_s);
  std::vector<Case*> held_oldest_first();
  Case& case_of(const std::string& mark);

  os::Task<> check_listed(std::vector<Case*> of_one_session, os::Time until);
  os::Task<> check_unlisted(Case& held, bool was_answered);
  os::Task<> check_plays(Case& held);
  std::vector<Case*> audit_sample(const std::vector<double>& event_times_s);

  Run& run_;
  Peers& peers_;
  Reruns reruns_;
  std::list<Case> cases_;
  Draws desks_;
  os::Signal changed_;
  os::Scope scope_;
};

}  // namespace tickrec::load
