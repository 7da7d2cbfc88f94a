// Code that is position-independent can be moved only as a whole, so the whole image moves, and the
// address of each function becomes that of a new jump to it. A run of constants is copied, and a
// run of globals gets a gap before it.
#include "game/elf/displacement.hpp"

#include <elf.h>

#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "base/error.hpp"
#include "base/limits.hpp"
#include "game/elf/operands.hpp"
#include "game/runtime/layout.hpp"

namespace tickrec::elf {
namespace {

using ingame::kPageBytes;
using ingame::round_up;

constexpr uint64_t kJumpBytes = 16;
// Binary 101011 changes every short run of bits, and a prime changes every small remainder.
constexpr uint64_t kAlignmentsMoved = 43;
constexpr uint64_t kRoomForGlobalsBytes = 64 << 10;
constexpr uint64_t kLargestMultipliedAlignment = kRoomForGlobalsBytes / 64;
constexpr uint64_t kLargestGapBytes = 1 << 20;
constexpr uint64_t kLargestKeptAlignment = kLargestGapBytes / 2;
constexpr uint64_t kRoomToGrowBytes = 64 << 20;  // Segments can claim far more than their file has.

constexpr std::array<int64_t, 13> kAddressTags{
    DT_PLTGOT, DT_HASH,       DT_STRTAB,     DT_SYMTAB,   DT_RELA,   DT_INIT,   DT_FINI,
    DT_JMPREL, DT_INIT_ARRAY, DT_FINI_ARRAY, DT_GNU_HASH, DT_VERSYM, DT_VERNEED};

// Lua takes an address modulo one less than a power of two, and other tables its lowest bits.
bool changes_buckets(uint64_t distance, uint64_t alignment) {
  return distance % 3 != 0 && distance % 7 != 0 && distance % 31 != 0 &&
         (distance & alignment) != 0;
}

class Displacement {
 public:
  Displacement(const File& library, const std::vector<Run>& runs)
      : library_(library),
        image_(library.bytes()),
        header_(ByteReader(image_).fixed<Elf64_Ehdr>()) {
    choose_distance();
    group_segments();
    place_jumps();
    find_pinned_seed();
    if (groups_.size() == 1 || groups_.back().segments.size() > 1) return;  // No game is like that.
    for (const Run& run : runs) is_global(run.front()->address) ? part_globals(run) : copy(run);
  }

  Bytes finish() && {
    for (const Segment& segment : library_.segments()) {
      if (segment.is_code) edit_code(segment);
    }
    for (const Section& section : library_.sections()) edit_section(section);
    edit_each<Elf64_Shdr>(section_headers(), [&](Elf64_Shdr& section) {
      if ((section.sh_flags & SHF_ALLOC) != 0) section.sh_addr += distance_;
    });
    append_groups();
    protect_constants();
    edit_program_headers();
    return std::move(image_);
  }

 private:
  // Segments that lie close together share pages once they have moved, so they become one.
  struct Group {
    uint64_t address;  // Where its first segment's page was, and is.
    uint64_t data_end = 0;
    uint64_t end = 0;
    std::vector<Segment> segments;
    uint64_t offset = 0;
    bool is_writable = true;
  };

  // Bytes that move by a distance of their own.
  struct Move {
    uint64_t size;
    uint64_t distance;
    uint64_t tail = 0;  // So many bytes after them are copied too.
  };

  BytesView program_headers() const {
    return library_.bytes().substr(header_.e_phoff, header_.e_phnum * sizeof(Elf64_Phdr));
  }
  BytesView section_headers() const {
    return library_.bytes().substr(header_.e_shoff, header_.e_shnum * sizeof(Elf64_Shdr));
  }

