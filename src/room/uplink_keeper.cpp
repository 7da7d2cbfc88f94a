#include "room/uplink_keeper.hpp"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include <filesystem>

#include "base/log.hpp"

namespace tickrec::room {
namespace {

using namespace std::chrono_literals;
using std::chrono::milliseconds;

// After this the room starts anyway, and the log waits in shared memory.
constexpr world::Duration kHelloPatience = 30s;
// An uplink that keeps dying young is started again less and less often.
constexpr world::Duration kYoung = 2s;
constexpr milliseconds kLongestPause = 2s;

// A copy that cannot collide with the numbers that the uplink inherits.
Fd lifted(int fd) {
  return {fcntl(fd, F_DUPFD_CLOEXEC, link::kLifelineFd + 1), "duplicate a descriptor"};
}

bool readable_within(const Fd& fd, milliseconds timeout) {
  pollfd wanted{.fd = fd.get(), .events = POLLIN};
  return poll(&wanted, 1, static_cast<int>(timeout.count())) > 0;
}

// The child gets `descriptors` from number 3 up, standard error, and nothing else of the room's. It
// has a process group of its own, so that a Ctrl-C that ends the room leaves it to save the rest.
pid_t spawn_with(const std::vector<std::string>& command, const std::vector<int>& descriptors) {
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  int number = link::kSharedFd;
  for (const int fd : descriptors) posix_spawn_file_actions_adddup2(&files, fd, number++);
  posix_spawn_file_actions_addclosefrom_np(&files, number);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, "/dev/null", O_WRONLY, 0);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);

  std::vector<char*> words;
  words.reserve(command.size() + 1);
  for (const std::string& word : command) words.push_back(const_cast<char*>(word.c_str()));
  words.push_back(nullptr);

  pid_t pid = 0;
  const int error = posix_spawnp(&pid, words[0], &files, &attributes, words.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) {
    fail(Cause::kSystem,
         "could not run {} as the room's uplink ({}); put tickrec on PATH or set TICKREC_PROGRAM",
         command[0], std::strerror(error));
  }
  return pid;
}

std::string describe(int status) {
  if (WIFSIGNALED(status)) return fmt::format("was killed by signal {}", WTERMSIG(status));
  return fmt::format("exited with status {}", WEXITSTATUS(status));
}

}  // namespace

UplinkKeeper::UplinkKeeper(std::vector<std::string> command, const std::vector<int>& descriptors,
                           link::Shared& shared)
    : command_(std::move(command)),
      shared_(shared),
      stop_(eventfd(0, EFD_CLOEXEC), "make an eventfd") {
  for (const int fd : descriptors) descriptors_.push_back(lifted(fd));
  spawn();
  wait_for_hello();
  // An ordinary thread, since each new uplink inherits its scheduling.
  thread_ = world::start_thread("tickrec-keeper", [this](const std::stop_token&) { keep(); });
}

UplinkKeeper::~UplinkKeeper() { eventfd_write(stop_.get(), 1); }

bool UplinkKeeper::wait_until_done(world::Duration patience) {
  const world::Clock::time_point deadline = world::Clock::now() + patience;
  for (auto now = world::Clock::now(); done_.count() == 0 && now < deadline;) {
    done_.wait(0, deadline - now);
    now = world::Clock::now();
  }
  return done_.count() != 0;
}

void UplinkKeeper::spawn() {
  std::array<int, 2> pipe{};
  if (pipe2(pipe.data(), O_CLOEXEC) != 0) fail_errno("make a pipe for the uplink");
  Fd ours(pipe[0]);
  const Fd theirs = lifted(Fd(pipe[1]).get());

  std::vector<int> inherited;
  inherited.reserve(descriptors_.size() + 1);
  for (const Fd& fd : descriptors_) inherited.push_back(fd.get());
  inherited.push_back(theirs.get());
  pid_ = spawn_with(command_, inherited);
  lifeline_ = std::move(ours);
}

void UplinkKeeper::wait_for_hello() {
  const world::Clock::time_point deadline = world::Clock::now() + kHelloPatience;
  while (!shared_.hello && world::Clock::now() < deadline) {
    if (!readable_within(lifeline_, 2ms) || shared_.hello) continue;
    fail(Cause::kUnavailable, "the room's uplink {} as it started; standard error has its reason",
         describe(reap()));
  }
}

// If the studio's server reaps children itself, the status is lost, and reads as success.
int UplinkKeeper::reap() {
  int status = 0;
  waitpid(pid_.exchange(0), &status, 0);
  return status;
}

void UplinkKeeper::keep() {
  for (milliseconds pause = 0ms;;) {
    const world::Clock::time_point started = world::Clock::now();
    if (pid_ != 0) {
      std::array<pollfd, 2> wanted{{{stop_.get(), POLLIN}, {lifeline_.get(), POLLIN}}};
      if (poll(wanted.data(), wanted.size(), -1) < 0) continue;
      if (wanted[0].revents != 0) return;
      const int status = reap();
      if (status == 0 && shared_.ended != link::RoomState::Phase::kRunning) return done_.ring();
      log::warning("starting the room's uplink again", "why", "it " + describe(status));
    }

    const bool died_young = world::Clock::now() - started < kYoung;
    pause = died_young ? std::min(2 * pause + 5ms, kLongestPause) : 0ms;
    if (readable_within(stop_, pause)) return;
    try {
      spawn();
      ++shared_.counters.uplink_restarts;
    } catch (const Error& error) {
      log::error("the room has no uplink", "why", error.what());
    }
  }
}

std::string find_tickrec(std::string_view configured) {
  if (!configured.empty()) return std::string(configured);
  if (const char* const variable = std::getenv("TICKREC_PROGRAM")) return variable;
  std::error_code ignored;
  const std::filesystem::path beside =
      std::filesystem::read_symlink("/proc/self/exe", ignored).replace_filename("tickrec");
  return access(beside.c_str(), X_OK) == 0 ? beside.string() : "tickrec";
}

}  // namespace tickrec::room
