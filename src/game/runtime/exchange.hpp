// How the loader calls into a game. Everything passes through memory at a fixed address, so that no
// address of the loading process, which differs from run to run, is ever within the game's reach.
#pragma once

#include "game/runtime/layout.hpp"
#include "tickrec/game.h"

namespace tickrec::ingame {

// Recorded builds are run by later versions of tickrec, so add only at the end. Any other
// change to this file needs a new TICKREC_GAME_INTERFACE.
enum class Call : uint32_t {
  kLoad,       // Once in each process. Arguments: an AnswerRequest and a ScheduleJobs, or 0, and
               // 1 if OutsideWorld scopes are to swap thread_local variables.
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
// negative errno if it fails. A new one needs a path, which an older loader reads before it answers
// ENOSYS.
enum class Request : uint32_t {
  kGrow,    // Maps zeros from `number`, which is the world's end, for `size` bytes.
  kClock,   // Fills in a ClockReading.
  kOpen,    // `number` has the permissions for a new file.
  kClose,   // `number` is 1 if it may hold a lock.
  kStatus,  // Fills in a FileStatus. `number` is 1 if a link is not to be followed, or as below.
  kAccess,  // `number` is as for access().
  kRead,    // From the offset `number`. It gives a count, which may be short before the end.
  // The next bytes of what has no offsets, or with no file, random ones. A size of 0 only looks:
  // -EAGAIN if there are none yet, and -EPIPE if a pipe's writers have gone.
  kReadDevice,
  kList,        // As kRead, of a folder's entries: each a d_type, a name and a zero.
  kWrite,       // At the offset `number`.
  kMakeFolder,  // `number` has the permissions.
  kRemove,      // `number` is as the flags of unlinkat().
  kRename,      // `data` is the new path.
  kFact,        // `number` is a Fact. It gives the answer's whole size.
  kReadLine,    // As kRead, but it stops after a newline.
  kSleep,       // `data` is a timespec.
  kDuplicate,   // Makes `file` a second descriptor for what is open in the slot `number`.
  kResize,      // To `number` bytes.
  kCopy,        // As kWrite, but `data` is a CopySource.
  kLock,        // `number` is as for flock().
  kLockRange,   // `number` is a command of fcntl(), and `data` a LockedRange.
  kChangeMode,  // `number` has the permissions.
  kMakeLink,    // To the path in `data`. `number` is 1 for a hard one.
  kChangeFolder,
  kSetMask,       // As umask(), whose result it gives.
  kSetVariable,   // The path is as for Fact::kVariable, and `data` the value or null. `number` is 1
                  // if it replaces another.
  kLogState,      // `data` is for a re-run of this step to have. The path says what it is.
  kRecallState,   // Fills in what the live room logged so. If it logged none, it does nothing.
                  // Nor does it if `number` is a signal for which the game has a handler.
  kSync,          // As fsync(). It fails too if a write to the file has.
  kFollow,        // The open file has been renamed to this path.
  kWhereIs,       // Gives the path of an open folder that another process has moved, or nothing.
  kPlaceAfter,    // Gives the offset, for kList, of the first name after the one in `data`.
  kRepeat,        // `number` is 1 as the constructors start a second time, and 0 as they end.
  kBeginResults,  // These two are in instructions.hpp.
  kReportResults,
  // Replaces the page in `data` if the file has other bytes at the offset `number`, and gives their
  // count. 1 is added to `number` if the game itself may have changed them.
  kReadShared,
  kWriteShared,  // As kWrite, but it never makes the file longer.
  // A room that takes a world over does kChangeFolder, or with a `size` of 1 kSetVariable. A re-run
  // does nothing, and none is logged.
  kRestoreSetting,
  // These two are in static_draws.hpp. `number` names the draw, and `data` is its result.
  kRecallDraw,
  kKeepDraw,
  kInherit,  // A restored world has this file open. A re-run does nothing.
  // The rest are a server's. `data` is a server_wire::SocketRequest, and gets the socket's address.
  kSocket,
  // These two finish on another thread, and give -EINPROGRESS until then. `number` names the call.
  kLookUpHost,  // As kFact, for Fact::kHost.
  kSyncOutside,
  kPutInput,   // `data` is a player's number and a decoded input.
  kTakeInput,  // Gives the next such. `number` is 1 for those that the step has left.
  kSlice,      // Gives 1 if a server's thread must stop here: see thread_slices.hpp.
  // See constructors_input.hpp. `number` is 1 before each, and it gives 1 if that is recorded. It
  // is 0 after the last.
  kConstructorsInput,
  // Does the request that `size` names, unrecorded, if it must not be done to the path itself.
  // Otherwise it gives -ENOSYS. For kOpen, `file` has only flags, and it gives a real descriptor.
  kConstructorsChange,
  kCheckModule,  // Fails if the file is not a server's module of that `number`, or a copy of it.
  kCheckAsset,   // Gives 1 if the path now means a file with other bytes than the asset in `data`.
};

// What else a game can ask about its machine. The values are stored, so they never change.
enum class Fact : uint8_t {
  kRealPath = 1,
  kLinkTarget = 2,
  kDiskSpace = 3,    // A struct statvfs, with the type at kFileSystemTypeAt.
  kVariable = 4,     // The path is a dollar sign and its name.
  kSystemValue = 5,  // The path is a word, a space and a name of sysconf(). An int64_t.
  kSystemNames = 6,  // A struct utsname.
  kProcessIds = 7,
  kState = 8,      // Only as Request::kLogState logs it.
  kNames = 9,      // Not asked: see game/io/folder_names.hpp.
  kIdentity = 10,  // Not asked: the device and the inode of an open file.
  // The rest are a server's: see docs/formats/server.md.
  kSocket = 11,
  kHost = 12,
  kUnfinished = 13,
  kInput = 14,
  kAccount = 15,
  kInterfaces = 16,
  kOtherModule = 17,
  kOtherThanAsset = 18,
};

// Where glibc 2.39 has f_type, of 4 bytes. Earlier ones, and 0.2.0, leave zeros there.
constexpr size_t kFileSystemTypeAt = 88;

// For kLogState: the standard streams' formats before a step, and after one that changed them.
constexpr const char* kConsoleSubject = "its console";
constexpr const char* kChangedConsoleSubject = "its changed console";
// The RandState that an engine's constructors have left. A re-run logs the second if its own
// differs.
constexpr const char* kDiceSubject = "its constructors' dice";
constexpr const char* kOtherDiceSubject = "the seed that its constructors gave rand()";
// The same two for the digest of the variables that they have set.
constexpr const char* kVariablesSubject = "its constructors' variables";
constexpr const char* kOtherVariablesSubject = "the environment that its constructors set";

// For kRecallDraw and kKeepDraw.
constexpr const char* kStaticsSubject = "its statics";
// For kConstructorsInput, and what Exchange::running_static has while they run.
constexpr const char* kConstructorsSubject = "its engine's constructors";
constexpr uint64_t kConstructorsAsker = 3;
// Of an empty reading in each step of an engine that may ask again: see format/first_answers.hpp.
constexpr const char* kFirstAnswersSubject = "its first answers";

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
  // An older loader, or log, leaves these alone.
  uint64_t device;
  uint64_t inode;
  uint64_t links;
};
// For kStatus, with a file's slot added. The size is then where its own last append ended.
constexpr uint64_t kStatusOfAppend = 2;

// Names an open file to the loader, which opens it again if this process has not.
struct FileHandle {
  static constexpr int32_t kCount = 64;

  int32_t slot;
  int32_t flags;  // As for open().
};

struct CopySource {
  const char* path;
  FileHandle file;
  int64_t offset;
};

// As a struct flock, without its padding.
struct LockedRange {
  int32_t type, whence;
  int64_t start, length, owner;
};

struct ProcessIds {
  int64_t process, parent, user, effective_user, group, effective_group, thread;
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
  // With each request of an engine that owns its memory: see running_static(). Older builds leave
  // 0.
  uint64_t running_static;
  // If an exception has ended the call: the return addresses at its throw, innermost first. Older
  // builds leave none.
  uint64_t throw_depth;
  uint64_t throw_stack[32];
};

inline Exchange& exchange() { return *reinterpret_cast<Exchange*>(kExchangeAddress); }
inline WorldHeader& world_header() { return *reinterpret_cast<WorldHeader*>(kWorldAddress); }

}  // namespace tickrec::ingame
