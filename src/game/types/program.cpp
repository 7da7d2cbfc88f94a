#include "game/types/program.hpp"

#include <algorithm>

#include "game/types/schema_reader.hpp"

namespace tickrec::types {

Program::Program(Bytes library) : file_(std::move(library)), definition_(file_) {
  if (definition_.schema != 0) schema_ = &read_schema(file_, definition_.schema, described_);
}

const Catalogue& Program::types() const {
  std::call_once(has_read_types_, [this] { types_.emplace(file_, definition_.schema, schema_); });
  return *types_;
}

std::optional<std::string_view> Program::literal_at(uint64_t address) const {
  const elf::Section* constants = file_.section(".rodata");
  if (constants == nullptr || address - constants->address >= constants->data.size() ||
      file_.symbol_at(address) != nullptr) {
    return std::nullopt;
  }
  const BytesView rest = constants->data.substr(address - constants->address);
  return rest.substr(0, rest.find('\0'));
}

std::span<const elf::Symbol> Program::globals() const {
  const std::vector<elf::Symbol>& symbols = file_.symbols();
  return {std::ranges::lower_bound(symbols, ingame::kGlobalsAddress, {}, &elf::Symbol::address),
          symbols.end()};
}

const Program::NamedGlobals& Program::named_globals() const {
  std::call_once(has_named_globals_, [this] {
    for (const elf::Symbol& symbol : file_.symbols()) {
      const bool is_outside =
          symbol.address >= ingame::kRuntimeAddress && symbol.address < ingame::kGlobalsAddress;
      if (!is_outside && !is_tools_own(symbol) && types().global(symbol) != nullptr)
        named_globals_.emplace_back(path_name(symbol), &symbol);
    }
  });
  return named_globals_;
}

bool is_tools_own(const elf::Symbol& global) {
  constexpr std::array kPrefixes{"_ZT",          "_ZG",      "_ZSt",   "_ZNSt",
                                 "_ZZNSt",       "_ZZNKSt",  "__",     "_ZN7tickrec",
                                 "_ZZN7tickrec", "tickrec_", "CSWTCH."};
  return std::ranges::any_of(kPrefixes,
                             [&](const char* prefix) { return global.name.starts_with(prefix); });
}

std::string display_name(const elf::Symbol& symbol) {
  if (!symbol.name.starts_with(ingame::kAssetSymbolPrefix)) return elf::demangle(symbol.name);
  return "the asset " + from_hex(symbol.name.substr(ingame::kAssetSymbolPrefix.size()));
}

std::string path_name(const elf::Symbol& global) {
  // Leaves out parameters, "(anonymous namespace)" and "[abi:cxx11]", and the ".3" of C's statics.
  std::string name;
  int depth = 0;
  for (const char c : elf::demangle(global.name.substr(0, global.name.find('.')))) {
    if (c == '(' || c == '[') ++depth;
    if (depth == 0 && (c != ':' || !(name.empty() || name.ends_with("::")))) name += c;
    if (c == ')' || c == ']') --depth;
  }
  return name;
}

}  // namespace tickrec::types
