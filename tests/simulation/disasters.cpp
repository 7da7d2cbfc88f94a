#include "simulation/disasters.hpp"

#include <ranges>

#include "base/log.hpp"
#include "simulation/autopsy.hpp"

namespace tickrec::simulation {

using namespace std::chrono_literals;

Disasters::Disasters(Studio& studio, Referee& referee, Engineer& engineer, Triager& triager)
    : studio_(studio),
      universe_(studio.universe),
      referee_(referee),
      engineer_(engineer),
      triager_(triager),
      owner_(studio.universe, "owner", protocol::Role::kOperator),
      key_holder_{"operator/owner",
                  [](BytesView order) { return os::sign(order, sim::authority().private_key); }} {}

std::vector<os::Address> Disasters::keepers() {
  auto status = engineer_.ask_now(engineer_.any_gateway(), protocol::GetStatus());
  return {status->keepers().begin(), status->keepers().end()};
}

os::Outcome<protocol::DescribeMark::Reply> Disasters::describe(const MarkId& mark,
                                                               const os::Address& gateway) {
  protocol::DescribeMark question;
  question.set_mark(mark.hex());
  return engineer_.ask_now(gateway, question);
}

// A disk alone would overcount: a restart may bring back a spare copy that was given up.
std::set<HoldId> Disasters::holds_listed_on(const std::set<std::string>& machines) {
  std::set<HoldId> holds;
  for (const auto& [address, options] : studio_.recorder_options) {
    if (!machines.contains(options.machine)) continue;
    for (const auto& [mark, promise] : std::map(referee_.promises)) {
      protocol::ListHolds question;
      question.set_mark(mark.bytes());
      auto listed = engineer_.ask_now(address, question);
      for (const format::Hold& hold : listed->holds()) holds.emplace(hold.id());
    }
  }
  return holds;
}

bool Disasters::purge(const MarkId& mark, const os::Address& gateway) {
  protocol::ReleaseMarks request;
  request.add_marks(mark.hex());
  request.set_purge(true);
  return bool(owner_.run(os::attempt(protocol::call(owner_.host(), gateway, request, 10s))));
}

void Disasters::rebuild(const std::vector<os::Address>& seeds) {
  const auto rebuilt =
      owner_.run(os::attempt(ledger::rebuild_ledger(owner_.host(), key_holder_, seeds)));
  referee_.require(bool(rebuilt), "rule 25: the rebuild failed: {}",
                   rebuilt ? "" : rebuilt.error().what());
  universe_.run_for(1min);
}

void Disasters::require_rerun(const MarkId& mark, std::string_view when) {
  const auto outcome = engineer_.rerun_now(mark, referee_.promises.at(mark).windows.front());
  referee_.require(outcome || referee_.may_be_purged(mark), "{}, mark {} cannot be re-run: {}",
                   when, mark, outcome ? "" : outcome.error().what());
}

void Disasters::lose_the_leader(const MarkId& mark) {
  const os::Address address = referee_.leader;
  Node& leader = studio_.node_at(address);
  const size_t seats = keepers().size();
  const uint64_t way = universe_.random().below(3);
  log::info("LEADER LOST", "machine", leader.machine, "way", way);
  if (way == 0) leader.process.reset();
  if (way == 1) leader.process->pause();
  if (way == 2) universe_.wires.isolate(leader.machine);
  triager_.change_now(mark, 2s);
  universe_.run_for(studio_.shape.ledger.keeper_patience + 10s);
  const std::vector<os::Address> after = keepers();
  if (studio_.recorder_machines.size() > seats) {
    referee_.reach("a dead keeper was replaced");
    referee_.require(after.size() == seats && std::ranges::count(after, address) == 0,
                     "rule 25: {} was not replaced: the keepers are {}", address,
                     fmt::join(after, ", "));
  }
  universe_.wires.heal();
  leader.process ? leader.process->resume() : studio_.start(leader);
}

void Disasters::lose_the_quorum(Room& room) {
  log::info("QUORUM LOST");
  const auto left = studio_.recorder_machines | std::views::take(kCopies);
  for (Node& gateway : studio_.gateways) gateway.process.reset();
  for (Node& node : studio_.recorders) {
    if (std::ranges::count(left, node.machine) == 0) node.process.reset();
  }
  for (Node& node : studio_.recorders) {
    if (node.process && universe_.random().chance(0.5)) studio_.start(node);
  }
  const uint64_t refusals = referee_.refusals;
  const MarkId mark = room.game->press();
  Studio::wake_uplink(room);
  universe_.run_until([&] { return !room.game->unanswered().contains(mark); }, 10s);
  const auto met_a_full_share = [&](const SeenHold& seen) {
    return seen.hold.mark().id() == mark.view() && !seen.full.empty();
  };
  if (referee_.refusals > refusals ||
      std::ranges::any_of(referee_.holds | std::views::values, met_a_full_share))
    return;
  if (!referee_.promises.contains(mark))
    return referee_.require(false, "rule 24: with no quorum, mark {} was not saved", mark);
  const auto outcome = engineer_.rerun_without_gateways_now(mark, {left.front() + ":7410"});
  referee_.require(bool(outcome), "rule 24: with no quorum, mark {} cannot be re-run: {}", mark,
                   outcome ? "" : outcome.error().what());
  referee_.reach("a mark was saved with no quorum");

  if (studio_.recorder_machines.size() < 5) return;  // The three that are left may be the keepers.
  studio_.start(studio_.gateways.front());
  universe_.run_for(10s);
  auto version = engineer_.ask_now(studio_.gateway_addresses.front(), protocol::GetVersion());
  referee_.require(!version || !version->as_of().confirmed(),
                   "rule 31: with no quorum, a gateway gives a confirmed answer");
}

void Disasters::move_the_cluster() {
  log::info("MOVING");
  const std::vector<os::Address> addresses = studio_.move_recorders();
  universe_.run_for(10s + universe_.random().up_to(30s));
  for (const auto& [mark, promise] : std::map(referee_.promises)) {
    if (!referee_.may_be_released(mark))
      require_rerun(mark, "rule 30: before its move is confirmed");
  }
  studio_.adopt(addresses);
  const auto moved =
      owner_.run(os::attempt(ledger::confirm_moves(owner_.host(), key_holder_, addresses)));
  referee_.require(bool(moved), "rule 30: the move failed: {}", moved ? "" : moved.error().what());
  referee_.reach("the cluster moved");
}

void Disasters::lose_most_disks() {
  sim::SeededRandom& random = universe_.random();
  const std::vector<os::Address> seats = keepers();
  std::set<std::string> spared{studio_.recorder_at(seats.at(random.below(seats.size()))).machine};
  if (random.chance(0.5))
    spared.insert(studio_.recorder_machines[random.below(studio_.recorder_machines.size())]);
  const std::set<HoldId> listed = holds_listed_on(spared);
  log::info("DESTROYING", "all_but", fmt::to_string(fmt::join(spared, ",")));
  const os::Time destroyed = universe_.now();
  std::set<MarkId> with_a_window;
  std::set<MarkId> with_its_first;
  for (const auto& [address, options] : studio_.recorder_options) {
    if (!spared.contains(options.machine)) {
      referee_.on_harm(options.machine);
      studio_.node_at(address).process.reset();
      continue;
    }
    const auto is_window = [&](const HoldId& id) {
      return referee_.holds.contains(id) && format::is_window(referee_.holds.at(id).hold.purpose());
    };
    for (const auto& [id, mark] :
         autopsy(universe_.storage(options.machine).copy(), options, is_window).holds) {
      with_a_window.insert(mark);
      const SeenHold& seen = referee_.holds.at(id);
      if (seen.acknowledged && seen.hold.purpose() == format::Hold::WINDOW && listed.contains(id))
        with_its_first.insert(mark);
    }
  }
  std::map<MarkId, Promise> promises = referee_.promises;
  std::erase_if(promises, [&](const auto& entry) {
    return referee_.ledger_was_full && !referee_.enrolled.contains(entry.first) &&
           !with_a_window.contains(entry.first);
  });
  for (const std::string& machine : studio_.recorder_machines) {
    if (!spared.contains(machine)) universe_.storage(machine) = {};
  }
  for (Node& node : studio_.recorders) {
    if (!node.process) studio_.start(node);
  }
  for (Node& gateway : studio_.gateways) {
    if (random.chance(0.7)) studio_.start(gateway);
  }
  universe_.run_for(1s + random.up_to(30s));

  Operation restore{.text = "rebuild", .began = universe_.now(), .answered = false};
  restore.apply = [](Registers& state) { return std::exchange(state["state"], "") == "binned"; };
  for (const auto& [mark, promise] : promises) referee_.record(mark, restore);
  rebuild(seats);
  referee_.reach("the ledger was rebuilt");

  for (const auto& [mark, promise] : promises) {
    for (const os::Address& gateway : studio_.gateway_addresses) triager_.read_now(mark, gateway);
    if (referee_.may_be_purged(mark)) continue;
    if (with_its_first.contains(mark)) {
      triager_.change_now(mark, 1s);
      require_rerun(mark, "rule 28: after a rebuild");
    } else if (!with_a_window.contains(mark) && !referee_.promises.at(mark).is_binned) {
      const os::Address gateway = engineer_.any_gateway();
      auto described = describe(mark, gateway);
      // One that saw the disks go cannot know that they are not merely unmounted.
      const bool saw_them_go = studio_.booted.at(gateway) < destroyed;
      referee_.reach("a mark was listed as lost");
      referee_.require(described && described->summary().state() ==
                                        (saw_them_go ? protocol::MarkSummary::UNREACHABLE
                                                     : protocol::MarkSummary::LOST),
                       "rule 25: mark {} has lost every copy, and is called {}", mark,
                       described ? protocol::MarkSummary::State_Name(described->summary().state())
                                 : described.error().what());
    }
  }
  referee_.check_histories();
}

void Disasters::lose_every_keeper() {
  sim::SeededRandom& random = universe_.random();
  const auto edits_of = [this](const MarkId& mark, const os::Address& gateway) {
    auto described = describe(mark, gateway);
    if (!described) return Registers();
    return Registers(described->summary().facts().begin(), described->summary().facts().end());
  };
  std::map<MarkId, Registers> edits;
  for (const auto& [mark, promise] : std::map(referee_.promises)) {
    // One that is in the bin may be purged at any moment.
    if (!promise.is_binned) edits[mark] = edits_of(mark, studio_.gateway_addresses.front());
  }
  std::set<std::string> destroyed;
  for (const os::Address& seat : keepers()) destroyed.insert(studio_.recorder_at(seat).machine);
  log::info("DESTROYING", "keepers", fmt::to_string(fmt::join(destroyed, ",")));
  for (Node& node : studio_.recorders) {
    if (destroyed.contains(node.machine)) node.process.reset();
  }
  for (const std::string& machine : destroyed) {
    referee_.on_harm(machine);
    universe_.storage(machine) = {};
  }
  for (Node& node : studio_.recorders) {
    if (!node.process) studio_.start(node);
  }
  for (Node& gateway : studio_.gateways | std::views::drop(1)) {
    if (random.chance(0.7)) studio_.start(gateway);
  }
  universe_.run_for(1s + random.up_to(30s));
  const auto all = studio_.recorder_options | std::views::keys;
  rebuild({all.begin(), all.end()});

  for (const auto& [mark, before] : edits) {
    if (before.empty()) continue;
    referee_.reach("edits outlived every keeper");
    for (const os::Address& gateway : studio_.gateway_addresses) {
      referee_.require(edits_of(mark, gateway) == before,
                       "rule 25: with every keeper gone, {} has lost edits of mark {}", gateway,
                       mark);
    }
  }
}

// A drill's recorder soon hears that it must wait. No press is likely to meet the moment before, in
// which only the gateway keeps marks from it.
void Disasters::watch_first_reports() {
  const os::Address gateway = engineer_.any_gateway();
  for (const os::Time end = universe_.now() + 200ms; universe_.now() < end;) {
    auto status = engineer_.ask_now(gateway, protocol::GetStatus());
    for (const protocol::RecorderStatus& listed : status->recorders()) {
      if (!studio_.is_clone(listed.recorder().machine())) continue;
      referee_.require(!listed.up(), "rule 30: {} counts {}, which is a drill's", gateway,
                       listed.recorder().address());
    }
  }
}

// The Wiretap judges what its recorders take, and the LedgerTap whether they vote.
void Disasters::hold_a_drill(const MarkId& mark, const std::function<void()>& meanwhile) {
  sim::SeededRandom& random = universe_.random();
  const bool hears_recorders = random.chance(0.5);
  log::info("DRILL", "hears_recorders", hears_recorders);
  const os::Address gateway = studio_.start_gateway_clone();
  std::vector<Node*> drill{&studio_.node_at(gateway)};
  for (const auto& [address, options] : studio_.recorder_options | std::views::take(kCopies)) {
    drill.push_back(&studio_.start_clone(address, {}));
    for (const std::string& machine : studio_.recorder_machines) {
      if (!hears_recorders) universe_.wires.cut(drill.back()->machine, machine);
    }
  }
  watch_first_reports();
  for (const os::Duration pause : {random.up_to(50ms), random.up_to(2s), random.up_to(20s)}) {
    universe_.run_for(pause);
    meanwhile();
  }
  referee_.require(!purge(mark, gateway), "rule 30: a drill's gateway purged mark {}", mark);
  universe_.run_for(5s);
  for (Node* node : drill) node->process.reset();
  referee_.reach("a drill was held");
}

void Disasters::forget_a_purge() {
  const auto kept = std::ranges::find_if(referee_.promises, [this](const auto& promise) {
    return !referee_.may_be_released(promise.first);
  });
  if (kept == referee_.promises.end()) return;
  const MarkId mark = kept->first;
  const std::string holder =
      describe(mark, engineer_.any_gateway())->summary().holders(0).machine();
  sim::Storage backup = universe_.storage(holder).durable_copy();
  log::info("FORGETTING", "mark", mark, "holder", holder);
  ++kept->second.releases_asked;
  kept->second.purge_asked = true;
  referee_.require(purge(mark, engineer_.any_gateway()), "rule 25: the purge of {} failed", mark);
  ledger::Options forgetful = studio_.shape.ledger;
  forgetful.ends_kept = 0;
  studio_.set_ledger_options(forgetful);
  universe_.run_for(20s);

  for (Node& node : studio_.recorders) {
    if (node.machine == holder) node.process.reset();
  }
  referee_.on_harm(holder);
  universe_.storage(holder) = std::move(backup);
  for (Node& node : studio_.recorders) {
    if (!node.process) studio_.start(node);
  }
  for (Node& gateway : studio_.gateways) studio_.start(gateway);
  for (const os::Duration pause : {universe_.random().up_to(2s), os::Duration(30s)}) {
    universe_.run_for(pause);
    auto described = describe(mark, engineer_.any_gateway());
    if (!described || !described->as_of().confirmed()) continue;
    referee_.reach("a forgotten purge held");
    referee_.require(described->summary().state() == protocol::MarkSummary::RELEASED,
                     "rule 31: a backup has brought purged mark {} back", mark);
  }
}

}  // namespace tickrec::simulation
