#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "load/workload.hpp"
#include "os/address.hpp"
#include "synthetic/draws.hpp"

namespace tickrec::load {

using synthetic::Draws;
using Machine = uint64_t;  // An index into the list of hosts.

// Each machine listens on four ports in a row.
enum class Port : uint16_t { kRecorder, kGateway, kDriver, kWorker };
constexpr uint16_t kPortsPerMachine = 4;
// From this many machines on, those with a gateway run no rooms.
constexpr uint64_t kMachinesToSpare = 20;

// Which machine runs what, and what state the events so far have left it in. On separate machines
// every driver works out the same Layout from the workload, so none needs to be told.
class Layout {
 public:
  // `own` is this driver's machine, or nothing if it plays them all on one computer.
  Layout(const Workload& workload, std::vector<os::HostAndPort> hosts, std::optional<Machine> own,
         uint64_t gateways);

  uint64_t machines() const { return hosts_.size(); }
  bool separate() const { return own_.has_value(); }
  bool is_local(Machine machine) const { return !own_ || own_ == machine; }
  std::vector<Machine> local_machines() const;
  os::HostAndPort endpoint(Machine machine, Port port) const;
  os::Address address(Machine machine, Port port) const;

  // Machines are dealt out to the zones in turn. With none, all are in 0.
  uint64_t zone_of(Machine machine) const { return zones_ == 0 ? 0 : machine % zones_; }
  std::vector<Machine> last_zone() const;
  // A machine that replaces a destroyed one has a new name.
  std::string name(Machine machine) const;
  // From a name, or from the address of a recorder.
  std::optional<Machine> machine_called(const std::string& name) const;

  const std::vector<Machine>& recorders() const { return recorders_; }
  // At most `count` of them, starting at `machine` or thereabouts.
  std::vector<Machine> recorders_from(Machine machine, size_t count) const;
  // The recorders that every settings file names, as an operator would have written it.
  std::vector<Machine> seeds() const;
  const std::vector<Machine>& gateways() const { return gateways_; }
  // All but those that are kept for a gateway alone.
  const std::vector<Machine>& workers() const { return workers_; }
  const std::vector<Machine>& room_machines() const { return room_machines_; }
  // `unit` is a machine for a server, and a rank for a room or an uplink.
  Machine machine_of(Role role, uint64_t unit) const;

  // ---- The ledger's homes: machines that are never destroyed and never lose power ----

  // Those that get most marks: the ones that run no rooms, if there are any.
  const std::vector<Machine>& judges() const { return idle_.empty() ? safe_ : idle_; }
  bool is_safe(Machine machine) const;
  // A few safe machines, far apart. A driver talks only to these, so traffic grows linearly.
  std::vector<Machine> neighbours(Machine machine) const;
  // Where the marks of `machine` may go: a few that run no rooms, if the fleet has
  // such, and then its neighbours.
  std::vector<Machine> judges_for(Machine machine) const;
  // One machine of each driver that keeps a ledger.
  std::vector<Machine> ledgers() const { return separate() ? safe_ : std::vector{safe_.front()}; }
  // Takes readings of the cluster as a whole.
  Machine observer() const;
  bool is_observer() const { return is_local(observer()); }

  // ---- Events ----

  // On separate machines, whether only their owner can make `event` happen. Nobody can tell them in
  // time who holds a mark, so the drivers destroy those machines themselves.
  bool needs_owner(const Event& event) const;
  // The machines that the owner must hit for the event with this index.
  const std::vector<Machine>& doomed(size_t event) const { return doomed_.at(event); }
  // The units in `role` that no event has down at `at_s`.
  std::vector<uint64_t> up(Role role, double at_s) const;
  std::vector<Machine> machines_up(double at_s) const;
  // Takes note that `event` hits `unit`. A destroyed machine's rooms move to others.
  void note_hit(const Event& event, Role role, uint64_t unit);

 private:
  void draw_doomed(const Workload& workload);
  std::vector<Machine> candidates_for_owner(const Event& event) const;
  void move_rooms_from(Machine lost, double at_s);
  bool is_up(Machine machine, double at_s) const;

  std::vector<os::HostAndPort> hosts_;
  std::optional<Machine> own_;
  uint64_t zones_;
  std::vector<Machine> recorders_;
  std::vector<Machine> gateways_;
  std::vector<Machine> room_machines_;
  std::vector<Machine> workers_;
  std::vector<Machine> safe_;
  std::vector<Machine> idle_;
  std::map<size_t, std::vector<Machine>> doomed_;

  std::vector<Machine> room_homes_;  // By rank.
  size_t rooms_dealt_ = 0;
  std::map<Machine, uint64_t> replacements_;
  std::map<Machine, double> machine_back_s_;
  std::map<std::pair<Role, uint64_t>, double> unit_back_s_;
};

}  // namespace tickrec::load
