#pragma once

#include "os/disk.hpp"
#include "os/loop.hpp"

namespace tickrec::protocol {

// The part of the setting `cache` that a machine's uplinks share. Empty if that is.
inline os::Path uplinks_cache(const os::Path& cache) {
  return cache.empty() ? cache : cache / "uplinks";
}

// How long, in all, an upload of this size that nobody asked for may pause for presses. They may
// never end, and its history has no copy meanwhile. A large one must outlast a crowd's start, which
// is when presses need it to pause (journal/pausing-for-presses.md).
os::Duration longest_pause(uint64_t bytes);
// And none pauses once it is this old, however many machines ask.
constexpr os::Duration kOldestToPause = std::chrono::seconds(20);

// A lock file that says "a tester is waiting for bytes that pass through this machine". An uplink
// or a recorder holds it, and first bases then pause, whether they leave the machine or come to it.
// It is only a hint: where `cache` is empty or cannot be used, nobody pauses.
class PressLock {
 public:
  // How often to call take(). A press loses about this much to the others.
  static constexpr os::Duration kPollInterval = std::chrono::milliseconds(25);

  // Only uplinks create the file. That waits for the disk, and without them nobody would pause.
  PressLock(os::Disk& disk, os::Path cache,
            os::Disk::IfMissing if_missing = os::Disk::IfMissing::kCreate)
      : disk_(disk), cache_(std::move(cache)), if_missing_(if_missing) {}

  // False if another process has it.
  bool take();
  void release() { held_.reset(); }
  bool is_held_by_another();

 private:
  os::Disk& disk_;
  const os::Path cache_;
  const os::Disk::IfMissing if_missing_;
  std::shared_ptr<os::File> held_;
};

}  // namespace tickrec::protocol
