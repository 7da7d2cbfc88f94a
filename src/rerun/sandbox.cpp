#include "rerun/sandbox.hpp"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <memory>
#include <utility>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "rerun/interruption.hpp"

namespace tickrec::rerun {
namespace {

// clang-format off
constexpr std::array kHarmlessCalls = {
    SYS_read, SYS_pread64, SYS_readv, SYS_write, SYS_writev, SYS_recvfrom, SYS_sendto, SYS_lseek,
    SYS_close, SYS_dup, SYS_fstat, SYS_poll, SYS_ppoll,
    SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_brk, SYS_userfaultfd,
#ifdef TICKREC_SANITIZED
    SYS_pipe, SYS_pipe2,  // UBSan tries an address by writing it to a pipe.
#endif
    SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sigaltstack, SYS_restart_syscall,
    SYS_futex, SYS_set_robust_list, SYS_rseq, SYS_sched_yield, SYS_sched_getaffinity,
    SYS_clock_gettime, SYS_clock_nanosleep, SYS_nanosleep, SYS_gettimeofday, SYS_time,
    SYS_getrandom, SYS_getrusage, SYS_getpid, SYS_gettid, SYS_uname, SYS_exit, SYS_exit_group};
// clang-format on

constexpr uint64_t kIoctlTypeMask = 0xff00;
constexpr uint64_t kUserfaultIoctls = UFFDIO << 8;
constexpr uint64_t kIoctlMask = 0xffffffff;
constexpr uint64_t kPagemapScanIoctl = 0xc0606610;

struct OpenedFile {
  std::string path;
  int fd;
};
std::vector<OpenedFile> opened_files;  // Read by the signal handler.

int opened_as(const char* path) {
  const auto found = std::ranges::find(opened_files, std::string_view(path), &OpenedFile::path);
  return found == opened_files.end() ? -1 : found->fd;
}

// A filter cannot read a path, yet the dynamic loader must open the build by one. So the two calls
// that it makes are trapped, and answered here from descriptors that were opened beforehand. A game
// that replaces this handler gains nothing: the kernel never runs those calls.
void answer_trapped_call(int /*signal*/, siginfo_t* info, void* context) {
  if (info->si_syscall == SYS_tgkill) exit_for_own_signal(SIGKILL);
  greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  const auto* path = reinterpret_cast<const char*>(registers[REG_RSI]);
  const long fd = *path == '\0' ? registers[REG_RDI] : opened_as(path);
  long result = -1;
  if (info->si_syscall == SYS_newfstatat) {
    result = syscall(SYS_fstat, fd, registers[REG_RDX]);
  } else if (*path != '\0' && syscall(SYS_lseek, fd, 0, SEEK_SET) == 0) {
    result = syscall(SYS_dup, fd);
  }
  registers[REG_RAX] = result >= 0 ? result : -EACCES;
}

void limit(int resource, uint64_t value) {
  rlimit bounds{};
  getrlimit(resource, &bounds);
  bounds.rlim_cur = bounds.rlim_max = std::min<rlim_t>(value, bounds.rlim_max);
  if (setrlimit(resource, &bounds) != 0) fail_errno("limit the game's process");
}

void check(int result) {
  if (result == 0) return;
  errno = -result;
  fail_errno("confine the game's process with seccomp");
}

void load_filter() {
  const std::unique_ptr<void, void (*)(void*)> filter(seccomp_init(SCMP_ACT_ERRNO(EPERM)),
                                                      seccomp_release);
  TICKREC_ASSERT(filter != nullptr);
  const auto always = [&](uint32_t action, int call) {
    check(seccomp_rule_add_array(filter.get(), action, call, 0, nullptr));
  };
  const auto allow_if = [&](int call, unsigned argument, uint64_t mask, uint64_t value) {
    const scmp_arg_cmp condition{argument, SCMP_CMP_MASKED_EQ, mask, value};
    check(seccomp_rule_add_array(filter.get(), SCMP_ACT_ALLOW, call, 1, &condition));
  };
  for (const int call : kHarmlessCalls) always(SCMP_ACT_ALLOW, call);
  always(SCMP_ACT_TRAP, SYS_openat);
  always(SCMP_ACT_TRAP, SYS_newfstatat);
  // A filter cannot read clone3's flags. Told that it does not exist, glibc uses clone.
  always(SCMP_ACT_ERRNO(ENOSYS), SYS_clone3);
  allow_if(SYS_clone, 0, CLONE_THREAD, CLONE_THREAD);
  // For abort() and raise(). No handler could tell who has sent a SIGKILL, so that is trapped.
  const auto on_raising = [&](uint32_t action, scmp_compare comparison) {
    const scmp_arg_cmp conditions[] = {{0, SCMP_CMP_MASKED_EQ, kIoctlMask, uint64_t(getpid())},
                                       {2, comparison, SIGKILL, 0}};
    check(seccomp_rule_add_array(filter.get(), action, SYS_tgkill, 2, conditions));
  };
  on_raising(SCMP_ACT_ALLOW, SCMP_CMP_NE);
  on_raising(SCMP_ACT_TRAP, SCMP_CMP_EQ);
  allow_if(SYS_ioctl, 1, kIoctlTypeMask, kUserfaultIoctls);
  allow_if(SYS_ioctl, 1, kIoctlMask, kPagemapScanIoctl);
  // Without this, older kernels slow a filtered process down with speculation barriers.
  check(seccomp_attr_set(filter.get(), SCMP_FLTATR_CTL_SSB, 1));
  check(seccomp_load(filter.get()));
}

}  // namespace

void enter_sandbox(const std::vector<std::string>& readable, uint64_t memory_bytes) {
  for (const std::string& path : readable) {
    const int fd = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (fd >= 0) opened_files.push_back({path, fd});
  }
  struct sigaction action{};
  action.sa_sigaction = answer_trapped_call;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigaction(SIGSYS, &action, nullptr);

  limit(RLIMIT_CORE, 0);
  limit(RLIMIT_FSIZE, limits::kWorldBytes);  // It can write two memory files, of a world each.
#ifndef TICKREC_SANITIZED                    // A sanitizer reserves terabytes.
  limit(RLIMIT_AS, memory_bytes);
#endif
  load_filter();
}

}  // namespace tickrec::rerun

#ifdef TICKREC_SANITIZED
// A game's crash must be seen as its signal, and the sandbox has no environment to say so in.
extern "C" const char* __asan_default_options() { return "handle_segv=0"; }
#endif
