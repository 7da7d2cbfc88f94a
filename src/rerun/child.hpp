#pragma once

#include <cstdint>

// The process in which a re-run's game runs: `tickrec player`, which Player starts.
namespace tickrec::rerun {

// The descriptors that it inherits. The last two are only for a patched build.
enum ChildFd : int {
  kChannelFd = 3,
  kLibraryFd,
  kWorldFd,
  kOriginalLibraryFd,
  kOriginalWorldFd,
};

// Enters the sandbox, and carries out orders (player.proto) until the channel closes.
[[noreturn]] void run_child(uint64_t memory_bytes, bool debuggable);

}  // namespace tickrec::rerun
