#include "game/elf/file.hpp"

#include <cxxabi.h>
#include <elf.h>

#include <algorithm>
#include <cstdlib>
#include <memory>

#include "base/error.hpp"
#include "game/elf/pieces.hpp"
#include "game/elf/tables.hpp"
#include "game/runtime/gates.h"

namespace tickrec::elf {
namespace {

Elf64_Ehdr read_header(BytesView bytes) {
  if (bytes.size() >= sizeof(Elf64_Ehdr) && bytes.starts_with(ELFMAG)) {
    const auto header = ByteReader(bytes).fixed<Elf64_Ehdr>();
    if (header.e_type == ET_DYN && header.e_machine == EM_X86_64) return header;
  }
  fail(Cause::kInvalid, "the file is not an x86-64 shared library");
}

BytesView linked_data(const std::vector<Section>& sections, uint64_t index) {
  return index < sections.size() ? sections[index].data : BytesView();
}

std::optional<Symbol::Kind> kind_of(const Elf64_Sym& symbol) {
  if (symbol.st_shndx == SHN_UNDEF || symbol.st_size == 0) return std::nullopt;
  switch (ELF64_ST_TYPE(symbol.st_info)) {
    case STT_FUNC:
      return Symbol::Kind::kFunction;
    case STT_OBJECT:
      return Symbol::Kind::kObject;
    case STT_TLS:
      return Symbol::Kind::kThreadLocal;
    default:
      return std::nullopt;
  }
}

// As -z pack-relative-relocs has them. An even entry is a word's address. An odd one has a bit for
// each of the 63 words that come next.
void unpack_relocations(BytesView packed, std::vector<uint64_t>& words) {
  uint64_t last = 0;
  for (const uint64_t entry : table<uint64_t>(packed)) {
    if (entry % 2 == 0) words.push_back(last = entry);
    for (unsigned bit = 1; entry % 2 != 0 && bit < 64; ++bit) {
      last += sizeof last;
      if ((entry >> bit & 1) != 0) words.push_back(last);
    }
  }
}

}  // namespace

File::File(SharedBytes bytes) : bytes_(std::move(bytes)) {
  const Elf64_Ehdr header = read_header(bytes_);
  for (const auto& segment : segment_headers(bytes_)) {
    if (segment.p_type != PT_LOAD) continue;
    segments_.push_back({.address = segment.p_vaddr,
                         .memory_bytes = segment.p_memsz,
                         .data = slice(bytes_, segment.p_offset, segment.p_filesz),
                         .is_code = (segment.p_flags & PF_X) != 0});
  }

  const auto headers = section_headers(bytes_);
  for (const Elf64_Shdr& section : headers) {
    sections_.push_back({.type = section.sh_type,
                         .link = section.sh_link,
                         .address = section.sh_addr,
                         .offset = section.sh_offset,
                         .data = contents_of(bytes_, section)});
  }
  for (size_t i = 0; i < headers.size(); ++i) {
    sections_[i].name = string_in(linked_data(sections_, header.e_shstrndx), headers[i].sh_name);
  }
  read_symbols();
}

void File::read_symbols() {
  const Section* symbols = section(".symtab");
  if (symbols == nullptr) return;
  const BytesView names = linked_data(sections_, symbols->link);
  std::string_view source;
  for (const auto& symbol : table<Elf64_Sym>(symbols->data)) {
    const std::string_view name = string_in(names, symbol.st_name);
    if (ELF64_ST_TYPE(symbol.st_info) == STT_FILE) source = sources_.emplace_back(name);
    if (name == kGatesSymbol) name_gates(symbol.st_value);
    const std::optional<Symbol::Kind> kind = kind_of(symbol);
    if (!kind) continue;
    const bool is_private = ELF64_ST_BIND(symbol.st_info) == STB_LOCAL;
    symbols_.push_back({name, is_private ? source : "", symbol.st_value, symbol.st_size, *kind,
                        static_cast<uint32_t>(symbols_.size())});
  }
  std::ranges::stable_sort(symbols_, {}, &Symbol::address);

  const Section* entries = section(kEntriesSection);
  if (entries == nullptr) return;
  std::vector<Symbol> named;
  for (const Entry& entry : table<Entry>(entries->data)) {
    if (const Symbol* function = symbol_at(entry.function))
      named.push_back({function->name, function->source, entry.address, Entry::kBytes,
                       function->kind, function->number});
  }
  symbols_.insert(symbols_.end(), named.begin(), named.end());
  std::ranges::stable_sort(symbols_, {}, &Symbol::address);
}

// To a game, an import's address is its gate's. With a name, it can follow a patch like any other.
void File::name_gates(uint64_t first_gate) {
  const Section* dynamic = section(".dynsym");
  if (dynamic == nullptr) return;
  const auto symbols = table<Elf64_Sym>(dynamic->data);
  for (size_t i = 0; i < std::min<size_t>(symbols.size(), GATE_COUNT); ++i) {
    if (symbols[i].st_shndx != SHN_UNDEF || ELF64_ST_TYPE(symbols[i].st_info) != STT_FUNC) continue;
    symbols_.push_back({string_in(linked_data(sections_, dynamic->link), symbols[i].st_name),
                        kGatesSymbol, first_gate + i * GATE_BYTES, GATE_BYTES,
                        Symbol::Kind::kFunction});
  }
}

const Section* File::section(std::string_view name) const {
  const auto found = std::ranges::find(sections_, name, &Section::name);
  return found == sections_.end() ? nullptr : &*found;
}

BytesView File::from(uint64_t address) const {
  for (const Segment& segment : segments_) {
    const uint64_t offset = address - segment.address;
    if (offset < segment.data.size()) return segment.data.substr(offset);
  }
  return {};
}

std::string_view File::string_at(uint64_t address) const { return string_in(from(address), 0); }

const Symbol* File::symbol_named(std::string_view name) const {
  const auto found = std::ranges::find(symbols_, name, &Symbol::name);
  return found == symbols_.end() ? nullptr : &*found;
}

const Symbol* File::symbol_at(uint64_t address) const {
  const auto after = std::ranges::upper_bound(symbols_, address, {}, &Symbol::address);
  if (after == symbols_.begin()) return nullptr;
  const Symbol& symbol = *std::prev(after);
  const bool holds = address - symbol.address < symbol.size;
  return holds && symbol.kind != Symbol::Kind::kThreadLocal ? &symbol : nullptr;
}

std::vector<Import> File::imports() const {
  const Section* dynamic = section(".dynsym");
  if (dynamic == nullptr) return {};
  const auto symbols = table<Elf64_Sym>(dynamic->data);
  std::vector<Import> imports;
  for (const Section& relocations : sections_) {
    if (relocations.type != SHT_RELA) continue;
    for (const auto& relocation : table<Elf64_Rela>(relocations.data)) {
      const uint64_t index = ELF64_R_SYM(relocation.r_info);
      if (index == 0 || index >= symbols.size() || symbols[index].st_shndx != SHN_UNDEF) continue;
      imports.push_back({string_in(linked_data(sections_, dynamic->link), symbols[index].st_name),
                         relocation.r_offset, index,
                         symbols[index].st_info == ELF64_ST_INFO(STB_WEAK, STT_NOTYPE)});
    }
  }
  return imports;
}

std::vector<uint64_t> File::relocated_words() const {
  std::vector<uint64_t> words;
  for (const Section& relocations : sections_) {
    if (relocations.type == SHT_RELR) unpack_relocations(relocations.data, words);
    if (relocations.type != SHT_RELA) continue;
    for (const auto& relocation : table<Elf64_Rela>(relocations.data))
      words.push_back(relocation.r_offset);
  }
  return words;
}

std::vector<std::string_view> File::needed_libraries() const {
  const Section* dynamic = section(".dynamic");
  if (dynamic == nullptr) return {};
  std::vector<std::string_view> names;
  for (const auto& entry : table<Elf64_Dyn>(dynamic->data)) {
    if (entry.d_tag != DT_NEEDED) continue;
    names.push_back(string_in(linked_data(sections_, dynamic->link), entry.d_un.d_val));
  }
  return names;
}

bool is_runtimes(const Symbol& function) {
  return function.name.starts_with("tickrec_") || function.name.starts_with("__wrap_") ||
         function.name.starts_with("__runtime_") || function.name.ends_with(".tickrec") ||
         function.name.find("7tickrec6ingame") != std::string_view::npos;
}

std::string demangle(std::string_view name) {
  std::string mangled(name);
  if (!name.starts_with("_Z")) return mangled;
  const std::unique_ptr<char, decltype(&std::free)> readable(
      abi::__cxa_demangle(mangled.c_str(), nullptr, nullptr, nullptr), &std::free);
  return readable ? readable.get() : mangled;
}

}  // namespace tickrec::elf
