#pragma once

#include <span>

#include "sdk/capture/capture_feed.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec::capture {

// Shared memory on which a room hands a Mirror the pages that have changed since it last did, all
// as they were after one step. Neither side waits for the other. All zeroes is a valid start.
//
// The mirror could read the room's memory by itself, but would hold the lock on the room's address
// space meanwhile, and might be preempted there.
struct alignas(kPageBytes) PageTransfer {
  // The mirror leaves kEmpty and kFull, and the room leaves kAsked.
  enum class State : uint32_t { kEmpty, kAsked, kFull };
  std::atomic<State> state;
  std::atomic<bool> wants_every_page;
  Bell asked;

  // ---- The room's in kAsked, and the mirror's in kFull ----
  Step step;
  StateHash hash;
  size_t world_pages;
  Duration time_to_fill;
  bool has_every_page;
  std::array<PageSet, limits::kWorldBytes / kBlockBytes> pages;
  // Where each of those pages is, in space that is as large as the world can be, and lies
  // elsewhere. Slots are given out in order, so a light room uses little of it.
  std::array<uint32_t, limits::kWorldBytes / kPageBytes> slots;
};

}  // namespace tickrec::capture