  // `table` is part of the library. The same part of the image is edited.
  template <typename Entry>
  void edit_each(BytesView table, const auto& edit) {
    for (size_t at = 0; at + sizeof(Entry) <= table.size(); at += sizeof(Entry)) {
      char* const place = in_image(table) + at;
      Entry entry;
      std::memcpy(&entry, place, sizeof entry);
      edit(entry);
      std::memcpy(place, &entry, sizeof entry);
    }
  }
  char* in_image(BytesView part) { return &image_[part.data() - library_.bytes().data()]; }

  void choose_distance() {
    edit_each<Elf64_Shdr>(section_headers(), [&](const Elf64_Shdr& section) {
      if ((section.sh_flags & SHF_ALLOC) != 0)
        alignment_ = std::max(alignment_, section.sh_addralign);
    });
    // That is asked for to get huge pages, and the globals have no room to move so far. A game that
    // does rely on it plays otherwise, which only casts a doubt.
    if (alignment_ > kLargestKeptAlignment) alignment_ = kPageBytes;
    distance_ = alignment_ * (alignment_ <= kLargestMultipliedAlignment ? kAlignmentsMoved : 1);
  }

  void group_segments() {
    for (const Segment& segment : library_.segments()) {
      limits::check_bytes("a segment", segment.memory_bytes, limits::kBuildBytes);
      const uint64_t address = segment.address + distance_;
      // The globals stay one group, however far an alignment parts them.
      if (groups_.empty() || (address - groups_.back().end > kLargestGapBytes &&
                              groups_.back().address != ingame::kGlobalsAddress)) {
        groups_.push_back({segment.address / kPageBytes * kPageBytes});
      }
      Group& group = groups_.back();
      group.segments.push_back(segment);
      group.data_end = address + segment.data.size();
      group.end = std::max(group.data_end, address + segment.memory_bytes);
    }
    if (groups_.empty()) fail(Cause::kInvalid, "the library has no code");
  }

  // Last function first, so that their order changes too.
  void place_jumps() {
    Group& code = groups_.front();
    uint64_t next = round_up(code.end, kJumpBytes);
    for (const Symbol& symbol : std::views::reverse(library_.symbols())) {
      if (symbol.kind != Symbol::Kind::kFunction || jumps_.contains(symbol.address)) continue;
      while (!changes_buckets(next - symbol.address, kJumpBytes)) next += kJumpBytes;
      jumps_[symbol.address] = next;
      next += kJumpBytes;
    }
    code.data_end = code.end = next;
  }

  // No patch moves the constant whose address seeds Abseil's hashes: see game_sections.ld.
  void find_pinned_seed() {
    const Section* runtime = library_.section(".tickrec.runtime");
    const Symbol* first = runtime != nullptr ? library_.symbol_at(runtime->address) : nullptr;
    if (first != nullptr && first->name.ends_with("HashState5kSeedE"))
      pinned_seed_ = first->address;
  }

  bool is_global(uint64_t address) const {
    const Segment& globals = library_.segments().back();
    return address - globals.address <= globals.memory_bytes;
  }

  uint64_t good_distance_from(uint64_t least) const {
    uint64_t distance = round_up(least, alignment_);
    while (!changes_buckets(distance, alignment_)) distance += alignment_;
    return distance;
  }

  // Code that reads a constant without taking its address goes on reading the old one.
  void copy(const Run& constants) {
    Group& code = groups_.front();
    if (constants.back()->address >= code.end) return;
    const uint64_t distance =
        good_distance_from(code.end + alignment_ - constants.front()->address);
    for (const Symbol* constant : constants) {
      if (constant->size > library_.from(constant->address).size()) continue;
      // The address of its end may also be that of a text, so that must follow the copy too.
      const BytesView after = library_.from(constant->address).substr(constant->size);
      const uint64_t tail = after.find('\0') + 1;
      moves_[constant->address] = {constant->size, distance, tail};
      code.data_end = code.end =
          std::max(code.end, constant->address + constant->size + tail + distance);
    }
  }

