#include "rerun/doctor/call_graph.hpp"

#include <algorithm>
#include <array>

#include "base/text.hpp"

namespace tickrec::doctor {
namespace {

// How far a linker's stub begins before its reference to the import, without and with endbr64.
constexpr std::array<uint64_t, 3> kStubPrefixBytes{2, 6, 7};

// A call, a jump, or an operand that is relative to the instruction pointer.
bool takes_relative_address(uint8_t byte_before) {
  return byte_before == 0xe8 || byte_before == 0xe9 || (byte_before & 0xc7) == 0x05;
}

// The code is not disassembled, and a call's opcode also names two registers: `add %rbp, %rax` is
// 48 01 e8. In the runtime, such a false call would be blamed on every function that allocates. In
// a game's own code it is believed, since a true one can follow those bytes too.
bool is_false_call(BytesView before, const elf::Symbol* function) {
  constexpr BytesView kOnTwoRegisters = "\x01\x09\x21\x29\x31\x39\x85\x89";
  return (before[0] & 0xf8) == 0x48 && kOnTwoRegisters.find(before[1]) != BytesView::npos &&
         (before[2] & 0xfe) == 0xe8 && function != nullptr && is_runtime(*function);
}

// The parts of libstdc++ that call libc only to wait for another thread, for a locale that is not
// the C one, or for a file that they opened. A step has none of those. Its demangler calls only
// string and memory functions, and has many constants that look like the start of a call.
bool is_idle_in_a_step(const elf::Symbol& function) {
  constexpr std::array kPrefixes{"__cxa_guard_", "_ZSt24__narrow_multibyte_chars",
                                 "_ZNSt12__basic_fileIcE"};
  return function.source.starts_with("cp-demangle") ||
         std::ranges::any_of(kPrefixes,
                             [&](const char* prefix) { return function.name.starts_with(prefix); });
}

std::string source_name(const elf::Symbol& function) {
  return printable(elf::demangle(function.name.substr(0, function.name.find('.'))));
}

}  // namespace

bool is_runtime(const elf::Symbol& symbol) {
  constexpr std::array kPrefixes{
      "_ZSt",        "_ZNSt",           "_ZNKSt", "_ZZNSt",   "_ZN9__gnu_",
      "_ZNK9__gnu_", "_ZN10__cxxabiv1", "__",     "_Unwind_", "_ZN7tickrec6ingame",
      "tickrec_"};
  return symbol.source.starts_with("eh_") ||
         std::ranges::any_of(kPrefixes,
                             [&](const char* prefix) { return symbol.name.starts_with(prefix); });
}

CallGraph::CallGraph(const elf::File& library) : library_(library) {
  std::set<uint64_t> targets;
  for (const elf::Import& import : library.imports()) targets.insert(import.slot);
  find_mentions(targets);

  targets.clear();
  for (const auto& [slot, place] : mentions_) {
    if (library.symbol_at(place) != nullptr) continue;
    for (const uint64_t prefix : kStubPrefixBytes) targets.insert(place - prefix);
  }
  for (const elf::Symbol& symbol : library.symbols()) {
    if (symbol.kind == elf::Symbol::Kind::kFunction && is_runtime(symbol))
      targets.insert(symbol.address);
  }
  find_mentions(targets);
}

void CallGraph::find_mentions(const std::set<uint64_t>& targets) {
  if (targets.empty()) return;
  for (const elf::Segment& segment : library_.segments()) {
    for (size_t offset = 3; segment.is_code && offset + 4 <= segment.data.size(); ++offset) {
      int32_t distance = 0;
      std::memcpy(&distance, segment.data.data() + offset, sizeof distance);
      const uint64_t place = segment.address + offset;
      const uint64_t target = place + sizeof distance + distance;
      if (takes_relative_address(segment.data[offset - 1]) && targets.contains(target) &&
          !is_false_call(segment.data.substr(offset - 3, 3), library_.symbol_at(place))) {
        mentions_.emplace(target, place);
      }
    }
  }
}

std::vector<std::string> CallGraph::users_of(uint64_t address, bool through_runtime) const {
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
        if (through_runtime) follow(user->address);
      } else if (user != nullptr) {
        users.insert(source_name(*user));
      } else if (target == address) {
        for (const uint64_t prefix : kStubPrefixBytes) follow(mention->second - prefix);
      }
    }
  }
  return {users.begin(), users.end()};
}

}  // namespace tickrec::doctor
