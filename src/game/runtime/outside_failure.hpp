// An outside job that crashes would end its process at a moment that no log has. So a handler of
// fatal signals ends only its thread, and the job runs again as its result is due. It then ends the
// process in the same step, in a room and in a re-run.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>

#include "game/runtime/outside_memory.hpp"

namespace tickrec::ingame {

// Where the job whose memory has this address keeps a pointer to its flag, or null if it is its
// last try. Its stack grows down from there.
inline std::atomic<bool>*& failure_flag_around(uint64_t address) {
  const uint64_t slot = address / kOutsideSlotBytes * kOutsideSlotBytes;
  return *reinterpret_cast<std::atomic<bool>**>(slot + kOutsideStackEnd - kOutsideFlagBytes);
}

// For such a handler, first of all. It does not return if the failure is put off.
inline void put_off_if_in_outside_job(const siginfo_t& info, const void* context) {
  const auto& interrupted = *static_cast<const ucontext_t*>(context);
  // An overflow may have left the slot. A job of an earlier build has no stack for signals.
  const greg_t stack = is_outside_memory(interrupted.uc_stack.ss_sp)
                           ? reinterpret_cast<greg_t>(interrupted.uc_stack.ss_sp)
                           : interrupted.uc_mcontext.gregs[REG_RSP];
  const int signal = info.si_signo;
  const bool is_fault = signal == SIGSEGV || signal == SIGBUS || signal == SIGILL ||
                        signal == SIGFPE || signal == SIGTRAP;
  const bool is_own = is_fault ? info.si_code > 0 : signal == SIGABRT && info.si_pid == getpid();
  if (!is_own || !is_outside_memory(reinterpret_cast<const void*>(stack))) return;
  if (std::atomic<bool>* const has_failed = failure_flag_around(stack)) {
    *has_failed = true;
    syscall(SYS_exit, 0);
  }
}

}  // namespace tickrec::ingame
