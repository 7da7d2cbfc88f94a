// What oneTBB's headers share with libtbb.so.12, as far as tbb.cpp uses it. That library keeps
// these layouts for as long as it keeps its name. tests/e2e/servers/programs/tbb_calls.cpp checks
// them.
#pragma once

#include <cstddef>
#include <cstdint>

namespace tickrec::ingame::tbb {

struct Context {
  static constexpr uintptr_t kParallelFor = 1;  // A `name`.
  static constexpr uint8_t kProxy = UINT8_MAX;  // A `state`.
  static constexpr uint8_t kBound = 4;  // Among its `traits`: it is cancelled with its parent.

  uint64_t floating_point_modes;
  uint32_t is_cancelled;
  uint8_t version, traits, may_have_children, state;
  Context* actual;  // If it is a proxy.
  void* libraries_own[5];
  uintptr_t name;  // Of the algorithm that made it, unless the program did.
};

struct ExecutionData {
  static constexpr uint16_t kNoSlot = UINT16_MAX;

  Context* context;
  uint16_t original_slot;
  uint16_t affinity_slot;
};

struct Task {
  using Call = Task*(Task* self, ExecutionData& data);  // It may give a task to run next.
  struct Functions {
    void* destructors[2];
    Call* execute;
    Call* cancel;
  };
  static constexpr size_t kAlignment = 64;

  const Functions* functions;
  uint64_t version;
  // These two are in the words that are left to the library.
  Task* next;
  Context* context;
};

struct WaitContext {
  uint64_t version;
  uint64_t references;
};

struct Delegate {
  bool (*const* functions)(const Delegate* self);  // The first calls it.
};

struct Arena {
  intptr_t version;
  int state;
  void* libraries_own;
  int concurrency;  // Below 1 if it is left to the library.
};

struct GlobalControl {
  static constexpr int kParallelism = 0, kStackSize = 1;  // Each is a `parameter`.

  size_t value;
  GlobalControl* next;  // In a word that is left to the library.
  int parameter;
};

enum class Failure {
  kBadAlloc = 1,
  kBadLastAlloc,
  kUserAbort,
  kNonpositiveStep,
  kOutOfRange,
  kReservationTooLong,
  kMissingWait,
  kInvalidLoadFactor,
  kInvalidKey,
};

}  // namespace tickrec::ingame::tbb
