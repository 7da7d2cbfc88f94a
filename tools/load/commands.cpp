#include "load/commands.hpp"

#include <csignal>
#include <sstream>

#include "base/files.hpp"
#include "base/text.hpp"
#include "common/stopwatch.hpp"
#include "load/driver.hpp"
#include "load/gates.hpp"
#include "load/isolation.hpp"
#include "load/network_fault.hpp"
#include "load/targets.hpp"
#include "load/time_tables.hpp"
#include "protocol/settings.hpp"

namespace tickrec::load {
namespace {

namespace fs = std::filesystem;

constexpr uint16_t kFirstPort = 7400;

// The control keeps the rooms and what happens to them, and nothing that needs a recording.
Workload without_recording(Workload workload) {
  workload.marks = {.per_s = 0};
  workload.clients.screenshot_clients = 0;
  std::erase_if(workload.events, [](const Event& event) {
    return (event.target != Target::kAnyRoom && event.target != Target::kTopRoom) ||
           (event.kind != Kind::kCrash && event.kind != Kind::kPause &&
            event.kind != Kind::kRestart && event.kind != Kind::kNewBuild);
  });
  return workload;
}

Workload read_workload(const WorkloadChoice& choice) {
  return scaled(parse_workload(read_file(choice.file), printable(choice.file.string())),
                choice.scale);
}

// Each word of the file is HOST, or HOST:PORT for the first of its four ports.
std::vector<os::HostAndPort> read_hosts(const fs::path& file, uint64_t machines) {
  std::vector<os::HostAndPort> hosts;
  std::istringstream words(read_file(file));
  for (std::string word; words >> word;) {
    const bool has_port = word.find(':') != std::string::npos;
    hosts.push_back(has_port ? os::split_address(word) : os::HostAndPort{word, kFirstPort});
  }
  if (hosts.size() < machines) {
    fail(Cause::kInvalid, "{} lists {} hosts, and the workload needs {}: add hosts or use --scale",
         printable(file.string()), hosts.size(), machines);
  }
  hosts.resize(machines);
  return hosts;
}

std::vector<os::HostAndPort> hosts_on_one_computer(const Workload::Cluster& cluster) {
  const std::string own = enter_private_network();
  const bool has_sites = cluster.zone_round_trip_ms > 0;
  if (has_sites && own != Sites::address(0))
    fail(Cause::kSystem, "zones that are far apart need network namespaces; run it as root");
  std::vector<os::HostAndPort> hosts;
  while (hosts.size() < cluster.machines) {
    const std::string address = has_sites ? Sites::address(hosts.size() % cluster.zones) : own;
    hosts.push_back({address, static_cast<uint16_t>(kFirstPort + kPortsPerMachine * hosts.size())});
  }
  return hosts;
}

void check_possible(const Workload& workload, bool separate) {
  if (separate && workload.cluster.cold_after_s > 0)
    fail(Cause::kInvalid, "cold_after_s needs one computer, since its stores are folders");
  for (const Event& event : workload.events) {
    const bool needs_root = event.kind == Kind::kPartition || event.kind == Kind::kSlow ||
                            (event.kind == Kind::kPowerLoss && !separate);
    if (!separate && workload.cluster.zone_round_trip_ms > 0 &&
        (event.kind == Kind::kPartition || event.kind == Kind::kSlow))
      fail(Cause::kInvalid, "on one computer, a {} cannot be made among zones that are far apart",
           name_of(event.kind));
    if (separate && event.kind == Kind::kPowerLoss && event.follows_the_run())
      fail(Cause::kInvalid,
           "on separate machines, a power_loss needs a target that is known beforehand");
    if (needs_root && geteuid() != 0)
      fail(Cause::kInvalid, "a real {} needs root: run this workload with sudo",
           name_of(event.kind));
  }
}

// The settings of whoever runs the driver must not reach the cluster under test.
void forget_own_settings() {
  std::vector<std::string> names;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (text.starts_with("TICKREC_")) names.emplace_back(text.substr(0, text.find('=')));
  }
  for (const std::string& name : names) unsetenv(name.c_str());
}

RunFacts facts_of(const WorkloadChoice& choice, const Run& run) {
  const Workload& workload = run.workload;
  RunFacts facts{.workload = printable(choice.file.filename().string()),
                 .digest = fmt::format("{:016x}", synthetic::mix(0, read_file(choice.file))),
                 .scale = choice.scale,
                 .recorded = run.options.recorded,
                 .encrypted = !run.layout.endpoint(0, Port::kRecorder).host.starts_with("127."),
                 .start_unix_s = run.options.start_unix_s,
                 .duration_s = workload.duration_s,
                 .budget_mb = workload.cluster.budget_mb,
                 .rooms = workload.room_count(),
                 .recorders = workload.cluster.recorders,
                 .drivers = run.layout.separate() ? run.layout.machines() : 1,
                 .loses_files = workload.has(Kind::kDestroy) || workload.has(Kind::kOldDisk) ||
                                workload.has(Kind::kCorrupt),
                 .lead_s = workload.marks.lead_s};
  for (const RoomGroup& group : workload.rooms)
    facts.groups.push_back(
        {group.game, group.heavy(), group.compressed_mb(), group.dirty_pattern == "sweep"});
  for (const Json& fault : owner_schedule(workload, run.layout)) {
    for (const Machine machine : fault["machines"]) facts.doomed.push_back(machine);
  }
  return facts;
}

Json read_json(const fs::path& file) {
  Json json = Json::parse(read_file(file), nullptr, false);
  if (!json.contains("run")) fail(Cause::kInvalid, "{} is not a report", printable(file.string()));
  return json;
}

TickRule tick_rule(const ReportChoice& choice) {
  TickRule rule{.enforced = choice.enforce_tick, .answered_is_enforced = choice.enforce_answered};
  for (const fs::path& file : choice.pooled) {
    const Json earlier = read_json(file);
    if (!earlier.contains("control"))
      fail(Cause::kInvalid, "{} is not of a run --with-control", printable(file.string()));
    std::ranges::copy(excess_slow_steps(earlier), std::back_inserter(rule.earlier_excess));
  }
  return rule;
}

int conclude(Json report, const ReportChoice& choice) {
  const std::vector<Gate> gates = judge_gates(report, tick_rule(choice));
  report["gates"] = gates;
  fmt::print("{}", summary(report, gates) + time_tables(report));
  // One machine's report is for merging, and must be small. A whole run's is for reading.
  const int indent = report.contains("parts") ? -1 : 1;
  if (!choice.file.empty())
    write_file(choice.file, report.dump(indent, ' ', false, Json::error_handler_t::replace) + "\n");
  return all_held(gates) ? kGatesHeld : kGateFailed;
}

os::Task<std::vector<Part>> until_interrupted(os::RealHost& real, Driver& driver) {
  const auto interruption = [](os::RealHost& host) -> os::Task<std::vector<Part>> {
    co_await host.stop_requested();
    fail(Cause::kUnavailable, "interrupted");
  };
  os::Group<int, std::vector<Part>> first(real.loop());
  first.add(0, interruption(real));
  first.add(1, driver.run());
  auto finished = co_await first.next();
  co_return *finished->outcome;
}

Json drive(const WorkloadChoice& choice, const Workload& workload, RunChoice chosen) {
  RunOptions& options = chosen.options;
  const uint64_t machines = workload.cluster.machines;
  const Layout layout(
      workload,
      chosen.index ? read_hosts(chosen.hosts, machines) : hosts_on_one_computer(workload.cluster),
      chosen.index, choice.gateways);
  if (workload.has(Kind::kPartition) || workload.has(Kind::kSlow)) NetworkFault::prepare(layout);
  std::optional<Sites> sites;
  if (!layout.separate() && workload.cluster.zone_round_trip_ms > 0)
    sites.emplace(workload.cluster.zones, seconds(workload.cluster.zone_round_trip_ms / 1000));
  if (layout.separate()) options.workers = true;
  if (options.logs.empty()) options.logs = options.folder / "logs";
  fs::create_directories(options.logs);
  if (options.credentials.empty()) {
    options.credentials = options.folder / "credentials";
    run_tool({options.build / "bin/tickrec", "init", options.credentials, "--gateways",
              layout.address(layout.gateways().front(), Port::kGateway)});
  }
  if (options.operations_per_ms == 0) options.operations_per_ms = games::operations_per_ms();

  const os::Credentials credentials =
      protocol::load_settings({{"config", options.credentials / "server.toml"}}).credentials;
  os::RealHost real(credentials);
  Run run(workload, layout, options, real);
  if (sites) run.sites = &*sites;
  run.findings.cluster.sample("operations_per_ms", static_cast<double>(options.operations_per_ms));
  run.findings.cluster.sample("prices.fault_ns", run.prices.fault_us * 1000);
  run.findings.cluster.sample("prices.system_call_ns", run.prices.system_call_us * 1000);
  run.findings.cluster.sample("prices.kb_ns", run.prices.byte_us * 1e6);
  Driver driver(run, credentials.token);
  const std::vector<Part> parts = real.run(until_interrupted(real, driver));
  Json report = make_report(facts_of(choice, run), parts);
  if (layout.separate()) report["parts"] = parts;
  return report;
}

}  // namespace

