#pragma once

#include <atomic>
#include <cstdint>

namespace tickrec::ingame {

// What a game has started or called while it played, and a restored process would lack. The loader
// reads it by this name, so add only at the end.
constexpr const char* kLeftoversSymbol = "exported_tickrec_leftovers";
struct Leftovers {
  int64_t threads = 0;  // Those that it has not joined.
  int64_t libraries = 0;
  // The gate of the first WATCHED import that it called. Only in a build that has this symbol.
  static constexpr const char* kWatcherSymbol = "tickrec_note_import";
  std::atomic<uint64_t> watched_import = 0;
  // The number of its first raw system call that cannot be recorded. Only in a build that has stubs
  // (instructions.hpp).
  std::atomic<int64_t> system_call = -1;
  // Those from fopencookie() that it has not closed. Only in a build that has this symbol.
  static constexpr const char* kStreamsSymbol = "__wrap_fopencookie";
  int64_t streams = 0;
  // A thread of an engine that owns its memory has used an instruction such as rdtsc. Only in a
  // build that has this symbol.
  static constexpr const char* kThreadsResultSymbol = "tickrec_note_threads_result";
  std::atomic<bool> has_threads_result = false;
};

// For the runtime: one of libc's own.
void note_closed_stream(const void* stream);

// Gives the path of a file that the world takes to be just as it left it, because it shares its
// pages or has locked a part. Otherwise null. The loader calls it directly, between calls.
using FileInUse = const char*();
constexpr const char* kFileInUseSymbol = "tickrec_file_in_use";
// The same for a file that the game has removed and can still read, which no other process can.
constexpr const char* kRemovedFileSymbol = "tickrec_removed_file";

}  // namespace tickrec::ingame
