#include "simulation/fleet/fleet.hpp"

#include "gateway/gateway.hpp"
#include "simulation/fleet/worker_stand_in.hpp"

namespace tickrec::simulation::fleet {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kSeeds = 32;
constexpr unsigned kGateways = 3;
constexpr double kIdle = 0.05;  // The part of the workers that rooms leave a whole core.
constexpr os::Duration kStartTime = 1s;
// The budgets must hold with timers that are only roughly right.
constexpr double kTimingsFactor = 1.25;
// A one-core virtual machine passes 5,000 packets a second, or 2,500 beside four rooms. Their data
// takes 500 of those, and few of them are simulated.
constexpr os::Duration kPerPacketWithoutRooms = 1'000'000us / 5'000;
constexpr os::Duration kPerPacketBesideRooms = 1'000'000us / 2'000;

}  // namespace

Fleet::Fleet(sim::Universe& in, unsigned machine_count, os::Duration head_start, bool has_hooks)
    : universe(in), packets(universe.wires.count_packets()), has_hooks_(has_hooks) {
  if (machine_count < 2 * kGateways)
    fail(Cause::kInvalid, "a fleet needs {} machines", 2 * kGateways);
  universe.timings_factor = kTimingsFactor;
  // The ring is in the order of the addresses' hashes, so each seed gives another.
  const uint64_t site = universe.random().below(1000);
  for (unsigned number = 0; number < machine_count; ++number) {
    Machine& machine = machines.emplace_back(Machine{fmt::format("m{}.{}", number, site)});
    by_name_[machine.name] = &machine;
    machine.has_gateway = number >= machine_count - kGateways;
    if (machine.has_gateway) settings_.gateways.push_back(machine.name + ":7400");
    packets.machine(machine.name).per_packet =
        machine.has_gateway ? kPerPacketWithoutRooms : kPerPacketBesideRooms;
  }
  for (unsigned seed = 0; seed < kSeeds; ++seed) {
    Machine& machine = machines[seed * (machine_count - kGateways) / kSeeds];
    if (!std::exchange(machine.is_seed, true)) settings_.recorders.push_back(machine.recorder());
  }
  for (Machine& machine : machines) {
    add_servers(machine);
    start_soon(machine, machine.is_seed || machine.has_gateway ? 0s : head_start);
  }
}

void Fleet::start_soon(Machine& machine, os::Duration delay) {
  for (Node& node : machine.servers) {
    starts_.push_back(universe.scheduler.after(delay + universe.random().up_to(kStartTime),
                                               [this, &node] { start(node); }));
  }
}

void Fleet::add_servers(Machine& machine) {
  const auto recorder = [this, &machine](sim::Process& process) {
    const recorder::RecorderOptions options{.listen = machine.recorder(),
                                            .machine = machine.name,
                                            .gateways = settings_.gateways,
                                            .seeds = settings_.recorders,
                                            .data = "/recorder",
                                            .notes = "/cache",
                                            .budget_bytes = 2'000'000'000};
    process.start<recorder::Recorder>(process.host(), options, process.gatekeeper());
  };
  const double spare_cores = universe.random().chance(kIdle) ? 0.95 : 0.4;
  const auto worker = [this, &machine, spare_cores](sim::Process& process) {
    protocol::Settings own = settings_;
    own.machine = machine.name;
    own.listen = machine.name + ":7420";
    process.start<WorkerStandIn>(universe, process, std::move(own), spare_cores);
  };
  const auto gateway = [this, &machine](sim::Process& process) {
    const gateway::GatewayOptions options{
        .listen = machine.name + ":7400", .peers = settings_.gateways, .data = "/gateway"};
    auto& web = process.start<sim::Web>(process.host().loop,
                                        std::bind_front(&Receivers::answer, &receivers));
    auto& started = process.start<gateway::Gateway>(process.host(), options, process.gatekeeper());
    if (has_hooks_) started.hooks().start_delivering(web, "https://" + machine.name);
  };
  machine.servers.push_back({machine.name, recorder});
  machine.servers.push_back({machine.name, worker});
  if (machine.has_gateway) machine.servers.push_back({machine.name, gateway});
}

void Fleet::start(Node& node) {
  node.process = std::make_unique<sim::Process>(universe, node.machine, node.role);
  node.boot(*node.process);
}

Machine& Fleet::machine_at(const os::Address& address) {
  return *by_name_.at(os::split_address(address).host);
}

Machine& Fleet::any_machine() {
  for (;;) {
    Machine& machine = machines[universe.random().below(machines.size())];
    if (!machine.is_away && !machine.has_gateway) return machine;
  }
}

void Fleet::crash(Machine& machine) {
  machine.is_away = machine.was_harmed = true;
  for (Node& node : machine.servers) node.process.reset();
}

void Fleet::destroy(Machine& machine) {
  crash(machine);
  cut_off(machine);
}

void Fleet::restart(Machine& machine) {
  machine.is_away = false;
  for (Node& node : machine.servers) start(node);
}

void Fleet::restart_all() {
  for (Machine& machine : machines) {
    if (machine.is_away) continue;
    machine.was_harmed = true;
    for (Node& node : machine.servers) node.process.reset();
    start_soon(machine, 0s);
  }
}

void Fleet::cut_off(Machine& machine) {
  machine.is_away = machine.was_harmed = true;
  universe.wires.isolate(machine.name);
}

void Fleet::reconnect(Machine& machine) {
  machine.is_away = false;
  universe.wires.rejoin(machine.name);
}

std::vector<std::string> Fleet::failures() const {
  std::vector<std::string> failures;
  for (const Machine& machine : machines) {
    for (const Node& node : machine.servers) {
      if (node.process && node.process->failure())
        failures.push_back(fmt::format("{}: {}", machine.name, node.process->failure()->what()));
    }
  }
  return failures;
}

}  // namespace tickrec::simulation::fleet
