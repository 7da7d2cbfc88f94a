#pragma once

#include "format/checkpoint.hpp"
#include "rerun/process/world_file.hpp"
#include "rerun/source/log_cursor.hpp"

namespace tickrec::rerun {

// Restores a checkpoint's chunks as the game asks for them, so that it can start at once. A few
// seconds of play often touch little of a world. The other chunks take no memory, but are still
// fetched and checked, while the game plays.
class Pager {
 public:
  // An object is out of reach. Only a fresh start can fall back on another checkpoint.
  struct Failed {};

  // `likely` are objects of chunks that have changed lately. Those chunks are restored now.
  Pager(Recording& recording, format::Manifest manifest, WorldFile& world, const Objects& likely);

  // The chunks that the world's file should have, and does not yet.
  std::vector<size_t> absent() const;
  // Restores that chunk, or all of them if the game has asked too often. True if none is left.
  bool supply(size_t chunk);
  // Checks the chunks that are still absent. It does nothing the second time.
  void check_the_rest();

 private:
  void restore(const std::vector<size_t>& chunks, WorldFile* world, const Objects& fetched = {});

  Recording& recording_;
  const format::Manifest manifest_;
  WorldFile& world_;
  std::vector<bool> is_restored_;
  bool has_checked_ = false;
  size_t times_asked_ = 0;
  os::Duration kept_waiting_{};
};

}  // namespace tickrec::rerun
