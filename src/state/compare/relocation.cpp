#include "state/compare/relocation.hpp"

#include <algorithm>
#include <array>
#include <set>
#include <tuple>

#include "base/error.hpp"

namespace tickrec::types {
namespace {

// Where an object's first vtable pointer points. Later ones move when a virtual function is added.
constexpr uint64_t kFirstVtableOffset = 16;

bool offset_survives(const elf::Symbol& original, const elf::Symbol& patched, uint64_t offset) {
  if (original.kind == elf::Symbol::Kind::kFunction) return offset == 0;
  if (original.size == patched.size) return true;
  if (is_vtable(original)) return offset == kFirstVtableOffset;
  // The world may also hold an asset's old size.
  return offset < patched.size && !original.name.starts_with(ingame::kAssetSymbolPrefix);
}

// "count" for "game::next(int)::count[abi:cxx11]".
std::string plain_name_of(const elf::Symbol& symbol) {
  std::string name = elf::demangle(stem_of(symbol));
  if (name.ends_with(']')) name.erase(std::min(name.rfind('['), name.size()));
  return name.substr(name.rfind(':') + 1);
}

// A text by itself is preferred to the same letters at the end of a longer one.
std::optional<uint64_t> find_text(const elf::File& file, std::string_view literal,
                                  uint64_t likely) {
  const elf::Section* constants = file.section(".rodata");
  if (constants == nullptr) return std::nullopt;
  const std::string text = std::string(literal) + '\0';
  std::optional<uint64_t> ending;
  const auto stands_alone = [&](uint64_t address) {
    if (!ending) ending = address;
    return file.from(address - 1).starts_with('\0');
  };
  if (file.from(likely).starts_with(text) && stands_alone(likely)) return likely;
  const BytesView all = constants->data;
  for (size_t at = all.find(text); at != BytesView::npos; at = all.find(text, at + 1)) {
    if (stands_alone(constants->address + at)) return constants->address + at;
  }
  return ending;
}

// Empty unless the address is in a wide text.
BytesView rest_of_wide_literal(const Program& program, uint64_t address) {
  const std::optional<Program::WideText> text = program.wide_literal_around(address);
  return text ? text->bytes.substr(address - text->start) : BytesView();
}

std::optional<uint64_t> find_wide_literal(const Program& original, const elf::File& patched,
                                          uint64_t address) {
  const std::optional<Program::WideText> text = original.wide_literal_around(address);
  const elf::Section* constants = patched.section(".rodata");
  if (!text || constants == nullptr) return std::nullopt;
  for (const uint64_t start : {text->start, address}) {
    const BytesView wanted = text->bytes.substr(start - text->start);
    if (patched.from(start).starts_with(wanted)) return address;
    const BytesView all = constants->data;
    for (size_t at = all.find(wanted); at != BytesView::npos; at = all.find(wanted, at + 1)) {
      const uint64_t found = constants->address + at;
      if (found % text->width == 0 && patched.symbol_at(found) == nullptr)
        return found + (address - start);
    }
  }
  return std::nullopt;
}

// A pointer into a text, or to its end, keeps its place in the whole of it. If that is gone, the
// rest may be a literal of its own, which the linker had merged into the longer one.
std::vector<uint64_t> find_literal(const Program& original, const elf::File& patched,
                                   uint64_t address) {
  if (const std::optional<uint64_t> found = find_wide_literal(original, patched, address))
    return {*found};
  const elf::Section& constants = *original.file().section(".rodata");
  const BytesView before = constants.data.substr(0, address - constants.address);
  for (const uint64_t start : {constants.address + (before.rfind('\0') + 1), address}) {
    const std::optional<std::string_view> text = original.literal_at(start);
    if (const auto found = text ? find_text(patched, *text, start) : std::nullopt)
      return {*found + (address - start)};
  }
  return {};
}

}  // namespace

std::string_view stem_of(const elf::Symbol& symbol) {
  const std::string_view name = symbol.name;
  const size_t mark = name.find_last_not_of("0123456789");
  if (symbol.kind != elf::Symbol::Kind::kObject || mark + 1 == name.size() || mark > name.size())
    return name;
  const std::string_view stem = name.substr(0, mark);
  if (name[mark] == '.') return stem;
  const bool is_local = name.starts_with("_ZZ") || name.starts_with("_ZGVZ");
  // The ending may also be part of its name, as in "slot_1".
  return is_local && name[mark] == '_' && !elf::demangle(name).ends_with(name.substr(mark)) ? stem
                                                                                            : name;
}

std::optional<std::string> without_int_arguments(std::string_view name) {
  std::string rest;
  for (size_t at = name.find("Li"); at != std::string_view::npos; at = name.find("Li", at + 1)) {
    const size_t end = name.find_first_not_of("0123456789", at + 2);
    if (end == at + 2 || end == std::string_view::npos || name[end] != 'E') continue;
    rest += name.substr(0, at + 2);
    name.remove_prefix(end);
    at = 0;
  }
  if (rest.empty()) return std::nullopt;
  return rest + std::string(name);
}

Relocation::Relocation(const Program& original, const Program& patched)
    : original_(original), patched_(patched) {
  patched_symbols_.reserve(patched.file().symbols().size());
  for (const elf::Symbol& symbol : patched.file().symbols())
    patched_symbols_.emplace(stem_of(symbol), &symbol);
  original_symbols_.reserve(original.file().symbols().size());
  for (const elf::Symbol& symbol : original.file().symbols())
    original_symbols_.emplace(stem_of(symbol), &symbol);
  pair_rescoped_globals();
  pair_renumbered_instances();
}

// A macro may give a template __LINE__ for its argument, which any patch above it changes. If each
// build has one instance of it, and they are of one size, they are the same. A class whose argument
// changes may have changed with it, so its vtable is left out.
void Relocation::pair_renumbered_instances() {
  std::unordered_map<std::string, std::array<std::vector<const elf::Symbol*>, 2>> instances;
  for (const size_t side : {0, 1}) {
    for (const elf::Symbol& symbol : (side == 0 ? original_ : patched_).file().symbols()) {
      if (const auto name = without_int_arguments(symbol.name); name && !is_vtable(symbol))
        instances[*name][side].push_back(&symbol);
    }
  }
  for (const auto& [name, both] : instances) {
    if (both[0].size() != 1 || both[1].size() != 1 || both[0][0]->size != both[1][0]->size)
      continue;
    // A function's number may be part of what it does.
    if (both[0][0]->kind == elf::Symbol::Kind::kObject) rescoped_[both[0][0]] = both[1][0];
  }
}

// A global keeps its plain name when it is made static, moves to another namespace, or its function
// gets other parameters. If one such name has gone and one has come, they are the same global.
void Relocation::pair_rescoped_globals() {
  std::map<std::string, std::array<std::vector<const elf::Symbol*>, 2>> gone_and_new;
  const auto name_of = [](const elf::Symbol& global) {
    return (is_guard(global) ? "guard of " : "") + plain_name_of(global);
  };
  for (const elf::Symbol& global : original_.globals()) {
    if (!patched_symbols_.contains(stem_of(global)))
      gone_and_new[name_of(global)][0].push_back(&global);
  }
  for (const elf::Symbol& global : patched_.globals()) {
    if (!original_symbols_.contains(stem_of(global)))
      gone_and_new[name_of(global)][1].push_back(&global);
  }
  for (const auto& [name, globals] : gone_and_new) {
    if (globals[0].size() == 1 && globals[1].size() == 1) rescoped_[globals[0][0]] = globals[1][0];
  }
}

// Statics of one name, in one function or in files of one name, are told apart by their order.
const elf::Symbol* Relocation::counterpart(const elf::Symbol& original) const {
  const std::string_view stem = stem_of(original);
  const auto [first, last] = patched_symbols_.equal_range(stem);
  if (first == last) {
    const auto rescoped = rescoped_.find(&original);
    return rescoped != rescoped_.end() ? rescoped->second : nullptr;
  }
  if (std::next(first) == last && original_symbols_.count(stem) == 1)
    return first->second;  // Even if it has moved to another file.

  auto ours = duplicate_ids(original_symbols_, original);
  const auto theirs = duplicate_ids(patched_symbols_, original);
  // A grafted build has a replaced function twice, with one number: see elf::Entry.
  if (ours.size() > theirs.size() && original.kind == elf::Symbol::Kind::kFunction)
    ours.erase(std::ranges::unique(ours, {}, &elf::Symbol::number).begin(), ours.end());
  if (ours.size() == theirs.size())
    return theirs[std::ranges::find(ours, original.number, &elf::Symbol::number) - ours.begin()];
  if (original.address >= ingame::kGlobalsAddress) return nullptr;
  const auto same = std::ranges::find_if(theirs, [&](const elf::Symbol* patched) {
    return patched_.file().from(patched->address).substr(0, patched->size) ==
           original_.file().from(original.address).substr(0, original.size);
  });
  return same != theirs.end() ? *same : nullptr;
}

bool Relocation::has_namesakes(const elf::Symbol& original) const {
  return !duplicate_ids(patched_symbols_, original).empty();
}

bool Relocation::is_new(const elf::Symbol& patched) const {
  return !original_symbols_.contains(stem_of(patched)) &&
         std::ranges::none_of(rescoped_, [&](const auto& pair) { return pair.second == &patched; });
}

std::vector<const elf::Symbol*> Relocation::duplicate_ids(const ByStem& symbols,
                                                          const elf::Symbol& original) {
  std::vector<const elf::Symbol*> found;
  const auto [first, last] = symbols.equal_range(stem_of(original));
  for (auto entry = first; entry != last; ++entry) {
    if (entry->second->source == original.source) found.push_back(entry->second);
  }
  std::ranges::sort(found, {}, [](const elf::Symbol* symbol) {
    return std::tuple(symbol->name.size(), symbol->name, symbol->number);
  });
  return found;
}

std::optional<uint64_t> Relocation::translate(uint64_t address) {
  const std::vector<uint64_t>& found = candidates(address);
  return found.empty() ? std::nullopt : std::optional(found.front());
}

bool Relocation::are_alike(uint64_t original, uint64_t patched, const WorldView& patched_world) {
  if (!original_.holds(original)) return original == patched;
  if (differ_after_a_zero(original, patched)) return false;
  // Narrow texts of one letter may read as a wide one too. Only a pointer's type can clear those.
  if (!original_.literal_at(original).value_or("").empty() &&
      !patched_.file().from(patched).empty()) {
    const BytesView ours = rest_of_wide_literal(original_, original);
    const BytesView theirs = rest_of_wide_literal(patched_, patched);
    if (!patched_.file().from(patched).starts_with(ours) ||
        !original_.file().from(original).starts_with(theirs))
      return false;
  }
  // A new constant may lie where a table ends. Only a pointer's type can tell which it means.
  if (const elf::Symbol* const theirs = patched_.file().symbol_at(patched);
      theirs != nullptr && original_.file().symbol_at(original) == nullptr &&
      original_.literal_at(original).value_or("").empty() && is_new(*theirs))
    return false;
  if (std::ranges::count(candidates(original), patched) > 0) return true;
  const std::optional<std::string_view> literal = original_.literal_at(original);
  if (!literal) return original == patched && candidates(original).empty();
  try {
    return patched_world.bytes(patched, literal->size() + 1) == std::string(*literal) + '\0';
  } catch (const Error&) {
    return false;
  }
}

bool Relocation::differ_after_a_zero(uint64_t original, uint64_t patched) {
  const std::optional<std::string_view> text = original_.literal_at(original);
  if (!text || text != patched_.literal_at(patched)) return false;
  if (!literal_ends_) literal_ends_.emplace(original_, patched_);
  return !patched_.file().from(patched).starts_with(
             literal_ends_->first.with_inner_zero(original)) ||
         !original_.file().from(original).starts_with(
             literal_ends_->second.with_inner_zero(patched));
}

bool Relocation::is_one_letter_in_both(uint64_t original, uint64_t patched) const {
  const auto may_be_narrow = [](const Program& program, uint64_t address) {
    const std::optional<Program::WideText> text = program.wide_literal_around(address);
    return !text || text->width == sizeof(char16_t);
  };
  const std::optional<std::string_view> letter = original_.literal_at(original);
  return letter && letter->size() == 1 && letter == patched_.literal_at(patched) &&
         may_be_narrow(original_, original) && may_be_narrow(patched_, patched);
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
    return literal ? find_literal(original_, patched_.file(), address) : std::vector<uint64_t>();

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

}  // namespace tickrec::types
