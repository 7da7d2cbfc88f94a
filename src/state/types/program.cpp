#include "state/types/program.hpp"

#include <algorithm>
#include <set>

#include "state/types/schema_reader.hpp"

namespace tickrec::types {
namespace {

// A grafted build has the recorded build's section, and the patch's.
const elf::Section* constants_around(const elf::File& file, uint64_t address) {
  const auto found = std::ranges::find_if(file.sections(), [&](const elf::Section& section) {
    return address - section.address < section.data.size() && section.name == ".rodata";
  });
  return found != file.sections().end() ? &*found : nullptr;
}

}  // namespace

Program::Program(SharedBytes library) : file_(std::move(library)), definition_(file_) {
  if (definition_.schema != 0) schema_ = &read_schema(file_, definition_.schema, described_);
}

std::shared_ptr<const Program> Program::of(const SharedBytes& library) {
  static std::mutex mutex;
  static std::map<const char*, std::weak_ptr<const Program>> known;  // Each keeps its address.
  const std::scoped_lock lock(mutex);
  std::erase_if(known, [](const auto& one) { return one.second.expired(); });
  std::weak_ptr<const Program>& place = known[library.view().data()];
  std::shared_ptr<const Program> program = place.lock();
  if (!program) place = program = std::make_shared<const Program>(library);
  return program;
}

const Catalogue& Program::types() const {
  std::call_once(has_read_types_, [this] { types_.emplace(file_, definition_.schema, schema_); });
  return *types_;
}

std::optional<std::string_view> Program::literal_at(uint64_t address) const {
  const elf::Section* constants = constants_around(file_, address);
  if (constants == nullptr || file_.symbol_at(address) != nullptr) return std::nullopt;
  const BytesView rest = constants->data.substr(address - constants->address);
  return rest.substr(0, rest.find('\0'));
}

std::optional<Program::WideText> Program::wide_literal_around(uint64_t address) const {
  constexpr uint32_t kLargestCodePoint = 0x10ffff;
  if (!literal_at(address)) return std::nullopt;
  const elf::Section& constants = *constants_around(file_, address);
  for (const uint64_t width : {4, 2}) {
    if (address % width != 0) continue;
    // Any two bytes of a narrow text would pass for a larger character.
    const uint32_t largest = width == 4 ? kLargestCodePoint : UINT8_MAX;
    const auto character_at = [&](uint64_t place) {
      uint32_t character = 0;
      if (place - constants.address > constants.data.size() - width ||
          file_.symbol_at(place) != nullptr)
        return UINT32_MAX;
      std::memcpy(&character, &constants.data[place - constants.address], width);
      return character;
    };
    const auto is_letter = [&](uint64_t place) { return character_at(place) - 1 < largest; };
    uint64_t start = address, end = address;
    while (is_letter(start - width)) start -= width;
    while (is_letter(end)) end += width;
    if (end - start >= 2 * width && character_at(end) == 0)
      return WideText{start, constants.data.substr(start - constants.address, end + width - start),
                      width};
  }
  return std::nullopt;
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
    tell_namesakes_apart();
  });
  return named_globals_;
}

// Not constants, of which each source file may have its own copy.
void Program::tell_namesakes_apart() const {
  std::map<std::string, int> variables;
  for (const auto& [name, symbol] : named_globals_)
    variables[name] += types().global(*symbol)->is_const ? 0 : 1;
  std::set<std::string> taken;
  for (auto& [name, symbol] : named_globals_) {
    const int namesakes = variables[name] - (types().global(*symbol)->is_const ? 0 : 1);
    if (namesakes == 0) continue;
    const std::string& function = types().global(*symbol)->function;
    const bool is_cs_static = !function.empty() && !is_function_static(*symbol);
    const std::string scope(is_cs_static ? function
                                         : symbol->source.substr(0, symbol->source.find('.')));
    if (!scope.empty()) name.insert(0, scope + "::");
    while (!taken.insert(name).second) name += '_';
    told_apart_[symbol] = name;
  }
}

std::string Program::path_of(const elf::Symbol& global) const {
  named_globals();
  const auto found = told_apart_.find(&global);
  return found != told_apart_.end() ? found->second : path_name(global);
}

bool is_tools_own(const elf::Symbol& global) {
  // In the world, the compiler gives such names to the game's own literals and temporaries too.
  if (global.address < ingame::kGlobalsAddress &&
      (global.name.starts_with("__") || global.name.starts_with("_ZG")))
    return true;
  constexpr std::array kPrefixes{
      "_ZT",         "_ZGV",         "_ZSt",     "_ZNSt",   "_ZZNSt",       "_ZZNKSt",
      "_ZN7tickrec", "_ZZN7tickrec", "tickrec_", "CSWTCH.", "__dso_handle", "__wrap_",
      "__gcov",      "__llvm",       "__prof",   "__asan",  "__odr_asan",   "__sancov"};
  return std::ranges::any_of(kPrefixes,
                             [&](const char* prefix) { return global.name.starts_with(prefix); });
}

bool is_librarys(const elf::Symbol& global) {
  return is_tools_own(global) || global.name == ingame::kThreadLocalsSymbol ||
         global.name == kRandSymbol;
}

std::string display_name(const elf::Symbol& symbol) {
  if (!symbol.name.starts_with(ingame::kAssetSymbolPrefix)) return elf::demangle(symbol.name);
  return "the asset " + from_hex(symbol.name.substr(ingame::kAssetSymbolPrefix.size()));
}

std::string path_name(const elf::Symbol& global) {
  // Leaves out parameters, "(anonymous namespace)" and "[abi:cxx11]", and the ".3" of C's statics.
  std::string name;
  int depth = 0;
  // Clang's own names start with a dot.
  const std::string_view own = global.name.substr(global.name.starts_with('.') ? 1 : 0);
  for (const char c : elf::demangle(own.substr(0, own.find('.')))) {
    if (c == '(' || c == '[') ++depth;
    if (depth == 0 && (c != ':' || !(name.empty() || name.ends_with("::")))) name += c;
    if (c == ')' || c == ']') --depth;
  }
  return name;
}

}  // namespace tickrec::types
