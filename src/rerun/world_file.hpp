#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "base/fd.hpp"
#include "world/mapping.hpp"

namespace tickrec::rerun {

// A world in a memory file. It starts empty, so that a child can inherit it before its size is
// known.
class WorldFile {
 public:
  WorldFile();

  int fd() const { return file_.get(); }
  // Makes it `size` zeros. Views of it are then invalid.
  void clear(uint64_t size);
  // The same, but what it already holds stays.
  void resize(uint64_t size);
  // Quicker than bytes() for pages that were never touched. Any thread.
  void write(uint64_t offset, BytesView bytes) const;

  std::span<char> bytes() const { return mapping_ ? mapping_->bytes() : std::span<char>(); }
  BytesView view() const { return {bytes().data(), bytes().size()}; }

 private:
  Fd file_;
  std::optional<world::Mapping> mapping_;
};

}  // namespace tickrec::rerun
