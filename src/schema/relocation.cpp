#include "schema/relocation.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace tickrec::schema {
namespace {

// Where an object's first vtable pointer points. Later ones move when a virtual function is added.
constexpr uint64_t kFirstVtableOffset = 16;

bool offset_survives(const elf::Symbol& original, const elf::Symbol& patched, uint64_t offset) {
  if (original.kind == elf::Symbol::Kind::kFunction) return offset == 0;
  if (original.size == patched.size) return true;
  if (original.name.starts_with("_ZTV")) return offset == kFirstVtableOffset;
  // The world may also hold an asset's old size.
  return offset < patched.size && !original.name.starts_with(ingame::kAssetSymbolPrefix);
}

std::vector<uint64_t> find_literal(const elf::File& file, std::string_view literal,
                                   uint64_t likely) {
  const std::string text = std::string(literal) + '\0';
  if (file.from(likely).starts_with(text)) return {likely};
  const elf::Section* constants = file.section(".rodata");
  const size_t offset = constants != nullptr ? constants->data.find(text) : BytesView::npos;
  if (offset == BytesView::npos) return {};
  return {constants->address + offset};
}

}  // namespace

Relocation::Relocation(const Program& original, const Program& patched)
    : original_(original), patched_(patched) {
  patched_symbols_.reserve(patched.file().symbols().size());
  for (const elf::Symbol& symbol : patched.file().symbols()) {
    patched_symbols_.emplace(symbol.name, &symbol);
  }
}

const elf::Symbol* Relocation::counterpart(const elf::Symbol& original) const {
  const auto [first, last] = patched_symbols_.equal_range(original.name);
  const elf::Symbol* best = nullptr;
  for (auto entry = first; entry != last; ++entry) {
    const elf::Symbol* patched = entry->second;
    if (patched->source != original.source) continue;
    // Two files of one name, in different folders, can each have a static of this name.
    const auto distance = [&](const elf::Symbol* symbol) {
      return std::max(symbol->address, original.address) -
             std::min(symbol->address, original.address);
    };
    if (best == nullptr || distance(patched) < distance(best)) best = patched;
  }
  const bool moved_to_another_file = best == nullptr && std::distance(first, last) == 1;
  return moved_to_another_file ? first->second : best;
}

bool Relocation::moves_code() const {
  return std::ranges::any_of(original_.file().symbols(), [this](const elf::Symbol& symbol) {
    const elf::Symbol* patched = counterpart(symbol);
    return patched == nullptr ? symbol.kind == elf::Symbol::Kind::kFunction
                              : patched->address != symbol.address;
  });
}

std::optional<uint64_t> Relocation::translate(uint64_t address) {
  const std::vector<uint64_t>& found = candidates(address);
  return found.empty() ? std::nullopt : std::optional(found.front());
}

bool Relocation::are_alike(uint64_t original, uint64_t patched, const WorldView& patched_world) {
  if (!original_.holds(original)) return original == patched;
  if (std::ranges::count(candidates(original), patched) > 0) return true;
  const std::optional<std::string_view> literal = original_.literal_at(original);
  if (!literal) return original == patched && candidates(original).empty();
  try {
    return patched_world.bytes(patched, literal->size() + 1) == std::string(*literal) + '\0';
  } catch (const Error&) {
    return false;
  }
}

const std::vector<uint64_t>& Relocation::candidates(uint64_t address) {
  const auto [entry, is_new] = found_.try_emplace(address);
  if (is_new) entry->second = search(address);
  return entry->second;
}

std::vector<uint64_t> Relocation::search(uint64_t address) const {
  const elf::File& file = original_.file();
  const elf::Symbol* symbol = file.symbol_at(address);
  const std::optional<std::string_view> literal = original_.literal_at(address);
  const bool may_be_past_a_table = symbol == nullptr && (!literal || literal->empty());
  if (may_be_past_a_table) symbol = file.symbol_at(address - 1);
  if (symbol == nullptr)
    return literal ? find_literal(patched_.file(), *literal, address) : std::vector<uint64_t>();

  // An optimiser may give several functions one address.
  std::vector<uint64_t> found;
  const uint64_t offset = address - symbol->address;
  for (const elf::Symbol& alias :
       std::ranges::equal_range(file.symbols(), symbol->address, {}, &elf::Symbol::address)) {
    const elf::Symbol* patched = counterpart(alias);
    if (patched != nullptr && offset_survives(alias, *patched, offset)) {
      found.push_back(patched->address + offset);
    }
  }
  return found;
}

std::span<const elf::Symbol> globals_of(const Program& program) {
  const std::vector<elf::Symbol>& symbols = program.file().symbols();
  return {std::ranges::lower_bound(symbols, ingame::kGlobalsAddress, {}, &elf::Symbol::address),
          symbols.end()};
}

}  // namespace tickrec::schema
