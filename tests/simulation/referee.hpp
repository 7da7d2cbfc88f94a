#pragma once

#include "protocol/gateway.pb.h"
#include "simulation/cold_referee.hpp"
#include "simulation/linearizability.hpp"
#include "simulation/studio.hpp"

namespace tickrec::simulation {

constexpr size_t kCopies = 3;

// A mark that someone was told is saved.
struct Promise {
  const FakeRoom* room;
  std::vector<StepRange> windows;  // What it opens: at first, and after each widening.
  std::optional<StepRange> shown;  // All that confirmed reads have said that it opens.
  os::Time first_held;             // Its age counts from between these two.
  os::Time acknowledged;
  uint64_t releases_asked = 0;
  uint64_t releases_refused = 0;
  bool is_binned = false;           // By the last confirmed read.
  bool purge_asked = false;         // By a person.
  bool purge_proposed = false;      // In an entry that may have been chosen.
  os::Time purged_by = os::kNever;  // Someone had been told so by then.
};

// What the network has shown of one hold.
struct SeenHold {
  format::Hold hold;
  os::Time first_asked;
  std::set<os::Address> asked;
  std::set<os::Address> confirmed;  // They said "held", other than to a repair.
  std::set<os::Address> full;
  std::set<RecorderId> taken_by;  // They said so to anyone. A replaced disk has another id.
  bool acknowledged = false;
  bool withdrawn = false;
};

// A released mark that only takes room.
struct Ballast {
  bool purge_proposed = false;
};

struct Verdict {
  std::vector<std::string> violations;
  std::map<std::string, uint64_t> reached;  // How often each situation arose.
  uint64_t fingerprint = 0;                 // Of every reply and its time.
};

// Keeps the score, and judges each answer that a person is given by the rules of
// docs/internals/architecture.md. A Wiretap and an Audit report to it.
class Referee {
 public:
  explicit Referee(Studio& studio) : cold(studio), studio_(studio) {}

  void on_answer(const FakeRoom& room, const shared_memory::Press& press,
                 const shared_memory::Answer& answer);
  // `claim` has the mark, purpose, steps and shortfall of what someone was told is saved. Returns
  // the hold that bears it out, if any does.
  const SeenHold* on_acknowledged(const FakeRoom& room, const format::Hold& claim);

  // Data on this machine was just destroyed or rolled back.
  void on_harm(const std::string& machine);
  // Bytes on this machine have just rotted.
  void on_rot(const std::string& machine) {
    rotted_[machine] = studio_.universe.now();
    ever_rotted_.insert(machine);
  }
  // Every recorder has had time for a scrub.
  void on_scrubbed() {
    rotted_.clear();
    cold.on_scrubbed();
  }
  // Whether its disk has rot that neither a restart nor a scrub need have found yet.
  bool has_hidden_rot(const os::Address& recorder) const;
  // Whether a reply that is in flight may rest on data that this recorder has since lost.
  bool recently_harmed(const os::Address& recorder) const;
  bool was_ever_harmed(const os::Address& recorder) const;
  void check_budgets();

  // Adds an operation that has just ended to the history of a mark, or of any other `subject`.
  void record(const MarkId& mark, Operation operation);
  void record(const std::string& subject, Operation operation);
  // Call it while no change is in progress.
  void check_histories();

  // Whether these are on `kCopies` machines, in as many of `zones` as the studio has. Cold stores
  // may count as some more of both.
  bool spread_enough(const std::set<os::Address>& recorders, unsigned zones = 2,
                     unsigned in_stores = 0) const;
  bool may_be_released(const MarkId& mark) const;
  // If not, it must be whole, even in the bin.
  bool may_be_purged(const MarkId& mark) const;

  template <typename... Args>
  void require(bool holds, fmt::format_string<Args...> text, Args&&... args) {
    if (!holds) violate(fmt::format(text, std::forward<Args>(args)...));
  }
  void reach(const std::string& situation) { ++verdict.reached[situation]; }

  std::map<MarkId, Promise> promises;
  std::map<MarkId, Ballast> ballast;
  std::map<HoldId, SeenHold> holds;
  std::map<HoldId, std::set<os::Address>> ever_held;
  std::set<MarkId> enrolled;
  // Started during the set-up, from folders that had no mark and knew of no ledger.
  std::set<os::Address> blank_clones;
  std::set<os::Address> admitted_in_set_up;
  bool set_up_is_over = false;  // By an entry that was chosen.
  bool ledger_was_full = false;
  os::Time repair_refused = os::Time::min();  // When a recorder last rightly had no room for one.
  std::map<os::Address, os::Time> was_full;   // When each last refused a repair, or all new data.
  uint64_t refusals = 0;                      // Of presses.
  os::Address leader;                         // The keeper that last proposed an entry.
  ColdReferee cold;
  Verdict verdict;

 private:
  void violate(const std::string& text);
  void on_refusal(const FakeRoom& room, const shared_memory::Press& press,
                  const shared_memory::Answer& answer);

  Studio& studio_;
  std::map<std::string, std::vector<Operation>> histories_;
  std::map<std::string, os::Time> harmed_;
  std::set<std::string> ever_rotted_;
  std::map<std::string, os::Time> rotted_;
};

}  // namespace tickrec::simulation
