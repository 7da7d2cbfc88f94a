#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "base/fd.hpp"
#include "sdk/capture/mapping.hpp"

namespace tickrec::rerun {

// A world in a memory file. It starts empty, so that a child can inherit it before its size is
// known.
class WorldFile {
 public:
  WorldFile();

  int fd() const { return file_.get(); }
  // Makes it `size` zeros. Views of it are then invalid.
  void clear(uint64_t size);
  // Quicker than bytes() for pages that were never touched. Any thread.
  void write(uint64_t offset, BytesView bytes) const;

  std::span<char> bytes() const { return mapping_ ? mapping_->bytes() : std::span<char>(); }
  BytesView view() const { return {bytes().data(), bytes().size()}; }

 private:
  Fd file_;
  std::optional<capture::Mapping> mapping_;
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

  std::span<char> bytes() const { return bytes_; }
  BytesView view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  std::span<char> bytes_;
};

}  // namespace tickrec::rerun
