#include "graft/build.hpp"

#include <algorithm>
#include <array>

#include "game/runtime/instructions.hpp"

namespace tickrec::graft {
namespace {

bool is_table(std::string_view name, const Elf64_Shdr& section) {
  constexpr std::array kPrefixes{
      ".plt", ".got", ".eh_frame_hdr", ".stapsdt", ".tickrec.constructors", ingame::kPlacesSection};
  return (section.sh_type != SHT_PROGBITS && section.sh_type != SHT_NOBITS) ||
         (section.sh_flags & SHF_TLS) != 0 || name == ".init" || name == ".fini" ||
         std::ranges::any_of(kPrefixes, [&](const char* start) { return name.starts_with(start); });
}

}  // namespace

Build::Build(const types::Program& program)
    : program_(program),
      segments_(elf::segment_headers(file().bytes())),
      sections_(elf::section_headers(file().bytes())) {
  for (uint64_t end = ingame::kLibraryAddress; const elf::Segment& segment : file().segments()) {
    elf::require_sound(segment.address >= end && segment.address < ingame::kWorldLimitAddress &&
                       segment.memory_bytes <= ingame::kWorldLimitAddress - segment.address &&
                       segment.data.size() <= segment.memory_bytes);
    end = segment.address + segment.memory_bytes;
  }
  const auto symbols = elf::table<Elf64_Sym>(contents(".dynsym"));
  const BytesView names = contents(".dynstr");
  for (size_t index = 0; index < sections_.size(); ++index) {
    const Elf64_Shdr& section = sections_[index];
    if ((section.sh_flags & (SHF_ALLOC | SHF_TLS)) == SHF_ALLOC && section.sh_size > 0)
      regions_[section.sh_addr] = {section.sh_addr + section.sh_size, region_of_section(index)};
    if (section.sh_type != SHT_RELA || (section.sh_flags & SHF_ALLOC) == 0) continue;
    for (const auto& relocation : elf::table<Elf64_Rela>(file().sections()[index].data)) {
      const uint32_t type = ELF64_R_TYPE(relocation.r_info),
                     symbol = ELF64_R_SYM(relocation.r_info);
      if (type == R_X86_64_RELATIVE || type == R_X86_64_NONE) continue;
      elf::require_sound(symbol < symbols.size());
      loaded_words_[relocation.r_offset] = {type, elf::string_in(names, symbols[symbol].st_name),
                                            type == R_X86_64_IRELATIVE ? 0 : relocation.r_addend};
    }
  }
  for (const auto& entry : elf::table<Elf64_Dyn>(contents(".dynamic"))) {
    if (entry.d_tag == DT_PLTGOT) slots_address_ = entry.d_un.d_ptr;
  }
}

Elf64_Phdr Build::segment(uint32_t type) const {
  const auto found = std::ranges::find(segments_, type, &Elf64_Phdr::p_type);
  return found != segments_.end() ? *found : Elf64_Phdr{};
}

BytesView Build::contents(std::string_view section) const {
  const elf::Section* const found = file().section(section);
  return found != nullptr ? found->data : "";
}

Region Build::region_of_section(size_t index) const {
  const Elf64_Shdr& section = sections_[index];
  const std::string_view name = file().sections()[index].name;
  if ((section.sh_flags & SHF_ALLOC) == 0) return Region::kNone;
  if (section.sh_addr >= ingame::kGlobalsAddress) return Region::kWorld;
  if (name == ".eh_frame" || name == ".gcc_except_table") return Region::kFrames;
  if (is_table(name, section)) return Region::kTables;
  if ((section.sh_flags & SHF_EXECINSTR) != 0) return Region::kCode;
  return (section.sh_flags & SHF_WRITE) == 0 || name == ".data.rel.ro" ? Region::kConstants
                                                                       : Region::kOutside;
}

Region Build::region_of(uint64_t address, uint64_t size) const {
  const auto after = regions_.upper_bound(address);
  if (after == regions_.begin()) return Region::kNone;
  const auto [end, region] = std::prev(after)->second;
  return address < end && size <= end - address ? region : Region::kNone;
}

uint64_t Build::field(const elf::Reference& reference, uint64_t place) const {
  const BytesView bytes = file().from(place);
  if (bytes.size() < reference.bytes()) return 0;
  return reference.bytes() == 1   ? int64_t{elf::entry_at<int8_t>(bytes)}
         : reference.bytes() == 4 ? int64_t{elf::entry_at<int32_t>(bytes)}
                                  : elf::entry_at<int64_t>(bytes);
}

std::vector<Build::FrameRow> Build::frame_rows() const {
  const BytesView index = file().from(segment(PT_GNU_EH_FRAME).p_vaddr);
  if (!index.starts_with("\x01\x1b\x03\x3b")) return {};  // Its version and three encodings.
  const auto count = elf::entry_at<uint32_t>(index, kFrameRowsOffset - sizeof(uint32_t));
  return elf::table<FrameRow>(elf::slice(index, kFrameRowsOffset, count * sizeof(FrameRow)));
}

std::vector<const elf::Symbol*> Build::symbols_in(uint64_t address, uint64_t size) const {
  std::vector<const elf::Symbol*> found;
  const std::vector<elf::Symbol>& all = file().symbols();
  for (auto next = std::ranges::lower_bound(all, address, {}, &elf::Symbol::address);
       next != all.end() && next->address - address < size; ++next) {
    if (next->source != elf::kGatesSymbol) found.push_back(&*next);
  }
  return found;
}

Patch::Patch(const types::Program& program, elf::PieceTable table)
    : Build(program), table_(std::move(table)), references_(piece_count()), users_(piece_count()) {
  for (PieceId id = 0; id < piece_count(); ++id) {
    const Region region = region_of(piece(id).address, piece(id).size);
    regions_.push_back(region == Region::kNone ? Region::kTables : region);
    auto& by_address = piece(id).kind == elf::Piece::Kind::kLiteral ? literals_ : by_address_;
    elf::require_sound(by_address.emplace(piece(id).address, id).second);
  }
  for (uint64_t end = 0; const auto& [address, id] : by_address_) {
    elf::require_sound(address >= end);
    end = address + piece(id).size;
    references_[id] = references_in(address, piece(id).size);
    for (const elf::Reference& reference : references_[id]) {
      elf::require_sound(reference.place + reference.bytes() <= end);
      std::vector<PieceId>& users = users_[reference.target];
      if (users.empty() || users.back() != id) users.push_back(id);
    }
  }
}

std::span<const elf::Reference> Patch::references_in(uint64_t address, uint64_t size) const {
  const auto first_from = [&](uint64_t place) {
    return std::ranges::lower_bound(table_.references, place, {}, &elf::Reference::place);
  };
  return {first_from(address), first_from(std::max(address, address + size))};
}

std::vector<const elf::Symbol*> Patch::symbols_of(PieceId id) const {
  return symbols_in(piece(id).address, piece(id).size);
}

std::optional<PieceId> Patch::piece_at(uint64_t address) const {
  const auto after = by_address_.upper_bound(address);
  if (after != by_address_.begin() && piece(std::prev(after)->second).holds(address))
    return std::prev(after)->second;
  const auto literal = literals_.find(address);
  return literal != literals_.end() ? std::optional(literal->second) : std::nullopt;
}

uint64_t Patch::destination(const elf::Reference& reference) const {
  using Form = elf::Reference::Form;
  return field(reference, reference.place) + (reference.form == Form::kPointer ? 0
                                              : reference.form == Form::kFromSlots
                                                  ? slots_address()
                                                  : reference.place + reference.bytes());
}

}  // namespace tickrec::graft
