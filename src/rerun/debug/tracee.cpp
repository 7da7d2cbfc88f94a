#include "rerun/debug/tracee.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstddef>
#include <fstream>
#include <optional>
#include <utility>

#include "base/error.hpp"

namespace tickrec::rerun {
namespace {

using Kind = Trap::Kind;

constexpr char kInt3 = '\xcc';
constexpr uint64_t kPageBytes = 4096;
constexpr size_t kPcOffset = offsetof(user, regs.rip);

// The bits of the control register that put `trap` in that slot.
uint64_t control_bits(const Trap& trap, size_t slot) {
  const uint64_t condition = trap.kind == Kind::kProbe ? 0 : trap.kind == Kind::kChange ? 1 : 3;
  const uint64_t length = trap.kind == Kind::kProbe ? 0 : trap.size == 8 ? 2 : trap.size - 1;
  return uint64_t{1} << (2 * slot) | (condition | length << 2) << (16 + 4 * slot);
}

// Nothing if the process has ended.
std::optional<siginfo_t> wait_for_signal(pid_t pid) {
  siginfo_t info{};
  if (TEMP_FAILURE_RETRY(waitid(P_PID, pid, &info, WEXITED | WSTOPPED | WNOWAIT)) != 0 ||
      info.si_code != CLD_TRAPPED || ptrace(PTRACE_GETSIGINFO, pid, nullptr, &info) != 0)
    return std::nullopt;
  return info;
}

bool is_fault(int signal) {
  return signal == SIGSEGV || signal == SIGBUS || signal == SIGFPE || signal == SIGILL ||
         signal == SIGABRT || signal == SIGTRAP;
}

// The start and end of each of the process's mappings that has that access, such as "r-x".
std::vector<std::pair<uint64_t, uint64_t>> mappings(pid_t pid, std::string_view access) {
  std::vector<std::pair<uint64_t, uint64_t>> found;
  std::ifstream maps(fmt::format("/proc/{}/maps", pid));
  for (std::string row; std::getline(maps, row);) {
    if (row.substr(row.find(' ') + 1).starts_with(access))
      found.emplace_back(std::stoull(row, nullptr, 16),
                         std::stoull(row.substr(row.find('-') + 1), nullptr, 16));
  }
  return found;
}

// It looks in the system's libraries first, which lie highest.
uint64_t find_system_call(const Tracee& process, pid_t pid) {
  auto code = mappings(pid, "r-x");
  std::ranges::reverse(code);
  for (const auto& [begin, end] : code) {
    if (const size_t at = process.read(begin, end - begin).find("\x0f\x05"); at != Bytes::npos)
      return begin + at;
  }
  fail(Cause::kSystem, "could not read the code of the game's process");
}

}  // namespace

std::vector<Trap> watches_over(Kind kind, uint64_t address, uint64_t size) {
  std::vector<Trap> watches;
  while (size > 0) {
    uint64_t part = 8;
    while (part > size || address % part != 0) part /= 2;
    watches.push_back({kind, address, part});
    address += part;
    size -= part;
  }
  return watches;
}

Tracee::Tracee(pid_t pid) : pid_(pid) {
  if (ptrace(PTRACE_SEIZE, pid, nullptr, PTRACE_O_EXITKILL) != 0 ||
      ptrace(PTRACE_INTERRUPT, pid, nullptr, nullptr) != 0 || !wait_for_signal(pid))
    fail_errno("trace the game's process with ptrace, as a debugger does");
  memory_ = Fd(open(fmt::format("/proc/{}/mem", pid).c_str(), O_RDWR | O_CLOEXEC),
               "open the game's memory");
}

void Tracee::pause(pid_t pid) { tgkill(pid, pid, SIGSTOP); }

Tracee::Outcome Tracee::run(const Traps& traps) {
  watched_bytes_.clear();
  for (const Trap& trap : traps) {
    if (trap.kind == Kind::kChange) watched_bytes_[trap] = read(trap.address, trap.size);
  }
  // A trap at this very place would let nothing run.
  Traps armed = traps;
  const uint64_t here = pc();
  bool one_instruction =
      std::erase_if(armed, [&](const Trap& t) { return t.is_place() && t.address == here; }) > 0 ||
      traps.contains({Kind::kInstruction});
  for (;; armed = traps, one_instruction = false) {
    set_breakpoints(armed);
    set_watches(armed);
    if (std::exchange(owes_pause_, false)) return {Halt::kPaused};
    Outcome outcome = resume(traps, one_instruction);
    if (outcome.halt != Halt::kTrapped || !outcome.hit.empty()) return outcome;
  }
}

Tracee::Outcome Tracee::resume(const Traps& traps, bool one_instruction) {
  for (last_store_ = 0;;) {
    ptrace(one_instruction ? PTRACE_SINGLESTEP : PTRACE_CONT, pid_, nullptr,
           intptr_t{std::exchange(signal_, 0)});
    const std::optional<siginfo_t> info = wait_for_signal(pid_);
    if (!info) return {Halt::kGone};
    if (info->si_signo == SIGSTOP) return {Halt::kPaused};
    if (info->si_signo == SIGTRAP && info->si_code > SI_USER) {
      if (info->si_code != SI_KERNEL) break;
      if (const uint64_t int3 = pc() - 1; replaced_.contains(int3)) {
        ptrace(PTRACE_POKEUSER, pid_, kPcOffset, int3);
        break;
      }
    }
    // The write is let through, and run() then guards the page again.
    if (const uint64_t page = reinterpret_cast<uint64_t>(info->si_addr) & -kPageBytes;
        info->si_signo == SIGSEGV && info->si_code == SEGV_ACCERR &&
        guarded_pages_.erase(page) > 0) {
      protect(page, PROT_READ | PROT_WRITE);
      last_store_ = pc();
      one_instruction = true;
      continue;
    }
    signal_ = info->si_signo;
    if (is_fault(signal_)) return {Halt::kTrapped, {Trap{Kind::kFault}}};
  }
  Traps hit = hit_watches();
  const uint64_t here = pc();
  for (const Trap& trap : traps) {
    // A `rep` instruction that has more to write has not come to its place again.
    if (trap.kind == Kind::kInstruction ||
        (trap.is_place() && trap.address == here && here != last_store_))
      hit.insert(trap);
  }
  return {Halt::kTrapped, std::move(hit)};
}

Traps Tracee::hit_watches() {
  Traps hit;
  for (const auto& [trap, bytes] : watched_bytes_) {
    if (read(trap.address, trap.size) != bytes) hit.insert(trap);
  }
  if (std::ranges::count(in_registers_, Kind::kAccess, &Trap::kind) == 0) return hit;
  const uint64_t status = ptrace(PTRACE_PEEKUSER, pid_, debug_register(kStatusRegister), nullptr);
  ptrace(PTRACE_POKEUSER, pid_, debug_register(kStatusRegister), nullptr);
  for (size_t slot = 0; slot < in_registers_.size(); ++slot) {
    if ((status >> slot & 1) != 0 && in_registers_[slot].kind == Kind::kAccess)
      hit.insert(in_registers_[slot]);
  }
  return hit;
}

void Tracee::set_breakpoints(const Traps& traps) {
  const auto put = [&](uint64_t address, char byte) {
    return pwrite(memory_.get(), &byte, 1, static_cast<off_t>(address)) == 1;
  };
  std::erase_if(replaced_, [&](const auto& old) {
    return !traps.contains({Kind::kBreakpoint, old.first}) && put(old.first, old.second);
  });
  for (const Trap& trap : traps) {
    if (trap.kind != Kind::kBreakpoint || replaced_.contains(trap.address)) continue;
    const Bytes byte = read(trap.address, 1);
    if (!byte.empty() && put(trap.address, kInt3)) replaced_[trap.address] = byte[0];
  }
}

void Tracee::set_watches(const Traps& traps) {
  std::vector<Trap> in_registers;
  std::ranges::copy_if(traps, std::back_inserter(in_registers), [](const Trap& trap) {
    return trap.kind == Kind::kAccess || trap.kind == Kind::kProbe;
  });
  std::set<uint64_t> pages;
  for (const Trap& trap : traps) {
    if (trap.kind != Kind::kChange) continue;
    if (trap.size <= 8 * kDebugRegisters && has_debug_registers()) {
      const std::vector<Trap> parts = watches_over(trap.kind, trap.address, trap.size);
      if (in_registers.size() + parts.size() <= kDebugRegisters) {
        in_registers.insert(in_registers.end(), parts.begin(), parts.end());
        continue;
      }
    }
    for (uint64_t page = trap.address & -kPageBytes; page < trap.address + trap.size;
         page += kPageBytes)
      pages.insert(page);
  }
  set_debug_registers(std::move(in_registers));
  set_guarded_pages(pages);
}

void Tracee::set_guarded_pages(const std::set<uint64_t>& wanted) {
  std::erase_if(guarded_pages_, [&](uint64_t page) {
    if (!wanted.contains(page)) protect(page, PROT_READ | PROT_WRITE);
    return !wanted.contains(page);
  });
  for (const uint64_t page : wanted) {
    const auto [is_writable, is_new] = is_writable_.try_emplace(page);
    if (is_new) {
      is_writable->second = std::ranges::any_of(mappings(pid_, "rw-"), [&](const auto& range) {
        return page >= range.first && page < range.second;
      });
    }
    if (is_writable->second && guarded_pages_.insert(page).second) protect(page, PROT_READ);
  }
}

// Has the process call mprotect, and then puts its registers back.
void Tracee::protect(uint64_t page, int access) {
  user_regs_struct own{};
  if (ptrace(PTRACE_GETREGS, pid_, nullptr, &own) != 0) return;  // It has ended.
  if (system_call_ == 0) system_call_ = find_system_call(*this, pid_);
  user_regs_struct call = own;
  call.rip = system_call_;
  call.orig_rax = UINT64_MAX;  // No interrupted call is to be restarted.
  call.rax = SYS_mprotect;
  call.rdi = page;
  call.rsi = kPageBytes;
  call.rdx = access;
  ptrace(PTRACE_SETREGS, pid_, nullptr, &call);
  for (;;) {
    ptrace(PTRACE_SINGLESTEP, pid_, nullptr, nullptr);
    const std::optional<siginfo_t> info = wait_for_signal(pid_);
    if (!info) return;
    if (is_fault(info->si_signo)) break;  // As the step's own SIGTRAP is.
    if (info->si_signo == SIGSTOP) {
      owes_pause_ = true;
    } else {
      signal_ = info->si_signo;
    }
  }
  if (ptrace(PTRACE_GETREGS, pid_, nullptr, &call) != 0) return;
  ptrace(PTRACE_SETREGS, pid_, nullptr, &own);
  if (call.rax != 0) fail(Cause::kSystem, "could not watch the game's memory at {:#x}", page);
}

void Tracee::set_debug_registers(std::vector<Trap> wanted) {
  if (wanted == in_registers_) return;
  TICKREC_ASSERT(wanted.size() <= kDebugRegisters);
  const auto set = [&](size_t number, uint64_t value) {
    if (ptrace(PTRACE_POKEUSER, pid_, debug_register(number), value) != 0 && errno != ESRCH)
      fail_errno("set a hardware watchpoint");
  };
  in_registers_.clear();
  // The kernel checks an address against the length that its slot had last, so that becomes 1.
  uint64_t control = 0;
  for (size_t slot = 0; slot < kDebugRegisters; ++slot) control |= uint64_t{1} << (16 + 4 * slot);
  set(kControlRegister, std::exchange(control, 0));
  for (size_t slot = 0; slot < wanted.size(); ++slot) {
    set(slot, wanted[slot].address);
    control |= control_bits(wanted[slot], slot);
  }
  set(kControlRegister, control);
  set(kStatusRegister, 0);
  in_registers_ = std::move(wanted);
}

uint64_t Tracee::pc() const { return ptrace(PTRACE_PEEKUSER, pid_, kPcOffset, nullptr); }

Registers Tracee::registers() const {
  Registers registers{};
  ptrace(PTRACE_GETREGS, pid_, nullptr, &registers.general);
  ptrace(PTRACE_GETFPREGS, pid_, nullptr, &registers.floating);
  return registers;
}

void Tracee::set_registers(const Registers& registers) {
  if (ptrace(PTRACE_SETREGS, pid_, nullptr, &registers.general) != 0 ||
      ptrace(PTRACE_SETFPREGS, pid_, nullptr, &registers.floating) != 0)
    fail_errno("set the game's registers");
  signal_ = 0;
}

Bytes Tracee::read(uint64_t address, uint64_t size) const {
  Bytes bytes(size, '\0');
  uint64_t done = 0;
  while (done < size) {
    const ssize_t count =
        pread(memory_.get(), &bytes[done], size - done, static_cast<off_t>(address + done));
    if (count <= 0) break;
    done += count;
  }
  bytes.resize(done);
  for (auto at = replaced_.lower_bound(address);
       at != replaced_.end() && at->first - address < done; ++at)
    bytes[at->first - address] = at->second;
  return bytes;
}

uint64_t Tracee::read_word(uint64_t address) const {
  uint64_t word = 0;
  read(address, sizeof word).copy(reinterpret_cast<char*>(&word), sizeof word);
  return word;
}

bool Tracee::write(uint64_t address, BytesView bytes) {
  set_breakpoints({});
  return pwrite(memory_.get(), bytes.data(), bytes.size(), static_cast<off_t>(address)) ==
         std::ssize(bytes);
}

}  // namespace tickrec::rerun
