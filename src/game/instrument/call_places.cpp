#include "game/instrument/call_places.hpp"

#include <xxhash.h>

#include <algorithm>
#include <map>
#include <memory>
#include <ranges>
#include <set>
#include <span>

#include "base/error.hpp"
#include "game/runtime/instructions.hpp"
#include "game/runtime/layout.hpp"
#include "state/types/dwarf.hpp"

namespace tickrec::marks {
namespace {

using namespace types::dwarf;
using Flow = Instruction::Flow;
using ingame::Place;

// Enough to get from a wrapper of the instruction, through a timer's class, to what uses that.
constexpr size_t kMostCallers = 6;
// As the debug information numbers them.
constexpr unsigned kFramePointerNumber = 6, kStackPointerNumber = 7;

// Names each of some instructions by the functions that it is inlined into, and by where in each.
// Lines count from their function's start, so that an edit elsewhere changes no name.
class SourceNames {
 public:
  SourceNames(Dwarf* debug_info, const std::vector<CallSite>& calls) {
    for (const CallSite& call : calls) trails_[call.instruction];
    Dwarf_Die unit;
    for (Dwarf_CU* next = nullptr;
         dwarf_get_units(debug_info, next, &next, nullptr, nullptr, &unit, nullptr) == 0;) {
      bool is_wanted = false;
      for_each_within(unit, [&](uint64_t, Trail&) { is_wanted = true; });
      if (is_wanted) read_unit(unit);
    }
  }

  // Leaves them alone if there is no debug information. The last stands for any further ones too.
  void name(uint64_t instruction, std::span<uint32_t> names) const {
    size_t depth = 0;
    for (const std::string& level : std::views::reverse(trails_.at(instruction).levels)) {
      const uint32_t inner = depth < names.size() ? 0 : names.back();
      names[std::min(depth++, names.size() - 1)] =
          (XXH3_64bits_withSeed(level.data(), level.size(), inner) & ~Place::kIsOffset) | 1;
    }
  }

 private:
  struct Trail {
    std::vector<std::string> levels;  // Each a function and a place in it, from the outermost.
    int64_t first_line = 0;           // Of the last.

    void add(int64_t line, int64_t column) {
      if (!levels.empty()) levels.back() += fmt::format(" {}:{}", line - first_line, column);
    }
  };

  void for_each_within(Dwarf_Die entry, const auto& visit) {
    Dwarf_Addr base = 0, begin = 0, end = 0;
    for (ptrdiff_t at = 0; (at = dwarf_ranges(&entry, at, &base, &begin, &end)) > 0;) {
      for (auto next = trails_.lower_bound(begin); next != trails_.end() && next->first < end;
           ++next)
        visit(next->first, next->second);
    }
  }

  void read_unit(Dwarf_Die unit) {
    enter(unit, 0);
    for_each_within(unit, [&](uint64_t address, Trail& trail) {
      int line = 0, column = 0;
      Dwarf_Line* const row = dwarf_getsrc_die(&unit, address);
      if (dwarf_lineno(row, &line) == 0 && dwarf_linecol(row, &column) == 0)
        trail.add(line, column);
    });
  }

  void enter(Dwarf_Die entry, int depth) {
    const int tag = tag_of(entry);
    if (tag == DW_TAG_subprogram || tag == DW_TAG_inlined_subroutine) {
      for_each_within(entry, [&](uint64_t, Trail& trail) {
        if (tag == DW_TAG_subprogram) trail = {};
        trail.add(static_cast<int64_t>(number_of(entry, DW_AT_call_line)),
                  static_cast<int64_t>(number_of(entry, DW_AT_call_column)));
        trail.levels.emplace_back(name_of(entry));
        trail.first_line = static_cast<int64_t>(number_of(entry, DW_AT_decl_line));
      });
    }
    if (depth < kDeepestNesting)
      for_each_child(entry, [&](Dwarf_Die child) { enter(child, depth + 1); });
  }

