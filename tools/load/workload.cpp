#include "load/workload.hpp"

#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <span>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "base/text.hpp"
#include "tick_gate/tick_gate.hpp"

namespace tickrec::load {
namespace {

using Names = std::span<const std::string_view>;

// Each list is in the order of its enum.
constexpr auto kKinds = std::to_array<std::string_view>(
    {"corrupt", "corrupt_store", "crash", "destroy", "hide_store", "lose_log", "mark_burst",
     "new_build", "old_disk", "partition", "pause", "power_loss", "release_burst", "rerun_burst",
     "restart", "slow"});
constexpr uint64_t kMostZones = 5;  // Scaling leaves each a recorder.
constexpr auto kTargets = std::to_array<std::string_view>(
    {"any_gateway", "any_uplink", "all_recorders", "any_recorder", "any_room", "busiest_recorder",
     "last_zone", "new_mark_holder", "new_mark_room", "old_mark_holder", "top_room"});
constexpr auto kRoles =
    std::to_array<std::string_view>({"recorder", "gateway", "room", "uplink", "worker"});
constexpr auto kGames = std::to_array<std::string_view>({"synthetic", "ashfall", "brawl"});
constexpr auto kPatterns =
    std::to_array<std::string_view>({"clustered", "scattered", "sweep", "drifting"});

constexpr double kWeekS = 7 * 24 * 3600;
constexpr double kMostMachines = 10'000;
constexpr double kMostCount = 1e6;
constexpr double kMostPerSecond = 10'000;
constexpr double kMostWorldMb = 4000;
constexpr double kRealGamesWorldMb = 40;  // Brawl can be given more, which it does not use.

// One table of the file. Reading a key also declares it, so finish() can reject all others.
class Section {
 public:
  Section(const toml::table& table, std::string file) : table_(table), file_(std::move(file)) {}

  void number(std::string_view key, double& value, double least, double most) {
    const toml::node* node = take(key);
    if (node == nullptr) return;
    if (!node->is_number()) reject(key, "must be a number, without quotes or a unit");
    value = node->is_integer() ? static_cast<double>(node->ref<int64_t>()) : node->ref<double>();
    check_range(key, value, least, most);
  }

  template <typename Integer>
  void integer(std::string_view key, Integer& value, double least, double most) {
    const toml::node* node = take(key);
    if (node == nullptr) return;
    if (!node->is_integer()) reject(key, "must be a whole number");
    check_range(key, static_cast<double>(node->ref<int64_t>()), least, most);
    value = static_cast<Integer>(node->ref<int64_t>());
  }

  // `value` is a string, or an enum in the order of `names`.
  template <typename Value>
  void choice(std::string_view key, Value& value, Names names) {
    const toml::node* node = take(key);
    if (node == nullptr) return;
    const auto found = std::ranges::find(names, node->value_or(std::string_view()));
    if (found == names.end())
      reject(key, fmt::format("must be one of \"{}\"", fmt::join(names, "\", \"")));
    if constexpr (std::is_enum_v<Value>) {
      value = static_cast<Value>(found - names.begin());
    } else {
      value = *found;
    }
  }

  template <typename Read>
  void table(std::string_view key, Read read) {
    const toml::node* node = take(key);
    if (node == nullptr) return;
    if (!node->is_table()) reject(key, fmt::format("must be one table, headed [{}]", key));
    read_whole(*node, read);
  }

  template <typename Read>
  void tables(std::string_view key, Read read) {
    const toml::node* node = take(key);
    if (node == nullptr) return;
    if (!node->is_array() || !(node->is_array_of_tables() || node->as_array()->empty()))
      reject(key, fmt::format("must be a list of tables, each headed [[{}]]", key));
    for (const toml::node& element : *node->as_array()) read_whole(element, read);
  }

  bool has(std::string_view key) const { return table_.contains(key); }

  void finish() const {
    for (const auto& [key, node] : table_) {
      if (std::ranges::find(known_, key.str()) == known_.end())
        reject(key.str(), fmt::format("is not a key here. These are: {}", fmt::join(known_, ", ")));
    }
  }

  [[noreturn]] void reject(std::string_view key, std::string_view why) const {
    const toml::node& node = has(key) ? *table_.get(key) : table_;
    fail(Cause::kInvalid, "{}, line {}: `{}` {}", file_, node.source().begin.line, printable(key),
         why);
  }

 private:
  const toml::node* take(std::string_view key) {
    known_.push_back(key);
    return table_.get(key);
  }
  void check_range(std::string_view key, double value, double least, double most) const {
    if (!(value >= least && value <= most))
      reject(key, fmt::format("is {}, and must be from {} to {}", value, least, most));
  }
  template <typename Read>
  void read_whole(const toml::node& node, Read read) {
    Section inner(*node.as_table(), file_);
    read(inner);
    inner.finish();
  }

