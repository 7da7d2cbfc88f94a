// A linked field holds a sum, such as a table's address plus its length. The object has the second
// term, so taking that away leaves the address of the piece that was meant.
#include "game/instrument/piece_finder.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <set>

#include "game/elf/compressed.hpp"
#include "game/instrument/frames.hpp"
#include "game/instrument/instructions.hpp"
#include "game/instrument/link_map.hpp"
#include "game/instrument/object_files.hpp"
#include "game/runtime/instructions.hpp"

namespace tickrec::marks {
namespace {

using elf::Piece;
using elf::Reference;
using Form = Reference::Form;

// What goes into these lies in no order that a game can rely on. Any other section is one piece.
constexpr std::array<std::string_view, 12> kDivisible{".eh_frame",
                                                      ".gcc_except_table",
                                                      ".text",
                                                      ".rodata",
                                                      ".data.rel.ro",
                                                      ".data",
                                                      ".bss",
                                                      ".tickrec.runtime",
                                                      ".tickrec.outside",
                                                      ".tickrec.large_constants",
                                                      ".tickrec.large_data",
                                                      ".tickrec.large_bss"};
constexpr std::array<std::string_view, 5> kLinkersOwn{".got", ".got.plt", ".plt", ".plt.got",
                                                      ".plt.sec"};

bool is_among(std::string_view name, const auto& names) {
  return std::ranges::find(names, name) != names.end();
}

// The linker and cmake/game_sections.ld put these just after the piece that they belong to.
bool marks_an_end(std::string_view symbol) {
  return symbol.starts_with("__stop_") || symbol == "tickrec_processor_model_end";
}

bool uses_slot(uint32_t type) {
  return type == R_X86_64_GOTPCREL || type == R_X86_64_GOTPCRELX || type == R_X86_64_REX_GOTPCRELX;
}

// Nothing if no move changes such a field.
std::optional<Form> form_of(uint32_t type) {
  if (uses_slot(type)) return Form::kDistance32;
  switch (type) {
    case R_X86_64_64:
      return Form::kPointer;
    case R_X86_64_PC32:
    case R_X86_64_PLT32:
    case R_X86_64_GOTPC32:
    case R_X86_64_TLSGD:
    case R_X86_64_TLSLD:
    case R_X86_64_GOTTPOFF:
    case R_X86_64_GOTPC32_TLSDESC:
      return Form::kDistance32;
    case R_X86_64_PC64:
    case R_X86_64_GOTPC64:
      return Form::kDistance64;
    case R_X86_64_GOTOFF64:
    case R_X86_64_PLTOFF64:
      return Form::kFromSlots;
    case R_X86_64_NONE:
    case R_X86_64_GOT64:
    case R_X86_64_DTPOFF32:
    case R_X86_64_DTPOFF64:
    case R_X86_64_TLSDESC_CALL:
    case R_X86_64_SIZE32:
    case R_X86_64_SIZE64:
      return std::nullopt;
    default:
      fail(Cause::kRefused, "it has a relocation of type {}", type);
  }
}

// With its last character, which is zero.
uint64_t size_of_text(BytesView bytes, uint64_t character_bytes) {
  uint64_t size = character_bytes;
  while (size < bytes.size() && !is_zeroes(bytes.substr(size - character_bytes, character_bytes)))
    size += character_bytes;
  return std::min(size, bytes.size());
}

class PieceFinder {
 public:
  PieceFinder(const elf::File& linked, std::string_view map)
      : linked_(linked), headers_(elf::section_headers(linked.bytes())) {
    for (const LinkedSection& section : read_link_map(map)) add_input(section);
    if (inputs_.empty()) fail(Cause::kRefused, "its linker wrote no map that tickrec can read");
    add_whole_sections();
    for (const Input& input : inputs_) {
      for (const Elf64_Rela& relocation : input.object->relocations_of(input.index))
        input.is_loaded ? add_relocation(input, relocation) : add_debug_pointer(input, relocation);
    }
    separate_unmerged_literals();
    add_pointers_in_slots();
    add_frames();
  }