int run_command(const WorkloadChoice& choice, RunChoice run, const ReportChoice& report) {
  Workload workload = read_workload(choice);
  if (!run.options.recorded) workload = without_recording(workload);
  check_possible(workload, run.index.has_value());
  tick_rule(report);
  if (run.index >= workload.cluster.machines) {
    fail(Cause::kInvalid, "--index is {}, and the workload has machines 0 to {}", *run.index,
         workload.cluster.machines - 1);
  }
  // A driver that is started again after a power loss finds its files by this name.
  const std::string name = run.index
                               ? fmt::format("{:.0f}-m{}", run.options.start_unix_s, *run.index)
                               : std::to_string(getpid());
  run.options.folder = fs::absolute(run.options.folder / ("tickrec-load-" + name));
  fs::create_directories(run.options.folder);
  forget_own_settings();
  std::signal(SIGPIPE, SIG_IGN);
  return run_and_clean_up(run.options.folder, [&] {
    return reporting_errors([&] { return conclude(drive(choice, workload, run), report); });
  });
}

int plan_command(const WorkloadChoice& choice) {
  const Workload workload = read_workload(choice);
  const Layout layout(workload, std::vector<os::HostAndPort>(workload.cluster.machines), 0,
                      choice.gateways);
  const Json plan{{"machines", layout.machines()},
                  {"recorders", layout.recorders().size()},
                  {"gateways", layout.gateways()},
                  {"rooms", workload.room_count()},
                  {"presses", ordinary_presses(workload).size()},
                  {"duration_s", workload.duration_s},
                  {"owner_faults", owner_schedule(workload, layout)}};
  fmt::print("{}\n", plan.dump());
  return kGatesHeld;
}

int merge_command(const std::vector<fs::path>& files, const ReportChoice& report) {
  std::vector<Json> reports;
  for (const fs::path& file : files) {
    if (!reports.emplace_back(read_json(file)).contains("parts"))
      fail(Cause::kInvalid, "{} is the report of a whole run already", printable(file.string()));
  }
  return conclude(merge_reports(reports), report);
}

int reporting_errors(const std::function<int()>& command) {
  try {
    return command();
  } catch (const std::exception& error) {
    fmt::print(stderr, "tickrec-load: {}\n", error.what());
    return kCouldNotRun;
  }
}

}  // namespace tickrec::load
