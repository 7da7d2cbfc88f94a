#include "rerun/doctor/call_graph.hpp"

#include <algorithm>
#include <array>
#include <set>

#include "base/text.hpp"
#include "rerun/doctor/disassembly.hpp"

namespace tickrec::doctor {
namespace {

// The parts of libstdc++ and libgcc that call libc only to wait for another thread, for a locale
// that is not the C one, or for a file that they opened. A step has none of those.
bool is_idle_in_a_step(const elf::Symbol& function) {
  constexpr std::array kPrefixes{"__cxa_guard_", "_ZSt24__narrow_multibyte_chars",
                                 "_ZNSt12__basic_fileIcE", "version_lock_"};
  return std::ranges::any_of(kPrefixes,
                             [&](const char* prefix) { return function.name.starts_with(prefix); });
}

}  // namespace

std::string source_name(const elf::Symbol& function) {
  return printable(elf::demangle(function.name.substr(0, function.name.find('.'))));
}

bool is_runtime(const elf::Symbol& symbol) {
  constexpr std::array kPrefixes{"_ZSt",
                                 "_ZNSt",
                                 "_ZNKSt",
                                 "_ZZNSt",
                                 "_ZN9__gnu_",
                                 "_ZNK9__gnu_",
                                 "_ZN10__cxxabiv1",
                                 "__",
                                 "_Unwind_",
                                 "_ZN7tickrec6ingame",
                                 "tickrec_",
                                 "_ZZN7tickrec6ingame"};
  return symbol.source.starts_with("eh_") ||
         std::ranges::any_of(kPrefixes,
                             [&](const char* prefix) { return symbol.name.starts_with(prefix); });
}

CallGraph::CallGraph(const elf::File& library) : library_(library) {
  uint64_t entry = 0;  // If the last instruction was an endbr64, with which a stub may begin.
  for_each_instruction(library, [&](const Instruction& instruction) {
    const elf::Symbol* const function = library.symbol_at(instruction.address);
    const bool stays_inside =
        function != nullptr && instruction.target - function->address < function->size;
    if (instruction.target != 0 && !stays_inside) {
      mentions_.emplace(instruction.target,
                        function == nullptr && entry != 0 ? entry : instruction.address);
    }
    entry = instruction.mnemonic == "endbr64" ? instruction.address : 0;
  });
}

std::vector<std::string> CallGraph::users_of(uint64_t address) const {
  std::set<std::string> users;
  std::set<uint64_t> seen{address};
  std::vector<uint64_t> pending{address};
  const auto follow = [&](uint64_t target) {
    if (seen.insert(target).second) pending.push_back(target);
  };
  while (!pending.empty()) {
    const uint64_t target = pending.back();
    pending.pop_back();
    const auto [first, last] = mentions_.equal_range(target);
    for (auto mention = first; mention != last; ++mention) {
      const elf::Symbol* user = library_.symbol_at(mention->second);
      if (user != nullptr && is_idle_in_a_step(*user)) continue;
      if (user != nullptr && is_runtime(*user)) {
        follow(user->address);
      } else if (user != nullptr) {
        users.insert(source_name(*user));
      } else if (target == address) {
        follow(mention->second);  // The linker's stub for the import, which has no symbol.
      }
    }
  }
  return {users.begin(), users.end()};
}

}  // namespace tickrec::doctor
