#pragma once

#include "rerun/causes/call_stack.hpp"
#include "rerun/replay/replay.hpp"

namespace tickrec::rerun {

struct MemoryRange {
  uint64_t address = 0;
  uint64_t size = 0;

  bool operator==(const MemoryRange&) const = default;
};

// One instruction's write to a watched range, whether or not it changed anything.
struct WatchedStore {
  MemoryRange range;
  Bytes bytes;  // All of the range, afterwards.
  uint64_t instruction = 0;
  std::vector<SourceFrame> stack;
};

// Plays the one step of a debuggable replay that waits before it, and then kills its player. The
// ranges may touch four aligned words in all. `on_store` is called on another thread.
// Throws as Replay::advance() does, and kSystem if the player cannot be traced.
void watch_step(Replay& replay, std::span<const MemoryRange> ranges,
                const std::function<void(WatchedStore)>& on_store);

}  // namespace tickrec::rerun