  // All that follows the run moves with it, until the next one.
  void part_globals(const Run& run) {
    const Segment& globals = library_.segments().back();
    const uint64_t begin = run.front()->address;
    const uint64_t distance = good_distance_from(new_place(begin) - begin + alignment_);
    if (distance > kRoomForGlobalsBytes) return;
    if (!moves_.empty() && is_global(moves_.rbegin()->first))
      moves_.rbegin()->second.size = begin - moves_.rbegin()->first;
    moves_[begin] = {globals.address + globals.memory_bytes - begin, distance};
    Group& group = groups_.back();
    group.end = globals.address + globals.memory_bytes + distance;
    group.data_end = new_place(globals.address + globals.data.size() - 1) + 1;
  }

  // Of the byte at `address`.
  uint64_t new_place(uint64_t address) const {
    const Move* const move = move_of(address);
    return address + (move != nullptr ? move->distance : distance_);
  }

  const Move* move_of(uint64_t address) const {
    const auto after = moves_.upper_bound(address);
    if (after == moves_.begin()) return nullptr;
    const auto& [begin, move] = *std::prev(after);
    return address - begin < move.size ? &move : nullptr;
  }

  // Of a pointer, which may be to the end of a table.
  uint64_t new_address(uint64_t address) const {
    if (address == pinned_seed_) return address;
    if (const auto jump = jumps_.find(address); jump != jumps_.end()) return jump->second;
    const bool may_be_an_end =
        move_of(address) == nullptr && move_of(address - 1) != nullptr &&
        library_.symbol_at(address) == nullptr &&
        std::ranges::count(library_.sections(), address, &Section::address) == 0;
    return may_be_an_end ? new_place(address - 1) + 1 : new_place(address);
  }

  // Code takes any address with `lea`, and reaches a global with any operand.
  void edit_code(const Segment& segment) {
    for_each_possible_operand(segment, [&](const Operand& operand) {
      if (!operand.is_lea && !is_global(operand.target)) return;
      edit_each<int32_t>(operand.offset, [&](int32_t& offset) {
        offset += static_cast<int32_t>(new_address(operand.target) - operand.target - distance_);
      });
    });
  }

  void edit_section(const Section& section) {
    if (section.type == SHT_SYMTAB || section.type == SHT_DYNSYM) {
      edit_each<Elf64_Sym>(section.data, [&](Elf64_Sym& symbol) { edit_symbol(symbol); });
    } else if (section.type == SHT_RELA && section.address != 0) {
      edit_each<Elf64_Rela>(section.data, [&](Elf64_Rela& entry) { edit_relocation(entry); });
    } else if (section.type == SHT_DYNAMIC) {
      edit_each<Elf64_Dyn>(section.data, [&](Elf64_Dyn& entry) {
        if (entry.d_tag == DT_VERDEF || std::ranges::count(kAddressTags, entry.d_tag) > 0)
          entry.d_un.d_ptr += distance_;
      });
    }
  }

  void edit_symbol(Elf64_Sym& symbol) const {
    const bool has_address = symbol.st_shndx != SHN_UNDEF && symbol.st_shndx != SHN_ABS &&
                             ELF64_ST_TYPE(symbol.st_info) != STT_TLS;
    if (!has_address) return;
    if (jumps_.contains(symbol.st_value) && symbol.st_size > 0) symbol.st_size = kJumpBytes;
    const uint64_t address = symbol.st_value;
    symbol.st_value = jumps_.contains(address) ? new_address(address) : new_place(address);
  }

  // The word in the file is edited too, since a schema is read from there.
  void edit_relocation(Elf64_Rela& entry) {
    const uint64_t type = ELF64_R_TYPE(entry.r_info);
    if (type == R_X86_64_RELATIVE || type == R_X86_64_IRELATIVE) {
      entry.r_addend = static_cast<int64_t>(new_address(entry.r_addend));
      edit_each<int64_t>(library_.from(entry.r_offset).substr(0, 8),
                         [&](int64_t& word) { word = entry.r_addend; });
    }
    entry.r_offset = new_place(entry.r_offset);
  }

