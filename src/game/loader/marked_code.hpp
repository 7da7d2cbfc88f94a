#pragma once

#include <ucontext.h>

#include <span>

#include "game/elf/file.hpp"

namespace tickrec::game {

// Makes a loaded game run the marked copy of its code, which src/game/marks made when it was
// linked. The game's registers, stack and world are just what they would have been, so any process
// may do this or not, and may change its mind in mid-step. A process has one at a time.
class MarkedCode {
 public:
  // Throws kRefused, with the reason, and then nothing has changed.
  explicit MarkedCode(const elf::File& library);
  MarkedCode(const MarkedCode&) = delete;
  ~MarkedCode();

  // ---- These are about the process's one, if it has one, and are safe in a signal handler ----

  // The address in the library, for a debugger or an unwinder, of the instruction at `address`.
  static uint64_t original_address(uint64_t address);
  // What share of the instructions around `address` are there only for the sake of marks.
  static unsigned added_percent(uint64_t address);

  static bool has_detours();
  // By the environment, as for profiling.
  static bool is_turned_off();
  // Where the marked copy lies.
  static std::span<char> copy();
  // A function without marks says so as it is entered. But a restored world may have a fibre that
  // waits inside one. So if the build has any that can wait, its marks are no longer trusted.
  static void note_restored_world();

  // Moves an interrupted game to its original code, where its writes are unseen until resume().
  // False, with nothing changed, if it is in the middle of a mark. Busy job threads are sent
  // kJobSignal, whose handler must call follow_suspension().
  static bool suspend(ucontext_t& interrupted);
  // False if this thread is in the middle of a mark, and so stays in the copy for now.
  static bool follow_suspension(ucontext_t& interrupted);
  // For a thread that is outside the game's code, and so has nowhere to move.
  static void follow_suspension();
  // As suspend(), between calls into the game. False, with nothing changed, before Linux 5.13.
  static bool suspend();
  // Call it between calls into the game. Returns whether the game now marks its writes.
  static bool resume();

  // Brings the original code back for good, and returns whether it could. The game must not be in a
  // detour. If it is in the copy, it leaves at its next call or return.
  static bool remove();
  // As remove(), and any breakpoints move to the original code. `interrupted` is null outside
  // the game's code. In a parallel loop any of its threads may call it, and the others are
  // signalled.
  static void give_way_to_debugger(ucontext_t* interrupted);
  // `callback` may be null. It is called by remove().
  static void on_removal(void (*callback)());
};

}  // namespace tickrec::game
