#include "rerun/doctor/stacks.hpp"

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/doctor/finding.hpp"

namespace tickrec::doctor {

std::vector<std::string> stack_differences(const types::Program& program, BytesView one,
                                           BytesView other) {
  std::vector<std::string> places;
  if (one == other) return places;
  const elf::Symbol* caller = nullptr;
  for (size_t at = one.size(); at > 0 && places.size() < kMostPlaces;) {
    at -= sizeof(uint64_t);
    const auto ours = ByteReader(one.substr(at)).fixed<uint64_t>();
    const auto theirs = ByteReader(other.substr(at)).fixed<uint64_t>();
    if (ours != theirs) {
      const std::string name = caller != nullptr ? elf::demangle(caller->name) : "the top";
      places.push_back(fmt::format("below {}: {:#x} against {:#x}", printable(name), ours, theirs));
    } else if (const elf::Symbol* symbol = program.file().symbol_at(ours)) {
      if (symbol->kind == elf::Symbol::Kind::kFunction && symbol->address != ours) caller = symbol;
    }
  }
  return places;
}

}  // namespace tickrec::doctor
