// A shared library that is being put together.
#pragma once

#include <string>

#include "game/elf/tables.hpp"

namespace tickrec::graft {

class Image {
 public:
  // It must share no page with another. The rest of its memory is zeros.
  void add_segment(uint64_t address, uint64_t memory_bytes, uint32_t flags, Bytes contents);
  // One that is not loaded, but points into one that is.
  void describe(const Elf64_Phdr& segment) { descriptions_.push_back(segment); }
  // A section that is loaded gets its contents from the segments. Returns its index.
  uint32_t add_section(std::string_view name, const Elf64_Shdr& header, Bytes contents = {});
  uint32_t section_count() const { return sections_.size(); }
  // Zero if there is none.
  uint32_t section_at(uint64_t address) const;

  // These throw kInvalid unless one segment has the whole range.
  // Writes `bytes`, and then zeros up to `size`.
  void write(uint64_t address, BytesView bytes, uint64_t size);
  template <typename Value>
  void write_value(uint64_t address, const Value& value, uint64_t size = sizeof(Value)) {
    write(address, {reinterpret_cast<const char*>(&value), size}, size);
  }
  uint64_t word_at(uint64_t address);
  void make_writable(uint64_t address) { segment_with(address, 1).flags |= PF_W; }

  // The lowest segment starts with the file's header.
  Bytes file() &&;

 private:
  struct Segment {
    uint64_t address;
    uint64_t memory_bytes;
    uint32_t flags;
    Bytes contents;
  };
  struct Section {
    Elf64_Shdr header;
    Bytes contents;
  };

  Segment& segment_with(uint64_t address, uint64_t size);

  std::vector<Segment> segments_;
  std::vector<Elf64_Phdr> descriptions_;
  std::vector<Section> sections_{1};
  Bytes section_names_{'\0'};
};

}  // namespace tickrec::graft
