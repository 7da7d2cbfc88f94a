// Instructions such as rdtsc pass through no gate. So as a game is linked, tickrec-mark moves each
// into a stub (src/game/instrument/instruction_stubs.cpp). The stub runs it, pushes the registers
// that it has written and an Event, calls the recorder, and pops them again.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace tickrec::ingame {

// cmake/tickrec-cc.in names these three as well.
constexpr const char* kStubsSymbol = "tickrec_instruction_stubs";
constexpr const char* kRecorderSymbol = "tickrec_record_instruction";
constexpr const char* kPlacesSection = ".tickrec.places";
// What the stub of a spin loop calls. Only a server has it.
constexpr const char* kSpinCounterSymbol = "tickrec_count_spin";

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
  kEventCount,        // rax and rdx, of rdpmc.
  kTurn,              // None. It comes before an instruction that must wait for its job's turn.
};

// A stub's call of the recorder, or a call that leads to a stub's function.
struct Place {
  // Set in the name of a place that has no debug information, which is then its offset.
  static constexpr uint32_t kIsOffset = 1U << 31;
  enum class Base : uint8_t { kUnknown, kStackPointer, kFramePointer };

  uint32_t offset;  // Of the address that it returns to, from the library's start.
  // Of its place in the source, and of each call that it is inlined into, outwards. Zeros follow.
  // So the copies that a compiler makes have the same.
  std::array<uint32_t, 5> names;
  // Once it has returned, its function's frame ends so far above that register.
  int32_t frame_bytes;
  int16_t saved_frame_pointer;  // From that end. 0 if the function has left the register alone.
  Base base;
  uint8_t unused;
};

// It starts kPlacesSection, and the places follow in order.
struct PlacesHeader {
  uint64_t build;       // A digest of the code and of the places.
  uint64_t unrecorded;  // The address of an instruction that could not be moved, or 0.
  uint64_t count;
};

// What Request::kBeginResults fills in.
struct ResultsStart {
  enum class Source : uint64_t {
    kProcessor,
    kLog,
    // These two are for finding out whether a patch's verdict depends on such results.
    kLogButInventOthers,  // What the log lacks is made up in a second way.
    kLogButStandStill,    // Time does not pass, so that the order of looks at it does not matter.
  };
  Source source;
  uint64_t cycles;  // The processor's counter, if that is the source.
};

// Bits of what a re-run's step reports by Request::kReportResults.
constexpr uint64_t kStrayed = 1;   // It did not ask from the same places as the room, in order.
constexpr uint64_t kInvented = 2;  // It asked for more than the room did.
// As the paths of readings: the room's results, and that report.
constexpr const char* kResultsSubject = "its instructions";
constexpr const char* kReportSubject = "its use of instructions";

// Gives what a live call has taken so far, as it would be logged, unless it has been. It is for a
// step that does not end, and is safe in a signal handler.
struct PackedResults {
  const uint8_t* bytes;
  size_t size;
};
using PackResults = PackedResults();
constexpr const char* kPackResultsSymbol = "tickrec_pack_results";

// Null unless the game has stubs. They run aside, as each call that plays starts and ends.
extern void (*recall_instruction_results)();
extern void (*log_instruction_results)();

}  // namespace tickrec::ingame
