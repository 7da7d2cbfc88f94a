#include "game/instrument/section.hpp"

#include <xxhash.h>

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "game/instrument/detours.hpp"
#include "game/instrument/entries.hpp"
#include "game/loader/marks_header.hpp"
#include "game/runtime/layout.hpp"

namespace tickrec::marks {
namespace {

constexpr std::array<std::string_view, 3> kGlibc{"libc.so.6", "libm.so.6", "ld-linux-x86-64.so.2"};
constexpr std::array kFibreMakers{"__wrap_makecontext", "make_fcontext"};

// These would be found out as the game ran, but by then it would be paying for marks.
void refuse_unseen_writers(const elf::File& library) {
  for (const std::string_view name : library.needed_libraries()) {
    if (std::ranges::count(kGlibc, name) == 0)
      fail(Cause::kRefused, "it uses the shared library {}", name);
  }
  for (const char* name : kFibreMakers) {
    if (library.symbol_named(name) != nullptr) fail(Cause::kRefused, "it has fibres");
  }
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
  refuse_unseen_writers(library);
  const Code code(library);
  const std::vector<bool> is_entry = find_entries(library, code);
  const BytesView original = code.segment().data;
  game::MarksHeader header{.code_address = code.segment().address,
                           .code_bytes = original.size(),
                           .code_digest = XXH3_64bits(original.data(), original.size()),
                           .copy_address = free_address(library)};
  const MarkedCopy copy(code, is_entry, header.copy_address);
  header.copy_bytes = copy.bytes.size();
  if (header.copy_address + header.copy_bytes > ingame::kRuntimeAddress)
    fail(Cause::kRefused, "it is too large to have a copy of its code beside it");

  Bytes section;
  ByteWriter(section).fixed(header);
  return section + make_detours(code, is_entry, copy) + copy.bytes +
         game::CodeMap::encode(copy.instructions);
}

}  // namespace tickrec::marks
