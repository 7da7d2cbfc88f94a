#include "load/meter.hpp"

#include <algorithm>

#include "load/gateway_watch.hpp"
#include "load/observe.hpp"
#include "load/recovery.hpp"

namespace tickrec::load {
namespace {

constexpr auto kLately = 5s;
constexpr auto kLagEvery = 50ms;
constexpr double kFullEnough = 0.8;

double total_of(const ClusterStatus::Counters& counters, const std::string& name) {
  const auto found = counters.totals.find(name);
  return found == counters.totals.end() ? 0 : found->second;
}

// A total that has fallen far belongs to a recorder that has restarted. One that has fallen a
// little is older news, from another gateway, and the next reading makes up for it.
double growth(double before, double now) { return now < before / 2 ? now : now - before; }

}  // namespace

Meter::Meter(Run& run, Servers& servers)
    : run_(run),
      servers_(servers),
      ip_(ip_of(run.layout.endpoint(run.layout.local_machines().front(), Port::kDriver).host)),
      machine_use_(ip_),
      read_(run.loop()) {}

os::Task<> Meter::zero() {
  if (!run_.options.recorded || !run_.layout.is_observer()) co_return;
  co_await take_reading();
  if (!readings_.empty()) last_counters_ = readings_.back().status.counters;
}

os::Task<> Meter::run() {
  os::Scope lag(run_.loop());
  lag.spawn(time_own_lag());
  os::Scope reader(run_.loop());
  if (run_.options.recorded && run_.layout.is_observer()) reader.spawn(count_recorders_totals());
  if (run_.options.recorded && run_.layout.is_observer()) lag.spawn(watch_gateways(run_));
  while (true) {
    count_kernel_totals();
    watch_machine();
    if (run_.now_s() >= run_.workload.duration_s) break;
    co_await run_.sleep_until(std::min(std::floor(run_.now_s()) + 1, run_.workload.duration_s));
  }
  co_await reader.join();
}

void Meter::count_kernel_totals() {
  std::map<std::string, double> totals{{"bytes_sent", traffic_of(ip_).bytes_sent}};
  if (const Sites* sites = run_.sites) {
    totals["bytes_between_zones"] = static_cast<double>(sites->bytes_carried());
    totals["bytes_sent"] += totals["bytes_between_zones"];
    for (size_t zone = 1; zone < sites->size(); ++zone) {
      const InNetwork there(sites->network(zone));
      totals["bytes_sent"] += traffic_of(Sites::address(zone)).bytes_sent;
    }
  }
  for (const Server* recorder : servers_.all(Role::kRecorder)) {
    totals["kernel_bytes_written"] += static_cast<double>(recorder->bytes_written());
    totals["recorders_cpu_s"] += recorder->cpu_s();
  }
  for (const auto& [name, before] : last_totals_) {
    run_.findings.cluster.add(run_.by_phase(name), totals[name] - before);
  }
  last_totals_ = totals;
}

// On one computer, its idle time says nothing of any one machine.
void Meter::watch_machine() {
  if (!run_.layout.separate()) return;
  const std::string key = period_at(run_.workload, run_.now_s() - 0.5) + ", " + kind_of_machine();
  MachineUse::Ticks used = machine_use_.count(run_.findings.machines[key], run_.now_s());
  double all = 0;
  for (const auto& [use, ticks] : used) all += ticks;
  if (all <= 0) return;
  const bool has_gateway = !servers_.all(Role::kGateway).empty();
  run_.findings.cluster.sample(
      has_gateway ? "gateway_machine_busy_percent" : "machine_busy_percent",
      100 - 100 * (used["idle"] + used["disk"]) / all);
  run_.findings.cluster.sample("machine_stolen_percent", 100 * used["stolen"] / all);
}

std::string Meter::kind_of_machine() const {
  const Machine own = run_.layout.local_machines().front();
  const auto is_in = [&](const std::vector<Machine>& some) {
    return std::ranges::count(some, own) > 0;
  };
  if (is_in(run_.layout.gateways())) return fmt::format("gateway m{}", own);
  if (!is_in(run_.layout.room_machines())) return "without rooms";
  return is_in(run_.layout.seeds()) ? "seeds with rooms" : "with rooms";
}

os::Task<> Meter::time_own_lag() {
  while (true) {
    const os::Time due = run_.loop().now() + kLagEvery;
    co_await run_.sleep(kLagEvery);
    run_.findings.cluster.sample("driver_lag_ms", in_ms(run_.loop().now() - due));
  }
}

os::Task<> Meter::count_recorders_totals() {
  // The status of a large fleet takes a gateway some work.
  const double every_s = run_.layout.recorders().size() > 100 ? 5 : 1;
  while (run_.now_s() < run_.workload.duration_s) {
    const double next_s = (std::floor(run_.now_s() / every_s) + 1) * every_s;
    co_await run_.sleep_until(std::min(next_s, run_.workload.duration_s));
    co_await take_reading();
    if (readings_.empty()) continue;
    for (const auto& [id, now] : readings_.back().status.counters) {
      for (const auto& [name, total] : now.totals) {
        const double grown = growth(total_of(last_counters_[id], name), total);
        if (name == "evicted_bytes" || name == "copied_holds" || name == "paged_out_sessions")
          run_.findings.cluster.add(name, grown);
        if (name.starts_with("written_")) run_.findings.cluster.add(run_.by_phase(name), grown);
      }
      last_counters_[id] = now;
    }
  }
}

os::Task<> Meter::take_reading() {
  if (std::exchange(reading_, true)) {
    co_await read_.wait();
    co_return;
  }
  const os::Time asked = run_.loop().now();
  auto status = co_await os::attempt(read_status(run_));
  const os::Time now = run_.loop().now();
  run_.findings.cluster.sample("status_ms", status ? in_ms(now - asked) : kInfinitelySlow);
  if (status) readings_.push_back({now, *status});
  while (readings_.size() > 2 && readings_[1].taken <= now - kLately) readings_.pop_front();
  reading_ = false;
  read_.notify();
}

std::vector<Machine> Meter::busiest() const {
  std::multimap<double, Machine, std::greater<>> by_bytes;
  if (readings_.empty()) return {};
  auto earlier = readings_.front().status.counters;
  for (const auto& [id, now] : readings_.back().status.counters) {
    by_bytes.emplace(
        growth(total_of(earlier[id], "received_bytes"), total_of(now, "received_bytes")),
        now.machine);
  }
  std::vector<Machine> machines;
  for (const auto& [bytes, machine] : by_bytes) machines.push_back(machine);
  return machines;
}

os::Task<> Meter::check_share_full(std::string refusal) {
  const Workload::Cluster& cluster = run_.workload.cluster;
  // Inventories take a moment to reach a gateway, and a release may follow the refusal at once, so
  // the fullest of the readings around it counts.
  const os::Time refused = run_.loop().now();
  co_await take_reading();
  co_await run_.sleep(1500ms);
  co_await take_reading();
  std::optional<double> fullest;
  for (const auto& [taken, status] : readings_) {
    const double share = cluster.budget_mb * kMb * cluster.mark_share * std::ssize(status.up);
    if (taken < refused - 1500ms) continue;
    fullest = std::max(fullest.value_or(0), share > 0 ? status.held_bytes / share : 1);
  }
  if (!fullest || *fullest >= kFullEnough) co_return;
  run_.findings.fault(
      run_.findings.cluster, "early_share_full",
      fmt::format("marks filled {:.0f}% of the shares: {}", 100 * *fullest, refusal));
}

}  // namespace tickrec::load
