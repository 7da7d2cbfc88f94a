#include "load/isolation.hpp"

#include <arpa/inet.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/fd.hpp"
#include "base/process_time.hpp"

namespace tickrec::load {
namespace {

constexpr const char* kPrivateAddress = "10.0.0.1";
constexpr int kCouldNotRun = 2;

// Each child that dies hands its own children to this process, so this ends when all are gone.
void kill_descendants() {
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  do {
    for (const pid_t child : children_of(getpid())) kill(child, SIGKILL);
  } while (wait(nullptr) > 0 || errno == EINTR);
}

void clean_up(const std::filesystem::path& folder) {
  kill_descendants();
  std::error_code ignored;
  std::filesystem::remove_all(folder, ignored);
}

// Reaps orphans until `worker` ends, and returns its exit code.
int look_after(pid_t worker, const sigset_t& signals) {
  while (true) {
    // It fails if this process was only stopped and continued.
    if (TEMP_FAILURE_RETRY(sigwaitinfo(&signals, nullptr)) != SIGCHLD) kill(worker, SIGTERM);
    int status = 0;
    for (pid_t ended = 0; (ended = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (ended == worker) return WIFEXITED(status) ? WEXITSTATUS(status) : kCouldNotRun;
    }
  }
}

bool become_root_of_own_namespace() {
  const uid_t user = getuid();
  const gid_t group = getgid();
  if (unshare(CLONE_NEWUSER) != 0) return false;
  std::ofstream("/proc/self/setgroups") << "deny";
  std::ofstream("/proc/self/uid_map") << "0 " << user << " 1";
  std::ofstream("/proc/self/gid_map") << "0 " << group << " 1";
  return true;
}

void bring_up_loopback() {
  const Fd control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket");
  ifreq device{};
  std::strncpy(device.ifr_name, "lo", IFNAMSIZ);
  device.ifr_flags = IFF_UP | IFF_LOOPBACK | IFF_RUNNING;
  if (ioctl(control.get(), SIOCSIFFLAGS, &device) != 0) fail_errno("bring up a private network");
  std::strncpy(device.ifr_name, "lo:1", IFNAMSIZ);
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {inet_addr(kPrivateAddress)}};
  std::memcpy(&device.ifr_addr, &address, sizeof address);
  if (ioctl(control.get(), SIOCSIFADDR, &device) != 0) fail_errno("address a private network");
}

}  // namespace

int run_and_clean_up(const std::filesystem::path& folder, const std::function<int()>& work) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGCHLD, SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, signal);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  const pid_t worker = fork();
  if (worker < 0) fail_errno("start the driver");
  if (worker == 0) {
    setsid();
    prctl(PR_SET_PDEATHSIG, SIGTERM);
    sigprocmask(SIG_UNBLOCK, &signals, nullptr);
  }
  const int code = worker == 0 ? work() : look_after(worker, signals);
  clean_up(folder);
  return code;
}

std::string enter_private_network() {
  constexpr int kNamespaces = CLONE_NEWNET | CLONE_NEWNS;
  if (unshare(kNamespaces) != 0 && !(become_root_of_own_namespace() && unshare(kNamespaces) == 0)) {
    // An address that no other driver on this computer has.
    const pid_t pid = getpid();
    return fmt::format("127.{}.{}.{}", 1 + (pid >> 16), (pid >> 8) & 255, pid & 255);
  }
  if (mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0)
    fail_errno("keep mounts private");
  bring_up_loopback();
  return kPrivateAddress;
}

}  // namespace tickrec::load
