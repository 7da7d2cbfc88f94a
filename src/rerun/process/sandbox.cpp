#include "rerun/process/sandbox.hpp"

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
#include "rerun/process/interruption.hpp"
#include "rerun/process/pretended_disk.hpp"
#include "rerun/process/thread_limit.hpp"

namespace tickrec::rerun {
namespace {

// clang-format off
constexpr std::array kHarmlessCalls = {
    SYS_read, SYS_pread64, SYS_readv, SYS_write, SYS_writev, SYS_recvfrom, SYS_sendto, SYS_lseek,
    SYS_close, SYS_dup, SYS_dup2, SYS_fstat, SYS_poll, SYS_ppoll,
    SYS_mmap, SYS_munmap, SYS_mremap, SYS_mprotect, SYS_madvise, SYS_brk, SYS_userfaultfd,
#ifdef TICKREC_SANITIZED
    SYS_pipe, SYS_pipe2,  // UBSan tries an address by writing it to a pipe.
#endif
    SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sigaltstack, SYS_restart_syscall,
    SYS_futex, SYS_set_robust_list, SYS_rseq, SYS_sched_yield, SYS_sched_getaffinity,
    SYS_clock_gettime, SYS_clock_nanosleep, SYS_nanosleep, SYS_gettimeofday, SYS_time,
    SYS_getrandom, SYS_getrusage, SYS_getpid, SYS_gettid, SYS_uname, SYS_exit, SYS_exit_group};
constexpr std::array kPathCalls = {
    SYS_openat, SYS_newfstatat, SYS_access, SYS_faccessat, SYS_faccessat2, SYS_mkdir, SYS_mkdirat,
    SYS_unlink, SYS_rmdir, SYS_unlinkat, SYS_rename, SYS_renameat, SYS_getcwd,
    SYS_ftruncate, SYS_fallocate, SYS_creat, SYS_renameat2, SYS_readlink, SYS_readlinkat,
    SYS_statfs, SYS_fstatfs, SYS_link, SYS_linkat};
// A logger may make these of its file. The kernel says that they worked, and does nothing.
constexpr std::array kIgnoredCalls = {
    SYS_fsync, SYS_fdatasync, SYS_flock, SYS_fchmod, SYS_chmod, SYS_fchmodat, SYS_symlink,
    SYS_getdents64, SYS_msync, SYS_truncate, SYS_symlinkat, SYS_utimensat, SYS_chdir, SYS_fchdir,
    SYS_chown, SYS_fchown, SYS_lchown, SYS_fchownat, SYS_umask, SYS_fadvise64, SYS_sync,
    SYS_syncfs, SYS_sync_file_range, SYS_sendfile, SYS_copy_file_range};
constexpr std::array kNotedCalls = {
#ifndef TICKREC_SANITIZED
    SYS_pipe, SYS_pipe2,
#endif
    SYS_socket, SYS_socketpair, SYS_eventfd2, SYS_epoll_create, SYS_epoll_create1,
    SYS_timerfd_create, SYS_timer_create, SYS_signalfd4, SYS_inotify_init, SYS_inotify_init1};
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

// The dynamic loader must open the build by its path, which has been opened beforehand.
int64_t open_file(const char* path, int flags) {
  const int fd = opened_as(path);
  if (fd < 0) return pretended_disk::open(path, flags);
  const int64_t copy = syscall(SYS_lseek, fd, 0, SEEK_SET) == 0 ? syscall(SYS_dup, fd) : -1;
  return copy >= 0 ? copy : -EACCES;
}

int64_t status_of(int folder, const char* path, struct stat* out) {
  const int fd = *path == '\0' ? folder : opened_as(path);
  if (fd < 0) return pretended_disk::status(path, out);
  return syscall(SYS_fstat, fd, out) == 0 ? 0 : -EBADF;
}

// It is one of kPathCalls.
int64_t answer_path_call(int call, const std::array<greg_t, 4>& arguments) {
  const auto text = [&](size_t index) { return reinterpret_cast<char*>(arguments[index]); };
  const auto number = [&](size_t index) { return static_cast<int>(arguments[index]); };
  struct stat unused{};
  switch (call) {
    case SYS_openat:
      return open_file(text(1), number(2));
    case SYS_newfstatat:
      return status_of(number(0), text(1), reinterpret_cast<struct stat*>(arguments[2]));
    case SYS_access:
    case SYS_faccessat:
    case SYS_faccessat2:
      return pretended_disk::status(text(call == SYS_access ? 0 : 1), &unused);
    case SYS_mkdir:
    case SYS_mkdirat:
      return pretended_disk::make_folder(text(call == SYS_mkdir ? 0 : 1));
    case SYS_unlink:
    case SYS_rmdir:
    case SYS_unlinkat:
      return pretended_disk::remove(text(call == SYS_unlinkat ? 1 : 0));
    case SYS_ftruncate:
    case SYS_fallocate:
      return pretended_disk::resize(number(0), arguments[call == SYS_ftruncate ? 1 : 3]);
    case SYS_rename:
      return pretended_disk::rename(text(0), text(1));
    case SYS_creat:
      return pretended_disk::open(text(0), O_CREAT);
    case SYS_link:
    case SYS_linkat:
      return pretended_disk::make_file(text(call == SYS_link ? 1 : 3));
    case SYS_readlink:
      return pretended_disk::link_target(text(0), text(1), arguments[2]);
    case SYS_readlinkat:
      return pretended_disk::link_target(text(1), text(2), arguments[3]);
    case SYS_statfs:
    case SYS_fstatfs:
      return pretended_disk::space(reinterpret_cast<struct statfs*>(arguments[1]));
    case SYS_renameat:
    case SYS_renameat2:
      return pretended_disk::rename(text(1), text(3));
    default:
      return pretended_disk::working_folder(text(0), arguments[1]);
  }
}

// A filter cannot read a path, so the calls that have one are trapped and answered here. A game
// that replaces this handler gains nothing: the kernel never runs those calls.
void answer_trapped_call(int /*signal*/, siginfo_t* info, void* context) {
  if (info->si_syscall == SYS_tgkill) exit_for_own_signal(SIGKILL);
  greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  if (std::ranges::count(kNotedCalls, info->si_syscall) > 0) {
    tell_of_refusal(info->si_syscall, registers[REG_RDI], registers[REG_RSI]);
    registers[REG_RAX] = -EPERM;
    return;
  }
  registers[REG_RAX] = answer_path_call(info->si_syscall, {registers[REG_RDI], registers[REG_RSI],
                                                           registers[REG_RDX], registers[REG_R10]});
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

void load_filter(bool is_supervised) {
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
  for (const int call : kPathCalls) always(SCMP_ACT_TRAP, call);
  for (const int call : kIgnoredCalls) always(SCMP_ACT_ERRNO(0), call);
  // With no tracer this refuses too, but unlike an error it lets the other filter ask first.
  for (const int call : kNotedCalls)
    always(is_supervised ? SCMP_ACT_TRACE(0) : SCMP_ACT_TRAP, call);
  for (const int command : {F_GETFD, F_SETFD, F_GETFL, F_SETFL})  // As fdopen() needs.
    allow_if(SYS_fcntl, 1, kIoctlMask, command);
  for (const int command : {F_SETLK, F_SETLKW, F_OFD_SETLK, F_OFD_SETLKW}) {
    const scmp_arg_cmp is_lock{1, SCMP_CMP_MASKED_EQ, kIoctlMask, static_cast<uint64_t>(command)};
    check(seccomp_rule_add_array(filter.get(), SCMP_ACT_ERRNO(0), SYS_fcntl, 1, &is_lock));
  }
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

std::span<const int> noted_calls() { return kNotedCalls; }

void enter_sandbox(const std::vector<std::string>& readable, uint64_t memory_bytes,
                   bool is_supervised) {
  for (const std::string& path : readable) {
    const int fd = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    if (fd >= 0) opened_files.push_back({path, fd});
  }
  pretended_disk::prepare();
  struct sigaction action{};
  action.sa_sigaction = answer_trapped_call;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigaction(SIGSYS, &action, nullptr);

  limit(RLIMIT_CORE, 0);
  limit(RLIMIT_FSIZE, limits::kWorldBytes);  // It can write two memory files, of a world each.
#ifndef TICKREC_SANITIZED                    // A sanitizer reserves terabytes.
  limit(RLIMIT_AS, memory_bytes);
#endif
  load_filter(is_supervised);
}

}  // namespace tickrec::rerun

#ifdef TICKREC_SANITIZED
// A game's crash must be seen as its signal, and the sandbox has no environment to say so in.
extern "C" const char* __asan_default_options() { return "handle_segv=0"; }
#endif
