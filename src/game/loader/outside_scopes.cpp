#include "game/loader/outside_scopes.hpp"

#include <elf.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <set>

namespace tickrec::game {
namespace {

// Each is followed by a distance of four bytes.
constexpr BytesView kCall = "\xe8", kJump = "\xe9";
constexpr BytesView kLoadOfFirstArgument = "\x48\x8d\x3d";  // As it is given to __tls_get_addr().

// The code is not disassembled. Bytes that only look like such an instruction cost a little speed.
bool refers_to(const elf::File& library, const elf::Symbol& function, BytesView opcode,
               const std::set<uint64_t>& targets) {
  const BytesView code = library.from(function.address).substr(0, function.size);
  for (size_t at = code.find(opcode); at != code.npos; at = code.find(opcode, at + 1)) {
    int32_t distance = 0;
    const size_t end = at + opcode.size() + sizeof distance;
    if (end > code.size()) break;
    std::memcpy(&distance, &code[end - sizeof distance], sizeof distance);
    if (targets.contains(function.address + end + distance)) return true;
  }
  return false;
}

// What __tls_get_addr() can be given.
std::set<uint64_t> thread_local_keys(const elf::File& library) {
  std::set<uint64_t> keys;
  for (const elf::Section& section : library.sections()) {
    if (section.type != SHT_RELA) continue;
    for (ByteReader in(section.data); !in.done();) {
      const auto relocation = in.fixed<Elf64_Rela>();
      if (ELF64_R_TYPE(relocation.r_info) == R_X86_64_DTPMOD64) keys.insert(relocation.r_offset);
    }
  }
  return keys;
}

std::set<uint64_t> address_of(const elf::File& library, std::string_view name) {
  const elf::Symbol* const symbol = library.symbol_named(name);
  return symbol != nullptr ? std::set{symbol->address} : std::set<uint64_t>();
}

// libstdc++ has one in every game, for the exceptions in flight.
bool has_own_thread_locals(const elf::File& library) {
  return std::ranges::any_of(library.symbols(), [](const elf::Symbol& symbol) {
    return symbol.kind == elf::Symbol::Kind::kThreadLocal && !symbol.source.starts_with("eh_");
  });
}

}  // namespace

bool may_carry_thread_locals_across_scopes(const elf::File& library) {
  if (!has_own_thread_locals(library)) return false;
  const std::set<uint64_t> begin = address_of(library, "tickrec_outside_begin");
  if (begin.empty()) return false;
  const std::set<uint64_t> end = address_of(library, "tickrec_outside_end");
  const std::set<uint64_t> keys = thread_local_keys(library);

  struct Uses {
    bool begins = false, ends = false, looks_up = false;
  };
  std::map<std::string_view, Uses> functions;  // With their parts, such as NAME.cold.
  for (const elf::Symbol& part : library.symbols()) {
    if (part.kind != elf::Symbol::Kind::kFunction) continue;
    const auto calls = [&](const std::set<uint64_t>& callee) {
      return refers_to(library, part, kCall, callee) || refers_to(library, part, kJump, callee);
    };
    const Uses found{calls(begin), calls(end),
                     refers_to(library, part, kLoadOfFirstArgument, keys)};
    if (!found.begins && !found.ends && !found.looks_up) continue;
    Uses& uses = functions[part.name.substr(0, part.name.find('.'))];
    uses = {uses.begins || found.begins, uses.ends || found.ends, uses.looks_up || found.looks_up};
  }
  // One that returns with a scope open has put its edge in a caller, which may be any function.
  return std::ranges::any_of(functions, [](const auto& function) {
    return function.second.begins && (function.second.looks_up || !function.second.ends);
  });
}

}  // namespace tickrec::game
