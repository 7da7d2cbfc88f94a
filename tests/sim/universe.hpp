#pragma once

#include <map>

#include "os/signing.hpp"
#include "protocol/access.hpp"
#include "sim/storage.hpp"
#include "sim/timings.hpp"
#include "sim/wires.hpp"

// Machines, their disks and the network between them, in one thread and from one seed.
//
//   sim::Universe universe(seed);
//   sim::Process server(universe, "alpha");
//   server.start<recorder::Recorder>(server.host(), options, server.gatekeeper());
//   sim::Process client(universe, "beta", protocol::Role::kEngineer);
//   auto reply = client.run(protocol::call(client.host(), "alpha:7410", request, 1s));
namespace tickrec::sim {

// The time, and the machine whose process is taking its turn, to put before a line of the log.
std::string running_now();

// The key and certificate of every simulated cluster.
const os::Identity& authority();

class Universe {
 public:
  explicit Universe(uint64_t seed = 1) : scheduler(seed), wires(scheduler) {}

  void run_for(os::Duration time);
  // False if `done` is still false after `limit`.
  bool run_until(const std::function<bool()>& done, os::Duration limit);
  os::Time now() const { return scheduler.now(); }
  SeededRandom& random() { return scheduler.random; }
  Storage& storage(const std::string& machine) { return disks_[machine]; }

  Scheduler scheduler;
  Wires wires;
  // Each new process draws its timings from up to so many times the usual ones, or as many less.
  double timings_factor = 1;
  // Likewise for how long each of its sleeps and timeouts lasts. Its clock stays true.
  double waits_factor = 1;

 private:
  std::map<std::string, Storage> disks_;
};

// Destroying it is a SIGKILL. For a power loss, then call lose_power() on its machine's storage.
class Process : os::Loop {
 public:
  // It calls others with a token of this role and name. The name is the machine's if empty.
  // "NAME#ID" gives the token an id, such as an operator could type.
  Process(Universe& universe, const std::string& machine,
          protocol::Role role = protocol::Role::kServer, const std::string& name = "");
  ~Process() override { end(); }

  os::Host& host() { return host_; }
  protocol::Gatekeeper& gatekeeper() { return gatekeeper_; }

  // Makes an object that lives as long as the process.
  template <typename T, typename... Arguments>
  T& start(Arguments&&... arguments) {
    auto object = std::make_shared<T>(std::forward<Arguments>(arguments)...);
    owned_.push_back(object);
    return *object;
  }

  // Runs the whole universe until `task` ends. Throws kInternal if it takes longer than `limit`.
  template <typename T>
  T run(os::Task<T> task, os::Duration limit = std::chrono::minutes(30)) {
    task.start();
    if (!universe_.run_until([&] { return task.done(); }, limit)) {
      fail(Cause::kInternal, "a simulated task did not end");
    }
    return task.await_resume();
  }

  void pause() { paused_ = true; }
  void resume();
  // Set if an Error left one of its tasks, which ends the process as it would a real one.
  const std::optional<Error>& failure() const { return failure_; }

  std::chrono::milliseconds calendar_error{0};
  os::Duration slept{0};  // The part of that which is time that really passed.

 private:
  os::Time now() const override { return universe_.now() + clock_offset_; }
  int64_t unix_ms() const override {
    return universe_.scheduler.unix_ms() + calendar_error.count();
  }
  os::Duration time_asleep() const override { return slept; }
  void run_elsewhere(std::function<void()> work, std::function<void()> done) override;
  void on_earliest(os::Time time) override;
  os::Duration wait_in_place_of(os::Duration wait) override { return waits_.vary(wait); }
  void take_turn();
  void spend(os::Duration time);
  void end();

  Universe& universe_;
  const std::string machine_;
  const os::Duration clock_offset_;
  bool paused_ = false;
  os::Time busy_until_;  // On the universe's clock.
  std::optional<Error> failure_;
  os::Timer next_turn_;
  std::map<uint64_t, os::Timer> elsewhere_;
  uint64_t jobs_ = 0;

  SeededRandom random_;
  const VariedWaits waits_;
  const std::unique_ptr<os::Network> network_;
  const std::unique_ptr<os::Disk> disk_;
  os::Host host_;
  protocol::Gatekeeper gatekeeper_;
  std::vector<std::shared_ptr<void>> owned_;
};

}  // namespace tickrec::sim
