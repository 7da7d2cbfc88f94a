#pragma once

#include "sdk/shared_memory/set_up_pipe.hpp"
#include "sdk/shared_memory/shared_feed.hpp"
#include "uplink/packing/part_folder.hpp"
#include "uplink/packing/parts.hpp"

namespace tickrec::uplink {

// Packs one room's build or set-up on a real machine, and keeps the session's parts from being
// removed for as long as it lives.
class RoomPacking {
 public:
  // `sessions_folders` are all that the session's files can be in. `cache` may be empty.
  RoomPacking(std::vector<os::Path> sessions_folders, const os::Path& cache);
  RoomPacking(const RoomPacking&) = delete;
  ~RoomPacking();

  // All that the packer of a set-up does.
  void pack_set_up(shared_memory::SetUpReader& room, int64_t started_unix_ms);
  // For a session's first uplink. Throws kUnavailable unless `game_file` has what the room loaded.
  PackedStart pack_start(const shared_memory::SharedFeed& room, int game_file);
  // For a later one.
  void keep(const PartList& parts);

 private:
  os::Path own_folder(int64_t started_unix_ms);
  void trim_machine_folder() const;

  const std::vector<os::Path> sessions_folders_;
  const os::Path machine_folder_;
  std::optional<PartFolder> own_folder_;
};

}  // namespace tickrec::uplink
