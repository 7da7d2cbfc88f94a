#include "rerun/causes/watchpoints.hpp"

#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <future>

namespace tickrec::rerun {
namespace {

// x86-64's debug registers: four addresses, which of them were hit, and how each is watched.
constexpr size_t kWatchpoints = 4, kStatusRegister = 6, kControlRegister = 7;
constexpr uint64_t kWordBytes = 8;
constexpr uint64_t kOnWrite = 1;

size_t offset_of(size_t debug_register) {
  return offsetof(user, u_debugreg) + debug_register * kWordBytes;
}

void set_register(pid_t pid, size_t number, uint64_t value) {
  if (ptrace(PTRACE_POKEUSER, pid, offset_of(number), value) != 0 && errno != ESRCH)
    fail_errno("set a hardware watchpoint");
}

// Returns the range of each watchpoint.
std::vector<MemoryRange> set_watchpoints(pid_t pid, std::span<const MemoryRange> ranges) {
  std::vector<MemoryRange> watched;
  uint64_t control = 0;
  for (const MemoryRange& range : ranges) {
    const uint64_t last = range.address + range.size - 1;
    for (uint64_t at = range.address; at <= last; at = (at | (kWordBytes - 1)) + 1) {
      uint64_t length = 1;
      while (length < kWordBytes && (at | (length - 1)) < last) length *= 2;
      const uint64_t length_code = length == kWordBytes ? 2 : length - 1;
      const size_t number = watched.size();
      TICKREC_ASSERT(number < kWatchpoints);
      set_register(pid, number, at & -length);
      control |= 1ULL << 2 * number | (length_code << 2 | kOnWrite) << (16 + 4 * number);
      watched.push_back(range);
    }
  }
  set_register(pid, kControlRegister, control);
  return watched;
}

// The signal that it stopped for, or 0 for none. Nothing if it has ended: its Player reaps it.
std::optional<int> await_stop(pid_t pid) {
  siginfo_t info{};
  if (TEMP_FAILURE_RETRY(waitid(P_PID, pid, &info, WEXITED | WSTOPPED | WNOWAIT)) != 0 ||
      info.si_code != CLD_TRAPPED)
    return std::nullopt;
  return info.si_status < NSIG ? info.si_status : 0;
}

// A trap comes after its instruction, unless that is a `rep movs` or `rep stos` with more to do.
uint64_t storing_instruction(pid_t pid, MemoryRange range) {
  user_regs_struct registers{};
  ptrace(PTRACE_GETREGS, pid, nullptr, &registers);
  const Bytes next = read_memory(pid, registers.rip, 3);
  for (const char* const repeats :
       {"\xf3\xa4", "\xf3\xa5", "\xf3\xaa", "\xf3\xab", "\xf3\x48\xa5", "\xf3\x48\xab"}) {
    if (next.starts_with(repeats) && registers.rdi - range.address - 1 < ingame::kPageBytes)
      return registers.rip;
  }
  return registers.rip - 1;
}

void trace(pid_t pid, std::span<const MemoryRange> ranges, std::promise<void> is_watching,
           const std::function<void(WatchedStore)>& on_store) {
  if (ptrace(PTRACE_SEIZE, pid, nullptr, PTRACE_O_EXITKILL) != 0)
    fail_errno("trace the game, as a debugger does");
  ptrace(PTRACE_INTERRUPT, pid, nullptr, nullptr);
  std::optional<int> signal = await_stop(pid);
  if (!signal) return;
  const std::vector<MemoryRange> watched = set_watchpoints(pid, ranges);
  CallStackReader stacks(pid);
  is_watching.set_value();
  for (; signal; signal = await_stop(pid)) {
    const int64_t hits =
        *signal == SIGTRAP ? ptrace(PTRACE_PEEKUSER, pid, offset_of(kStatusRegister), nullptr) : 0;
    for (const MemoryRange& range : ranges) {
      bool is_hit = false;
      for (size_t i = 0; i < watched.size(); ++i)
        is_hit |= watched[i] == range && (hits >> i & 1) != 0;
      if (!is_hit) continue;
      const uint64_t instruction = storing_instruction(pid, range);
      on_store({range, read_memory(pid, range.address, range.size), instruction,
                stacks.read(instruction)});
      signal = 0;
    }
    set_register(pid, kStatusRegister, 0);
    ptrace(PTRACE_CONT, pid, nullptr, int64_t{*signal});
  }
}

}  // namespace

void watch_step(Replay& replay, std::span<const MemoryRange> ranges,
                const std::function<void(WatchedStore)>& on_store) {
  std::promise<void> is_watching;  // A tracer that fails breaks it, which ends the wait too.
  const std::future<void> ready = is_watching.get_future();
  std::future<void> tracer = std::async(std::launch::async, [&, pid = replay.player().pid()] {
    trace(pid, ranges, std::move(is_watching), on_store);
  });
  ready.wait();
  std::exception_ptr failure;
  try {
    replay.go_on();
    replay.advance();
  } catch (...) {
    failure = std::current_exception();
  }
  replay.player().kill();
  tracer.get();
  if (failure) std::rethrow_exception(failure);
}

}  // namespace tickrec::rerun
