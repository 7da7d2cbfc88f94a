#pragma once

#include <list>

#include "simulation/fleet/command.hpp"
#include "simulation/fleet/fleet.hpp"

namespace tickrec::simulation::fleet {

// How long some requests took. One that failed, or has not ended, took for ever.
class Times {
 public:
  size_t begin() { return seconds_.emplace_back(INFINITY), seconds_.size() - 1; }
  void end(size_t request, os::Duration time) {
    seconds_[request] = std::chrono::duration<double>(time).count();
  }
  void add(const Times& others) {
    seconds_.insert(seconds_.end(), others.seconds_.begin(), others.seconds_.end());
  }
  size_t size() const { return seconds_.size(); }
  size_t failed() const { return std::ranges::count(seconds_, INFINITY); }
  // In seconds. 0 if there were none.
  double quantile(double part) const;

 private:
  std::vector<double> seconds_;
};

// What people saw of the requests that they began in one period.
struct Seen {
  Times acknowledgements;
  Times look_ups;  // Until the mark is found, and is confirmed not to be released.
  Times reruns;    // From the press.
  Times searches;  // And `status`. One that is not confirmed has failed.
};

// A fleet's rooms, testers and engineers. Every saved mark is re-run at once, by a new command.
class Traffic {
 public:
  explicit Traffic(Fleet& fleet);
  ~Traffic() { fleet_.universe.wires.on_request = {}; }

  // Within a second, each on any machine.
  void open_rooms(unsigned count);
  // Puts each on three recorders, as if it had been saved long ago.
  void add_backlog(unsigned marks, os::Duration time);
  // Runs the fleet for `time`, with so many presses at random moments, and searches evenly between.
  // `seen` must outlive the traffic.
  void run(os::Duration time, unsigned presses, Seen& seen,
           os::Duration search_period = std::chrono::seconds(1));

  struct Saved {
    os::Time time;
    std::vector<os::Address> holders;
  };
  const std::map<MarkId, Saved>& saved() const { return saved_; }
  const Saved* newest_saved() const { return newest_saved_; }
  // How often rooms have sent their logs to a new recorder, beyond what faults explain.
  unsigned needless_moves() const;

 private:
  struct Press {
    os::Time time;
    Seen* seen;
    size_t acknowledgement;
    size_t rerun;
  };
  using Work = std::function<os::Task<>(Command&)>;

  void open_room();
  void press(Seen& seen);
  void hear_answer(const shared_memory::Press& press, const shared_memory::Answer& answer);
  void note_request(const sim::Wires::Request& request);
  void start_command(const Work& work);
  os::Task<> run_command(Work work);
  os::Task<> rerun(Command& command, MarkId mark, Press press);
  os::Task<> search(Command& command, Seen& seen);
  os::Task<> save_old_mark(os::Duration delay);

  Fleet& fleet_;
  sim::Universe& universe_;
  std::deque<Room> rooms_;
  std::map<Bytes, std::set<os::Address>> logs_sent_to_;  // By session.
  std::map<MarkId, Press> presses_;
  std::map<MarkId, Saved> saved_;
  const Saved* newest_saved_ = nullptr;
  std::vector<os::Timer> openings_;
  sim::Process desk_;
  os::Scope tasks_;
};

}  // namespace tickrec::simulation::fleet
