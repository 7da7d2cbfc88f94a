#include "load/faults.hpp"

#include <csignal>

#include "base/log.hpp"
#include "load/network_fault.hpp"
#include "os/offload.hpp"

namespace tickrec::load {
namespace {

// How long after a recorder fails its rooms' presses are still said to have met the fault.
constexpr double kFailoverS = 5;
constexpr double kSurveyLeadS = 0.1;

std::optional<std::filesystem::path> packs_in(const std::filesystem::path& store) {
  std::error_code hidden;
  for (const auto& cluster : std::filesystem::directory_iterator(store, hidden)) {
    if (std::filesystem::exists(cluster.path() / "packs")) return cluster.path() / "packs";
  }
  return std::nullopt;
}

}  // namespace

Faults::Faults(Run& run, Servers& servers, Rooms& rooms, Presses& presses)
    : run_(run),
      servers_(servers),
      rooms_(rooms),
      presses_(presses),
      ended_(run.loop()),
      scope_(run.loop()) {}

void Faults::survey() {
  std::map<int, Connections> by_network;
  surveyed_.clear();
  for (const auto& room : rooms_.all()) {
    const int network = run_.network_of(room->plan().machine);
    const InNetwork there(network);
    for (const Connection& connection : by_network[network].of(room->pids())) {
      surveyed_.emplace_back(room.get(), connection);
    }
  }
}

void Faults::warn_of(const Event& event, Role role, uint64_t unit) {
  const Layout& layout = run_.layout;
  const Machine machine = layout.machine_of(role, unit);
  const bool whole_machine = event.kind == Kind::kDestroy || layout.needs_owner(event);
  if (role != Role::kRecorder && !(whole_machine && machine < layout.recorders().size())) return;
  struck_recorders_.insert(machine);
  if (event.kind == Kind::kOldDisk)
    return scope_.spawn(warn_of_roll_back(machine, run_.now_s() + event.for_s));
  // A room can leave a failed recorder behind, but not a slow one or the last three.
  const bool lasts = event.kind == Kind::kSlow || event.target == Target::kAllRecorders ||
                     layout.recorders().size() < kCopies + event.count;
  warn_rooms_of(machine, lasts ? event.for_s : 0);
}

void Faults::warn_rooms_of(Machine recorder, double for_s) {
  const os::HostAndPort where = run_.layout.endpoint(recorder, Port::kRecorder);
  const Endpoint victim{ip_of(where.host), where.port};
  for (const auto& [room, connection] : surveyed_) {
    if (connection.remote != victim) continue;
    presses_.note_fault(*room, run_.now_s() + for_s + kFailoverS);
    if (for_s > kSurveyLeadS) presses_.note_cut_off(*room, run_.now_s() + for_s);
  }
}

os::Task<> Faults::warn_of_roll_back(Machine recorder, double at_s) {
  co_await wait_out(at_s - kSurveyLeadS);
  survey();
  warn_rooms_of(recorder, kSurveyLeadS);
}

void Faults::strike(const Event& event, Role role, uint64_t unit, Machine machine) {
  log::info("fault", "at_s", fmt::format("{:.2f}", run_.now_s()), "kind", name_of(event.kind),
            name_of(role), role == Role::kRoom || role == Role::kUplink ? unit + 1 : unit);
  run_.findings.cluster.add(fmt::format("faults.{}", name_of(event.kind)));
  if (event.kind == Kind::kDestroy) {
    std::optional<double> back_s;
    if (event.for_s > 0) back_s = run_.now_s() + event.for_s;
    scope_.spawn(destroy(machine, back_s));
  } else if (role == Role::kRoom || role == Role::kUplink) {
    strike_room(event, role, unit);
  } else {
    strike_server(event, *servers_.find(role, unit));
  }
}

void Faults::strike_store(const Event& event) {
  const std::filesystem::path store = run_.first_cold_store();
  const std::optional<std::filesystem::path> packs = packs_in(store);
  if (!packs) {
    return run_.findings.fault(
        run_.findings.cluster, "faults_missed",
        fmt::format("the {} at {} s found no pack", name_of(event.kind), event.at_s));
  }
  log::info("fault", "at_s", fmt::format("{:.2f}", run_.now_s()), "kind", name_of(event.kind));
  run_.findings.cluster.add(fmt::format("faults.{}", name_of(event.kind)));
  if (event.kind == Kind::kCorruptStore)
    return scope_.spawn(corrupt(*packs, run_.draws("corrupt store", ++disk_faults_)));
  const std::filesystem::path hidden = store.string() + "-hidden";
  std::filesystem::rename(store, hidden);
  const auto put_back = [store, hidden] { std::filesystem::rename(hidden, store); };
  if (event.for_s > 0) scope_.spawn(undo_at(put_back, run_.now_s() + event.for_s));
}

void Faults::strike_server(const Event& event, Server& server) {
  const double until_s = run_.now_s() + event.for_s;
  switch (event.kind) {
    case Kind::kCorrupt:
      return scope_.spawn(
          corrupt(server.data(), run_.draws("corrupt", server.machine(), ++disk_faults_)));
    case Kind::kOldDisk:
      return scope_.spawn(roll_back(server, until_s));
    case Kind::kPause:
      server.signal(SIGSTOP);
      return scope_.spawn(undo_at([&server] { server.signal(SIGCONT); }, until_s));
    case Kind::kPartition:
    case Kind::kSlow:
      return scope_.spawn(cut_off(event, *server.group(), server.pids()));
    default:
      server.stop(event.kind == Kind::kRestart ? SIGTERM : SIGKILL);
      if (event.kind == Kind::kPowerLoss) server.cut_power();
      return scope_.spawn(restart_at(server, until_s));
  }
}

void Faults::strike_room(const Event& event, Role role, uint64_t rank) {
  const double until_s = run_.now_s() + event.for_s;
  const std::shared_ptr<LiveRoom> room = rooms_.at(rank);
  if (!room) return;
  const bool cuts_it_off = role == Role::kUplink || event.kind == Kind::kPause ||
                           event.kind == Kind::kPartition || event.kind == Kind::kSlow;
  if (cuts_it_off) {
    presses_.note_fault(*room, until_s + kFailoverS);
    presses_.note_cut_off(*room, until_s);
  }
  switch (event.kind) {
    case Kind::kLoseLog:
      return room->signal(Role::kRoom, SIGUSR1);
    case Kind::kPause:
      room->signal(role, SIGSTOP);
      return scope_.spawn(undo_at([room, role] { room->signal(role, SIGCONT); }, until_s));
    case Kind::kPartition:
    case Kind::kSlow:
      return scope_.spawn(cut_off(event, *room->process_group(), room->pids()));
    default:
      if (role == Role::kUplink) return room->signal(role, SIGKILL);
      rooms_.hold_back(rank, until_s);
      if (event.kind == Kind::kNewBuild) rooms_.give_new_build(rank);
      return event.kind == Kind::kCrash ? room->crash() : room->end();
  }
}

// Changing the firewall takes a tenth of a second, for which presses must not wait.
os::Task<> Faults::cut_off(Event event, gid_t group, std::vector<pid_t> pids) {
  const auto fault = std::make_shared<std::optional<NetworkFault>>();
  const auto begin = [=, layout = run_.layout] { fault->emplace(layout, event.kind, group, pids); };
  const auto end = [fault] { fault->reset(); };
  co_await os::offload(run_.loop(), begin);
  co_await wait_out(run_.now_s() + event.for_s);
  co_await os::offload(run_.loop(), end);
}

os::Task<> Faults::wait_out(double until_s) {
  if (!ending_) co_await ended_.wait_until(run_.at(until_s));
}

os::Task<> Faults::undo_at(std::function<void()> undo, double until_s) {
  co_await wait_out(until_s);
  undo();
}

os::Task<> Faults::restart_at(Server& server, double until_s) {
  co_await wait_out(until_s);
  co_await server.start();
}

os::Task<> Faults::corrupt(std::filesystem::path folder, Draws draws) {
  const auto damage = [folder, draws] { corrupt_files(folder, draws); };
  co_await os::offload(run_.loop(), damage);
}

os::Task<> Faults::roll_back(Server& server, double at_s) {
  const std::filesystem::path data = server.data();
  const auto old = run_.options.folder / fmt::format("old-disk-{}", ++disk_faults_);
  const auto keep = [data, old] { copy_folder(data, old); };
  co_await os::offload(run_.loop(), keep);
  co_await wait_out(at_s);
  server.stop(SIGKILL);
  co_await server.ended();
  co_await server.wipe();
  const auto put_back = [data, old] {
    copy_folder(old, data);
    std::filesystem::remove_all(old);
    sync_file_system(data);
  };
  co_await os::offload(run_.loop(), put_back);
  co_await server.start();
}

os::Task<> Faults::destroy(Machine machine, std::optional<double> back_s) {
  std::vector<Server*> lost;
  for (const Role role : {Role::kRecorder, Role::kGateway, Role::kWorker}) {
    if (Server* server = servers_.find(role, machine)) lost.push_back(server);
  }
  for (Server* server : lost) server->stop(SIGKILL);
  for (const auto& room : rooms_.all()) {
    if (room->plan().machine == machine) room->destroy();
  }
  run_.wipe_rooms_files(machine);
  for (Server* server : lost) {
    co_await server->ended();
    co_await server->wipe();
  }
  if (!back_s) co_return;
  co_await wait_out(*back_s);
  for (Server* server : lost) co_await server->start();
}

os::Task<> Faults::end_all() {
  ending_ = true;
  ended_.notify();
  co_await scope_.join();
}

}  // namespace tickrec::load
