#pragma once

#include <vector>

#include "uplink/live_session.hpp"

// A room may have ended a moment ago, with all that is unsent still in its uplink's memory. These
// two let a sender tell such an uplink from one whose room is alive.
namespace tickrec::uplink {

// A locked file, with a count of the times that the uplink has found its room alive, or all that
// is unsent on the disk.
class Presence {
 public:
  explicit Presence(const LiveSession& session);
  Presence(const Presence&) = delete;
  ~Presence();

  void note_nothing_is_hidden();

 private:
  os::Disk& disk_;
  os::Path path_;
  std::shared_ptr<os::File> file_;  // Null if it could not be made.
  uint64_t count_ = 0;
};

// The uplinks of one cluster that were running when this was made.
class RunningUplinks {
 public:
  RunningUplinks(os::Disk& disk, const UplinkOptions& options);

  // Whether each has since ended, or added to its count.
  bool are_accounted_for();

 private:
  struct Seen {
    std::shared_ptr<os::File> file;
    uint64_t count = 0;
  };
  std::vector<Seen> in_doubt_;
};

}  // namespace tickrec::uplink
