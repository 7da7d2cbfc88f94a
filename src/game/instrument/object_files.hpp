// The inputs of a game's link.
#pragma once

#include <map>
#include <optional>
#include <unordered_map>

#include "game/elf/tables.hpp"

namespace tickrec::marks {

class ObjectFile {
 public:
  // `bytes` must outlive it. It has no sections unless they are ELF's. Throws kInvalid.
  explicit ObjectFile(BytesView bytes);

  // The indices of those with that name, in order.
  const std::vector<uint32_t>& sections_named(std::string_view name) const;
  const Elf64_Shdr& section(uint32_t index) const;
  BytesView contents(uint32_t index) const { return elf::contents_of(bytes_, section(index)); }
  std::vector<Elf64_Rela> relocations_of(uint32_t index) const;

  struct Symbol {
    std::string_view name;
    uint32_t section = 0;     // Zero unless it is private to this file.
    bool is_section = false;  // It stands for anything private in that section.
  };
  Symbol symbol_of(const Elf64_Rela& relocation) const;

 private:
  BytesView bytes_;
  std::vector<Elf64_Shdr> sections_;
  std::unordered_map<std::string_view, std::vector<uint32_t>> by_name_;
  std::vector<BytesView> relocations_;  // By section.
  BytesView symbols_, symbol_names_, large_section_indices_;
};

// Maps each file once, and keeps it.
class ObjectFiles {
 public:
  ObjectFiles() = default;
  ObjectFiles(const ObjectFiles&) = delete;
  ~ObjectFiles();

  // As a link map names it. None if there is no such file, as for the linker's own stubs. An
  // archive may have several members of one name.
  const std::vector<ObjectFile>& find(std::string_view name);

 private:
  using Members = std::multimap<std::string_view, BytesView>;

  std::optional<BytesView> map_file(std::string_view path);

  std::vector<BytesView> mappings_;
  std::map<std::string_view, Members> archives_;
  std::unordered_map<std::string_view, std::vector<ObjectFile>> objects_;
};

// By name, as `ar` wrote them. Throws kInvalid.
std::multimap<std::string_view, BytesView> members_of(BytesView archive);

}  // namespace tickrec::marks