  // Instructions have moved into the stubs, and jumps have taken their place.
  void follow_stubs(const elf::File& library, const Code& code) {
    const elf::Symbol* const stubs = library.symbol_named(ingame::kStubsSymbol);
    if (stubs == nullptr) return;
    const auto is_new = [&](uint64_t address, uint64_t size) {
      return library.from(address).substr(0, size) != linked_.from(address).substr(0, size);
    };
    std::map<uint64_t, uint32_t> moved;  // By where the field led.
    std::erase_if(references_, [&](const auto& entry) {
      const auto& [place, reference] = entry;
      if (!code.contains(place) || !is_new(place - 1, 1 + reference.bytes())) return false;
      if (reference.form != Form::kDistance32)
        fail(Cause::kRefused, "an instruction next to an rdtsc or the like has a far operand");
      moved[place + number_at<int32_t>(place)] = reference.target;
      return true;
    });
    for (Piece& piece : pieces_) {
      if (code.contains(piece.address)) add_jumps_in_padding(library, *stubs, piece);
    }
    for (const Instruction& instruction : code) {
      const uint64_t target = instruction.target | instruction.operand_target;
      if (target == 0 || !is_new(instruction.address, instruction.bytes.size())) continue;
      if (instruction.bytes.size() <= sizeof(int32_t)) {
        if (piece_at(target) != piece_at(instruction.address))
          refer(instruction.end() - 1, piece_at(target), Form::kDistance8, false);
        continue;
      }
      const uint64_t place = instruction.target != 0 ? instruction.end() - sizeof(int32_t)
                                                     : instruction.address + instruction.operand_at;
      const auto known = moved.find(place + elf::entry_at<int32_t>(library.from(place)));
      refer(place, known != moved.end() ? known->second : piece_at(target), Form::kDistance32,
            instruction.takes_address);
    }
  }

  // The assembler has settled these, as when a function takes its own address.
  void add_addresses_within_pieces(const Code& code) {
    for (const Instruction& instruction : code) {
      if (instruction.takes_address && code.contains(instruction.operand_target)) {
        refer(instruction.address + instruction.operand_at, piece_at(instruction.address),
              Form::kDistance32, true);
      }
    }
  }

  elf::PieceTable finish() && {
    elf::PieceTable table{.pieces = std::move(pieces_)};
    for (const auto& [place, reference] : references_) table.references.push_back(reference);
    for (auto& [name, debug] : debug_sections_) {
      std::ranges::sort(debug.pointers, {}, &Reference::place);
      table.debug_sections.push_back({std::string(name), std::move(debug.pointers)});
    }
    return table;
  }

 private:
  struct Input {
    LinkedSection linked;
    const ObjectFile* object;
    uint32_t index;
    bool is_loaded;
  };
  struct DebugSection {
    Bytes contents;
    std::vector<Reference> pointers;
  };

  template <typename Number>
  Number number_at(uint64_t address) const {
    return elf::entry_at<Number>(linked_.from(address));
  }

  const Elf64_Shdr* header_of(std::string_view output) {
    const auto [known, is_new] = headers_by_name_.try_emplace(output);
    if (const elf::Section* const section = is_new ? linked_.section(output) : nullptr)
      known->second = &headers_[section - linked_.sections().data()];
    return known->second;
  }

  uint32_t add_piece(uint64_t address, uint64_t size, uint64_t alignment, Piece::Kind kind) {
    auto& by_address = kind == Piece::Kind::kLiteral ? literals_ : by_address_;
    const auto [known, is_new] = by_address.try_emplace(address, pieces_.size());
    if (is_new) {
      pieces_.push_back(
          {address, size, kind, static_cast<uint8_t>(std::countr_zero(std::max(alignment, 1UL)))});
    }
    pieces_[known->second].size = std::max(pieces_[known->second].size, size);
    return known->second;
  }

  std::optional<uint32_t> piece_at(uint64_t address) const {
    const auto after = by_address_.upper_bound(address);
    if (after == by_address_.begin()) return std::nullopt;
    return std::prev(after)->second;  // Something of no size may lie in the padding after it.
  }

  void refer(uint64_t place, std::optional<uint32_t> target, Form form, bool takes_address) {
    if (target) references_.try_emplace(place, Reference{place, *target, form, takes_address});
  }

  // Of several sections with one name and size, as inline functions can have.
  bool was_linked_at(const ObjectFile& object, uint32_t index, uint64_t address) const {
    constexpr uint64_t kRewrittenBytes = 3;  // Of an instruction that no longer needs its slot.
    Bytes bytes(object.contents(index));
    const BytesView there = linked_.from(address).substr(0, bytes.size());
    for (const Elf64_Rela& relocation : object.relocations_of(index)) {
      const uint64_t at = relocation.r_offset - std::min(relocation.r_offset, kRewrittenBytes);
      if (at < there.size()) there.copy(&bytes[at], kRewrittenBytes + sizeof(uint64_t), at);
    }
    return bytes == there;
  }

