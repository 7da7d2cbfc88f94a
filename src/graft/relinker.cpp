#include "graft/relinker.hpp"

#include <utility>

#include "game/elf/compressed.hpp"
#include "game/loader/marks_header.hpp"
#include "game/runtime/instructions.hpp"
#include "graft/dynamic_tables.hpp"
#include "graft/frame_index.hpp"
#include "graft/write_marks.hpp"

namespace tickrec::graft {
namespace {

using elf::Piece;
using elf::Reference;
using Form = Reference::Form;

constexpr char kJump = '\xe9';

class Relinker {
 public:
  explicit Relinker(const Placement& placement)
      : placement_(placement),
        recorded_(placement.recorded()),
        patch_(placement.patch()),
        addresses_(placement) {}

  Bytes link() && {
    add_segments();
    for (PieceId id = 0; id < patch_.piece_count(); ++id) {
      write_piece(id, addresses_.of(id));
      // A debugger reads the patch's frames one after another.
      if (patch_.region(id) == Region::kFrames)
        write_piece(id, addresses_.shifted(patch_.piece(id).address));
    }
    write_entries();
    add_frame_index(placement_, addresses_, image_);
    sort_places_of_instructions();
    add_sections(add_dynamic_tables(placement_, addresses_, image_));
    return std::move(image_).file();
  }

 private:
  void add_segments() {
    const auto add = [&](const Build& build, const Elf64_Phdr& segment, uint64_t address) {
      const BytesView bytes = build.bytes(segment.p_vaddr, segment.p_filesz);
      image_.add_segment(
          address, segment.p_memsz, segment.p_flags,
          (segment.p_flags & PF_X) != 0 ? Bytes(bytes.size(), elf::kTrap) : Bytes(bytes));
    };
    // The dynamic loader protects only one range once it has filled it in, which is the patch's.
    const Elf64_Phdr constants = recorded_.segment(PT_GNU_RELRO);
    for (Elf64_Phdr segment : recorded_.segments()) {
      if (segment.p_vaddr == constants.p_vaddr && segment.p_memsz <= constants.p_memsz)
        segment.p_flags = PF_R;
      if (segment.p_type == PT_LOAD) add(recorded_, segment, segment.p_vaddr);
    }
    for (Elf64_Phdr segment : patch_.segments()) {
      if (segment.p_type != PT_LOAD) {
        segment.p_vaddr = segment.p_paddr = addresses_.shifted(segment.p_vaddr);
        if (segment.p_type != PT_PHDR && segment.p_type != PT_GNU_EH_FRAME)
          image_.describe(segment);
      } else if (segment.p_vaddr < ingame::kWorldAddress) {
        add(patch_, segment, addresses_.shifted(segment.p_vaddr));
      }
    }
    if (addresses_.side_bytes() > 0)
      image_.add_segment(addresses_.side_address(), addresses_.side_bytes(), PF_R | PF_W, "");
  }

  void write_piece(PieceId id, uint64_t address) {
    const Piece& piece = patch_.piece(id);
    if (piece.kind == Piece::Kind::kLiteral) return;  // Both builds have its bytes already.
    image_.write(address, patch_.bytes(piece.address, piece.size), piece.size);
    for (const Reference& reference : patch_.references_in(id)) {
      if (reference.form == Form::kBackwards && address != placement_.home(id)) continue;
      image_.write_value(reference.place - piece.address + address,
                         value_of(reference, address - piece.address), reference.bytes());
    }
  }

  int64_t value_of(const Reference& reference, uint64_t moved_by) const {
    uint64_t change = addresses_.moved_by(reference.target);
    if (reference.takes_address && patch_.region(reference.target) == Region::kCode) {
      const auto entry = placement_.entries().find(patch_.destination(reference));
      if (entry != placement_.entries().end()) change = entry->second - entry->first;
    }
    if (reference.form == Form::kFromSlots) {
      change -= addresses_.shifted(patch_.slots_address()) - patch_.slots_address();
    } else if (reference.form != Form::kPointer) {
      change -= moved_by;
    }
    if (reference.form == Form::kBackwards) change = -change;
    const auto value = static_cast<int64_t>(patch_.field(reference, reference.place) + change);
    if ((reference.form == Form::kDistance32 && !std::in_range<int32_t>(value)) ||
        (reference.form == Form::kDistance8 && !std::in_range<int8_t>(value))) {
      fail(Cause::kRefused, "the patch's instruction at {:#x} would be too far from its operand",
           reference.place);
    }
    return value;
  }

  void write_entries() {
    for (const auto& [function, entry] : placement_.entries()) {
      image_.write_value(entry, kJump);
      image_.write_value(entry + 1, addresses_.moved(function) - entry - elf::Entry::kBytes,
                         sizeof(int32_t));
    }
  }

