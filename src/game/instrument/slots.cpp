#include "game/instrument/slots.hpp"

#include <map>

#include "game/elf/tables.hpp"

namespace tickrec::marks {
namespace {

// Symbols' numbers, or 0.
struct StandIns {
  uint32_t slot = 0, jump = 0;
};

// By the number of the symbol that they stand for.
std::map<uint32_t, StandIns> stand_ins_among(const std::vector<Elf64_Sym>& symbols,
                                             BytesView names) {
  std::map<std::string_view, StandIns> by_name;
  for (uint32_t number = 0; number < symbols.size(); ++number) {
    const std::string_view name = elf::string_in(names, symbols[number].st_name);
    if (!name.starts_with("tickrec_file_")) continue;
    const size_t dot = name.find('.');
    StandIns& those = by_name[name.substr(dot + 1)];
    (name.substr(0, dot).ends_with("_slot") ? those.slot : those.jump) = number;
  }
  std::map<uint32_t, StandIns> by_number;
  for (uint32_t number = 0; number < symbols.size(); ++number) {
    const auto found = by_name.find(elf::string_in(names, symbols[number].st_name));
    if (found != by_name.end() && ELF64_ST_BIND(symbols[number].st_info) != STB_LOCAL)
      by_number[number] = found->second;
  }
  return by_number;
}

uint64_t redirected(uint64_t info, StandIns those) {
  switch (const uint32_t type = ELF64_R_TYPE(info)) {
    case R_X86_64_GOTPCREL:
    case R_X86_64_GOTPCRELX:
    case R_X86_64_REX_GOTPCRELX:
      return ELF64_R_INFO(those.slot, R_X86_64_PC32);
    case R_X86_64_GOT64:
      return ELF64_R_INFO(those.slot, R_X86_64_GOTOFF64);
    case R_X86_64_PLT32:
    case R_X86_64_PLTOFF64:
    case R_X86_64_64:
      return those.jump != 0 ? ELF64_R_INFO(those.jump, type) : info;
    default:
      return info;
  }
}

}  // namespace

Bytes with_slots(Bytes object) {
  const std::vector<Elf64_Shdr> sections = elf::section_headers(object);
  const auto section = [&](uint32_t index) {
    elf::require_sound(index < sections.size());
    return sections[index];
  };
  const auto contents = [&](uint32_t index) { return elf::contents_of(object, section(index)); };
  const uint32_t names_at = elf::entry_at<Elf64_Ehdr>(object).e_shstrndx;
  const BytesView names = contents(names_at == SHN_XINDEX ? section(0).sh_link : names_at);
  std::map<uint32_t, StandIns> stand_ins;
  for (const Elf64_Shdr& header : sections) {
    if (header.sh_type != SHT_SYMTAB) continue;
    stand_ins = stand_ins_among(elf::table<Elf64_Sym>(elf::contents_of(object, header)),
                                contents(header.sh_link));
  }
  for (const Elf64_Shdr& header : sections) {
    // Debug information and the table for dlsym() mean the object's own definitions.
    if (header.sh_type != SHT_RELA || (section(header.sh_info).sh_flags & SHF_ALLOC) == 0 ||
        elf::string_in(names, header.sh_name).starts_with(".rela.data.rel.ro.tickrec_"))
      continue;
    auto relocations = elf::table<Elf64_Rela>(elf::contents_of(object, header));
    for (Elf64_Rela& relocation : relocations) {
      const auto found = stand_ins.find(ELF64_R_SYM(relocation.r_info));
      if (found != stand_ins.end())
        relocation.r_info = redirected(relocation.r_info, found->second);
    }
    const BytesView changed = elf::bytes_of(relocations);
    changed.copy(object.data() + header.sh_offset, changed.size());
  }
  return object;
}

}  // namespace tickrec::marks
