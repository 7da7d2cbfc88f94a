#pragma once

#include <cstdint>
#include <optional>

// The process in which a re-run's game runs: `tickrec player`, which Player starts.
namespace tickrec::rerun {

// The descriptors that it inherits.
enum ChildFd : int {
  kChannelFd = 3,
  kLibraryFd,
  kWorldFd,
  // The child writes a byte when it may have to wait, and reads one for each chunk. In a world that
  // is whole, a byte tells it to answer with neither world nor hash, whatever it was ordered.
  kSignalFd,
  kThreadsFd,  // See thread_limit.hpp. Only in the sandbox.
  kRunsFd,     // SetUp::large_runs_of(), if the set-up has any.
};

// Carries out orders (player.proto) until the channel closes. Given a memory limit, it first enters
// the sandbox.
[[noreturn]] void run_child(std::optional<uint64_t> memory_bytes, bool debuggable);

}  // namespace tickrec::rerun
