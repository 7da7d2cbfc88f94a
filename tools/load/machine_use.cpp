#include "load/machine_use.hpp"

#include <sched.h>

#include <cmath>
#include <fstream>
#include <sstream>

#include "load/observe.hpp"

namespace tickrec::load {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kReadingsForEachList = 5;  // The kernel takes milliseconds to list connections.

bool is_own_core(size_t core) {
  static const cpu_set_t cores = [] {
    cpu_set_t own;
    sched_getaffinity(0, sizeof own, &own);
    return own;
  }();
  return CPU_ISSET(core, &cores);
}

// Most plays and commands end between two readings, so they get the time that nobody else used.
std::string use_of(const fs::path& process) {
  std::ifstream words(process / "cmdline");
  std::string path, role;
  std::getline(words, path, '\0');
  std::getline(words, role, '\0');
  const std::string name = fs::path(path).filename();
  if (name == "tickrec-load" || name.ends_with("-bots")) return "driver";
  if (name.find("-room") != std::string::npos || name.find("-server") != std::string::npos)
    return "games";
  if (!name.starts_with("tickrec") && !path.starts_with("/proc/")) return "others";
  if (role == "uplink") return "uplinks";
  return role == "recorder" || role == "gateway" || role == "worker" ? role : "plays";
}

std::map<std::string, double> ticks_of_cores() {
  constexpr std::array kColumns{"programs", "programs",   "programs",   "idle",
                                "disk",     "interrupts", "interrupts", "stolen"};
  std::map<std::string, double> ticks;
  std::ifstream stat("/proc/stat");
  for (std::string line; std::getline(stat, line) && line.starts_with("cpu");) {
    if (line[3] == ' ') continue;
    std::istringstream numbers(line.substr(3));
    size_t core = 0;
    if (numbers >> core; !is_own_core(core)) continue;
    for (const char* column : kColumns) {
      double count = 0;
      numbers >> count;
      ticks[column] += count;
    }
  }
  return ticks;
}

}  // namespace

MachineUse::Ticks MachineUse::ticks_of_processes() {
  // Of /proc/PID/stat, counted from the field after the name.
  constexpr size_t kUserTicks = 11, kSystemTicks = 12, kCore = 36;
  Ticks used;
  std::map<pid_t, Known> living;
  for (const fs::path& process : entries_of("/proc")) {
    const pid_t pid = std::atoi(process.filename().c_str());
    std::string line;
    if (pid == 0 || !std::getline(std::ifstream(process / "stat"), line)) continue;
    std::istringstream words(line.substr(line.rfind(')') + 1));
    const std::vector<std::string> fields(std::istream_iterator<std::string>(words), {});
    if (fields.size() <= kCore || !is_own_core(std::stoul(fields[kCore]))) continue;
    Known now = processes_[pid];
    const double ticks = std::stod(fields[kUserTicks]) + std::stod(fields[kSystemTicks]);
    // One that was seen just after its fork still had its parent's name.
    if (now.ticks == 0) now.use = use_of(process);
    used[now.use] += std::max(0.0, ticks - now.ticks);
    now.ticks = ticks;
    living[pid] = now;
  }
  processes_ = std::move(living);
  return used;
}

MachineUse::Ticks MachineUse::count(Tally& tally, double now_s) {
  Ticks used = ticks_of_processes();
  Ticks totals = ticks_of_cores();
  const Traffic traffic = traffic_of(ip_);
  totals["packets"] = traffic.packets;
  totals["sent"] = traffic.bytes_sent;
  const Ticks before = std::exchange(totals_, totals);
  const double took_s = now_s - std::exchange(counted_s_, now_s);
  if (before.empty() || took_s <= 0) return {};

  const auto grown = [&](const char* name) { return totals[name] - before.at(name); };
  used["plays"] = 0;
  double named = 0;
  for (const auto& [use, ticks] : used) named += ticks;
  used["plays"] = grown("programs") - named;
  for (const char* use : {"interrupts", "stolen", "disk", "idle"}) used[use] = grown(use);
  for (const auto& [use, ticks] : used) tally.add(use, ticks);
  tally.sample("packets_per_s", grown("packets") / took_s);
  tally.sample("sent_mb_per_s", grown("sent") / took_s / 1e6);
  if (readings_++ % kReadingsForEachList == 0) connections_ = Connections().count_at(ip_);
  tally.sample("connections", static_cast<double>(connections_));
  return used;
}

Json account_of_machines(const std::map<std::string, Tally>& machines) {
  Json accounts = Json::object();
  for (const auto& [key, tally] : machines) {
    double all = 0;
    for (const char* use : kCoreUses) all += tally.sum(use);
    if (all <= 0) continue;
    Json& account = accounts[key];
    for (const char* use : kCoreUses)
      account["percent"][use] = std::round(1000 * std::max(0.0, tally.sum(use)) / all) / 10;
    for (const auto& [name, spread] : tally.spreads) account[name] = spread.summary();
  }
  return accounts;
}

}  // namespace tickrec::load
