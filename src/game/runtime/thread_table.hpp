// A server's threads, as its world holds them between steps. Tools read recorded builds' worlds by
// this layout, so add only at the end. docs/formats/world.md describes it.
#pragma once

#include "game/runtime/layout.hpp"

namespace tickrec::ingame {

// The threads run on stacks in this range, outside the world. As a step ends, the part of each that
// is in use is copied into the world, and the rest is wiped.
constexpr uint64_t kThreadStacksAddress = kExchangeAddress + (64 << 20);
constexpr uint64_t kThreadStacksBytes = 576 << 20;
constexpr uint32_t kMostThreads = 256;

constexpr bool is_on_thread_stack(uint64_t address) {
  return address - kThreadStacksAddress < kThreadStacksBytes;
}

// What a thread that is not running has at its stack pointer.
struct SavedRegisters {
  uint32_t mxcsr, x87_control;
  uint64_t r15, r14, r13, r12, rbx, rbp, rip;
};

struct ThreadStack {
  uint64_t bottom;
  uint64_t pointer;
  uint64_t top;
  // A block of the world's heap. It ends with the bytes from `pointer` to `top`, after zeros.
  uint64_t copy;
  uint64_t copy_bytes;

  uint64_t copy_of(uint64_t address) const { return copy + copy_bytes - (top - address); }
};

struct ThreadRecord {
  enum class State : uint32_t {
    kReady,
    kWaiting,
    kInterrupted,  // Ready, at a place that the live room chose by the clock.
    kFinished,     // It has no stack, and has yet to be joined.
  };

  ThreadRecord* next;  // In the order of their numbers.
  uint32_t number;     // The main thread's is 1. None is used twice.
  State state;
  char name[16];
  const char* waits_in;  // The name of a function of libc.
  int64_t deadline_ns;
  char* thread_locals;             // Null until it uses one.
  void* argument_or_result;        // Before it starts, and after it ends.
  struct KeyValue* values;         // Of its pthread keys.
  struct OutsideJob* outside_job;  // That it waits for.
  ThreadStack stack;
};

// A global that points to the first ThreadRecord.
constexpr std::string_view kThreadsSymbol = "tickrec_threads";
// Where a step has left the thread that calls tickrec_end_step.
enum class FramePlace : uint8_t {
  kNoSuchThread,
  kInside,   // It works, or waits for others' work.
  kAsleep,   // For the first time since the last frame's end. That may be inside a frame.
  kAtEnd,    // Of a frame that has waited no more than once.
  kBetween,  // Any other wait.
};
// A global that has that. Builds before 0.3.0 lack it.
constexpr std::string_view kFramePlaceSymbol = "tickrec_frame_place";

}  // namespace tickrec::ingame
