#pragma once

#include "base/fd.hpp"
#include "uplink/live_session.hpp"

namespace tickrec::uplink {

// The files from which a sender finishes a session whose room and uplink were killed together: the
// room's rescue log, a copy of the spool, and the first world until that has a base of it. They are
// on a real disk, and share the stem of their names. docs/formats/rescue.md has the layout.
class RescueFiles {
 public:
  explicit RescueFiles(os::Path stem) : stem_(std::move(stem)) {}
  // `path` is that of the log's first file, by which senders list and claim them all.
  static RescueFiles named_by(os::Path path) { return RescueFiles(path.replace_extension()); }

  const os::Path& stem() const { return stem_; }
  os::Path spool() const { return with_ending(".rescue-spool"); }
  os::Path first_world() const { return with_ending(".rescue-world"); }
  os::Path draft_of_spool() const { return with_ending(".rescue-draft"); }

  // Makes the log's files if they are missing. They count as in use until the result is closed.
  Fd use() const;
  // Whether neither their room nor its uplink lives.
  bool are_abandoned() const;
  // Fills an empty spool, and returns the room as it ended. Null if they do not have a whole
  // moment, as after a power cut. Throws kInvalid if they are of another version.
  std::unique_ptr<shared_memory::RoomFeed> read(os::Disk& disk, Spool spool, uint32_t slots) const;
  // Returns whether they are gone.
  bool remove() const;

 private:
  os::Path with_ending(std::string_view ending) const { return os::Path(stem_).concat(ending); }

  os::Path stem_;
};

}  // namespace tickrec::uplink
