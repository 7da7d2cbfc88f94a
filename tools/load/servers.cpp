#include "load/servers.hpp"

#include <csignal>

#include "load/observe.hpp"
#include "load/queries.hpp"
#include "os/offload.hpp"

namespace tickrec::load {
namespace {

constexpr auto kObserveEvery = 100ms;
constexpr auto kStopPatience = 15s;

}  // namespace

os::Address listen_address(os::HostAndPort where) {
  if (!where.host.starts_with("127.")) where.host = "0.0.0.0";
  return os::join_address(where);
}

Server::Server(Run& run, Role role, Machine machine)
    : run_(run), role_(role), machine_(machine), group_(run.new_process_group()) {
  std::filesystem::create_directories(disk());
  if (role == Role::kRecorder && run.workload.has(Kind::kPowerLoss) && !run.layout.separate()) {
    // Large enough that a recorder can go over its budget, and be seen to.
    volume_.emplace(disk(),
                    static_cast<uint64_t>((2 * run.workload.cluster.budget_mb + 200) * kMb));
  }
}

std::filesystem::path Server::disk() const { return run_.folder_of(machine_) / name_of(role_); }

std::filesystem::path Server::log() const {
  return run_.options.logs / fmt::format("{}-m{}.log", name_of(role_), machine_);
}

void Server::launch() {
  const Port port = role_ == Role::kRecorder  ? Port::kRecorder
                    : role_ == Role::kGateway ? Port::kGateway
                                              : Port::kWorker;
  Launch launch = run_.launch("tickrec", machine_, "server");
  launch.arguments.emplace_back(name_of(role_));
  launch.option("--listen", listen_address(run_.layout.endpoint(machine_, port)))
      .option("--advertise", run_.layout.address(machine_, port))
      .option("--http", "127.0.0.1:0")
      .option("--data", data().string());
  if (run_.workload.cluster.zones > 0)
    launch.option("--zone", fmt::format("zone-{}", run_.layout.zone_of(machine_)));
  if (role_ == Role::kRecorder) {
    launch.option("--budget", std::llround(run_.workload.cluster.budget_mb * kMb))
        .option("--mark-share", run_.workload.cluster.mark_share);
    if (const uint64_t after_s = run_.workload.cluster.cold_after_s; after_s > 0) {
      launch.option("--cold-after", fmt::format("{}s", after_s))
          .option("--cold-store", run_.first_cold_store().string())
          .option("--second-cold-store", run_.second_cold_store().string());
    }
    if (const double idle_mb = run_.workload.cluster.idle_memory_mb; idle_mb >= 0)
      launch.option("--idle-memory", std::llround(idle_mb * kMb));
  }
  launch.log = log();
  launch.group = group_;
  written_before_launch_ = written_;
  cpu_before_launch_s_ = cpu_s_;
  child_ = std::make_shared<Child>(run_.real, launch);
}

std::vector<pid_t> Server::pids() const {
  return child_ ? std::vector{child_->pid()} : std::vector<pid_t>();
}

void Server::signal(int number) const {
  if (child_) child_->signal(number);
}

void Server::stop(int number) {
  observe();
  ++stops_;
  signal(number);
  signal(SIGCONT);
}

os::Task<> Server::ended() {
  const std::shared_ptr<Child> child = child_;
  if (!child) co_return;
  co_await child->wait(run_.loop().now() + kStopPatience);
  if (child_ == child) child_.reset();
}

os::Task<> Server::start() {
  co_await ended();
  if (--stops_ > 0) co_return;
  if (volume_) volume_->restore_power();
  launch();
}

void Server::cut_power() { volume_.value().cut_power(); }

os::Task<> Server::wipe() {
  if (volume_) volume_->restore_power();
  const auto remove = [folder = data()] { std::filesystem::remove_all(folder); };
  co_await os::offload(run_.loop(), remove);
}

void Server::observe() {
  if (stops_ == 0 && !child_->alive()) {
    run_.findings.fault(run_.findings.cluster, "servers_died",
                        fmt::format("{} of m{}: {}", name_of(role_), machine_, log_tail(log())));
    launch();
  }
  if (role_ != Role::kRecorder) return;
  Tally& tally = run_.findings.cluster;
  tally.peak("peak_disk_mb", static_cast<double>(disk_bytes(data())) / kMb);
  if (stops_ == 0) {
    const pid_t pid = child_->pid();
    tally.peak("peak_recorder_memory_mb", static_cast<double>(peak_memory_bytes(pid)) / kMb);
    written_ = std::max(written_, written_before_launch_ + bytes_written_by(pid));
    cpu_s_ = std::max(cpu_s_, cpu_before_launch_s_ + cpu_seconds(pid));
  }
}

Servers::Servers(Run& run) : run_(run), scope_(run.loop()) {
  const auto add = [&](Role role, const std::vector<Machine>& machines) {
    for (const Machine machine : machines) {
      if (run.layout.is_local(machine)) servers_.try_emplace({role, machine}, run, role, machine);
    }
  };
  if (!run.options.recorded) return;
  if (run.workload.cluster.cold_after_s > 0) {
    std::filesystem::create_directories(run.first_cold_store());
    std::filesystem::create_directories(run.second_cold_store());
  }
  add(Role::kGateway, run.layout.gateways());
  add(Role::kRecorder, run.layout.recorders());
  if (run.options.workers) add(Role::kWorker, run.layout.workers());
}

os::Task<> Servers::start() {
  for (auto& [key, server] : servers_) co_await server.start();
  scope_.spawn(watch());
}

os::Task<> Servers::watch() {
  while (true) {
    const os::Time next = run_.loop().now() + kObserveEvery;
    for (auto& [key, server] : servers_) {
      server.observe();
      co_await run_.sleep(0s);  // A press must not wait for a thousand of these.
    }
    co_await run_.sleep(next - run_.loop().now());
  }
}

os::Task<> Servers::wait_until_ready() {
  // A status lists every recorder, so a whole fleet must not ask for one.
  if (!run_.layout.is_observer()) co_return;
  const os::Time deadline = run_.layout.separate() ? run_.at(0) : run_.loop().now() + 60s;
  while (true) {
    auto status = co_await os::attempt(read_status(run_));
    const auto is_up = [&](const Server* server) { return status->up.contains(server->machine()); };
    if (status && std::ranges::all_of(all(Role::kRecorder), is_up)) co_return;
    if (run_.loop().now() > deadline) {
      fail(Cause::kUnavailable, "the cluster did not come up: {} {}",
           status ? "a recorder is missing" : status.error().what(),
           fmt::join(run_.findings.notes, "; "));
    }
    co_await run_.sleep(run_.layout.separate() ? 2s : 100ms);
  }
}

Server* Servers::find(Role role, Machine machine) {
  const auto found = servers_.find({role, machine});
  return found == servers_.end() ? nullptr : &found->second;
}

std::vector<Server*> Servers::all(Role role) {
  std::vector<Server*> found;
  for (auto& [key, server] : servers_) {
    if (server.role() == role) found.push_back(&server);
  }
  return found;
}

}  // namespace tickrec::load
