#include "graft/dynamic_tables.hpp"

namespace tickrec::graft {
namespace {

struct DynamicSymbols {
  std::vector<Elf64_Sym> symbols;
  std::vector<Elf64_Half> versions;
  std::vector<uint32_t> numbers;  // By the patch's own.
};

DynamicSymbols renumber_symbols(const Placement& placement, const Addresses& addresses) {
  const Build &recorded = placement.recorded(), &patch = placement.patch();
  std::map<std::string_view, uint32_t> recorded_numbers;
  uint32_t count = 0;
  for (const auto& symbol : elf::table<Elf64_Sym>(recorded.contents(".dynsym")))
    recorded_numbers.emplace(elf::string_in(recorded.contents(".dynstr"), symbol.st_name), count++);

  DynamicSymbols made{std::vector<Elf64_Sym>(count), std::vector<Elf64_Half>(count)};
  const auto versions = elf::table<Elf64_Half>(patch.contents(".gnu.version"));
  for (Elf64_Sym symbol : elf::table<Elf64_Sym>(patch.contents(".dynsym"))) {
    const auto known =
        recorded_numbers.extract(elf::string_in(patch.contents(".dynstr"), symbol.st_name));
    const uint32_t number = known ? known.mapped() : count++;
    made.symbols.resize(count);
    made.versions.resize(count);
    symbol.st_value = addresses.pointer_to(symbol.st_value);
    made.symbols[number] = symbol;
    if (made.numbers.size() < versions.size())
      made.versions[number] = versions[made.numbers.size()];
    made.numbers.push_back(number);
  }
  return made;
}

// Of the older kind, which asks for no order among the symbols. A game exports so few that one
// bucket will do.
std::vector<uint32_t> hash_table_of(const std::vector<Elf64_Sym>& symbols) {
  constexpr size_t kBucket = 2;
  std::vector<uint32_t> table{1, static_cast<uint32_t>(symbols.size()), 0};
  for (uint32_t number = 0; number < symbols.size(); ++number)
    table.push_back(symbols[number].st_shndx != SHN_UNDEF ? std::exchange(table[kBucket], number)
                                                          : 0);
  return table;
}

struct Relocations {
  std::vector<Elf64_Rela> needed;
  // A game is loaded where it was linked, so these only tell tools which words are pointers.
  std::vector<Elf64_Rela> relative;
};

Relocations move_relocations(const Patch& patch, const Addresses& addresses,
                             const std::vector<uint32_t>& numbers, Image& image) {
  Relocations moved;
  for (const elf::Section& section : patch.file().sections()) {
    if (section.type != SHT_RELA || section.address == 0) continue;
    for (const auto& [place, info, addend] : elf::table<Elf64_Rela>(section.data)) {
      const uint32_t type = ELF64_R_TYPE(info);
      if (type == R_X86_64_RELATIVE || type == R_X86_64_NONE) continue;
      elf::require_sound(ELF64_R_SYM(info) < numbers.size());
      moved.needed.push_back(
          {addresses.moved(place), ELF64_R_INFO(numbers[ELF64_R_SYM(info)], type),
           type == R_X86_64_IRELATIVE ? static_cast<int64_t>(addresses.moved(addend)) : addend});
      image.make_writable(addresses.moved(place));
    }
  }
  for (const uint64_t word : patch.file().relocated_words()) {
    if (patch.loaded_words().contains(word) || !patch.piece_at(patch.field({}, word))) continue;
    const uint64_t place = addresses.moved(word);
    moved.relative.push_back(
        {place, R_X86_64_RELATIVE, static_cast<int64_t>(image.word_at(place))});
  }
  return moved;
}

}  // namespace

std::map<std::string_view, std::pair<uint64_t, uint64_t>> add_dynamic_tables(
    const Placement& placement, const Addresses& addresses, Image& image) {
  const Patch& patch = placement.patch();
  const DynamicSymbols symbols = renumber_symbols(placement, addresses);
  const Relocations relocations = move_relocations(patch, addresses, symbols.numbers, image);

  std::map<std::string_view, std::pair<uint64_t, uint64_t>> sections;
  Bytes segment;
  const auto add = [&](std::string_view name, BytesView contents) {
    segment.resize(ingame::round_up(segment.size(), sizeof(uint64_t)));
    sections[name] = {addresses.free_address() + segment.size(), contents.size()};
    segment += contents;
    return sections[name].first;
  };
  std::vector<Elf64_Dyn> entries{
      {DT_SYMTAB, {add(".dynsym", elf::bytes_of(symbols.symbols))}},
      {DT_HASH, {add(".hash", elf::bytes_of(hash_table_of(symbols.symbols)))}},
      {DT_RELA,
       {add(".rela.dyn",
            Bytes(elf::bytes_of(relocations.needed)).append(elf::bytes_of(relocations.relative)))}},
      {DT_RELASZ, {elf::bytes_of(relocations.needed).size()}}};
  for (const char* name : {".rela.plt", ".relr.dyn", ".gnu.hash"}) add(name, "");

  const Elf64_Phdr dynamic = patch.segment(PT_DYNAMIC);
  for (Elf64_Dyn entry : elf::table<Elf64_Dyn>(patch.bytes(dynamic.p_vaddr, dynamic.p_filesz))) {
    switch (entry.d_tag) {
      case DT_SYMTAB:
      case DT_HASH:
      case DT_GNU_HASH:
      case DT_RELA:
      case DT_RELASZ:
      case DT_RELACOUNT:
      case DT_JMPREL:
      case DT_PLTREL:
      case DT_PLTRELSZ:
      case DT_RELR:
      case DT_RELRSZ:
      case DT_RELRENT:
      case DT_NULL:
        continue;
      case DT_VERSYM:
        elf::require_sound(!sections.contains(".gnu.version"));
        entry.d_un.d_ptr = add(".gnu.version", elf::bytes_of(symbols.versions));
        break;
      default:  // Any other that is no address is too small to be taken for one.
        entry.d_un.d_ptr = addresses.moved(entry.d_un.d_ptr);
    }
    entries.push_back(entry);
  }
  elf::require_sound(elf::bytes_of(entries).size() < dynamic.p_filesz);
  image.write(addresses.shifted(dynamic.p_vaddr), elf::bytes_of(entries), dynamic.p_filesz);
  image.add_segment(addresses.free_address(), segment.size(), PF_R, segment);
  return sections;
}

}  // namespace tickrec::graft
