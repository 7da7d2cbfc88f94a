#include "game/instrument/section.hpp"

#include <xxhash.h>

#include <algorithm>

#include "base/error.hpp"
#include "game/instrument/detours.hpp"
#include "game/instrument/entries.hpp"
#include "game/loader/marks_header.hpp"
#include "game/runtime/layout.hpp"

namespace tickrec::marks {
namespace {

// A wrong guess costs only time: marks that are not needed, or a scan after each step that a fibre
// has run in. A compiler sets %rsp only from what it has itself put aside, so that reads neither an
// argument nor what one points to.
bool seems_to_have_fibres(const elf::File& library, const Code& code) {
  if (library.symbol_named("__wrap_makecontext") != nullptr) return true;
  return std::ranges::any_of(code, [&](const Instruction& instruction) {
    if (!instruction.may_change_stacks ||
        (instruction.reads & (set_of(kRdi) | set_of(kRsi))) == 0 ||
        (instruction.reads & set_of(kRsp)) != 0) {
      return false;
    }
    const elf::Symbol* const function = library.symbol_at(instruction.address);
    return function == nullptr ||  // The runtime's own stacks are outside the world.
           !(function->name.starts_with("tickrec_") || function->name.starts_with("__wrap_"));
  });
}

// The first page after the library's code and constants.
uint64_t free_address(const elf::File& library) {
  uint64_t end = 0;
  for (const elf::Segment& segment : library.segments()) {
    if (segment.address < ingame::kRuntimeAddress) end = segment.address + segment.memory_bytes;
  }
  return ingame::round_up(end, ingame::kPageBytes);
}

}  // namespace

Bytes make_section(const elf::File& library) {
  Code code(library);
  if (seems_to_have_fibres(library, code)) code.put_stacks_in_world();
  const Entries entries = find_entries(library, code);
  const DetourPlan plan(code, entries);
  const BytesView original = code.segment().data;
  game::MarksHeader header{.code_address = code.segment().address,
                           .code_bytes = original.size(),
                           .code_digest = XXH3_64bits(original.data(), original.size()),
                           .copy_address = free_address(library)};
  const MarkedCopy copy(code, entries, plan, header.copy_address);
  header.copy_bytes = copy.bytes.size();
  if (header.copy_address + header.copy_bytes > ingame::kRuntimeAddress)
    fail(Cause::kRefused, "it is too large to have a copy of its code beside it");

  Bytes section;
  ByteWriter(section).fixed(header);
  return section + make_detours(code, plan, copy) + copy.bytes +
         game::CodeMap::encode(copy.instructions);
}

}  // namespace tickrec::marks
