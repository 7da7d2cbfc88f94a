// How the loader calls into a game. Everything passes through memory at a fixed address, so that no
// address of the loading process, which differs from run to run, is ever within the game's reach.
#pragma once

#include "game/runtime/layout.hpp"
#include "tickrec/game.h"

namespace tickrec::ingame {

// Recorded builds are run by later versions of tickrec, so add only at the end. Any other
// change to this file needs a new TICKREC_GAME_INTERFACE.
enum class Call : uint32_t {
  kLoad,       // Once in each process. Arguments: an AnswerRequest and a ScheduleJobs, or 0.
  kHeapBytes,  // On a scratch world. The input is the config.
  kCreate,     // Arguments: the seed. The input is the config.
  kResume,
  kStep,
  kDraw,
  kAdopt,      // Arguments: the bytes for constructors, and the spare bytes.
  kAllocate,   // Arguments: size and alignment.
  kRelease,    // Arguments: the address.
  kConstruct,  // Arguments: the function, the first value and the count.
  kUnload,
  kReload,  // The input is an asset's name. Only if the game has that callback.
};

// What a game can ask of its loader in the middle of a call. Add only at the end. Each gives a
// negative errno if it fails.
enum class Request : uint32_t {
  kGrow,   // Maps zeros from `number`, which is the world's end, for `size` bytes.
  kClock,  // Fills in a ClockReading.
  kOpen,   // `number` has the permissions for a new file.
  kClose,
  kStatus,      // Fills in a FileStatus. `number` is 1 if a link is not to be followed.
  kAccess,      // `number` is as for access().
  kRead,        // From the offset `number`. It gives a count, which may be short before the end.
  kReadDevice,  // The next bytes of what has no offsets, or with no file, random ones.
  kList,        // As kRead, of a folder's entries: each a d_type, a name and a zero.
  kWrite,       // At the offset `number`.
  kMakeFolder,  // `number` has the permissions.
  kRemove,      // `number` is as the flags of unlinkat().
  kRename,      // `data` is the new path.
};

// The answer if a re-run asks for what the live room did not. No errno is that large.
constexpr int64_t kUnrecorded = -4096;

struct ClockReading {
  int64_t unix_us;
  int64_t age_us;  // Of the room.
};

struct FileStatus {
  uint64_t mode;
  uint64_t size;
  int64_t modified_unix_ns;
};

// Names an open file to the loader, which opens it again if this process has not.
struct FileHandle {
  static constexpr int32_t kCount = 64;

  int32_t slot;
  int32_t flags;  // As for open().
};

// It runs behind a gate, as an import does, so it leaves no trace on the game's stack.
using AnswerRequest = int64_t(Request request, const char* path, uint64_t number, void* data,
                              uint64_t size, const FileHandle* file);

// Precedes each outgoing message in the output.
struct MessageHeader {
  uint32_t client;
  uint32_t size;
};

// Precedes each shape's text in the output.
struct ShapeHeader {
  uint32_t kind;
  uint32_t rgba;
  float x, y, a, b;
  uint32_t text_size;
};

struct Exchange {
  static constexpr size_t kMostActions = 1 << 18;
  static constexpr size_t kInputBytes = 4 << 20;
  static constexpr size_t kOutputBytes = 32 << 20;

  Call call;
  uint64_t arguments[3];
  uint64_t step;
  uint64_t action_count;
  uint64_t input_bytes;

  uint64_t result;
  uint64_t output_bytes;
  char failure[512];  // Empty if the call succeeded.

  tickrec_action actions[kMostActions];
  alignas(16) char input[kInputBytes];
  char output[kOutputBytes];

  uint64_t race_address;  // The loader's own, for the doctor to read.
};

inline Exchange& exchange() { return *reinterpret_cast<Exchange*>(kExchangeAddress); }
inline WorldHeader& world_header() { return *reinterpret_cast<WorldHeader*>(kWorldAddress); }

}  // namespace tickrec::ingame
