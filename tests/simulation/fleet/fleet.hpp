#pragma once

#include "protocol/settings.hpp"
#include "simulation/fleet/receivers.hpp"
#include "simulation/studio.hpp"

// A studio at full size, on one-core machines where each packet is dear (rule 41).
namespace tickrec::simulation::fleet {

// Each has a recorder and a worker. The last few also have a gateway, and no rooms.
struct Machine {
  std::string name;
  bool is_seed = false;
  bool has_gateway = false;
  bool was_harmed = false;  // A fault has ever struck it.
  bool is_away = false;     // It is down or cut off.
  std::vector<Node> servers;

  os::Address recorder() const { return name + ":7410"; }
};

// The machines, their servers, and what can befall them.
class Fleet {
 public:
  // All servers start within a second. Those of the seeds' and gateways' machines do so
  // `head_start` before the others.
  Fleet(sim::Universe& universe, unsigned machine_count, os::Duration head_start,
        bool has_hooks = false);

  // What every process is told. `machine` and `listen` are empty.
  const protocol::Settings& settings() const { return settings_; }
  Machine& machine_at(const os::Address& address);
  // One that is in reach, and has no gateway.
  Machine& any_machine();

  // These four strike servers alone, so a machine's rooms go on.
  void crash(Machine& machine);
  void destroy(Machine& machine);
  void restart(Machine& machine);
  // Of all that are in reach. Their servers start again within a second.
  void restart_all();
  void cut_off(Machine& machine);
  void reconnect(Machine& machine);
  // Why each server that has stopped by itself did so.
  std::vector<std::string> failures() const;

  sim::Universe& universe;
  sim::Packets& packets;
  Receivers receivers{universe};
  std::deque<Machine> machines;

 private:
  void add_servers(Machine& machine);
  void start(Node& node);
  void start_soon(Machine& machine, os::Duration delay);

  const bool has_hooks_;
  protocol::Settings settings_;
  std::map<std::string, Machine*> by_name_;
  std::vector<os::Timer> starts_;
};

}  // namespace tickrec::simulation::fleet