  void add_input(const LinkedSection& section) {
    const Elf64_Shdr* const output = header_of(section.output);
    if (output == nullptr || section.output == ".eh_frame") return;
    const bool is_loaded = (output->sh_flags & SHF_ALLOC) != 0;
    if (!is_loaded && !section.output.starts_with(".debug_")) return;

    std::vector<Input> candidates;
    bool may_be_merged = false;
    for (const ObjectFile& object : objects_.find(section.object)) {
      for (const uint32_t index : object.sections_named(section.name)) {
        const Elf64_Shdr& header = object.section(index);
        may_be_merged |= (header.sh_flags & SHF_MERGE) != 0;
        if (header.sh_size == section.size && !taken_.contains({&object, index}))
          candidates.push_back({section, &object, index, is_loaded});
      }
    }
    if (may_be_merged) return;  // Its literals are found by the references to them.
    if (candidates.size() > 1 && is_loaded) {
      std::erase_if(candidates, [&](const Input& input) {
        return !was_linked_at(*input.object, input.index, section.address);
      });
    }
    uint64_t alignment = std::min(section.address & -section.address, output->sh_addralign);
    if (!candidates.empty()) {
      const Input& input = inputs_.emplace_back(candidates.front());
      taken_.emplace(input.object, input.index);
      alignment = input.object->section(input.index).sh_addralign;
    }
    if (!is_among(section.output, kDivisible)) return;
    if (candidates.empty() && !section.name.ends_with("COMMON"))
      fail(Cause::kRefused, "{} of {} cannot be read", section.name, section.object);
    const uint32_t piece = add_piece(section.address, section.size, alignment, Piece::Kind::kPlain);
    if (!candidates.empty() && has_only_literals(candidates.front())) unmerged_literals_[piece];
  }

  // GCC puts a source file's texts and numbers in one such section, unless it optimises.
  bool has_only_literals(const Input& input) const {
    const auto next = std::ranges::lower_bound(linked_.symbols(), input.linked.address, {},
                                               &elf::Symbol::address);
    return input.linked.output == ".rodata" && input.linked.name.find("..L") == BytesView::npos &&
           input.object->relocations_of(input.index).empty() &&
           (next == linked_.symbols().end() ||
            next->address >= input.linked.address + input.linked.size);
  }

  void add_whole_sections() {
    add_piece(linked_.segments().at(0).address, sizeof(Elf64_Ehdr), 1, Piece::Kind::kPlain);
    for (size_t index = 0; index < headers_.size(); ++index) {
      const Elf64_Shdr& header = headers_[index];
      const std::string_view name = linked_.sections()[index].name;
      if ((header.sh_flags & SHF_ALLOC) == 0 || name == ".tbss" || is_among(name, kDivisible))
        continue;
      const bool is_linkers = is_among(name, kLinkersOwn);
      const uint64_t size = is_linkers ? std::max(header.sh_entsize, 1UL) : header.sh_size;
      for (uint64_t at = 0; at < header.sh_size; at += size) {
        add_piece(header.sh_addr + at, size, is_linkers ? 1 : header.sh_addralign,
                  is_linkers ? Piece::Kind::kLinkers : Piece::Kind::kPlain);
      }
    }
    // The key of a thread_local variable takes two slots.
    const elf::Section* const relocations = linked_.section(".rela.dyn");
    for (const auto& key :
         elf::table<Elf64_Rela>(relocations != nullptr ? relocations->data : "")) {
      const uint64_t second = key.r_offset + sizeof(uint64_t);
      if (ELF64_R_TYPE(key.r_info) != R_X86_64_DTPMOD64 || !by_address_.contains(second)) continue;
      pieces_[by_address_.extract(second).mapped()].kind = Piece::Kind::kLiteral;
      pieces_[by_address_.at(key.r_offset)].size = 2 * sizeof(uint64_t);
    }
  }

  uint64_t address_of_slots() const {
    for (const auto& entry : elf::table<Elf64_Dyn>(linked_.section(".dynamic")->data)) {
      if (entry.d_tag == DT_PLTGOT) return entry.d_un.d_ptr;
    }
    fail(Cause::kRefused, "it has no global offset table");
  }

