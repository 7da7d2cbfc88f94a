// Request::kSlice, by which a server's scheduler asks whether a thread may go on.
#pragma once

#include <cstdint>

namespace tickrec::ingame {

constexpr const char* kSlicesSubject = "its threads";
constexpr const char* kOutsideJobsSubject = "its outside jobs";
// How the failure of a server's step starts, if it is a hang and no crash.
constexpr const char* kDeadlockFailure = "its threads are deadlocked";

// The request's number names the moment within the step, and is stored. Its low half is a count of
// slices: those of the thread whose number is in its high half, or as below. Each is counted apart,
// so that a patch to one thread moves no other's moments.
constexpr uint64_t kBackgroundSlices = uint64_t{UINT32_MAX} << 32;
constexpr uint64_t kForegroundRuns = uint64_t{UINT32_MAX - 1} << 32;

// Only a live room goes by this.
struct ThreadSlice {
  bool is_first_of_run;  // The thread has yet to be switched to.
  bool can_stop;
  bool time_has_passed;  // It runs because its deadline has come, and all others wait.
};

}  // namespace tickrec::ingame
