#pragma once

#include <functional>
#include <optional>

#include "format/contents.hpp"
#include "format/records.hpp"
#include "os/disk.hpp"

namespace tickrec::uplink {

// The files that a session's parts were cut from. A part has one copy on the disk until a recorder
// has it, so these are its second. They may have changed since: only the part's own id is believed.
class PartSources {
 public:
  struct Objects {
    std::function<std::optional<Bytes>(const ObjectId&)> read;
    // Of a part that is on the disk, and so may be unreadable.
    std::function<std::optional<uint64_t>(const ObjectId&)> raw_bytes;
  };

  // What cannot be worked out from `objects` has no source.
  PartSources(os::Disk& disk, const format::SessionInfo& session, const os::Path& game,
              const Objects& objects);

  // The part's object. Nothing unless its files still have those bytes.
  std::optional<Bytes> pack_again(const ObjectId& part) const;

 private:
  void find_in_build(const BuildId& build, const os::Path& game, const Objects& objects);
  void find_in_set_up(BytesView stored_readings, const Objects& objects);
  // From the first of the folders that has it, starting with that one.
  Bytes read(const format::Extent& extent, size_t first_folder) const;

  os::Disk& disk_;
  format::ExtentsOfParts extents_;
  std::vector<os::Path> folders_{"/"};  // Each working folder that the set-up had.
};

}  // namespace tickrec::uplink
