#include "state/compare/build_pair.hpp"

#include <algorithm>
#include <ranges>

#include "base/error.hpp"
#include "state/compare/code_comparer.hpp"
#include "state/compare/guessed_globals.hpp"
#include "state/compare/vtables.hpp"
#include "state/types/fingerprint.hpp"
#include "state/types/heap_blocks.hpp"
#include "state/types/number.hpp"
#include "state/types/typed_world.hpp"

namespace tickrec::types {
namespace {

bool have_same_types(const Program& one, const Program& other) {
  const auto is_same = [&](std::string_view name) {
    const elf::Section* ours = one.file().section(name);
    const elf::Section* theirs = other.file().section(name);
    return ours != nullptr && theirs != nullptr && ours->data == theirs->data;
  };
  return &one == &other ||
         std::ranges::all_of(std::array{".debug_info", ".debug_abbrev", ".debug_str"}, is_same);
}

Both<const Catalogue*> types_of(const Program& original, const Program& patched) {
  if (have_same_types(original, patched)) return {&original.types(), &original.types()};
  return {&original.types(), &patched.types()};
}

size_t likeness(const Type& one, const Type& other) {
  size_t common = one.size == other.size ? 1 : 0;
  for (const Field& field : one.fields) common += other.field(field.name) != nullptr ? 2 : 0;
  for (const auto& [name, value] : one.enumerators)
    common += other.enumerator_value(name) != nullptr ? 2 : 0;
  return common;
}

// Several source files may each have a type of one name.
const Type* closest(const Type& original, const Catalogue::TypesByName& types,
                    std::string_view name) {
  const Type* best = nullptr;
  for (auto [next, last] = types.equal_range(name); next != last; ++next) {
    if (best == nullptr || likeness(original, *next->second) > likeness(original, *best))
      best = next->second;
  }
  return best;
}

// Whether enumerators are added, removed or reordered so that another has a new number. If the list
// of names is the same, new values are the tuning of constants.
bool is_renumbered(const Type& original, const Type& patched) {
  const auto moves = [&](const auto& enumerator) {
    const int64_t* value = patched.enumerator_value(enumerator.first);
    return value != nullptr && *value != enumerator.second;
  };
  return std::ranges::any_of(original.enumerators, moves) &&
         !std::ranges::equal(std::views::keys(original.enumerators),
                             std::views::keys(patched.enumerators));
}

// Enums go by their enumerators, since they need have no name.
std::vector<Both<const Type*>> find_renumbered_enums(Both<const Catalogue*> types) {
  const auto enums = for_both([&](Side side) {
    std::vector<const Type*> all = types[side]->unnamed_enums();
    for (const auto& [name, type] : types[side]->records()) {
      if (type->kind == Kind::kEnum) all.push_back(type);
    }
    return all;
  });
  std::multimap<std::string_view, const Type*> by_enumerator;
  for (const Type* type : enums[kPatched]) {
    for (const auto& [name, value] : type->enumerators) by_enumerator.emplace(name, type);
  }
  const auto has_twin = [&](const Type& type) {
    if (type.enumerators.empty()) return true;
    const auto [first, last] = by_enumerator.equal_range(type.enumerators.front().first);
    return std::any_of(first, last, [&](const auto& other) {
      return other.second->enumerators == type.enumerators;
    });
  };
  std::vector<Both<const Type*>> found;
  for (const Type* original : enums[kOriginal]) {
    // Unnamed enums of different classes may share enumerators' names.
    if (original->name.empty() && has_twin(*original)) continue;
    const Type* patched = closest(*original, types[kPatched]->records(), original->name);
    if (patched == nullptr && !original->enumerators.empty()) {
      for (const auto* end : {&original->enumerators.front(), &original->enumerators.back()}) {
        for (auto [next, last] = by_enumerator.equal_range(end->first); next != last; ++next) {
          if (patched == nullptr ||
              likeness(*original, *next->second) > likeness(*original, *patched))
            patched = next->second;
        }
      }
    }
    if (patched != nullptr && is_renumbered(*original, *patched))
      found.push_back({original, patched});
  }
  return found;
}

// Each row's new index, known by its contents. Empty if none has moved: an edited row has not.
std::vector<std::optional<uint64_t>> find_moved_rows(Both<const Program*> programs,
                                                     Both<const elf::Symbol*> tables,
                                                     const Match& array) {
  const auto prints = for_both([&](Side side) {
    std::vector<uint64_t> rows;
    const WorldView constants(*programs[side], "");
    for (uint64_t at = 0; at < array.size(side); at += array.element->size(side))
      rows.push_back(fingerprint_of(constants, *array.element, side, tables[side]->address + at));
    return rows;
  });
  const auto stays = [&](uint64_t row) {
    return row < prints[kOriginal].size() && row < prints[kPatched].size() &&
           prints[kOriginal][row] == prints[kPatched][row];
  };
  std::map<uint64_t, uint64_t> arrivals;
  for (uint64_t row = 0; row < prints[kPatched].size(); ++row) {
    if (!stays(row)) arrivals.emplace(prints[kPatched][row], row);
  }
  std::vector<std::optional<uint64_t>> new_rows;
  bool any_moved = false;
  for (uint64_t row = 0; row < prints[kOriginal].size(); ++row) {
    const auto arrival = stays(row) ? arrivals.end() : arrivals.find(prints[kOriginal][row]);
    any_moved = any_moved || arrival != arrivals.end();
    new_rows.push_back(arrival != arrivals.end() ? arrival->second
                       : stays(row)              ? std::optional(row)
                                                 : std::nullopt);
  }
  return any_moved ? new_rows : std::vector<std::optional<uint64_t>>();
}

std::vector<Both<const Type*>> find_reshaped_structs(Both<const Catalogue*> types) {
  std::vector<Both<const Type*>> found;
  if (types[kOriginal] == types[kPatched]) return found;
  for (const auto& [name, original] : types[kOriginal]->records()) {
    if (original->kind != Kind::kStruct) continue;
    const Type* patched = closest(*original, types[kPatched]->records(), name);
    if (patched != nullptr && patched->kind == Kind::kStruct &&
        (original->size != patched->size || original->fields.size() != patched->fields.size()))
      found.push_back({original, patched});
  }
  return found;
}

// What the names of the functions that a coroutine is split into start with. Empty for any other.
std::string_view coroutine_of(const elf::Symbol& code) {
  if (code.kind != elf::Symbol::Kind::kFunction) return {};
  for (const std::string_view part : {".actor", ".resume", ".destroy", ".cleanup"}) {
    if (const size_t at = code.name.find(part); at != std::string_view::npos)
      return code.name.substr(0, at);
  }
  return {};
}

}  // namespace

BuildPair::BuildPair(const Program& original, const Program& patched)
    : programs_{&original, &patched},
      types_(types_of(original, patched)),
      relocation_(original, patched),
      lambdas_(*this),
      renumbered_enums_(find_renumbered_enums(types_)),
      matches_(renumbered_enums_, find_reshaped_structs(types_)) {
  match_records();
  match_closures();
  match_globals();
  for (const size_t index : find_guessed_globals(*this))
    globals_[index].is_renamed = globals_[index].is_namesake = true;
  find_folded_globals();
  match_renamed_global();
  find_renumbering();
  if (types_[kOriginal] != types_[kPatched])
    renumbered_names_ = find_renumbered_names(types(kOriginal), types(kPatched));
}

const Match& BuildPair::opaque(Both<uint64_t> sizes) {
  const auto type = [&](Side side) -> const Type& {
    return opaque_types_.try_emplace(sizes[side], Type{.size = sizes[side]}).first->second;
  };
  return match(type(kOriginal), type(kPatched));
}

const Type* BuildPair::counterpart(const Type& original) const {
  if (types_[kOriginal] == types_[kPatched]) return &original;
  return closest(original, types(kPatched).records(), original.name);
}

void BuildPair::match_records() {
  for (const auto& [name, original] : types(kOriginal).records()) {
    const Type* patched = counterpart(*original);
    if (patched != nullptr && !match(*original, *patched).same_bytes)
      changes_.push_back({&match(*original, *patched), name});
  }
  // Namesakes of one shape count as one, so the patch may have changed only some of them.
  for (const auto& [name, patched] : types(kPatched).records()) {
    const auto [first, last] = types(kOriginal).records().equal_range(name);
    if (types_[kOriginal] == types_[kPatched] ||
        std::any_of(first, last, [&, &patched = patched](const auto& one) {
          return counterpart(*one.second) == patched || match(*one.second, *patched).same_bytes;
        }))
      continue;
    const Type* original = closest(*patched, types(kOriginal).records(), name);
    if (original != nullptr) changes_.push_back({&match(*original, *patched), name});
  }
  const Both<const Type*> roots{types(kOriginal).root(), types(kPatched).root()};
  if (roots[kOriginal] == nullptr || roots[kPatched] == nullptr) return;
  const Match& root = match(*roots[kOriginal], *roots[kPatched]);
  if (!root.same_bytes && std::ranges::count(changes_, &root, &Change::match) == 0)
    changes_.push_back({&root, root.original().name});
}

// Lambdas have no names, so one counts as changed if none in its function captures just the same.
void BuildPair::match_closures() {
  if (types_[kOriginal] == types_[kPatched]) return;
  for (const auto& [function, original] : types(kOriginal).closures()) {
    const auto [first, last] = types(kPatched).closures().equal_range(function);
    const auto is_same = [&](const auto& other) {
      const Match& both = match(*original, *other.second);
      return both.same_bytes && std::ranges::none_of(both.members, &Match::Member::is_renamed);
    };
    if (first == last || original->fields.empty() || std::any_of(first, last, is_same)) continue;
    changes_.push_back(
        {&match(*original, *closest(*original, types(kPatched).closures(), function)), function,
         true});
  }
}

void BuildPair::match_globals() {
  std::set<const elf::Symbol*> paired;
  for (const elf::Symbol& original : program(kOriginal).file().symbols()) {
    const Catalogue::Global* declared = types(kOriginal).global(original);
    const bool is_in_world = original.address >= ingame::kGlobalsAddress;
    if (!is_in_world && declared == nullptr) continue;
    const elf::Symbol* patched = relocation_.counterpart(original);
    const Catalogue::Global* other =
        patched != nullptr ? types(kPatched).global(*patched) : nullptr;
    const bool is_typed = declared != nullptr && other != nullptr;
    if (!is_in_world) {
      if (is_typed) match_constant(original, *patched, match(*declared->type, *other->type));
      continue;
    }
    // gcc names C's statics "count.0" and "count.1", in the order of their functions.
    const bool is_another_functions =
        is_typed && original.name.find('.') != std::string_view::npos &&
        declared->function != other->function &&
        std::ranges::any_of(program(kPatched).globals(), [&](const elf::Symbol& global) {
          const Catalogue::Global* known = types(kPatched).global(global);
          return known != nullptr && known->function == declared->function;
        });
    if (patched == nullptr || patched->address < ingame::kGlobalsAddress || is_another_functions) {
      lone_globals_[kOriginal].push_back(&original);
      continue;
    }
    paired.insert(patched);
    const Match& both =
        is_typed ? match(*declared->type, *other->type) : opaque({original.size, patched->size});
    globals_.push_back({{&original, patched}, &both, is_typed && declared->is_const});
    if (!both.same_bytes) reshaped_[&original] = {patched, &both};
  }
  for (const elf::Symbol& global : program(kPatched).globals()) {
    if (!paired.contains(&global)) lone_globals_[kPatched].push_back(&global);
  }
}

void BuildPair::find_folded_globals() {
  for (const Side side : kSides) {
    for (const elf::Symbol* global : lone_globals_[side]) {
      const Catalogue::Global* const declared = types(side).global(*global);
      if (declared != nullptr && !declared->is_const && !is_librarys(*global) &&
          types(side == kOriginal ? kPatched : kOriginal).has_folded(*declared))
        folded_globals_[side].push_back(global);
    }
  }
}

bool has_first_value(const WorldView& world, const elf::Symbol& global) {
  if (!world.has(global.address, global.size)) return true;
  const BytesView now = world.bytes(global.address, global.size);
  const BytesView first = world.program().file().from(global.address).substr(0, global.size);
  return now.starts_with(first) && is_zeroes(now.substr(first.size()));
}

// If one variable has gone and one of its type has come, that may be its new name.
void BuildPair::match_renamed_global() {
  const auto variables = for_both([&](Side side) {
    std::vector<const elf::Symbol*> found = lone_globals_[side];
    std::erase_if(found, [&](const elf::Symbol* global) {
      const Catalogue::Global* declared = types(side).global(*global);
      return declared == nullptr || declared->is_const ||
             std::ranges::count(folded_globals_[side], global) > 0;
    });
    return found;
  });
  if (variables[kOriginal].size() != 1 || variables[kPatched].size() != 1) return;
  const auto symbols = for_both([&](Side side) { return variables[side].front(); });
  const Match& both = match(*types(kOriginal).global(*symbols[kOriginal])->type,
                            *types(kPatched).global(*symbols[kPatched])->type);
  if (!both.same_bytes) return;
  globals_.push_back({.symbols = symbols, .match = &both, .is_renamed = true});
  reshaped_[symbols[kOriginal]] = {symbols[kPatched], &both};
  for (const Side side : kSides) std::erase(lone_globals_[side], symbols[side]);
}

void BuildPair::match_constant(const elf::Symbol& original, const elf::Symbol& patched,
                               const Match& match) {
  const auto bytes = [&](Side side, const elf::Symbol& symbol) {
    return program(side).file().from(symbol.address).substr(0, symbol.size);
  };
  if (match.same_bytes && bytes(kOriginal, original) == bytes(kPatched, patched)) return;
  Reshaped reshaped{&patched, &match};
  // Among as many numbers as before, one that is now elsewhere was tuned, not moved.
  const bool may_move_rows = match.is_compatible && match.original().kind == Kind::kArray &&
                             !match.original().is_storage() &&
                             !(match.same_bytes && match.original().element->is_number());
  if (may_move_rows && bytes(kOriginal, original).size() == original.size &&
      bytes(kPatched, patched).size() == patched.size) {
    try {
      reshaped.new_rows = find_moved_rows(programs_, {&original, &patched}, match);
    } catch (const Error&) {
      reshaped.new_rows.resize(match.original().length());
    }
  }
  if (!reshaped.new_rows.empty() && !renumbering_)
    renumbering_ = "the patch moves rows of " + display_name(original);
  if (!match.same_bytes || !reshaped.new_rows.empty()) reshaped_[&original] = std::move(reshaped);
}

void BuildPair::find_renumbering() {
  // A last enumerator that alone moves, and an array's length with it, only counts the others.
  const auto only_counts_more = [&](const Both<const Type*>& enums) {
    const auto& [before, after] = enums;
    const auto& [last, count] = before->enumerators.back();
    const auto is_sized_by_it = [&](const Match& match) {
      return match.is_compatible && match.original().kind == Kind::kArray &&
             std::cmp_equal(match.original().length(), count) &&
             std::cmp_equal(match.patched().length(), after->enumerators.back().second);
    };
    return after->enumerators.back().first == last &&
           after->enumerators.size() > before->enumerators.size() &&
           std::equal(before->enumerators.begin(), before->enumerators.end() - 1,
                      after->enumerators.begin()) &&
           std::ranges::any_of(matches_.all(), is_sized_by_it);
  };
  std::erase_if(renumbered_enums_, only_counts_more);
  if (renumbered_enums_.empty()) return;
  const Type& first = *renumbered_enums_.front()[kOriginal];
  renumbering_ =
      "the patch renumbers " +
      (first.name.empty() ? "the enum of " + first.enumerators.front().first : first.name);
}

bool BuildPair::may_be_indexed_by_renumbered_enum(uint64_t length) const {
  return std::ranges::any_of(renumbered_enums_, [&](const Both<const Type*>& enums) {
    return may_index(*enums[kOriginal], length) || may_index(*enums[kPatched], length);
  });
}

const BuildPair::Change* BuildPair::change_behind(const elf::Symbol& code) {
  if (changes_.empty() || (code.kind != elf::Symbol::Kind::kFunction && !is_vtable(code)))
    return nullptr;
  const auto [known, is_new] = changes_behind_.try_emplace(&code);
  if (!is_new) return known->second;
  const std::string name = elf::demangle(code.name);
  const std::string_view arguments =
      std::string_view(name).substr(std::min(name.find('<'), name.size()));
  const bool has_lambda =
      name.find("{lambda") != std::string::npos || name.find("$_") != std::string::npos;
  const bool is_of_coroutine = !coroutine_of(code).empty();
  const auto change = std::ranges::find_if(changes_, [&](const Change& one) {
    return is_of_coroutine || ((!one.is_closure || has_lambda) && has_word(arguments, one.scope));
  });
  return known->second = change != changes_.end() ? &*change : nullptr;
}

bool BuildPair::changes_coroutine(const elf::Symbol& code) {
  const std::string_view coroutine = coroutine_of(code);
  if (coroutine.empty()) return false;
  const auto [known, is_new] = changed_coroutines_.try_emplace(coroutine);
  if (!is_new) return known->second;
  return known->second =
             std::ranges::any_of(program(kOriginal).file().symbols(), [&](const elf::Symbol& part) {
               return part.name.starts_with(coroutine) && coroutine_of(part) == coroutine &&
                      !is_body_unchanged(*this, part);
             });
}

bool BuildPair::changes_save() {
  const uint64_t save = program(kOriginal).definition().save;
  if (!changes_save_) {
    changes_save_ = save != 0 &&
                    program(kOriginal).file().bytes() != program(kPatched).file().bytes() &&
                    !is_function_unchanged(*this, save);
  }
  return *changes_save_;
}

bool BuildPair::may_be_taken_for(const Match& element, uint64_t block_bytes) const {
  const Type& type = element.original();
  if (type.kind != Kind::kStruct || type.fields.empty()) return false;
  // A header that ends in `items[1]`, and has the other items after it.
  if (!element.same_bytes && last_array_of_one(type) != nullptr) return true;
  // A larger struct that starts as this one does, such as one kind of entity.
  return std::ranges::any_of(changes_, [&](const Change& change) {
    const Type& other = change.match->original();
    return other.kind == Kind::kStruct && other.size > type.size && !other.fields.empty() &&
           Block{.size = block_bytes}.is_for(other.size) &&
           (other.fields.front().type == &type ||
            other.fields.front().type->size == type.fields.front().type->size);
  });
}

const BuildPair::VtablePointer& BuildPair::vtable_pointer(uint64_t address) {
  const auto [known, is_new] = vtable_pointers_.try_emplace(address);
  VtablePointer& pointer = known->second;
  if (is_new) pointer.vtable = vtable_entered_at(program(kOriginal), address);
  if (is_new && pointer.vtable != nullptr)
    pointer.patched = translate_vtable_pointer(*this, *pointer.vtable, address);
  return pointer;
}

std::optional<uint64_t> BuildPair::translate(uint64_t address, const Type* target) {
  if (const VtablePointer& pointer = vtable_pointer(address); pointer.vtable != nullptr)
    return pointer.patched;
  const elf::Symbol* symbol =
      reshaped_.empty() ? nullptr : program(kOriginal).file().symbol_at(address);
  const auto reshaped = reshaped_.find(symbol);
  if (reshaped == reshaped_.end()) return relocation_.translate(address);
  const auto& [patched, match, new_rows] = reshaped->second;
  uint64_t offset = address - symbol->address;
  uint64_t base = patched->address;
  const Match* part = match;
  if (!new_rows.empty()) {
    part = match->element;
    const std::optional<uint64_t> row = new_rows[offset / part->size(kOriginal)];
    if (!row) return std::nullopt;
    base += *row * part->size(kPatched);
    offset %= part->size(kOriginal);
  }
  const bool means_a_row = target == nullptr && part->original().kind == Kind::kArray;
  if (target == nullptr && offset == 0) return base;
  const std::optional<Match::Place> place =
      part->place_of(offset, means_a_row ? part->original().element : target);
  return place ? std::optional(base + place->patched_offset) : std::nullopt;
}

bool BuildPair::may_differ_after_zero(Both<uint64_t> pointers) {
  if (has_same_addresses_ || program(kOriginal).literal_at(pointers[kOriginal]) !=
                                 program(kPatched).literal_at(pointers[kPatched]))
    return false;
  const auto is_lacking_in = [&](Side side, Side other) {
    return !program(other)
                .file()
                .from(pointers[other])
                .starts_with(literal_tails_[side].with_tail(pointers[side]));
  };
  return is_lacking_in(kOriginal, kPatched) || is_lacking_in(kPatched, kOriginal);
}

bool BuildPair::are_alike(uint64_t original, uint64_t patched, const WorldView& patched_world,
                          const Type* target) {
  if (has_same_addresses_ || !program(kOriginal).holds(original)) return original == patched;
  // In memory of no known type another base's pointer may have its place. The class is the state.
  if (const VtablePointer& pointer = vtable_pointer(original); pointer.vtable != nullptr) {
    if (pointer.patched == patched) return true;
    if (const elf::Symbol* counterpart = relocation_.counterpart(*pointer.vtable))
      return counterpart == vtable_entered_at(program(kPatched), patched);
  }
  if (!reshaped_.empty() && reshaped_.contains(program(kOriginal).file().symbol_at(original)))
    return translate(original, target) == patched;
  return relocation_.are_alike(original, patched, patched_world) &&
         (original != patched || !is_replaced(original, patched_world));
}

// A function or a constant that only gets another name keeps its address and its contents.
bool BuildPair::is_replaced(uint64_t address, const WorldView& patched_world) {
  const auto [known, is_new] = replaced_.try_emplace(address, false);
  bool& answer = known->second;
  const bool is_global = address >= ingame::kGlobalsAddress;
  if (!is_new || (address >= ingame::kRuntimeAddress && !is_global) ||
      relocation_.translate(address))
    return answer;
  const auto symbols = for_both([&](Side side) { return program(side).file().symbol_at(address); });
  const elf::Symbol* ours = symbols[kOriginal];
  const bool is_code = ours != nullptr && ours->kind == elf::Symbol::Kind::kFunction;
  if (ours == nullptr || relocation_.counterpart(*ours) != nullptr ||
      (is_code && address != ours->address))
    return false;
  // One that the original has too is no new name for it.
  if (is_global)
    return answer = symbols[kPatched] != nullptr && !relocation_.has_namesakes(*ours) &&
                    !relocation_.is_new(*symbols[kPatched]);
  if (symbols[kPatched] == nullptr || ours->source == elf::kGatesSymbol) return answer = true;
  const auto bytes = for_both([&](Side side) {
    return program(side).file().from(symbols[side]->address).substr(0, symbols[side]->size);
  });
  if (bytes[kOriginal] != bytes[kPatched])
    return answer = !is_code || !have_same_body(*this, *ours, *symbols[kPatched]);
  for (size_t at = 0; !is_code && at + sizeof address <= bytes[kOriginal].size();
       at += sizeof address) {
    const auto word = ByteReader(bytes[kOriginal].substr(at)).fixed<uint64_t>();
    const elf::Symbol* target = program(kOriginal).file().symbol_at(word);
    // A class's type_info has its name.
    if (target != nullptr && target->name.starts_with("_ZT")) continue;
    if (!are_alike(word, word, patched_world)) return answer = true;
  }
  return false;
}

}  // namespace tickrec::types
