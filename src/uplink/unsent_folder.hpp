#pragma once

#include <vector>

#include "uplink/live_session.hpp"

namespace tickrec::uplink {

// The sessions that a machine's uplinks could not send, a file each. Whoever is sending one has its
// file locked.
class UnsentFolder {
 public:
  UnsentFolder(os::Disk& disk, const UplinkOptions& options);

  // Copies an ended session here, in place of any earlier copy, and returns the file, locked. Once
  // this has first suspended, the copy survives the process. To make room, it removes the oldest
  // sessions that have no mark to save. Throws kDiskFull if that is not enough.
  os::Task<std::shared_ptr<os::File>> keep(const LiveSession& session, bool has_marks);
  void remove(const LiveSession& session);

  // This writer's: those with marks first, and then the oldest.
  std::vector<os::Path> sessions() const;
  // Null if the file is locked or gone.
  std::shared_ptr<os::File> claim(const os::Path& path) const;
  // It is no longer among sessions(), and is the first to go for want of room.
  void set_aside(os::Path path);

 private:
  os::Path path_of(const LiveSession& session, std::string_view extension) const;
  std::vector<os::Path> files(std::initializer_list<std::string_view> extensions) const;
  void make_room(uint64_t bytes);

  os::Disk& disk_;
  os::Path folder_;
  std::string writer_;
  uint64_t limit_bytes_;
};

}  // namespace tickrec::uplink
