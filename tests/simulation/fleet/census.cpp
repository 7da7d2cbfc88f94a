#include "simulation/fleet/census.hpp"

namespace tickrec::simulation::fleet {
namespace {

using Tally = sim::Packets::Tally;

// Rarer calls are not printed.
constexpr double kFewestPackets = 0.5;

bool is_rooms_data(std::string_view call) {
  return call == "Store" || call == "Keep" || call == "Append" || call == "Fetch";
}

// Whoever is sent these and is no gateway gathers them for others.
bool is_report(std::string_view call) {
  return call == "Inventory" || call == "Relay" || call == "Bundle";
}

}  // namespace

std::string_view name_of(Role role) {
  constexpr std::array kNames{"gateway", "leader", "keeper", "delegate", "seed", "other"};
  return kNames.at(static_cast<size_t>(role));
}

Census::Census(Fleet& fleet) : fleet_(fleet), start_(fleet.universe.now()) {
  fleet.packets.clear_tallies();
}

Role Census::role_of(const Machine& machine) const {
  if (machine.has_gateway) return Role::kGateway;
  Tally canvasses;
  uint64_t reports = 0;
  const std::vector<Tally>& tallies = fleet_.packets.machine(machine.name).tallies;
  for (size_t kind = 0; kind < tallies.size(); ++kind) {
    const std::string& call = fleet_.packets.kinds()[kind];
    if (call == "Canvass") canvasses = tallies[kind];
    if (is_report(call)) reports += tallies[kind].calls_taken;
  }
  if (canvasses.calls_made > canvasses.calls_taken) return Role::kLeader;
  if (canvasses.calls_taken > 0) return Role::kKeeper;
  if (reports > 0) return Role::kDelegate;
  return machine.is_seed ? Role::kSeed : Role::kOther;
}

std::map<Role, Census::Group> Census::take() const {
  const double seconds = std::chrono::duration<double>(fleet_.universe.now() - start_).count();
  std::map<Role, std::vector<const sim::Packets::Machine*>> by_role;
  for (const Machine& machine : fleet_.machines)
    by_role[role_of(machine)].push_back(&fleet_.packets.machine(machine.name));
  std::map<Role, Group> groups;
  for (const auto& [role, machines] : by_role) {
    Group& group = groups[role] = {.machines = static_cast<unsigned>(machines.size())};
    const double part = 1 / seconds / group.machines;
    for (const sim::Packets::Machine* machine : machines) {
      double packets = 0;
      for (size_t kind = 0; kind < machine->tallies.size(); ++kind) {
        const Tally& tally = machine->tallies[kind];
        const std::string& call = fleet_.packets.kinds()[kind];
        Rates& rates = group.by_call[call];
        rates.packets += part * tally.packets;
        rates.calls_made += part * tally.calls_made;
        rates.calls_taken += part * tally.calls_taken;
        rates.first_contacts += part * tally.first_contacts;
        if (!is_rooms_data(call)) packets += tally.packets / seconds;
      }
      group.mean += packets / group.machines;
      if (packets > group.most) group.busiest = machine->name;
      group.most = std::max(group.most, packets);
      group.most_dropped = std::max(group.most_dropped, machine->dropped / seconds);
      group.most_connections = std::max(group.most_connections, machine->connections);
    }
  }
  return groups;
}

void Census::print(const std::map<Role, Group>& groups, std::FILE* out) {
  for (const auto& [role, group] : groups) {
    fmt::print(out,
               "  {} {}: {:.0f} packets/s without rooms' data, and {:.0f} at {}; at most {:.0f} "
               "dropped/s and {} connections\n",
               group.machines, name_of(role), group.mean, group.most, group.busiest,
               group.most_dropped, group.most_connections);
    std::vector<std::pair<std::string, Rates>> calls(group.by_call.begin(), group.by_call.end());
    std::ranges::stable_sort(calls, {}, [](const auto& call) { return -call.second.packets; });
    for (const auto& [call, rates] : calls) {
      if (rates.packets < std::max(kFewestPackets, group.mean / 100)) break;
      fmt::print(out, "    {:<18}{:8.1f} packets {:7.1f} calls in {:7.1f} out {:7.1f} connects\n",
                 call, rates.packets, rates.calls_taken, rates.calls_made, rates.first_contacts);
    }
  }
  std::fflush(out);
}

}  // namespace tickrec::simulation::fleet
