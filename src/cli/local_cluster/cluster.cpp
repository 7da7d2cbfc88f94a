#include "cli/local_cluster/cluster.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <sstream>
#include <thread>

#include "base/files.hpp"
#include "base/text.hpp"
#include "ledger/admission.hpp"
#include "ledger/recovery.hpp"
#include "os/signal.hpp"
#include "protocol/gateway.pb.h"
#include "protocol/rpc.hpp"
#include "protocol/settings.hpp"

namespace tickrec::local_cluster {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

// Recorders first read their folders, which may be large and cold.
constexpr auto kStartTimeout = 60s;
constexpr auto kLedgerTimeout = 3s;
// For servers to sync and exit, before they are killed.
constexpr auto kStopTimeout = 15s;
// Too short for a person to notice.
constexpr auto kPollInterval = 20ms;
constexpr int kInheritedLockFd = 3;

// Each member inherits a lock on a file that names its pid. While the lock is held the pid is still
// that member's, so a stale file never gets another program signalled.
fs::path pid_folder(const fs::path& folder) { return folder / "pids"; }

Fd open_file(const fs::path& path, int flags) {
  fs::create_directories(path.parent_path());
  return {::open(path.c_str(), flags | O_CREAT | O_CLOEXEC, 0600),
          "open " + printable(path.native())};
}

// A pid means something only in the namespace that it is from.
std::string pid_namespace() {
  std::error_code no_proc;
  return fs::read_symlink("/proc/self/ns/pid", no_proc);
}

struct LiveMember {
  pid_t pid = 0;
  std::string pid_namespace;  // Empty if it is not known.
};

std::vector<LiveMember> live_members(const fs::path& folder) {
  std::vector<LiveMember> members;
  std::error_code never_started;
  for (const auto& entry : fs::directory_iterator(pid_folder(folder), never_started)) {
    const Fd file = open_file(entry.path(), O_RDONLY);
    if (::flock(file.get(), LOCK_SH | LOCK_NB) == 0) continue;
    LiveMember member;
    std::istringstream(read_to_end(file.get())) >> member.pid >> member.pid_namespace;
    if (member.pid > 0) members.push_back(member);
  }
  return members;
}

Process start(const Layout& layout, const Member& member, const Flags& flags) {
  const Fd log = open_file(layout.log_of(member), O_WRONLY | O_APPEND);
  const Fd lock = open_file(pid_folder(layout.folder()) / member.name, O_WRONLY | O_TRUNC);
  const Fd nothing(::open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null");
  if (::flock(lock.get(), LOCK_EX) != 0) fail_errno("lock a pid file");
  ProcessOptions options{
      .arguments = {own_program(), member.role, "--config", layout.server_settings(), "--machine",
                    member.name, "--listen", member.listen, "--http", member.http, "--data",
                    layout.folder() / member.name},
      .fds = {{0, nothing.get()}, {1, log.get()}, {2, log.get()}, {kInheritedLockFd, lock.get()}},
      .own_session = true};
  for (const auto& [key, value] : flags) {
    options.arguments.insert(options.arguments.end(), {protocol::setting_flag(key), value});
  }
  Process process(options);
  write_all(lock.get(), fmt::format("{} {}", process.pid(), pid_namespace()));
  return process;
}

std::string last_line(const fs::path& file) {
  Bytes text = read_file(file);
  if (text.ends_with('\n')) text.pop_back();
  return text.substr(text.rfind('\n') + 1);
}

}  // namespace

Cluster::Cluster(os::Host& host, Layout layout, const Flags& flags) : layout_(std::move(layout)) {
  // Held until the members have their own locks, so that of two starts one sees the other.
  const Fd starting = open_file(layout_.folder() / "starting", O_RDONLY);
  if (::flock(starting.get(), LOCK_EX) != 0) fail_errno("lock the cluster's folder");
  if (is_running(layout_.folder())) {
    fail(Cause::kRefused,
         "a cluster is already running in {0}; stop it with 'tickrec down --dir {0}'",
         printable(layout_.folder().native()));
  }
  layout_.write_settings(host, flags);
  for (const Member& member : layout_.members()) {
    running_.push_back({member, start(layout_, member, flags)});
  }
}

void Cluster::check_alive() {
  for (auto& [member, process] : running_) {
    if (const auto end = process.poll()) {
      fail(Cause::kSystem, "{} {}: {}", member.name, end->describe(),
           last_line(layout_.log_of(member)));
    }
  }
}

os::Task<> Cluster::ready(os::Host& caller) {
  const os::Time deadline = caller.loop.now() + kStartTimeout;
  const size_t recorders = layout_.addresses("recorder").size();
  co_await confirm_addresses(caller, deadline);
  co_await ledger::admit_servers(caller, layout_.addresses("recorder"), caller.loop.now());
  const protocol::GetStatus question;
  for (const os::Address& gateway : layout_.addresses("gateway")) {
    while (true) {
      auto status = co_await os::attempt(protocol::call(caller, gateway, question, 1s));
      check_alive();
      if (status &&
          std::cmp_greater_equal(
              std::ranges::count_if(status->recorders(), &protocol::RecorderStatus::up), recorders))
        break;
      if (caller.loop.now() > deadline) {
        fail(Cause::kUnavailable, "the cluster did not start; see its logs in {}",
             printable(layout_.folder().native()));
      }
      co_await os::sleep(caller.loop, kPollInterval);
    }
  }
  // With too few recorders there is no ledger, and `tickrec status` says why.
  const protocol::ReadLedger nothing;
  const os::Address recorder = layout_.addresses("recorder").front();
  const auto read = co_await os::attempt(protocol::call(caller, recorder, nothing, kLedgerTimeout));
  if (read) co_await ledger::admit_servers(caller, layout_.addresses("gateway"), caller.loop.now());
}

// The ports may be others than last time. A copy of the whole folder is a cluster of its own.
os::Task<> Cluster::confirm_addresses(os::Host& caller, os::Time deadline) {
  const auto user = protocol::load_settings({{"config", layout_.user_settings()}});
  const ledger::KeyHolder key = ledger::key_holder(layout_.folder(), user.credentials.token);
  for (;;) {
    auto moved = co_await os::attempt(ledger::confirm_moves(
        caller, key, layout_.addresses("recorder"), ledger::Originals::kIgnore));
    check_alive();
    if (moved) co_return;
    if (moved.error().cause() != Cause::kUnavailable || caller.loop.now() > deadline)
      throw Error(moved.error());
    co_await os::sleep(caller.loop, kPollInterval);
  }
}

void Cluster::detach() {
  for (Running& running : running_) running.process.detach();
}

bool is_running(const fs::path& folder) { return !live_members(folder).empty(); }

size_t stop_cluster(const fs::path& folder) {
  const size_t count = live_members(folder).size();
  for (const int signal : {SIGTERM, SIGKILL}) {
    for (const LiveMember& member : live_members(folder)) {
      if (!member.pid_namespace.empty() && member.pid_namespace != pid_namespace()) {
        fail(Cause::kRefused, "the cluster in {} runs in another container; stop it from there",
             printable(folder.native()));
      }
      if (::kill(member.pid, signal) != 0 && errno != ESRCH) fail_errno("stop the cluster");
    }
    const auto deadline = std::chrono::steady_clock::now() + kStopTimeout;
    while (is_running(folder) && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kPollInterval);
    }
  }
  return count;
}

}  // namespace tickrec::local_cluster
