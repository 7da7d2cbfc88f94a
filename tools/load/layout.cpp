#include "load/layout.hpp"

#include <algorithm>
#include <charconv>
#include <limits>
#include <numeric>
#include <span>

#include "base/error.hpp"

namespace tickrec::load {
namespace {

// Beside four rooms, a re-run gets half of a core. So a few separate machines, and one more in this
// many, run none and are kept for re-runs.
constexpr uint64_t kFewestIdle = 2;
constexpr uint64_t kMachinesForEachIdleOne = 20;
// Up to this many, a gateway has so little to do that its machine can be one of them.
constexpr uint64_t kMachinesForIdleGateways = 50;
// Enough that all are seldom busy at once.
constexpr size_t kIdleChoices = 8;
// Enough that one is neither a room's machine nor any of a mark's three holders.
constexpr size_t kNeighbours = 5;

std::vector<uint64_t> range(uint64_t first, uint64_t end) {
  std::vector<uint64_t> numbers(end - first);
  std::iota(numbers.begin(), numbers.end(), first);
  return numbers;
}

// At most `count` of `machines`, far apart, starting at this place.
std::vector<Machine> few_of(const std::vector<Machine>& machines, size_t first, size_t count) {
  const size_t stride = std::max<size_t>(1, machines.size() / (count + 1));
  std::vector<Machine> found;
  for (size_t i = 0; i < std::min(count, machines.size()); ++i) {
    found.push_back(machines[(first + i * stride) % machines.size()]);
  }
  return found;
}

double back_at_s(const Event& event) {
  const bool for_good = event.kind == Kind::kDestroy && event.for_s == 0;
  return for_good ? std::numeric_limits<double>::infinity() : event.at_s + event.for_s;
}

}  // namespace

Layout::Layout(const Workload& workload, std::vector<os::HostAndPort> hosts,
               std::optional<Machine> own, uint64_t gateways)
    : hosts_(std::move(hosts)),
      own_(own),
      zones_(workload.cluster.zones),
      recorders_(range(0, workload.cluster.recorders)),
      gateways_(range(machines() - std::min(gateways, machines()), machines())) {
  const bool spare = machines() >= kMachinesToSpare && gateways_.size() <= machines() / 2;
  const uint64_t idle =
      spare && separate() ? kFewestIdle + machines() / kMachinesForEachIdleOne : 0;
  const bool gateways_are_idle = idle >= gateways_.size() && machines() <= kMachinesForIdleGateways;
  safe_ = range(0, spare && !gateways_are_idle ? gateways_.front() : machines());
  workers_ = safe_;
  room_machines_ = range(0, safe_.size() - idle);
  while (rooms_dealt_ < workload.room_count()) {
    room_homes_.push_back(room_machines_[rooms_dealt_++ % room_machines_.size()]);
  }
  if (separate()) draw_doomed(workload);
  if (std::ranges::count(workload.events, Target::kLastZone, &Event::target) > 0) {
    if (zones_ < 2) fail(Cause::kInvalid, "the target last_zone needs two zones or more");
    for (const Machine machine : last_zone()) std::erase(safe_, machine);
  }
  if (safe_.empty())
    fail(Cause::kInvalid, "events hit every machine, so none can keep the ledger: add machines");
  idle_.assign(std::ranges::upper_bound(safe_, room_machines_.back()), safe_.end());
}

void Layout::draw_doomed(const Workload& workload) {
  for (size_t index = 0; index < workload.events.size(); ++index) {
    const Event& event = workload.events[index];
    if (!needs_owner(event)) continue;
    std::vector<Machine> victims = candidates_for_owner(event);
    std::erase_if(victims, [&](Machine machine) { return !is_up(machine, event.at_s); });
    if (event.target != Target::kAllRecorders && event.target != Target::kLastZone)
      victims = Draws(workload.seed, "victims", index).some(victims, event.count);
    for (const Machine victim : victims) {
      machine_back_s_[victim] = back_at_s(event);
      std::erase(safe_, victim);
    }
    doomed_[index] = victims;
  }
  machine_back_s_.clear();
}

std::vector<Machine> Layout::candidates_for_owner(const Event& event) const {
  if (event.target == Target::kAnyGateway) return gateways_;
  if (event.target == Target::kLastZone) return last_zone();
  if (role_of(event.target) == Role::kRecorder) return recorders_;
  const size_t ranks = event.target == Target::kTopRoom ? event.count : room_homes_.size();
  return range(0, std::min({ranks, room_homes_.size(), room_machines_.size()}));
}

std::vector<Machine> Layout::last_zone() const {
  std::vector<Machine> found = range(0, machines());
  std::erase_if(found, [this](Machine machine) { return zone_of(machine) + 1 != zones_; });
  return found;
}

std::vector<Machine> Layout::local_machines() const {
  return own_ ? std::vector{*own_} : range(0, machines());
}

os::HostAndPort Layout::endpoint(Machine machine, Port port) const {
  os::HostAndPort where = hosts_.at(machine);
  where.port += static_cast<uint16_t>(port);
  return where;
}

os::Address Layout::address(Machine machine, Port port) const {
  return os::join_address(endpoint(machine, port));
}

std::string Layout::name(Machine machine) const {
  const auto replaced = replacements_.find(machine);
  if (replaced == replacements_.end()) return fmt::format("m{}", machine);
  return fmt::format("m{}-{}", machine, replaced->second + 1);
}

std::optional<Machine> Layout::machine_called(const std::string& name) const {
  Machine number = 0;
  if (name.starts_with('m') && name.find(':') == std::string::npos &&
      std::from_chars(&name[1], &name.back() + 1, number).ec == std::errc() && number < machines())
    return number;
  for (const Machine machine : recorders_) {
    if (address(machine, Port::kRecorder) == name) return machine;
  }
  return std::nullopt;
}

std::vector<Machine> Layout::seeds() const {
  // A burst of 500 re-runs then brings each of them about 16 new connections.
  constexpr size_t kMostSeeds = 32;
  const size_t count = std::min(kMostSeeds, recorders_.size());
  std::vector<Machine> seeds;
  for (size_t i = 0; i < count; ++i) seeds.push_back(recorders_[i * recorders_.size() / count]);
  return seeds;
}

std::vector<Machine> Layout::recorders_from(Machine machine, size_t count) const {
  std::vector<Machine> found;
  while (found.size() < std::min(count, recorders_.size())) {
    found.push_back(recorders_[(machine + found.size()) % recorders_.size()]);
  }
  return found;
}

Machine Layout::machine_of(Role role, uint64_t unit) const {
  return role == Role::kRoom || role == Role::kUplink ? room_homes_.at(unit) : unit;
}

bool Layout::is_safe(Machine machine) const { return std::ranges::binary_search(safe_, machine); }

// In a fleet that is much work, so it goes to the machine with the least pressed rooms.
Machine Layout::observer() const {
  const auto with_rooms = std::span(safe_).first(safe_.size() - idle_.size());
  return idle_.empty() || with_rooms.empty() ? safe_.front() : with_rooms.back();
}

std::vector<Machine> Layout::neighbours(Machine machine) const {
  return few_of(safe_, std::ranges::upper_bound(safe_, machine) - safe_.begin(), kNeighbours);
}

std::vector<Machine> Layout::judges_for(Machine machine) const {
  std::vector<Machine> judges = few_of(idle_, machine, kIdleChoices);
  for (const Machine other : neighbours(machine)) {
    if (std::ranges::count(judges, other) == 0) judges.push_back(other);
  }
  return judges;
}

bool Layout::needs_owner(const Event& event) const {
  return separate() && ((event.kind == Kind::kDestroy && !event.follows_the_run()) ||
                        event.kind == Kind::kPowerLoss);
}

bool Layout::is_up(Machine machine, double at_s) const {
  const auto back = machine_back_s_.find(machine);
  return back == machine_back_s_.end() || back->second <= at_s;
}

std::vector<uint64_t> Layout::up(Role role, double at_s) const {
  std::vector<uint64_t> units = role == Role::kRecorder  ? recorders_
                                : role == Role::kGateway ? gateways_
                                                         : range(0, room_homes_.size());
  const Role downed = role == Role::kUplink ? Role::kRoom : role;
  std::erase_if(units, [&](uint64_t unit) {
    const auto back = unit_back_s_.find({downed, unit});
    return !is_up(machine_of(role, unit), at_s) ||
           (back != unit_back_s_.end() && back->second > at_s);
  });
  return units;
}

std::vector<Machine> Layout::machines_up(double at_s) const {
  std::vector<Machine> there;
  for (Machine machine = 0; machine < machines(); ++machine) {
    if (is_up(machine, at_s)) there.push_back(machine);
  }
  return there;
}

void Layout::note_hit(const Event& event, Role role, uint64_t unit) {
  if (event.kind == Kind::kDestroy || needs_owner(event)) {
    const Machine machine = machine_of(role, unit);
    if (!is_up(machine, event.at_s)) return;
    machine_back_s_[machine] = back_at_s(event);
    if (event.kind != Kind::kDestroy) return;
    ++replacements_[machine];
    move_rooms_from(machine, event.at_s);
  } else if (event.kind == Kind::kCrash || event.kind == Kind::kPause ||
             event.kind == Kind::kPowerLoss || event.kind == Kind::kRestart ||
             event.kind == Kind::kNewBuild) {
    double& back_s = unit_back_s_[{role, unit}];
    back_s = std::max(back_s, back_at_s(event));
  }
}

void Layout::move_rooms_from(Machine lost, double at_s) {
  std::vector<Machine> left = room_machines_;
  std::erase_if(left, [&](Machine machine) { return machine == lost || !is_up(machine, at_s); });
  for (Machine& home : room_homes_) {
    if (home == lost && !left.empty()) home = left[rooms_dealt_++ % left.size()];
  }
}

}  // namespace tickrec::load
