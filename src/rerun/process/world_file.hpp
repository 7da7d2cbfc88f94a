#pragma once

#include <span>

#include "base/bytes.hpp"
#include "base/fd.hpp"
#include "sdk/capture/mapping.hpp"

namespace tickrec::rerun {

// A world in a memory file. It starts empty, so that a child can inherit it before its size is
// known.
class WorldFile {
 public:
  WorldFile();
  WorldFile(const WorldFile&) = delete;
  WorldFile& operator=(const WorldFile&) = delete;
  ~WorldFile();

  int fd() const { return file_.get(); }
  // Makes it `size` zeros. Views of it are then invalid.
  void clear(uint64_t size);
  // Adds zeros. Its bytes stay where they are.
  void grow(uint64_t size);
  // Only to save the time of doing so later.
  void find_memory() const;
  // Takes the size that another process has given it.
  void follow_size();
  // Quicker than bytes() for pages that were never touched. Any thread.
  void write(uint64_t offset, BytesView bytes) const;

  std::span<char> bytes() const { return bytes_; }
  BytesView view() const { return {bytes().data(), bytes().size()}; }

 private:
  Fd file_;
  std::span<char> bytes_;  // The start of a mapping as large as any world.
};

// A world that starts as a file's, and then zeros. Only the pages that are written take memory, and
// the file is never changed. Until a page is written, it shows what the file has now.
class WorldCopy {
 public:
  // At `address`, over whatever lies there, or else wherever there is room.
  WorldCopy(int file, uint64_t size, uintptr_t address = 0);
  WorldCopy(const WorldCopy&) = delete;
  WorldCopy& operator=(const WorldCopy&) = delete;
  ~WorldCopy();

  // Adds zeros. Its bytes stay where they are.
  void grow(uint64_t size);
  // The same, where the game's loader has mapped them.
  void note_growth(uint64_t size) { bytes_ = {bytes_.data(), size}; }
  // Starts again from `file`, as far as that reaches. Its bytes stay where they are.
  void rebase(int file);

  std::span<char> bytes() const { return bytes_; }
  BytesView view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  std::span<char> bytes_;
  uint64_t reserved_bytes_ = 0;
};

}  // namespace tickrec::rerun
