#pragma once

#include <optional>
#include <vector>

#include "base/bytes.hpp"

// What a step learnt from its machine: the time, files and random bytes. Each is filed under what
// was asked, so a patch finds it whatever the order in which it asks. See docs/formats/readings.md.
namespace tickrec {

// The values are stored, so they never change.
enum class ReadingKind : uint8_t {
  kClock = 1,
  kOpen = 2,
  kStatus = 3,
  kAccess = 4,
  kBytes = 5,
  kDevice = 6,
  kFolder = 7,
  kMakeFolder = 8,
  kRemove = 9,
  kRename = 10,
  kWritten = 11,   // Not asked: a digest of what the step did to the files of one name.
  kStored = 12,    // Stands for the readings in an object, whose id is the answer.
  kLink = 13,      // Not asked: the path is a link, so its file has other names.
  kReadBack = 14,  // Not asked: the step read a file that an earlier one had changed.
  // Not asked: the game has by now used something that version 1 of the log had no word for.
  kNewFeature = 15,
  kFact = 16,
  kLock = 17,
  kChangeMode = 18,
  kChangeFolder = 19,
  kSetVariable = 20,
  kMakeLink = 21,
  kObstacle = 22,  // Not asked: the answer says why the room cannot be re-run.
  kSetMask = 23,
  kChanged = 24,         // Another reading, whose answer changed within the step.
  kSync = 25,            // Only if it failed.
  kHeld = 26,            // Not asked: an engine that owns its memory has this file open.
  kMoved = 27,           // An open folder has another path now.
  kShared = 28,          // A page that the game shares, if the file has other bytes there.
  kHeldBytes = 29,       // Not asked: a run of a kHeld file that the engine read as it opened it.
  kAllowedImports = 30,  // Not asked, and only of set-up: the room's TICKREC_ALLOW_IMPORTS.
  kStartFolder = 31,  // Likewise: the server's working folder, or that of one which it took over.
  kContents = 32,     // Stands for runs of files, which the object in the answer lists.
};

// The number of a kNewFeature, if the feature is one that version 2 of the log had no word for.
constexpr uint64_t kFeatureOfVersion3 = 1;

// The number of a kStartFolder, if that room gave no two of the recorded folders one stand-in.
constexpr uint64_t kKeptFoldersApart = 1;

struct Reading {
  ReadingKind kind{};
  BytesView path;
  uint64_t number = 0;
  uint64_t version = 0;  // Tells the answers apart if the step itself changed the file.
  int32_t error = 0;     // An errno.
  BytesView answer;
};

// An engine's constructors act on the disk unrecorded, so each of their questions has a version of
// its own. Those lie in this range.
constexpr uint64_t kFirstConstructorsVersion = uint64_t{1} << 39;
inline bool is_constructors_version(uint64_t version) {
  return version / kFirstConstructorsVersion == 1;
}

// A step's readings are packed one after another.
void append_reading(Bytes& packed, const Reading& reading);
// The result borrows from `packed`. Throws kDamaged.
std::vector<Reading> unpack_readings(BytesView packed);

struct ClockTimes {
  int64_t unix_us = 0;
  int64_t age_us = 0;  // Of the room.
};
void append_clock(Bytes& packed, ClockTimes times);
ClockTimes times_of(const Reading& clock);
// Of the room, if `packed` has a clock.
std::optional<int64_t> age_us_in(BytesView packed);

// For a step that no room has played: only the clock of `packed`, if it has one, that much later.
Bytes clock_after(BytesView packed, int64_t later_us);

}  // namespace tickrec