  std::map<uint64_t, Trail> trails_;
};

// Leaves the base unknown unless the frame is of the usual kind.
void describe_frame(Dwarf_CFI* frames, const CallSite& call, Place& place) {
  Dwarf_Frame* found = nullptr;
  if (dwarf_cfi_addrframe(frames, call.instruction, &found) != 0) return;
  const std::unique_ptr<Dwarf_Frame, void (*)(void*)> frame(found, std::free);
  Dwarf_Op *end = nullptr, *saved = nullptr, room[3];
  size_t count = 0;
  if (dwarf_frame_cfa(found, &end, &count) != 0 || count != 1 || end->atom != DW_OP_bregx ||
      dwarf_frame_register(found, kFramePointerNumber, room, &saved, &count) != 0)
    return;
  if (count > 0) {
    if (count != 2 || saved[1].atom != DW_OP_plus_uconst) return;
    place.saved_frame_pointer = static_cast<int16_t>(saved[1].number);
  }
  place.frame_bytes = static_cast<int32_t>(end->number2);
  if (end->number == kFramePointerNumber) place.base = Place::Base::kFramePointer;
  if (end->number != kStackPointerNumber) return;
  place.base = Place::Base::kStackPointer;
  place.frame_bytes += call.pushed_bytes;
}

}  // namespace

std::vector<CallSite> calls_towards_results(const elf::File& library, const Code& code) {
  using Function = const elf::Symbol*;
  using Way = std::pair<Function, const Instruction*>;
  std::vector<Way> ways_in;
  std::vector<Function> next;
  for (const Instruction& instruction : code) {
    if (instruction.asks != Asks::kNothing) next.push_back(library.symbol_at(instruction.address));
    if (instruction.target == 0) continue;
    const Function target = library.symbol_at(instruction.target);
    if (instruction.flow == Flow::kCall || target != library.symbol_at(instruction.address))
      ways_in.emplace_back(target, &instruction);
  }
  std::ranges::sort(ways_in);
  std::vector<CallSite> calls;
  std::set<Function> seen{nullptr};
  for (size_t depth = 1; depth <= kMostCallers; ++depth) {
    // A function that jumps to another, or to its own cold part, has the same frame.
    for (std::vector<Function> level = std::exchange(next, {}); !level.empty();) {
      const Function function = level.back();
      level.pop_back();
      if (!seen.insert(function).second) continue;
      for (const Way& way : std::ranges::equal_range(ways_in, function, {}, &Way::first)) {
        const Instruction& from = *way.second;
        (from.flow == Flow::kCall ? next : level).push_back(library.symbol_at(from.address));
        if (from.flow == Flow::kCall) calls.push_back({from.address, from.end()});
      }
    }
  }
  return calls;
}

uint64_t bytes_of_places(uint64_t count) {
  return sizeof(ingame::PlacesHeader) + count * sizeof(Place);
}

Bytes table_of_places(const elf::File& library, const Code& code, std::vector<CallSite> calls,
                      uint64_t unrecorded) {
  elf_version(EV_CURRENT);
  const PrivateBytes copy(library.shared_bytes());
  const std::span<char> image = copy.bytes();
  const std::unique_ptr<Elf, int (*)(Elf*)> file(elf_memory(image.data(), image.size()), elf_end);
  const std::unique_ptr<Dwarf, int (*)(Dwarf*)> debug_info(
      dwarf_begin_elf(file.get(), DWARF_C_READ, nullptr), dwarf_end);
  const std::unique_ptr<Dwarf_CFI, int (*)(Dwarf_CFI*)> frames(dwarf_getcfi_elf(file.get()),
                                                               dwarf_cfi_end);
  const SourceNames names(debug_info.get(), calls);

  std::ranges::sort(calls, {}, &CallSite::return_address);
  Bytes places;
  for (const CallSite& call : calls) {
    const auto offset = static_cast<uint32_t>(call.return_address - ingame::kLibraryAddress);
    Place place{offset, {offset | Place::kIsOffset}};
    names.name(call.instruction, place.names);
    describe_frame(frames.get(), call, place);
    ByteWriter(places).fixed(place);
  }
  const BytesView machine_code = code.segment().data;
  const uint64_t build = XXH3_64bits_withSeed(machine_code.data(), machine_code.size(),
                                              XXH3_64bits(places.data(), places.size()));
  Bytes table;
  ByteWriter(table).fixed(ingame::PlacesHeader{build, unrecorded, calls.size()});
  return table + places;
}

}  // namespace tickrec::marks
