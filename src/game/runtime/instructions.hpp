// Instructions such as rdtsc pass through no gate. So as a game is linked, tickrec-mark moves each
// into a stub (src/game/marks/instruction_stubs.cpp). The stub runs it, pushes the registers that
// it has written and an Event, calls the recorder, and pops them again.
#pragma once

#include <cstdint>

namespace tickrec::ingame {

// cmake/tickrec-cc.in names these two as well.
constexpr const char* kStubsSymbol = "tickrec_instruction_stubs";
constexpr const char* kRecorderSymbol = "tickrec_record_instruction";

// With the registers that follow each on the stack.
enum class Event : uint64_t {
  kCycles,           // rax and rdx.
  kCore,             // The one that has its number.
  kEnabledFeatures,  // rax.
  kRandom16,         // The one that has so many random bits.
  kRandom32,
  kRandom64,
  kBeforeCpuid,       // rax and rcx.
  kCpuid,             // rax, rbx, rcx and rdx.
  kBeforeSystemCall,  // rax.
  kSystemCall,        // rax, rdi and rsi.
};

// Null unless the game has stubs. They run aside, as each call that plays starts and ends.
extern void (*recall_instruction_results)();
extern void (*log_instruction_results)();

}  // namespace tickrec::ingame
