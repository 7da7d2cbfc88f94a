#pragma once

#include <vector>

#include "load/bursts.hpp"
#include "load/faults.hpp"
#include "load/repairs.hpp"

namespace tickrec::load {

// Runs the workload's events: chooses each one's victims, and has them hit.
//
// On separate machines, every driver draws the same victims from the seed and hits its own. A
// target that depends on the product's state is found by one driver, which tells the victims'.
class Events {
 public:
  Events(Run& run, Peers& peers, Rooms& rooms, Judge& judge, Meter& meter, Presses& presses,
         Faults& faults);

  // Replays in the layout those that came before this driver joined.
  void catch_up();
  void start();
  // Until all have begun, and their bursts have been dealt out.
  os::Task<> finish() { return scope_.join(); }
  // Until the repair after each loss is done or overdue.
  os::Task<> finish_repairs() { return repairs_.finish(); }

  const std::vector<double>& times_s() const { return times_s_; }

 private:
  struct Victim {
    Role role;
    uint64_t unit;
    Machine machine;
  };
  using Victims = std::vector<Victim>;

  std::vector<std::vector<size_t>> batches() const;
  bool is_found_at_run_time(const Event& event) const;
  // Until when an event waits for a target that does not exist yet.
  os::Time last_chance() const;
  bool is_finder(const Event& event) const;
  Victims draw_victims(size_t index) const;
  os::Task<Victims> find_victims(size_t index, std::optional<Presses::Newest> newest);
  os::Task<std::optional<Presses::Newest>> wait_for_mark(std::vector<size_t> batch);

  os::Task<> run_together(std::vector<size_t> batch);
  os::Task<> find_and_tell(size_t index);
  os::Task<Json> take_strike(Json entry);
  // Every driver must hear of a destroyed machine, since its rooms move.
  os::Task<> tell_of_destruction(Json news, std::vector<Machine> machines);
  os::Task<Json> take_destruction(Json news);
  void happen_together(const std::map<size_t, Victims>& chosen);
  void happen(size_t index, const Victims& victims);

  Run& run_;
  Peers& peers_;
  Rooms& rooms_;
  Judge& judge_;
  Meter& meter_;
  Presses& presses_;
  Faults& faults_;
  std::vector<double> times_s_;
  Repairs repairs_;
  Bursts bursts_;
  os::Scope scope_;
};

// What the machines' owner must do, and when: one object for each such event.
Json owner_schedule(const Workload& workload, const Layout& layout);

}  // namespace tickrec::load
