#pragma once

#include <cstdint>
#include <optional>

// The process in which a re-run's game runs: `tickrec player`, which Player starts.
namespace tickrec::rerun {

// The descriptors that it inherits. The last is only for a patched build.
enum ChildFd : int {
  kChannelFd = 3,
  kLibraryFd,
  kWorldFd,
  kSignalFd,  // The child writes a byte when it may have to wait, and reads one for each chunk.
  kOriginalLibraryFd,
};

// Carries out orders (player.proto) until the channel closes. Given a memory limit, it first enters
// the sandbox.
[[noreturn]] void run_child(std::optional<uint64_t> memory_bytes, bool debuggable);

}  // namespace tickrec::rerun