  void sort_places_of_instructions() {
    const elf::Section* const section = patch_.file().section(ingame::kPlacesSection);
    if (section == nullptr) return;
    const auto header = elf::entry_at<ingame::PlacesHeader>(section->data);
    auto places = elf::table<ingame::Place>(
        section->data.substr(sizeof header, header.count * sizeof(ingame::Place)));
    for (ingame::Place& place : places) {  // A call may be its function's last instruction.
      place.offset = addresses_.moved(ingame::kLibraryAddress + place.offset - 1) + 1 -
                     ingame::kLibraryAddress;
    }
    std::ranges::stable_sort(places, {}, &ingame::Place::offset);
    image_.write(addresses_.shifted(section->address) + sizeof header, elf::bytes_of(places),
                 elf::bytes_of(places).size());
  }

  // The recorded build's come first, since most of what has one of their names is in them.
  void add_sections(const std::map<std::string_view, std::pair<uint64_t, uint64_t>>& replaced) {
    for (size_t index = 1; index < recorded_.sections().size(); ++index) {
      const Region region = recorded_.region_of_section(index);
      if (region == Region::kNone || region >= Region::kFrames) continue;
      Elf64_Shdr header = recorded_.sections()[index];
      header.sh_flags &= SHF_ALLOC | SHF_WRITE | SHF_EXECINSTR;
      header.sh_link = 0;
      image_.add_section(recorded_.file().sections()[index].name, header);
    }
    image_.add_section(kSideSection, {.sh_type = SHT_PROGBITS,
                                      .sh_flags = SHF_ALLOC | SHF_WRITE,
                                      .sh_addr = addresses_.side_address(),
                                      .sh_size = addresses_.side_bytes(),
                                      .sh_addralign = 1});
    const uint32_t earlier = image_.section_count() - 1;
    for (size_t index = 1; index < patch_.sections().size(); ++index) {
      const std::string_view name = patch_.file().sections()[index].name;
      Elf64_Shdr header = patch_.sections()[index];
      if (patch_.region_of_section(index) == Region::kWorld || name == elf::kPiecesSection ||
          name == game::kMarksSection) {
        image_.add_section("", {});
        continue;
      }
      Bytes contents = header.sh_type == SHT_SYMTAB         ? moved_symbols(earlier)
                       : (header.sh_flags & SHF_ALLOC) == 0 ? moved_debug_section(name, header)
                                                            : "";
      header.sh_addr = addresses_.shifted(header.sh_addr);
      if (replaced.contains(name)) std::tie(header.sh_addr, header.sh_size) = replaced.at(name);
      if (header.sh_link != 0) header.sh_link += earlier;
      if ((header.sh_flags & SHF_INFO_LINK) != 0) header.sh_info += earlier;
      header.sh_flags &= ~uint64_t{SHF_COMPRESSED};
      image_.add_section(name, header, std::move(contents));
    }
    image_.add_section(game::kMarksSection, {.sh_type = SHT_PROGBITS},
                       moved_write_marks(placement_, addresses_, image_));
    std::vector<elf::Entry> entries;
    for (const auto& [function, entry] : placement_.entries())
      entries.push_back({entry, addresses_.moved(function)});
    image_.add_section(elf::kEntriesSection, {.sh_type = SHT_PROGBITS},
                       Bytes(elf::bytes_of(entries)));
  }

  Bytes moved_symbols(uint32_t earlier_sections) const {
    auto symbols = elf::table<Elf64_Sym>(patch_.contents(".symtab"));
    for (Elf64_Sym& symbol : symbols) {
      if (symbol.st_shndx == SHN_UNDEF || symbol.st_shndx >= SHN_LORESERVE) continue;
      symbol.st_value = addresses_.moved(symbol.st_value);
      const uint32_t section = image_.section_at(symbol.st_value);
      symbol.st_shndx = section != 0 ? section : symbol.st_shndx + earlier_sections;
    }
    return Bytes(elf::bytes_of(symbols));
  }

  Bytes moved_debug_section(std::string_view name, const Elf64_Shdr& header) {
    Bytes contents = elf::plain_contents_of(patch_.file().bytes(), header);
    // Sections may overlap, and so be far larger together than their file.
    elf::require_sound((stored_debug_bytes_ += header.sh_size) <= patch_.file().bytes().size());
    const auto& sections = patch_.table().debug_sections;
    const auto found = std::ranges::find(sections, name, &elf::PieceTable::DebugSection::name);
    if (found == sections.end()) return contents;
    for (const Reference& pointer : found->pointers) {
      const uint64_t value =
          elf::entry_at<uint64_t>(contents, pointer.place) + addresses_.moved_by(pointer.target);
      std::memcpy(&contents[pointer.place], &value, sizeof value);
    }
    return contents;
  }

  static constexpr std::string_view kSideSection = ".tickrec.side";

  const Placement& placement_;
  const Build& recorded_;
  const Patch& patch_;
  const Addresses addresses_;
  Image image_;
  uint64_t stored_debug_bytes_ = 0;
};

}  // namespace

Bytes relink(const Placement& placement) { return Relinker(placement).link(); }

}  // namespace tickrec::graft