  uint64_t sum_at(uint64_t place, Form form) const {
    if (form == Form::kDistance32) return place + number_at<int32_t>(place);
    const uint64_t base = form == Form::kDistance64  ? place
                          : form == Form::kFromSlots ? address_of_slots()
                                                     : 0;
    return base + number_at<uint64_t>(place);
  }

  // A constant with a public name may lie among the literals.
  std::optional<uint32_t> piece_of_symbol(uint64_t address) {
    const std::optional<uint32_t> piece = piece_at(address);
    const elf::Symbol* const symbol =
        piece && !pieces_[*piece].holds(address) ? linked_.symbol_at(address) : nullptr;
    return symbol != nullptr ? add_piece(symbol->address, symbol->size, 1, Piece::Kind::kLiteral)
                             : piece;
  }

  void add_relocation(const Input& input, const Elf64_Rela& relocation) {
    const uint32_t type = ELF64_R_TYPE(relocation.r_info);
    const std::optional<Form> form = form_of(type);
    if (!form) return;
    uint64_t place = input.linked.address + relocation.r_offset;
    // The linker has made a jump through a slot into a direct one, which is a byte shorter.
    if (uses_slot(type) && number_at<uint8_t>(place - 2) == 0xe9) --place;
    const uint64_t sum = sum_at(place, *form);
    uint64_t address = sum - relocation.r_addend;
    std::optional<uint32_t> target = piece_of_symbol(address);
    if (!target || sum == 0) return;  // The dynamic loader fills it in, or it is weak and absent.

    const ObjectFile::Symbol symbol = input.object->symbol_of(relocation);
    const Elf64_Shdr& home = input.object->section(symbol.section);
    if (uses_slot(type) && pieces_[*target].kind == Piece::Kind::kLinkers) {
      if (marks_an_end(symbol.name))
        refer(address, piece_at(number_at<uint64_t>(address) - 1), Form::kPointer, true);
    } else if ((home.sh_flags & SHF_MERGE) != 0 && home.sh_entsize != 0) {
      if (symbol.is_section) address = sum;
      const uint64_t size = (home.sh_flags & SHF_STRINGS) != 0
                                ? size_of_text(linked_.from(address), home.sh_entsize)
                                : home.sh_entsize;
      // Vector instructions may rely on more than a word's alignment.
      const uint64_t alignment = home.sh_addralign > sizeof address ? home.sh_addralign : 1;
      target =
          add_piece(address, size, std::min(alignment, address & -address), Piece::Kind::kLiteral);
    } else if (symbol.name.starts_with("tickrec_processor_model_") &&
               linked_.symbol_named("__cpu_model") == nullptr) {
      target = piece_at(linked_.segments().front().address);  // Both ends of an empty range stay.
    } else if (marks_an_end(symbol.name)) {
      target = piece_at(address - 1);
    }

    const bool is_code = (input.object->section(input.index).sh_flags & SHF_EXECINSTR) != 0;
    bool takes_address = form == Form::kPointer || form == Form::kFromSlots;
    if (form == Form::kDistance32) {
      takes_address = is_code ? (number_at<uint16_t>(place - 2) & 0xc7ff) == 0x058d  // A `lea`.
                              : pieces_[*target].kind == Piece::Kind::kLiteral;
    }
    refer(place, target, *form, takes_address);
    if (const auto found = unmerged_literals_.find(*target); found != unmerged_literals_.end())
      found->second.emplace(sum + (is_code && form == Form::kDistance32 ? sizeof(int32_t) : 0),
                            place);
  }

  // So that a new text moves no other. Each is taken to reach to the next that is referred to.
  void separate_unmerged_literals() {
    constexpr uint64_t kShortestPaddedText = 4, kMostPadding = 7;
    for (const auto& [whole, places] : unmerged_literals_) {
      const Piece piece = pieces_[whole];
      for (const auto& [address, place] : places) {
        if (!piece.holds(address)) continue;
        Reference& reference = references_.at(place);
        BytesView bytes = linked_.from(address).substr(0, piece.address + piece.size - address);
        const BytesView text = bytes.substr(0, bytes.find('\0'));
        const auto is_letter = [](uint8_t c) { return c >= ' ' || std::isspace(c) != 0; };
        if (reference.takes_address &&
            (text == bytes || !std::ranges::all_of(text, is_letter) ||
             (address != piece.address && number_at<char>(address - 1) != '\0'))) {
          continue;
        }
        const auto next = places.upper_bound(address + (reference.takes_address ? text.size() : 0));
        if (next != places.end()) bytes = bytes.substr(0, next->first - address);
        if (reference.takes_address && text.size() >= kShortestPaddedText &&
            is_zeroes(bytes.substr(text.size())) &&
            bytes.size() - text.size() - 1 <= kMostPadding) {
          bytes = bytes.substr(0, text.size() + 1);
        }
        reference.target = add_piece(address, bytes.size(), 1, Piece::Kind::kLiteral);
      }
    }
  }

