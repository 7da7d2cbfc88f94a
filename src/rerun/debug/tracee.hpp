#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <map>
#include <set>
#include <vector>

#include "base/bytes.hpp"
#include "base/fd.hpp"
#include "rerun/debug/debug_registers.hpp"

namespace tickrec::rerun {

// Something at which a process stops.
struct Trap {
  enum class Kind : uint8_t {
    kBreakpoint,   // It has come to `address`, where an instruction starts.
    kProbe,        // The same, but harmless if none starts there.
    kChange,       // It has changed some of the `size` bytes at `address`.
    kAccess,       // It has read or written some of them.
    kInstruction,  // It has run one.
    kFault,        // It has raised a signal such as SIGSEGV. This need not be asked for.
  };

  Kind kind;
  uint64_t address = 0;
  uint64_t size = 0;  // For kAccess: 1, 2, 4 or 8, of which `address` is a multiple.

  bool is_watch() const { return kind == Kind::kChange || kind == Kind::kAccess; }
  bool is_place() const { return kind == Kind::kBreakpoint || kind == Kind::kProbe; }
  auto operator<=>(const Trap&) const = default;
};
using Traps = std::set<Trap>;

// The watches of that kind that cover exactly these bytes, and fit a debug register each.
std::vector<Trap> watches_over(Trap::Kind kind, uint64_t address, uint64_t size);

struct Registers {
  user_regs_struct general;
  user_fpregs_struct floating;
};

// The first thread of a child process, under ptrace. It is stopped except during run(). Only the
// thread that made this may use it. It never reaps the process.
//
// Each kProbe and kAccess needs a debug register. A kChange that finds none free has its pages
// guarded: they are made read-only, so that each write to them stops the process for a moment.
class Tracee {
 public:
  enum class Halt : uint8_t { kTrapped, kPaused, kGone };
  struct Outcome {
    Halt halt;
    Traps hit;
  };

  explicit Tracee(pid_t pid);

  // Runs at least one instruction, and on to the first of `traps` or to a pause().
  Outcome run(const Traps& traps);
  static void pause(pid_t pid);  // Any thread.
  // The signal of a kFault. The next run() delivers it, unless the registers are set first.
  int fault() const { return signal_; }

  // The instruction that has just run, if it wrote to a guarded page. Otherwise zero.
  uint64_t last_store() const { return last_store_; }
  uint64_t pc() const;
  Registers registers() const;
  void set_registers(const Registers& registers);
  // As many of the bytes as can be read. Breakpoints do not show.
  Bytes read(uint64_t address, uint64_t size) const;
  uint64_t read_word(uint64_t address) const;  // Zero if it cannot be read.
  bool write(uint64_t address, BytesView bytes);

 private:
  Outcome resume(const Traps& traps, bool one_instruction);
  void set_breakpoints(const Traps& traps);
  void set_watches(const Traps& traps);
  void set_debug_registers(std::vector<Trap> wanted);
  void set_guarded_pages(const std::set<uint64_t>& wanted);
  void protect(uint64_t page, int access);
  Traps hit_watches();

  const pid_t pid_;
  Fd memory_;
  int signal_ = 0;
  std::map<uint64_t, char> replaced_;  // The byte under each breakpoint.
  std::vector<Trap> in_registers_;
  std::map<Trap, Bytes> watched_bytes_;
  std::set<uint64_t> guarded_pages_;
  std::map<uint64_t, bool> is_writable_;  // By page, before it was guarded.
  uint64_t system_call_ = 0;              // The address of such an instruction, once it is needed.
  uint64_t last_store_ = 0;
  bool owes_pause_ = false;
};

}  // namespace tickrec::rerun
