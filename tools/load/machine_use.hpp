#pragma once

#include <array>
#include <map>
#include <string>

#include "load/tally.hpp"

namespace tickrec::load {

// What a machine's cores can be doing. Together these are all of their time.
inline constexpr std::array kCoreUses{"games",      "driver", "uplinks", "recorder",
                                      "gateway",    "worker", "plays",   "others",
                                      "interrupts", "stolen", "disk",    "idle"};

// Reads from the kernel where this machine's time goes. The machine is the cores that this process
// may use, so several can be made of one computer.
class MachineUse {
 public:
  // `ip` is its address.
  explicit MachineUse(std::string ip) : ip_(std::move(ip)) {}

  using Ticks = std::map<std::string, double>;
  // Adds what has happened since the last call: the kernel's ticks to the sums of kCoreUses, and a
  // sample each to "packets_per_s", "sent_mb_per_s" and "connections". Returns those ticks.
  Ticks count(Tally& tally, double now_s);

 private:
  struct Known {
    std::string use;
    double ticks = 0;
  };
  Ticks ticks_of_processes();

  std::string ip_;
  std::map<pid_t, Known> processes_;
  Ticks totals_;
  double counted_s_ = 0;
  unsigned readings_ = 0;
  size_t connections_ = 0;
};

// For each key of `machines`: the percentages of kCoreUses, and the spreads.
Json account_of_machines(const std::map<std::string, Tally>& machines);

}  // namespace tickrec::load
