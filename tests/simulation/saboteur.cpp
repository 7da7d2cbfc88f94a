#include "simulation/saboteur.hpp"

#include "base/log.hpp"
#include "os/address.hpp"
#include "simulation/autopsy.hpp"

namespace tickrec::simulation {

using namespace std::chrono_literals;

void Saboteur::unsettle_network() {
  sim::Universe& universe = studio_.universe;
  constexpr std::array kChances{0.0, 0.0, 0.01, 0.08};
  universe.wires.loss = any(kChances);
  universe.wires.repeats = any(kChances);
  universe.wires.lateness = any(kChances);
}

void Saboteur::strike() {
  static constexpr std::array<Fault, 15> kFaults{
      {{"crash", &Saboteur::crash},
       {"pause", &Saboteur::pause},
       {"power loss", &Saboteur::lose_power},
       {"power loss everywhere", &Saboteur::lose_all_power},
       {"partition", &Saboteur::isolate},
       {"one-way partition", &Saboteur::cut_one_way},
       {"destroyed machine", &Saboteur::destroy},
       {"old disk", &Saboteur::roll_back},
       {"damaged bytes", &Saboteur::damage},
       {"wrong bytes served", &Saboteur::garble},
       {"wrong orders", &Saboteur::give_wrong_orders},
       {"failed sync", &Saboteur::fail_sync},
       {"full disk", &Saboteur::fill_disk},
       {"empty gateway", &Saboteur::wipe_gateway},
       {"no gateways", &Saboteur::stop_all_gateways}}};
  // The first few have many more targets than the rest, so they are drawn more often.
  sim::SeededRandom& random = studio_.universe.random();
  cause(kFaults[random.below(random.chance(0.4) ? 3 : kFaults.size())]);
}

void Saboteur::strike_at_agreement() {
  static constexpr std::array<Fault, 6> kFaults{{{"split", &Saboteur::split},
                                                 {"stalled link", &Saboteur::stall_link},
                                                 {"wrong clocks", &Saboteur::set_clocks_wrong},
                                                 {"cloned disks", &Saboteur::clone},
                                                 {"two old disks", &Saboteur::roll_back_two},
                                                 {"restarts", &Saboteur::restart_several}}};
  cause(any(kFaults));
}

void Saboteur::strike_at_cold_store() {
  static constexpr std::array<Fault, 6> kFaults{{{"silent store", &Saboteur::silence_store},
                                                 {"slow store", &Saboteur::slow_store},
                                                 {"erring store", &Saboteur::unsettle_store},
                                                 {"full store", &Saboteur::fill_store},
                                                 {"damaged store", &Saboteur::damage_store},
                                                 {"emptied store", &Saboteur::wipe_store}}};
  cause(any(kFaults));
}

void Saboteur::silence_store() {
  sim::BucketServer& store = any(studio_.buckets);
  store.is_silent = studio_.universe.random().chance(0.5);
  store.cut_off.insert(any(studio_.recorder_machines));
  later([&store] {
    store.is_silent = false;
    store.cut_off.clear();
  });
}

void Saboteur::slow_store() {
  sim::BucketServer& store = any(studio_.buckets);
  store.delay = studio_.universe.random().up_to(3s);
  later([&store] { store.delay = sim::BucketServer(store.universe).delay; });
}

void Saboteur::unsettle_store() {
  sim::BucketServer& store = any(studio_.buckets);
  store.lateness = store.failures = 0.05;
  later([&store] { store.lateness = store.failures = 0; });
}

void Saboteur::fill_store() {
  sim::BucketServer& store = any(studio_.buckets);
  store.is_full = true;
  later([&store] { store.is_full = false; });
}

sim::BucketServer* Saboteur::store_to_harm() {
  const size_t number = studio_.universe.random().below(studio_.buckets.size());
  const size_t harm = harmed_stores_.contains(number) ? 0 : studio_.shape.cold_copies[number];
  if (victims_.size() + harm_to_stores_ + harm > 2 || studio_.buckets[number].files.size() < 2)
    return nullptr;
  harm_to_stores_ += harm;
  harmed_stores_.insert(number);
  referee_.cold.on_harm(number);
  referee_.reach("a store was harmed");
  return &studio_.buckets[number];
}

void Saboteur::damage_store() {
  sim::BucketServer* const store = store_to_harm();
  if (store == nullptr) return;
  sim::SeededRandom& random = studio_.universe.random();
  std::erase_if(store->files, [&](const auto& file) {
    return file.first.find("/packs/") != std::string::npos && random.chance(0.2);
  });
  for (auto& [name, content] : store->files) {
    if (name.find("/packs/") != std::string::npos && random.chance(0.2)) any(content) ^= 1;
  }
}

void Saboteur::wipe_store() {
  if (sim::BucketServer* const store = store_to_harm()) store->files.clear();
}

void Saboteur::cause(const Fault& fault) {
  constexpr std::array kHarms{&Saboteur::destroy, &Saboteur::roll_back, &Saboteur::damage,
                              &Saboteur::garble};
  if (harm_to_stores_ == 2 && std::ranges::count(kHarms, fault.cause) > 0) return;
  log::info("FAULT", "kind", fault.name);
  referee_.reach(fmt::format("fault: {}", fault.name));
  (this->*fault.cause)();
}

const SeenHold* Saboteur::hold_of(const MarkId& mark) const {
  const auto seen = std::ranges::find_if(referee_.holds, [&](const auto& entry) {
    return entry.second.acknowledged && entry.second.hold.mark().id() == mark.view();
  });
  return seen == referee_.holds.end() ? nullptr : &seen->second;
}

void Saboteur::interrupt_repair(const MarkId& mark, const std::function<void()>& meanwhile) {
  const SeenHold* seen = hold_of(mark);
  if (seen == nullptr) return;
  const os::Address source = *seen->confirmed.begin();
  protocol::CopyHolds holds = copy_order(*seen);
  for (int tries = 0; tries < 8 && seen->asked.contains(holds.to().address()); ++tries)
    holds = copy_order(*seen);
  protocol::CopySession history;
  history.set_session(seen->hold.session().id());
  *history.mutable_steps() = format::to_steps({Step(), Step(seen->hold.steps().last())});
  *history.mutable_to() = holds.to();
  order(source, holds);
  order(source, history);

  const uint64_t& begun = referee_.verdict.reached["a repair was under way"];
  studio_.universe.run_until([&, before = begun] { return begun > before; }, 100ms);
  Node& node = studio_.node_at(source);
  if (node.process) node.process->pause();
  meanwhile();
  if (node.process) node.process->resume();
}

void Saboteur::hide_release(const MarkId& mark, const std::function<void()>& release) {
  const SeenHold* seen = hold_of(mark);
  if (seen == nullptr) return;
  const std::string machine = studio_.recorder_at(*seen->confirmed.begin()).machine;
  log::info("HIDING", "mark", mark, "from", machine);
  referee_.reach("fault: hidden release");
  studio_.universe.wires.isolate(machine);
  release();
  studio_.universe.run_for(1s);
  for (Node& node : studio_.recorders) {
    if (node.machine != machine) kill_for_a_while(node);
  }
  stop_all_gateways();
  studio_.universe.wires.rejoin(machine);
}

void Saboteur::end_faults() {
  // By index, since an undo may add another.
  for (size_t index = 0; index < undos_.size(); ++index) {
    if (const auto action = std::exchange(undos_[index].action, nullptr)) action();
  }
  undos_.clear();
  victims_.clear();
  harmed_stores_.clear();
  harm_to_stores_ = 0;
  sim::Wires& wires = studio_.universe.wires;
  wires.heal();
  wires.loss = wires.repeats = wires.lateness = 0;
}

void Saboteur::later(std::function<void()> undo) {
  sim::Universe& universe = studio_.universe;
  Undo& entry = undos_.emplace_back(Undo{std::move(undo)});
  const os::Duration delay = universe.random().up_to(universe.random().chance(0.5) ? 2s : 40s);
  entry.timer =
      universe.scheduler.after(delay, [&entry] { std::exchange(entry.action, nullptr)(); });
}

Node& Saboteur::any_node() {
  switch (studio_.universe.random().below(4)) {
    case 0:
      return any(studio_.gateways);
    case 1:
      return any(studio_.rooms).node;
    default:
      return any(studio_.recorders);
  }
}

std::string Saboteur::victim() {
  if (victims_.size() + harm_to_stores_ < 2) victims_.push_back(any(studio_.recorder_machines));
  log::info("VICTIM", "machine", victims_.back());
  return victims_.back();
}

void Saboteur::kill_for_a_while(Node& node) {
  log::info("KILLED", "machine", node.machine);
  node.process.reset();
  later([this, &node] {
    if (!node.process) studio_.start(node);
  });
}

void Saboteur::take_down(const std::string& machine,
                         const std::function<void(sim::Storage&)>& to_disk) {
  for (Node& node : studio_.recorders) {
    if (node.machine == machine) kill_for_a_while(node);
  }
  to_disk(studio_.universe.storage(machine));
}

void Saboteur::crash() {
  Node& node = any_node();
  if (node.role == protocol::Role::kRoom)
    return studio_.start(node);  // A room restarts its uplink at once.
  kill_for_a_while(node);
}

void Saboteur::pause() {
  Node& node = any_node();
  if (!node.process) return;
  log::info("PAUSED", "machine", node.machine);
  node.process->pause();
  later([&node] {
    if (node.process) node.process->resume();
  });
}

void Saboteur::lose_power() {
  take_down(any(studio_.recorder_machines),
            [this](sim::Storage& disk) { disk.lose_power(studio_.universe.random()); });
}

void Saboteur::lose_all_power() {
  for (const std::string& machine : studio_.recorder_machines) {
    take_down(machine, [this](sim::Storage& disk) { disk.lose_power(studio_.universe.random()); });
  }
}

void Saboteur::isolate() {
  const std::string machine = any_node().machine;
  log::info("ISOLATED", "machine", machine);
  studio_.universe.wires.isolate(machine);
  later([this, machine] { studio_.universe.wires.rejoin(machine); });
}

void Saboteur::cut_one_way() {
  const std::string from = any_node().machine;
  for (int count = 0; count < 4; ++count) studio_.universe.wires.cut(from, any_node().machine);
  log::info("CUT", "from", from);
  later([this] { studio_.universe.wires.heal(); });
}

void Saboteur::destroy() {
  const std::string machine = victim();
  referee_.on_harm(machine);
  take_down(machine, [](sim::Storage& disk) { disk = {}; });
}

void Saboteur::roll_back() {
  const std::string machine = victim();
  later([this, machine, old = studio_.universe.storage(machine).copy()] {
    referee_.on_harm(machine);
    take_down(machine, [&](sim::Storage& disk) {
      disk.names = old.names;
      disk.durable_names = old.durable_names;
    });
  });
}

void Saboteur::damage() {
  const std::string machine = victim();
  referee_.on_rot(machine);
  for (int count = 0; count < 8; ++count) {
    studio_.universe.storage(machine).damage(studio_.universe.random());
  }
  // Without a restart, it is for the scrub to find.
  if (studio_.universe.random().chance(0.5))
    later([this, machine] { take_down(machine, [](sim::Storage&) {}); });
}

void Saboteur::garble() {
  sim::Wires& wires = studio_.universe.wires;
  wires.meddle = [machine = victim()](const sim::Wires::Request& call, Bytes& frame) {
    const bool from_victim = os::split_address(call.to).host == machine;
    if (!from_victim || frame.front() != 0 || !protocol::request_in<protocol::Fetch>(call.payload))
      return;
    auto reply = format::parse<protocol::Fetch::Reply>(protocol::detail::open_reply(frame), "it");
    for (Bytes& object : *reply.mutable_objects()) {
      if (!object.empty()) object[object.size() / 2] ^= 1;
    }
    frame = protocol::detail::encode_reply(reply);
  };
  later([&wires] { wires.meddle = nullptr; });
}

// As gateways with the worst views might: a spare copy is made, and then every holder at once is
// told that its own is the spare. Some get a very late repeat of the hold as well.
void Saboteur::give_wrong_orders() {
  std::vector<const SeenHold*> acknowledged;
  for (const auto& [id, seen] : referee_.holds) {
    if (seen.acknowledged) acknowledged.push_back(&seen);
  }
  if (acknowledged.empty()) return;
  const SeenHold& seen = *any(acknowledged);
  const protocol::CopyHolds copy = copy_order(seen);
  for (const os::Address& holder : seen.confirmed) order(holder, copy);
  later([this, &seen] {
    protocol::DropSpares drop;
    drop.set_mark(seen.hold.mark().id());
    drop.add_holds(seen.hold.id());
    for (const os::Address& holder : seen.asked) {
      protocol::RecorderInfo& keeper = *drop.add_keepers();
      keeper.set_address(holder);
      keeper.set_machine(studio_.recorder_at(holder).machine);
      keeper.set_zone(studio_.recorder_at(holder).zone);
    }
    protocol::Keep keep;
    *keep.mutable_hold() = seen.hold;
    for (const os::Address& holder : seen.asked) {
      order(holder, drop);
      if (studio_.universe.random().chance(0.3)) order(holder, keep);
    }
  });
}

protocol::CopyHolds Saboteur::copy_order(const SeenHold& seen) {
  protocol::CopyHolds copy;
  copy.set_mark(seen.hold.mark().id());
  copy.add_holds(seen.hold.id());
  copy.mutable_to()->set_address(any(studio_.recorder_machines) + ":7410");
  return copy;
}

void Saboteur::order(const os::Address& recorder, const protocol::Message& request) {
  studio_.universe.wires.send(
      {"saboteur", recorder, "server/saboteur", protocol::detail::encode_request(request)},
      [](const os::Outcome<Bytes>&) {});
}

void Saboteur::fail_sync() {
  sim::Storage& disk = studio_.universe.storage(any(studio_.recorder_machines));
  disk.syncs_to_fail = 1;
  later([&disk] { disk.syncs_to_fail = 0; });
}

void Saboteur::fill_disk() {
  sim::Storage& disk = studio_.universe.storage(any(studio_.recorder_machines));
  disk.capacity_bytes = disk.used_bytes();
  later([&disk] { disk.capacity_bytes = sim::Storage().capacity_bytes; });
}

void Saboteur::wipe_gateway() {
  Node& gateway = any(studio_.gateways);
  kill_for_a_while(gateway);
  studio_.universe.storage(gateway.machine) = {};
}

void Saboteur::stop_all_gateways() {
  for (Node& gateway : studio_.gateways) kill_for_a_while(gateway);
}

// Rooms and people still reach both sides.
void Saboteur::split() {
  std::array<std::vector<std::string>, 2> sides;
  for (const std::string& machine : studio_.recorder_machines) any(sides).push_back(machine);
  for (const Node& gateway : studio_.gateways) any(sides).push_back(gateway.machine);
  log::info("SPLIT", "side", fmt::format("{}", fmt::join(sides[0], ",")));
  for (const std::string& here : sides[0]) {
    for (const std::string& there : sides[1]) {
      studio_.universe.wires.cut(here, there);
      studio_.universe.wires.cut(there, here);
    }
  }
  later([this] { studio_.universe.wires.heal(); });
}

// Often for longer than its sender waits.
void Saboteur::stall_link() {
  sim::Universe& universe = studio_.universe;
  const std::string machine = universe.random().chance(0.5) ? any(desks) : any_node().machine;
  const os::Duration time = universe.random().up_to(20s);
  log::info("STALLED", "machine", machine, "ms", time / 1ms);
  universe.wires.stalled_until[machine] = universe.now() + time;
}

// Many are wrong alike, as when they share a wrong time server.
void Saboteur::set_clocks_wrong() {
  constexpr std::array<std::chrono::hours, 5> kErrors{-24h * 400, -24h * 8, 0h, 24h * 8, 24h * 400};
  const std::chrono::hours error = any(kErrors);
  log::info("CLOCKS", "hours", error.count());
  const auto set = [&](Node& node) {
    if (node.process && studio_.universe.random().chance(0.7)) node.process->calendar_error = error;
  };
  std::ranges::for_each(studio_.recorders, set);
  std::ranges::for_each(studio_.gateways, set);
  std::ranges::for_each(studio_.rooms, set, &Room::node);
}

// Backups are tried on other machines, with the live settings, and then deleted. That harms no
// data.
void Saboteur::clone() {
  for (const std::string& machine : studio_.recorder_machines) {
    if (!studio_.universe.random().chance(0.3)) continue;
    later([this, machine, backup = studio_.universe.storage(machine).durable_copy()] {
      const auto identity = backup.names.find("/recorder7410/identity");
      if (identity == backup.names.end() || identity->second->durable.size == 0) return;
      Node& clone = studio_.start_clone(machine + ":7410", backup);
      log::info("CLONED", "machine", machine, "as", clone.machine);
      if (!referee_.set_up_is_over) {
        const Remains original = autopsy(backup.copy(), studio_.recorder_at(machine + ":7410"),
                                         [](auto&) { return true; });
        if (original.holds.empty() && !original.knows_a_ledger)
          referee_.blank_clones.insert(clone.machine + ":7410");
      }
      later([&clone] { clone.process.reset(); });
    });
  }
}

// Both forget the same moments, and are back at once, while a third machine is silent.
void Saboteur::roll_back_two() {
  while (victims_.size() < 2) victim();
  std::map<std::string, sim::Storage> backups;
  for (const std::string& machine : victims_)
    backups[machine] = studio_.universe.storage(machine).copy();
  later([this, backups] {
    for (const auto& [machine, backup] : backups) {
      referee_.on_harm(machine);
      take_down(machine, [&backup = backup](sim::Storage& disk) {
        disk.names = backup.names;
        disk.durable_names = backup.durable_names;
      });
    }
    for (Node& node : studio_.recorders) {
      if (backups.contains(node.machine)) studio_.start(node);
    }
    kill_for_a_while(any(studio_.recorders));
    for (Node& gateway : studio_.gateways) studio_.start(gateway);
  });
}

// They lose only what was in memory.
void Saboteur::restart_several() {
  for (std::deque<Node>* nodes : {&studio_.recorders, &studio_.gateways}) {
    for (Node& node : *nodes) {
      if (studio_.universe.random().chance(0.5)) studio_.start(node);
    }
  }
}

}  // namespace tickrec::simulation