  void add_frames() {
    for (const Frame& frame : read_frames(linked_)) {
      add_piece(frame.address, frame.size, 1, Piece::Kind::kPlain);
      refer(frame.common.place, piece_at(frame.common.target), Form::kBackwards, false);
      for (const auto& [place, bytes, target] :
           {frame.function, frame.call_sites, frame.personality})
        refer(place, piece_at(target),
              bytes == sizeof(int32_t) ? Form::kDistance32 : Form::kDistance64, false);
    }
  }

  // Jumps to stubs may have taken the padding after a function too.
  void add_jumps_in_padding(const elf::File& library, const elf::Symbol& stubs, Piece& piece) {
    const auto next = by_address_.upper_bound(piece.address);
    if (next == by_address_.end()) return;
    const BytesView code = library.from(piece.address).substr(0, next->first - piece.address);
    for (uint64_t at = piece.size; at < code.size(); ++at) {
      if (code[at] == number_at<char>(piece.address + at)) continue;
      piece.size = code.size();
      const uint64_t end = at + 1 + sizeof(int32_t);
      if (code[at] == '\xe9' && end <= code.size() &&
          piece.address + end + elf::entry_at<int32_t>(code, at + 1) - stubs.address < stubs.size)
        refer(piece.address + at + 1, piece_at(stubs.address), Form::kDistance32, false);
    }
  }

  void add_pointers_in_slots() {
    for (const uint64_t word : linked_.relocated_words()) {
      const std::optional<uint32_t> slot = piece_at(word);
      if (!slot || pieces_[*slot].kind != Piece::Kind::kLinkers) continue;
      const std::optional<uint32_t> target = piece_of_symbol(number_at<uint64_t>(word));
      if (target && pieces_[*target].kind != Piece::Kind::kLinkers)
        refer(word, target, Form::kPointer, true);
    }
  }

  void add_debug_pointer(const Input& input, const Elf64_Rela& relocation) {
    if (ELF64_R_TYPE(relocation.r_info) != R_X86_64_64) return;
    DebugSection& section = debug_sections_[input.linked.output];
    if (section.contents.empty())
      section.contents = elf::plain_contents_of(linked_.bytes(), *header_of(input.linked.output));
    const uint64_t place = input.linked.address + relocation.r_offset;
    const auto pointer = elf::entry_at<uint64_t>(section.contents, place);
    // What the linker has left out has a small number instead.
    const std::optional<uint32_t> target = piece_at(pointer - relocation.r_addend);
    if (!target || !piece_at(pointer)) return;
    const auto literal = literals_.find(pointer);
    const bool is_literal =
        literal != literals_.end() && !pieces_[*target].holds(pointer - relocation.r_addend);
    section.pointers.push_back({place, is_literal ? literal->second : *target});
  }

  const elf::File& linked_;
  const std::vector<Elf64_Shdr> headers_;
  std::map<std::string_view, const Elf64_Shdr*> headers_by_name_;
  ObjectFiles objects_;
  std::vector<Input> inputs_;
  std::set<std::pair<const ObjectFile*, uint32_t>> taken_;
  std::vector<Piece> pieces_;
  std::map<uint64_t, uint32_t> by_address_, literals_;
  std::map<uint64_t, Reference> references_;  // By place.
  // For each such piece, the addresses that are referred to, and from where.
  std::map<uint32_t, std::multimap<uint64_t, uint64_t>> unmerged_literals_;
  std::map<std::string_view, DebugSection> debug_sections_;
};

}  // namespace

elf::PieceTable find_pieces(const elf::File& library, const elf::File& linked,
                            std::string_view map) {
  PieceFinder finder(linked, map);
  const Code code(library, Code::Extent::kFunctions);
  finder.follow_stubs(library, code);
  finder.add_addresses_within_pieces(code);
  return std::move(finder).finish();
}

}  // namespace tickrec::marks
