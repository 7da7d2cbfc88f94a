#include "state/compare/vtables.hpp"

#include <algorithm>

namespace tickrec::types {
namespace {

constexpr uint64_t kWordBytes = 8;
// Before a table's functions come the way to the start of the object, and then its type_info.
constexpr uint64_t kHeaderBytes = 2 * kWordBytes;

uint64_t word_at(const elf::File& file, uint64_t address) {
  const BytesView bytes = file.from(address);
  return bytes.size() < kWordBytes ? 0 : ByteReader(bytes).fixed<uint64_t>();
}

// A build may have no type_info.
bool starts_functions(const elf::File& file, uint64_t address) {
  const uint64_t info = word_at(file, address - kWordBytes);
  const elf::Symbol* named = file.symbol_at(info != 0 ? info : word_at(file, address));
  if (named == nullptr || named->kind == elf::Symbol::Kind::kThreadLocal ||
      word_at(file, address - kHeaderBytes) - 1 < uint64_t{INT64_MAX})
    return false;
  return info != 0 ? named->name.starts_with("_ZTI") : named->kind == elf::Symbol::Kind::kFunction;
}

// Where the base is in its object, whose pointer holds this address.
uint64_t offset_of_base(const elf::File& file, uint64_t address) {
  return -word_at(file, address - kHeaderBytes);
}

std::optional<uint64_t> new_offset_of_base(BuildPair& builds, Both<const elf::Symbol*> vtables,
                                           uint64_t offset) {
  const auto classes =
      for_both([&](Side side) { return builds.types(side).class_of(*vtables[side]); });
  if (classes[kOriginal] == nullptr || classes[kPatched] == nullptr) return offset;
  const Match& match = builds.match(*classes[kOriginal], *classes[kPatched]);
  for (const Match::Member& member : match.members) {
    const auto& [ours, theirs] = member.fields;
    if (ours->offset == offset && ours->name.starts_with("_vptr")) return theirs->offset;
  }
  // A virtual base has no fixed place, so its pointer is no member.
  return offset == 0 || match.same_bytes ? std::optional(offset) : std::nullopt;
}

}  // namespace

const elf::Symbol* vtable_entered_at(const Program& program, uint64_t address) {
  const elf::Symbol* symbol = program.file().symbol_at(address);
  return symbol != nullptr && is_vtable(*symbol) && address % kWordBytes == 0 &&
                 address - symbol->address >= kHeaderBytes &&
                 starts_functions(program.file(), address)
             ? symbol
             : nullptr;
}

std::optional<uint64_t> translate_vtable_pointer(BuildPair& builds, const elf::Symbol& vtable,
                                                 uint64_t address) {
  const elf::Symbol* patched = builds.relocation().counterpart(vtable);
  if (patched == nullptr) return std::nullopt;
  const std::optional<uint64_t> offset = new_offset_of_base(
      builds, {&vtable, patched}, offset_of_base(builds.program(kOriginal).file(), address));
  const elf::File& file = builds.program(kPatched).file();
  for (uint64_t at = patched->address + kHeaderBytes; at < patched->address + patched->size;
       at += kWordBytes) {
    if (offset_of_base(file, at) == offset && starts_functions(file, at)) return at;
  }
  return std::nullopt;
}

bool moves_virtual_functions(BuildPair& builds) {
  const elf::File& original = builds.program(kOriginal).file();
  return std::ranges::any_of(original.symbols(), [&](const elf::Symbol& vtable) {
    const elf::Symbol* patched =
        is_vtable(vtable) ? builds.relocation().counterpart(vtable) : nullptr;
    if (patched == nullptr) return false;
    if (patched->size != vtable.size) return true;
    std::vector<uint64_t> slots;
    for (uint64_t at = 0; at < patched->size; at += kWordBytes)
      slots.push_back(word_at(builds.program(kPatched).file(), patched->address + at));
    for (size_t i = 0; i < slots.size(); ++i) {
      const uint64_t ours = word_at(original, vtable.address + i * kWordBytes);
      const std::optional<uint64_t> theirs =
          builds.program(kOriginal).holds(ours) ? builds.translate(ours) : std::nullopt;
      if (theirs && *theirs != slots[i] && std::ranges::count(slots, *theirs) > 0) return true;
    }
    return false;
  });
}

}  // namespace tickrec::types
