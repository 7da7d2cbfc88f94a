#include "load/events.hpp"

#include <algorithm>

namespace tickrec::load {
namespace {

constexpr double kMarkPatienceS = 2;
// A fault that would meet less load than this counts as missed.
constexpr double kLoadLeftS = 0.5;
constexpr auto kLookEvery = 200ms;
// A driver tells this many others of a machine's loss, and they pass it on.
constexpr size_t kToldByOne = 16;

}  // namespace

Json owner_schedule(const Workload& workload, const Layout& layout) {
  Json schedule = Json::array();
  for (size_t index = 0; index < workload.events.size(); ++index) {
    const Event& event = workload.events[index];
    if (!layout.needs_owner(event)) continue;
    Json entry{
        {"at_s", event.at_s}, {"kind", name_of(event.kind)}, {"machines", layout.doomed(index)}};
    if (event.for_s > 0 || event.kind == Kind::kPowerLoss)
      entry["start_again_at_s"] = event.at_s + event.for_s;
    schedule.push_back(entry);
  }
  return schedule;
}

Events::Events(Run& run, Peers& peers, Rooms& rooms, Judge& judge, Meter& meter, Presses& presses,
               Faults& faults)
    : run_(run),
      peers_(peers),
      rooms_(rooms),
      judge_(judge),
      meter_(meter),
      presses_(presses),
      faults_(faults),
      repairs_(run, peers, judge),
      bursts_(run, peers, judge),
      scope_(run.loop()) {
  peers.on("strike", [this](Json entry) { return take_strike(std::move(entry)); });
  peers.on("destroyed", [this](Json entry) { return take_destruction(std::move(entry)); });
}

std::vector<std::vector<size_t>> Events::batches() const {
  const std::vector<Event>& events = run_.workload.events;
  std::vector<std::vector<size_t>> all;
  for (size_t index = 0; index < events.size(); ++index) {
    if (index == 0 || events[index].at_s != events[index - 1].at_s) all.emplace_back();
    all.back().push_back(index);
  }
  return all;
}

void Events::catch_up() {
  for (const std::vector<size_t>& batch : batches()) {
    if (run_.workload.events[batch.front()].at_s >= run_.joined_s) break;
    std::map<size_t, Victims> chosen;
    for (const size_t index : batch) chosen[index] = draw_victims(index);
    for (const auto& [index, victims] : chosen) {
      for (const Victim& victim : victims) {
        run_.layout.note_hit(run_.workload.events[index], victim.role, victim.unit);
      }
    }
  }
}

void Events::start() {
  for (const std::vector<size_t>& batch : batches()) {
    if (run_.workload.events[batch.front()].at_s >= run_.joined_s)
      scope_.spawn(run_together(batch));
  }
}

bool Events::is_found_at_run_time(const Event& event) const {
  return event.has_target() && event.follows_the_run();
}

os::Time Events::last_chance() const { return run_.at(run_.workload.duration_s - kLoadLeftS); }

bool Events::is_finder(const Event& event) const {
  if (!event.follows_new_mark()) return run_.layout.is_observer();
  // The driver that makes the next press in time, or else the one that made the latest.
  const std::vector<PlannedPress> presses = ordinary_presses(run_.workload);
  auto press = std::ranges::lower_bound(presses, event.at_s, {}, &PlannedPress::at_s);
  if (press == presses.end() || press->at_s > event.at_s + kMarkPatienceS) {
    if (press == presses.begin()) return run_.layout.is_observer();
    --press;
  }
  return run_.layout.is_local(run_.layout.machine_of(Role::kRoom, press->rank));
}

Events::Victims Events::draw_victims(size_t index) const {
  const Event& event = run_.workload.events[index];
  const Layout& layout = run_.layout;
  Victims victims;
  if (layout.needs_owner(event)) {
    for (const Machine machine : layout.doomed(index))
      victims.push_back({Role::kRecorder, machine, machine});
    return victims;
  }
  if (!event.has_target() || is_found_at_run_time(event)) return victims;
  const Role role = role_of(event.target);
  std::vector<uint64_t> units = layout.up(role, event.at_s);
  if (event.kind == Kind::kMarkBurst) {
    units.assign(std::min<size_t>(run_.workload.room_count(), 1), 0);
  } else if (event.target == Target::kTopRoom) {
    std::erase_if(units, [&](uint64_t rank) { return rank >= event.count; });
  } else if (event.target == Target::kAllRecorders) {
    units = layout.recorders();
  } else if (event.target == Target::kLastZone) {
    units = layout.last_zone();
  } else {
    units = run_.draws("victims", index).some(units, event.count);
  }
  for (const uint64_t unit : units) victims.push_back({role, unit, layout.machine_of(role, unit)});
  return victims;
}

os::Task<Events::Victims> Events::find_victims(size_t index,
                                               std::optional<Presses::Newest> newest) {
  const Event& event = run_.workload.events[index];
  std::vector<uint64_t> units;
  if (event.target == Target::kBusiestRecorder) {
    units = meter_.busiest();
  } else if (event.target == Target::kOldMarkHolder) {
    // After a power loss, say, none is listed until one is back.
    while (true) {
      units = co_await judge_.holders_of_oldest();
      if (!units.empty() || run_.loop().now() >= last_chance()) break;
      co_await run_.sleep(kLookEvery);
    }
    if (run_.now_s() > run_.workload.duration_s) units.clear();  // The look outlasted the load.
  } else if (newest) {
    units = event.target == Target::kNewMarkRoom ? std::vector{newest->rank} : newest->holders;
  }
  units.resize(std::min(units.size(), event.count));
  const Role role = role_of(event.target);
  Victims victims;
  for (const uint64_t unit : units)
    victims.push_back({role, unit, run_.layout.machine_of(role, unit)});
  if (victims.empty() && event.count > 0) {
    run_.findings.fault(
        run_.findings.cluster, "faults_missed",
        fmt::format("the {} at {} s found no target", name_of(event.kind), event.at_s));
  }
  co_return victims;
}

os::Task<std::optional<Presses::Newest>> Events::wait_for_mark(std::vector<size_t> batch) {
  for (const size_t index : batch) {
    const Event& event = run_.workload.events[index];
    if (!is_found_at_run_time(event) || !event.follows_new_mark()) continue;
    auto newest = co_await presses_.next_acknowledged(run_.at(event.at_s + kMarkPatienceS));
    if (!newest) newest = co_await presses_.next_acknowledged(last_chance());
    co_return newest;
  }
  co_return std::nullopt;
}

os::Task<> Events::run_together(std::vector<size_t> batch) {
  const std::vector<Event>& events = run_.workload.events;
  co_await run_.sleep_until(events[batch.front()].at_s);
  faults_.survey();
  if (run_.layout.separate()) {
    // What one driver finds must not delay, or change, what all draw.
    std::erase_if(batch, [&](size_t index) {
      if (!is_found_at_run_time(events[index])) return false;
      if (is_finder(events[index])) scope_.spawn(find_and_tell(index));
      return true;
    });
  }
  const std::optional<Presses::Newest> newest = co_await wait_for_mark(batch);
  std::map<size_t, Victims> chosen;
  for (const size_t index : batch) {
    chosen[index] = draw_victims(index);
    if (is_found_at_run_time(events[index])) chosen[index] = co_await find_victims(index, newest);
  }
  happen_together(chosen);
}

void Events::happen_together(const std::map<size_t, Victims>& chosen) {
  for (const auto& [index, victims] : chosen) happen(index, victims);
  for (const auto& [index, victims] : chosen) {
    for (const Victim& victim : victims)
      run_.layout.note_hit(run_.workload.events[index], victim.role, victim.unit);
  }
  rooms_.start_missing();
}

os::Task<> Events::find_and_tell(size_t index) {
  const std::vector<size_t> alone{index};
  const std::optional<Presses::Newest> newest = co_await wait_for_mark(alone);
  const Victims victims = co_await find_victims(index, newest);
  if (run_.workload.events[index].kind == Kind::kDestroy) {
    Json news{{"event", index}, {"units", Json::array()}};
    std::vector<Machine> lost;
    for (const Victim& victim : victims) {
      news["units"].push_back(victim.unit);
      lost.push_back(victim.machine);
    }
    co_await tell_of_destruction(news, lost);
    std::vector<Machine> rest = run_.layout.machines_up(run_.now_s());
    std::erase_if(rest, [&](Machine machine) { return std::ranges::count(lost, machine) > 0; });
    co_return co_await tell_of_destruction(news, rest);
  }
  for (const Victim& victim : victims) {
    const Json entry{{"event", index}, {"unit", victim.unit}};
    co_await peers_.tell(victim.machine, "strike", entry);
  }
}

os::Task<> Events::tell_of_destruction(Json news, std::vector<Machine> machines) {
  os::Group<Machine, std::optional<Json>> told(run_.loop());
  const size_t each = (machines.size() + kToldByOne - 1) / kToldByOne;
  for (auto next = machines.begin(); next != machines.end();) {
    const auto first = next;
    std::ranges::advance(next, static_cast<ptrdiff_t>(each), machines.end());
    news["pass_to"] = std::vector(first + 1, next);
    told.add(*first, peers_.tell(*first, "destroyed", news));
  }
  while (told.pending() > 0) co_await told.next();
}

os::Task<Json> Events::take_destruction(Json news) {
  const size_t index = news.at("event");
  const Role role = role_of(run_.workload.events.at(index).target);
  std::map<size_t, Victims> chosen;
  for (const uint64_t unit : news.at("units"))
    chosen[index].push_back({role, unit, run_.layout.machine_of(role, unit)});
  happen_together(chosen);
  const std::vector<Machine> others = news.at("pass_to");
  co_await tell_of_destruction(news, others);
  co_return true;
}

os::Task<Json> Events::take_strike(Json entry) {
  const size_t index = entry.at("event");
  const Role role = role_of(run_.workload.events.at(index).target);
  happen(index, {{role, entry.at("unit"), run_.layout.machine_of(role, entry.at("unit"))}});
  co_return true;
}

void Events::happen(size_t index, const Victims& victims) {
  const Event& event = run_.workload.events[index];
  times_s_.push_back(run_.now_s());
  run_.findings.cluster.sample("event_delay_ms", 1000 * std::max(0.0, run_.now_s() - event.at_s));
  if (event.for_s > 0) times_s_.push_back(run_.now_s() + event.for_s);
  if (event.hits_store()) return faults_.strike_store(event);
  if (!event.has_target()) return scope_.spawn(bursts_.make(index));
  if (event.kind == Kind::kMarkBurst) {
    if (victims.empty()) return;
    std::vector<PlannedPress> presses = burst_presses(run_.workload, index, victims.front().unit);
    // The wait for a mark is no part of the time that a press takes.
    const double waited_s = event.follows_new_mark() ? run_.now_s() - event.at_s : 0;
    for (PlannedPress& press : presses) {
      press.at_s += waited_s;
      *press.burst_began_s += waited_s;
    }
    return presses_.plan(presses);
  }
  if (event.target == Target::kLastZone && run_.sites != nullptr) {
    const double back_s = std::min(run_.now_s() + event.for_s, run_.workload.duration_s);
    run_.sites->silence(run_.sites->size() - 1, event.for_s > 0 ? run_.at(back_s) : os::kNever);
  }
  for (const Victim& victim : victims) faults_.warn_of(event, victim.role, victim.unit);
  bool loses_data = false;
  for (const Victim& victim : victims) {
    if (event.kind == Kind::kDestroy) repairs_.note_destroyed(victim.machine);
    loses_data |= victim.machine < run_.layout.recorders().size();
    const bool by_owner_alone = run_.layout.separate() && event.kind == Kind::kPowerLoss;
    if (by_owner_alone && run_.layout.is_observer()) run_.findings.cluster.add("faults.power_loss");
    if (run_.layout.is_local(victim.machine) && !by_owner_alone)
      faults_.strike(event, victim.role, victim.unit, victim.machine);
  }
  if (!loses_data || !run_.layout.is_observer()) return;
  if (event.kind == Kind::kDestroy) repairs_.time_from(run_.now_s());
  if (event.kind == Kind::kOldDisk)
    repairs_.time_from(std::min(run_.now_s() + event.for_s, run_.workload.duration_s));
}

}  // namespace tickrec::load
