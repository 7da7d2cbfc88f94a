#include "game/instrument/object_files.hpp"

#include <ar.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <charconv>

#include "base/fd.hpp"

namespace tickrec::marks {
namespace {

uint64_t decimal(std::string_view digits) {
  uint64_t number = 0;
  std::from_chars(digits.begin(), digits.end(), number);
  return number;
}

}  // namespace

ObjectFile::ObjectFile(BytesView bytes) : bytes_(bytes) {
  if (!bytes.starts_with(ELFMAG)) return;  // Clang's bitcode.
  sections_ = elf::section_headers(bytes);
  relocations_.resize(sections_.size());
  const uint32_t names_at = elf::entry_at<Elf64_Ehdr>(bytes).e_shstrndx;
  const BytesView names = contents(names_at == SHN_XINDEX ? section(0).sh_link : names_at);
  for (uint32_t index = 1; index < sections_.size(); ++index) {
    const Elf64_Shdr& header = sections_[index];
    if (header.sh_type == SHT_RELA) {
      elf::require_sound(header.sh_info < sections_.size());
      relocations_[header.sh_info] = contents(index);
    } else if (header.sh_type == SHT_SYMTAB) {
      symbols_ = contents(index);
      symbol_names_ = contents(header.sh_link);
    } else if (header.sh_type == SHT_SYMTAB_SHNDX) {
      large_section_indices_ = contents(index);
    } else if (header.sh_type != SHT_GROUP) {
      by_name_[elf::string_in(names, header.sh_name)].push_back(index);
    }
  }
}

const std::vector<uint32_t>& ObjectFile::sections_named(std::string_view name) const {
  static const std::vector<uint32_t> kNone;
  const auto found = by_name_.find(name);
  return found != by_name_.end() ? found->second : kNone;
}

const Elf64_Shdr& ObjectFile::section(uint32_t index) const {
  elf::require_sound(index < sections_.size());
  return sections_[index];
}

std::vector<Elf64_Rela> ObjectFile::relocations_of(uint32_t index) const {
  return elf::table<Elf64_Rela>(relocations_.at(index));
}

ObjectFile::Symbol ObjectFile::symbol_of(const Elf64_Rela& relocation) const {
  const uint64_t number = ELF64_R_SYM(relocation.r_info);
  const auto symbol = elf::entry_at<Elf64_Sym>(symbols_, number * sizeof(Elf64_Sym));
  uint32_t section = symbol.st_shndx < SHN_LORESERVE ? symbol.st_shndx : 0;
  if (symbol.st_shndx == SHN_XINDEX)
    section = elf::entry_at<uint32_t>(large_section_indices_, number * sizeof section);
  return {elf::string_in(symbol_names_, symbol.st_name),
          ELF64_ST_BIND(symbol.st_info) == STB_LOCAL ? section : 0,
          ELF64_ST_TYPE(symbol.st_info) == STT_SECTION};
}

std::multimap<std::string_view, BytesView> members_of(BytesView archive) {
  std::multimap<std::string_view, BytesView> members;
  if (!archive.starts_with(ARMAG)) return members;
  BytesView long_names;
  for (uint64_t at = SARMAG; at < archive.size(); at += at % 2) {
    const BytesView header = elf::slice(archive, at, sizeof(ar_hdr));
    const BytesView bytes =
        elf::slice(archive, at + header.size(), decimal(header.substr(offsetof(ar_hdr, ar_size))));
    at += header.size() + bytes.size();
    std::string_view name = header.substr(0, sizeof(ar_hdr::ar_name));
    if (name.starts_with("//")) long_names = bytes;
    if (name[0] == '/' && name[1] >= '0' && name[1] <= '9') {
      name = long_names.substr(std::min(decimal(name.substr(1)), long_names.size()));
      members.emplace(name.substr(0, name.find("/\n")), bytes);
    } else {
      members.emplace(name.substr(0, name.find('/')), bytes);
    }
  }
  return members;
}

ObjectFiles::~ObjectFiles() {
  for (const BytesView bytes : mappings_) munmap(const_cast<char*>(bytes.data()), bytes.size());
}

std::optional<BytesView> ObjectFiles::map_file(std::string_view path) {
  const Fd file(open(std::string(path).c_str(), O_RDONLY | O_CLOEXEC));
  const off_t size = lseek(file.get(), 0, SEEK_END);
  void* const bytes =
      size > 0 ? mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file.get(), 0) : MAP_FAILED;
  if (bytes == MAP_FAILED) return std::nullopt;
  return mappings_.emplace_back(static_cast<const char*>(bytes), size);
}

const std::vector<ObjectFile>& ObjectFiles::find(std::string_view name) {
  const auto [known, is_new] = objects_.try_emplace(name);
  std::vector<ObjectFile>& found = known->second;
  if (!is_new) return found;
  const size_t bracket = name.rfind('(');
  if (const std::optional<BytesView> bytes = map_file(name)) {
    found.emplace_back(*bytes);
  } else if (bracket != name.npos && name.ends_with(')')) {
    const auto [archive, is_unread] = archives_.try_emplace(name.substr(0, bracket));
    if (is_unread) archive->second = members_of(map_file(archive->first).value_or(""));
    const std::string_view member = name.substr(bracket + 1, name.size() - bracket - 2);
    for (auto [next, end] = archive->second.equal_range(member); next != end; ++next)
      found.emplace_back(next->second);
  }
  return found;
}

}  // namespace tickrec::marks
