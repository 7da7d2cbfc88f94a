// The tables of an ELF file of any type, as they are stored. All of these throw kInvalid if the
// file is cut short.
#pragma once

#include <elf.h>

#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"

namespace tickrec::elf {

inline void require_sound(bool is_sound) {
  if (!is_sound)
    fail(Cause::kInvalid, "the library is cut short or damaged; build or copy it again");
}

inline BytesView slice(BytesView bytes, uint64_t offset, uint64_t size) {
  require_sound(offset <= bytes.size() && size <= bytes.size() - offset);
  return bytes.substr(offset, size);
}

template <typename Entry>
Entry entry_at(BytesView bytes, uint64_t offset = 0) {
  return ByteReader(slice(bytes, offset, sizeof(Entry))).fixed<Entry>();
}

template <typename Entry>
std::vector<Entry> table(BytesView bytes) {
  std::vector<Entry> entries(bytes.size() / sizeof(Entry));
  bytes.copy(reinterpret_cast<char*>(entries.data()), entries.size() * sizeof(Entry));
  return entries;
}

template <typename Entry>
BytesView bytes_of(const std::vector<Entry>& entries) {
  return {reinterpret_cast<const char*>(entries.data()), entries.size() * sizeof(Entry)};
}

inline std::string_view string_in(BytesView strings, uint64_t offset) {
  return slice(strings, offset, strings.find('\0', offset) - offset);
}

inline std::vector<Elf64_Phdr> segment_headers(BytesView file) {
  const auto header = entry_at<Elf64_Ehdr>(file);
  return table<Elf64_Phdr>(slice(file, header.e_phoff, header.e_phnum * sizeof(Elf64_Phdr)));
}

// With too many for the file's header, the first section's says how many there are.
inline std::vector<Elf64_Shdr> section_headers(BytesView file) {
  const auto header = entry_at<Elf64_Ehdr>(file);
  const uint32_t count = header.e_shnum != 0 || header.e_shoff == 0
                             ? header.e_shnum
                             : entry_at<Elf64_Shdr>(file, header.e_shoff).sh_size;
  return table<Elf64_Shdr>(slice(file, header.e_shoff, count * sizeof(Elf64_Shdr)));
}

inline BytesView contents_of(BytesView file, const Elf64_Shdr& section) {
  return section.sh_type == SHT_NOBITS ? BytesView()
                                       : slice(file, section.sh_offset, section.sh_size);
}

}  // namespace tickrec::elf