  const toml::table& table_;
  std::string file_;
  std::vector<std::string_view> known_;
};

void read_cluster(Section& in, Workload::Cluster& cluster) {
  in.integer("machines", cluster.machines, 1, kMostMachines);
  in.integer("recorders", cluster.recorders, 1, kMostMachines);
  in.integer("zones", cluster.zones, 0, kMostZones);
  in.number("zone_round_trip_ms", cluster.zone_round_trip_ms, 0, 2000);
  if (cluster.zone_round_trip_ms > 0 && cluster.zones < 2)
    in.reject("zone_round_trip_ms", "needs two zones or more");
  in.number("budget_mb", cluster.budget_mb, 1, 1e9);
  in.number("mark_share", cluster.mark_share, 0, 1);
  in.number("idle_memory_mb", cluster.idle_memory_mb, 0, 1e6);
  in.number("prefill_percent", cluster.prefill_percent, 0, 100);
  in.integer("cold_after_s", cluster.cold_after_s, 0, kWeekS);
  if (cluster.recorders > cluster.machines)
    in.reject("recorders", fmt::format("is {}, but each needs its own machine and there are {}",
                                       cluster.recorders, cluster.machines));
}

RoomGroup read_rooms(Section& in) {
  RoomGroup group;
  in.integer("count", group.count, 0, kMostCount);
  in.choice("game", group.game, kGames);
  in.integer("players", group.players, 0, 64);
  in.number("world_mb", group.world_mb, 1e-6, kMostWorldMb);
  in.integer("maps", group.maps, 1, kMostCount);
  in.number("unique_percent", group.unique_percent, 0, 100);
  in.number("step_cpu_ms", group.step_cpu_ms, 0, 1000);
  in.number("dirty_kb_per_step", group.dirty_kb_per_step, 0, kMostWorldMb * 1000);
  in.choice("dirty_pattern", group.dirty_pattern, kPatterns);
  in.number("round_s", group.round_s, 0, kWeekS);
  in.number("lifetime_s", group.lifetime_s, 0, kWeekS);
  in.number("messages_per_s", group.messages_per_s, 0, 100'000);
  in.integer("steps_per_s", group.steps_per_s, 1, 1000);
  in.number("load_s", group.load_s, 0, 600);
  in.number("least_age_s", group.least_age_s, 0, kWeekS);
  group.most_age_s = group.least_age_s;
  in.number("most_age_s", group.most_age_s, group.least_age_s, kWeekS);
  if (group.load_s > 0 && !group.synthetic()) in.reject("load_s", "is only for the synthetic game");
  for (const char* key : {"steps_per_s", "least_age_s", "most_age_s"}) {
    if (group.game == "ashfall" && in.has(key)) in.reject(key, "is not for Ashfall");
  }
  if (group.game == "ashfall") group.world_mb = kRealGamesWorldMb;
  if (group.game == "brawl") group.world_mb = std::max(group.world_mb, kRealGamesWorldMb);
  return group;
}

void read_clients(Section& in, Workload::Clients& clients) {
  in.number("latency_ms", clients.latency_ms, 0, 60'000);
  in.number("loss_percent", clients.loss_percent, 0, 100);
  in.number("clock_skew_s", clients.clock_skew_s, 0, 1e9);
  in.integer("screenshot_clients", clients.screenshot_clients, 0, 64);
  in.number("screenshot_kb", clients.screenshot_kb, 0, limits::kScreenshotBytes / 1000.0);
}

void read_marks(Section& in, Workload::Marks& marks) {
  in.number("per_s", marks.per_s, 0, kMostPerSecond);
  in.number("zipf", marks.zipf, 0, 100);
  in.integer("prefill", marks.prefill, 0, kMostCount);
  in.number("unmarked_per_s", marks.unmarked_per_s, 0, kMostPerSecond);
  in.number("lead_s", marks.lead_s, 0, kWeekS);
  in.number("release_after_s", marks.release_after_s, 0, 1e9);
  in.number("rerun_percent", marks.rerun_percent, 0, 100);
  in.number("patched_percent", marks.patched_percent, 0, 100);
}

bool acts_on(Kind kind, Role role) {
  if (role == Role::kUplink) return kind == Kind::kCrash || kind == Kind::kPause;
  switch (kind) {
    case Kind::kCorrupt:
    case Kind::kOldDisk:
    case Kind::kPowerLoss:
      return role == Role::kRecorder;
    case Kind::kLoseLog:
    case Kind::kMarkBurst:
    case Kind::kNewBuild:
      return role == Role::kRoom;
    default:
      return true;
  }
}

Event read_event(Section& in) {
  Event event;
  in.number("at_s", event.at_s, 0, kWeekS);
  in.choice("kind", event.kind, kKinds);
  if (!acts_on(event.kind, Role::kRecorder)) event.target = Target::kAnyRoom;
  in.choice("target", event.target, kTargets);
  in.integer("count", event.count, 0, kMostCount);
  in.number("for_s", event.for_s, 0, kWeekS);
  if (event.has_target() && !acts_on(event.kind, role_of(event.target)))
    in.reject("target", fmt::format("names a {}, on which \"{}\" does not act",
                                    name_of(role_of(event.target)), name_of(event.kind)));
  if (event.target == Target::kLastZone && event.kind != Kind::kDestroy)
    in.reject("target", "names a zone, on which only \"destroy\" acts");
  return event;
}

toml::table parse_toml(std::string_view text, const std::string& name) {
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    fail(Cause::kInvalid, "{}, line {}: not TOML in UTF-8: {}", name, error.source().begin.line,
         printable(error.description()));
  }
}

}  // namespace

std::string_view name_of(Kind kind) { return kKinds.at(static_cast<size_t>(kind)); }
std::string_view name_of(Role role) { return kRoles.at(static_cast<size_t>(role)); }

Role role_of(Target target) {
  switch (target) {
    case Target::kAnyGateway:
      return Role::kGateway;
    case Target::kAnyUplink:
      return Role::kUplink;
    case Target::kAnyRoom:
    case Target::kNewMarkRoom:
    case Target::kTopRoom:
      return Role::kRoom;
    default:
      return Role::kRecorder;
  }
}

uint64_t RoomGroup::steps_in(double time_s) const {
  return std::llround(time_s * static_cast<double>(steps_per_s));
}

bool RoomGroup::heavy() const {
  if (!synthetic()) return game == "brawl";
  // Scattered records of 64 bytes each have a page to themselves, if the world has enough.
  constexpr double kPageBytes = 4096;
  const double pages = dirty_kb_per_step * 1000 / (dirty_pattern == "scattered" ? 64 : kPageBytes);
  return std::min(pages, world_mb * kMb / kPageBytes) >= tick_gate::kHeavyPages;
}

double RoomGroup::compressed_mb() const { return (synthetic() ? world_mb : kRealGamesWorldMb) / 2; }

uint64_t Workload::room_count() const {
  uint64_t count = 0;
  for (const RoomGroup& group : rooms) count += group.count;
  return count;
}

size_t Workload::group_of(uint64_t rank) const {
  size_t group = 0;
  while (rank >= rooms.at(group).count) rank -= rooms[group++].count;
  return group;
}

bool Workload::has(Kind kind) const {
  return std::ranges::find(events, kind, &Event::kind) != events.end();
}

Workload parse_workload(std::string_view toml, const std::string& name) {
  const toml::table file = parse_toml(toml, name);
  Workload workload;
  Section top(file, name);
  top.integer("seed", workload.seed, -1e19, 1e19);
  top.number("duration_s", workload.duration_s, 0, kWeekS);
  top.table("cluster", [&](Section& in) { read_cluster(in, workload.cluster); });
  top.tables("rooms", [&](Section& in) { workload.rooms.push_back(read_rooms(in)); });
  top.table("clients", [&](Section& in) { read_clients(in, workload.clients); });
  top.table("marks", [&](Section& in) { read_marks(in, workload.marks); });
  top.tables("events", [&](Section& in) {
    const Event& event = workload.events.emplace_back(read_event(in));
    if (event.at_s > workload.duration_s)
      in.reject("at_s", fmt::format("is after the load has ended, at {} s", workload.duration_s));
    if (event.hits_store() && workload.cluster.cold_after_s == 0)
      in.reject("kind", "needs cold_after_s in [cluster]");
  });
  top.finish();
  if (!top.has("rooms")) workload.rooms.emplace_back();
  std::ranges::stable_sort(workload.events, {}, &Event::at_s);
  return workload;
}

Workload scaled(Workload workload, double factor) {
  const auto scale = [factor](uint64_t& count, uint64_t floor) {
    // The product of two decimals can land a hair above a whole number.
    const double product = static_cast<double>(count) * factor * (1 - 1e-12);
    count = std::max(static_cast<uint64_t>(std::ceil(product)), std::min(count, floor));
  };
  scale(workload.cluster.machines, 6);
  scale(workload.cluster.recorders, 5);
  scale(workload.marks.prefill, 0);
  workload.marks.per_s *= factor;
  workload.marks.unmarked_per_s *= factor;
  for (RoomGroup& group : workload.rooms) scale(group.count, 0);
  for (Event& event : workload.events) {
    if (event.count > 2) scale(event.count, 2);
  }
  return workload;
}

}  // namespace tickrec::load
