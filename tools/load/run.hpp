#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "load/child.hpp"
#include "load/layout.hpp"
#include "load/sites.hpp"
#include "load/tally.hpp"
#include "load/workload.hpp"
#include "os/scope.hpp"
#include "tick_gate/prices.hpp"

namespace tickrec::load {

using namespace std::chrono_literals;

inline os::Duration seconds(double count) {
  return std::chrono::duration_cast<os::Duration>(std::chrono::duration<double>(count));
}
inline double in_ms(os::Duration time) {
  return std::chrono::duration<double, std::milli>(time).count();
}

// Bytes and CPU before this time are reported apart, since all rooms start together.
constexpr double kSettledAfterS = 60;
constexpr uint64_t kCopies = 3;

struct RunOptions {
  std::filesystem::path build;        // Has bin/tickrec and the games.
  std::filesystem::path folder;       // The machines' files.
  std::filesystem::path logs;         // The standard error of every process.
  std::filesystem::path credentials;  // As `tickrec init` makes it.
  bool recorded = true;
  bool with_control = false;  // For part 3 of the Tick gate.
  bool audit_all = false;
  bool workers = false;  // Every machine has one, and re-runs under load are asked of them.
  uint64_t operations_per_ms = 0;

  // On separate machines, whose drivers have only the clock to keep them in step.
  double start_unix_s = 0;
  double audit_s = 600;
};

// What all parts of one driver share.
class Run {
 public:
  Run(Workload workload, Layout layout, RunOptions options, os::RealHost& real);

  const Workload workload;
  Layout layout;
  RunOptions options;
  os::RealHost& real;
  Sites* sites = nullptr;  // Only for zones that are far apart, on one computer.
  Findings findings;
  const tick_gate::Prices prices = tick_gate::Prices::measure();
  // 0, unless this driver was started again after its machine failed. It skips what came before.
  double joined_s = 0;
  bool is_auditing = false;  // The load and its re-runs are over.

  template <typename... Keys>
  Draws draws(const Keys&... keys) const {
    return Draws(workload.seed, keys...);
  }

  // ---- Time, in seconds from the start of the load ----

  os::Loop& loop() const { return real.loop(); }
  void set_time_zero(os::Time zero) { zero_ = zero; }
  os::Time at(double time_s) const { return zero_ + seconds(time_s); }
  double now_s() const { return in_ms(loop().now() - zero_) / 1000; }
  os::Signal::Wait sleep(os::Duration time) const { return os::sleep(loop(), time); }
  os::Signal::Wait sleep_until(double time_s) const { return os::sleep_until(loop(), at(time_s)); }
  // `name`, or its twin for the burst at the start.
  std::string by_phase(const std::string& name) const;

  // ---- The product ----

  // As a setting lists them.
  std::string addresses(const std::vector<Machine>& machines, Port port) const;
  // `program` is in the build's bin/. `role` picks its credentials: server, room or operator.
  Launch launch(const std::string& program, Machine machine, const std::string& role) const;
  // A tickrec command with --json, as an operator would type it on `machine`.
  Launch command(std::vector<std::string> arguments, Machine machine) const;
  // The answer to a command, which is tried again until `patience` is over. Throws kUnavailable.
  os::Task<Json> ask(std::vector<std::string> arguments, os::Duration patience = 30s) const;

  std::filesystem::path library(const RoomGroup& rooms) const {
    return options.build / "games" / rooms.game / (rooms.library_name() + ".so");
  }
  // The game's second build, which plays as the first until a patch is written into it.
  std::filesystem::path planted_library(const RoomGroup& rooms) const {
    return options.build / "games" / rooms.game / (rooms.library_name() + "_planted.so");
  }
  // As for InNetwork.
  int network_of(Machine machine) const {
    return sites == nullptr ? -1 : sites->network(layout.zone_of(machine));
  }
  std::filesystem::path folder_of(Machine machine) const;
  std::filesystem::path first_cold_store() const { return options.folder / "cold-1"; }
  std::filesystem::path second_cold_store() const { return options.folder / "cold-2"; }
  // All that rooms and their uplinks keep on it.
  void wipe_rooms_files(Machine machine) const;
  // A group that no other process has, by which its packets can be told. Nothing, if no event
  // needs that.
  std::optional<gid_t> new_process_group();

 private:
  os::Time zero_;
  gid_t groups_given_ = 0;
};

// The last lines that a process logged, to explain its end.
std::string log_tail(const std::filesystem::path& log);

}  // namespace tickrec::load
