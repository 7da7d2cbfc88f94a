#pragma once

#include "rerun/replay/restorer.hpp"
#include "rerun/source/log_cursor.hpp"

namespace tickrec::rerun {

// Restores a checkpoint's chunks as the game first touches them, so that it can start at once. A
// few seconds of play often touch little of a world. The other chunks take no memory, but are still
// checked, while the game plays.
class Pager {
 public:
  // An object is out of reach. Only a fresh start can fall back on another checkpoint.
  struct Failed {};

  struct Options {
    os::Duration patience{};             // For objects that are on their way.
    std::function<KnownWorld()> remake;  // If that is quicker than fetching most of the world.
    bool checks_the_rest = true;
  };

  // `likely` are objects of chunks that have changed lately. Those chunks are restored now.
  Pager(Recording& recording, format::Manifest manifest, WorldFile& world, const Objects& likely,
        Options options);

  // The chunks that the world's file should have, and does not yet.
  std::vector<size_t> absent() const;
  // Restores that chunk, with the next if the game goes through them in order, or with all of them
  // if it has asked too often. True if none is left.
  bool supply(size_t chunk);
  // Checks the chunks that are still absent. It does nothing the second time.
  void check_the_rest();

 private:
  void restore_the_rest(WorldFile* world);
  void restore(const std::vector<size_t>& chunks, WorldFile* world, const Objects& fetched = {});

  Recording& recording_;
  const format::Manifest manifest_;
  WorldFile& world_;
  Options options_;
  KnownWorld remade_;
  std::vector<bool> is_restored_;
  size_t times_asked_ = 0;
  os::Duration kept_waiting_{};
  size_t run_end_ = 0;     // Of the chunks that were last supplied,
  size_t run_length_ = 0;  // and how many that was.
};

}  // namespace tickrec::rerun
