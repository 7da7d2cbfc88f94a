#include "base/process.hpp"

#include <fcntl.h>
#include <malloc.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <mutex>
#include <set>
#include <thread>

#include "base/orphans.hpp"
#include "base/process_time.hpp"
#include "base/text.hpp"

namespace tickrec {
namespace {

// Those that a Process has yet to reap, in a process that reaps orphans.
struct OwnChildren {
  std::mutex mutex;
  std::set<pid_t> pids;
};
OwnChildren* own_children = nullptr;

void reap_orphans() {
  const std::lock_guard lock(own_children->mutex);
  for (const pid_t child : children_of(getpid())) {
    if (!own_children->pids.contains(child)) ::waitpid(child, nullptr, WNOHANG);
  }
}

std::vector<std::string> environment_of(const ProcessOptions& options) {
  std::vector<std::string> entries;
  for (char** entry = environ; options.inherit_environment && *entry != nullptr; ++entry) {
    const std::string name(*entry, std::strcspn(*entry, "="));
    if (!options.environment.contains(name)) entries.emplace_back(*entry);
  }
  for (const auto& [name, value] : options.environment) {
    entries.push_back(fmt::format("{}={}", name, value));
  }
  return entries;
}

std::vector<char*> pointers_to(const std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  return pointers;
}

pid_t spawn(const ProcessOptions& options) {
  // The sources are first moved above every target, so that no copy overwrites another's source.
  const int first_unused = std::max(3, options.fds.empty() ? 0 : options.fds.rbegin()->first + 1);
  std::map<int, Fd> sources;
  for (const auto& [target, source] : options.fds) {
    sources[target] = Fd(::fcntl(source, F_DUPFD_CLOEXEC, first_unused), "pass a file to a child");
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (int fd = 0; fd < first_unused; ++fd) {
    if (sources.contains(fd)) {
      posix_spawn_file_actions_adddup2(&actions, sources[fd].get(), fd);
    } else if (fd > STDERR_FILENO) {
      posix_spawn_file_actions_addclose(&actions, fd);
    }
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, first_unused);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF |
                                            (options.own_session ? POSIX_SPAWN_SETSID : 0));

  const std::vector<std::string> environment = environment_of(options);
  pid_t pid = 0;
  const int error =
      ::posix_spawnp(&pid, options.arguments.at(0).c_str(), &actions, &attributes,
                     pointers_to(options.arguments).data(), pointers_to(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    errno = error;
    fail_errno("start " + printable(options.arguments[0]));
  }
  return pid;
}

pid_t spawn_own(const ProcessOptions& options) {
  if (own_children == nullptr) return spawn(options);
  const std::lock_guard lock(own_children->mutex);
  return *own_children->pids.insert(spawn(options)).first;
}

}  // namespace

void reap_orphans_if_first() {
  if (getpid() != 1) return;
  own_children = new OwnChildren;
  std::thread([] {
    for (;; reap_orphans()) std::this_thread::sleep_for(std::chrono::seconds(1));
  }).detach();
}

std::string ProcessEnd::describe() const {
  if (signal == 0) return fmt::format("exited with code {}", code);
  return fmt::format("was killed by signal {} ({})", signal, ::strsignal(signal));
}

Process::Process(const ProcessOptions& options)
    : pid_(spawn_own(options)),
      pidfd_(static_cast<int>(::syscall(SYS_pidfd_open, pid_, 0)), "watch a child process") {}

Process::~Process() {
  if (!pidfd_) return;
  signal(SIGKILL);
  reap(true);
}

void Process::signal(int number) const {
  ::syscall(SYS_pidfd_send_signal, pidfd_.get(), number, nullptr, 0);
}

std::optional<ProcessEnd> Process::reap(bool block) {
  if (end_) return end_;
  int status = 0;
  const pid_t ended = TEMP_FAILURE_RETRY(::waitpid(pid_, &status, block ? 0 : WNOHANG));
  if (ended == 0) return std::nullopt;
  if (own_children != nullptr) {
    const std::lock_guard lock(own_children->mutex);
    own_children->pids.erase(pid_);
  }
  // A program that ignores SIGCHLD, as a game server may, is never told its children's codes.
  if (ended < 0) return end_ = ProcessEnd{.code = -1};
  return end_ = WIFEXITED(status) ? ProcessEnd{.code = WEXITSTATUS(status)}
                                  : ProcessEnd{.signal = WTERMSIG(status)};
}

std::filesystem::path own_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

void allow_many_files() {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);
}

void fill_standard_descriptors() {
  for (int fd = 0; fd <= STDERR_FILENO; ++fd) {
    // Input and output are opened the wrong way round, so that using them still fails.
    const int mode = fd == STDOUT_FILENO ? O_RDONLY : O_WRONLY;
    if (::fcntl(fd, F_GETFD) < 0 && ::open("/dev/null", mode) < 0) fail_errno("open /dev/null");
  }
}

void keep_freed_buffers() {
  constexpr int kKeptBytes = 32 << 20;
  mallopt(M_MMAP_THRESHOLD, kKeptBytes);
  mallopt(M_TRIM_THRESHOLD, kKeptBytes);
}

}  // namespace tickrec