  void append_groups() {
    for (Group& group : groups_) {
      group.offset = round_up(image_.size(), kPageBytes);
      const uint64_t size = group.offset + group.data_end - group.address;
      limits::check_bytes("the moved library", size,
                          4 * library_.bytes().size() + kRoomToGrowBytes);
      image_.resize(size);
      for (const Segment& segment : group.segments) {
        std::copy_n(in_image(segment.data), segment.data.size(),
                    &image_[group.offset + segment.address + distance_ - group.address]);
      }
    }
    copy_moves();
    for (const auto& [function, jump] : jumps_) {
      Bytes code = "\xe9";
      ByteWriter(code).fixed(static_cast<int32_t>(function + distance_ - (jump + 5)));
      std::ranges::copy(code, &image_[groups_.front().offset + jump - groups_.front().address]);
    }
  }

  void copy_moves() {
    const Group& globals = groups_.back();
    if (const auto first = moves_.lower_bound(globals.address); first != moves_.end()) {
      const uint64_t old_place = globals.offset + first->first + distance_ - globals.address;
      std::fill(image_.begin() + std::min(old_place, image_.size()), image_.end(), '\0');
    }
    for (const auto& [address, move] : moves_) {
      const Group& group = is_global(address) ? groups_.back() : groups_.front();
      const BytesView data = library_.from(address).substr(0, move.size + move.tail);
      if (data.empty()) continue;
      std::copy_n(in_image(data), data.size(),
                  &image_[group.offset + address + move.distance - group.address]);
    }
  }

  // A game that writes to a literal must crash here too. Its pages get a header of their own.
  void protect_constants() {
    const Group whole = groups_.front();
    uint64_t end = whole.end;
    edit_each<Elf64_Phdr>(program_headers(), [&](const Elf64_Phdr& header) {
      if (header.p_type == PT_LOAD && (header.p_flags & PF_W) != 0)
        end = std::min(end, (header.p_vaddr + distance_) / kPageBytes * kPageBytes);
    });
    if (end <= whole.address || end >= whole.end) return;
    groups_.front().address = end;
    groups_.front().offset += end - whole.address;
    groups_.insert(groups_.begin(), {whole.address, end, end, {}, whole.offset, false});
  }

  void edit_program_headers() {
    auto group = groups_.begin();
    const uint64_t code_end = groups_[group->is_writable ? 0 : 1].end;
    edit_each<Elf64_Phdr>(program_headers(), [&](Elf64_Phdr& header) {
      if (header.p_type == PT_LOAD && group != groups_.end()) {
        header = {.p_type = PT_LOAD,
                  .p_flags = PF_R | (group->is_writable ? PF_W : 0U) |
                             (group->address < code_end ? PF_X : 0U),
                  .p_offset = group->offset,
                  .p_vaddr = group->address,
                  .p_paddr = group->address,
                  .p_filesz = group->data_end - group->address,
                  .p_memsz = group->end - group->address,
                  .p_align = kPageBytes};
        ++group;
      } else if (header.p_type == PT_LOAD || header.p_type == PT_GNU_RELRO) {
        header = {};
      } else if (header.p_memsz > 0) {
        header.p_paddr = header.p_vaddr += distance_;
      }
    });
  }

  const File& library_;
  Bytes image_;
  const Elf64_Ehdr header_;
  uint64_t alignment_ = 16;
  uint64_t distance_ = 0;
  std::optional<uint64_t> pinned_seed_;
  std::map<uint64_t, Move> moves_;  // By old address.
  std::vector<Group> groups_;
  std::map<uint64_t, uint64_t> jumps_;  // By the old address of each function.
};

}  // namespace

Bytes displace(const File& library, const std::vector<Run>& runs) {
  return Displacement(library, runs).finish();
}

}  // namespace tickrec::elf
