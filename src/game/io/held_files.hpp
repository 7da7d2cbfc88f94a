#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/readings.hpp"
#include "game/runtime/exchange.hpp"

namespace tickrec::game {

// The open files of an engine that owns its memory are not in its world, so once it is restored it
// opens them again. A room logs which it holds as each step starts. To a re-run, the engine then
// only gets back what it had, whichever slot that is now in.
class HeldFiles {
 public:
  struct File {
    std::string path;
    int32_t flags = 0;
    int32_t live_slot = 0;
    Bytes status;  // As the step started. Only of one that it has got back in this step.
    // What the engine read in the step in which it opened the file, as it may again: each run's
    // size, by its offset. A re-run has their bytes for as long as it has the status.
    std::map<uint64_t, uint64_t> first_reads;
    std::map<uint64_t, Bytes> first_bytes;
    bool is_new = false;
  };

  // This process's own, by slot.
  const std::map<int32_t, File>& open_files() const { return open_files_; }
  void note_open(const char* path, const ingame::FileHandle& file);
  void note_rename(const char* path, const ingame::FileHandle& file);
  void note_close(const ingame::FileHandle& file) { open_files_.erase(file.slot); }
  void note_read(const ingame::FileHandle& file, uint64_t offset, uint64_t count);
  void end_step();

  // Before a recorded step is played.
  void note_readings(const std::vector<Reading>& readings);
  // Whether the room held such a file as the step started, and this process did not. It does now.
  bool give_back(const char* path, const ingame::FileHandle& file);
  int32_t live_slot_of(const ingame::FileHandle& file) const;
  std::optional<BytesView> status_of(const ingame::FileHandle& file) const;
  // To the end of their run. Empty at the file's end.
  std::optional<BytesView> bytes_from(const ingame::FileHandle& file, uint64_t offset) const;

 private:
  std::map<int32_t, File> open_files_;
  std::vector<File> missing_;
};

}  // namespace tickrec::game
