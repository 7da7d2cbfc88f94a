#include "state/hand_over/new_state.hpp"

#include <algorithm>

#include "state/hand_over/first_values.hpp"
#include "state/hand_over/settings.hpp"

namespace tickrec::types {
namespace {

// A longer text holds the same.
bool has_grown(const Match& match) {
  const Type& original = match.original();
  const Type& patched = match.patched();
  if (original.kind != patched.kind) return false;
  if (patched.kind == Kind::kArray) return patched.length() > original.length();
  if (patched.kind == Kind::kUnion) return patched.size > original.size;
  return patched.name.starts_with("bitset<") && patched.name != original.name;
}

class NewParts {
 public:
  explicit NewParts(std::set<std::string>& names) : names_(names) {}

  // Those within a value's own bytes. `name` is of the field or the global that has it.
  void add(const Match& match, const std::string& name) {
    if (!seen_.insert(&match).second) return;
    const Type& patched = match.patched();
    if (has_grown(match)) names_.insert("a part of " + name);
    if (match.element != nullptr &&
        (patched.kind == Kind::kArray || patched.kind == Kind::kOptional))
      return add(*match.element, name);
    for (const Field& field : patched.fields) {
      if (patched.kind == Kind::kStruct && match.has_new_fields && match.is_new(field, kPatched))
        names_.insert(key_of_field(patched, field));
    }
    for (const Match::Member& member : match.members)
      add(*member.match, key_of_field(patched, *member.fields[kPatched]));
  }

 private:
  std::set<std::string>& names_;
  std::set<const Match*> seen_;
};

// Debug information does not say whether a member is mutable. A std::function's captures may be.
bool may_have_mutable_member(const Type& type, int depth = 0) {
  constexpr int kDeepest = 16;  // A container may hold its own kind only by way of a struct.
  const auto may_have_one = [&](const Type* part) {
    return part != nullptr && (depth == kDeepest || may_have_mutable_member(*part, depth + 1));
  };
  return (type.kind == Kind::kStruct && !type.name.empty()) || type.kind == Kind::kFunction ||
         may_have_one(type.element) || std::ranges::any_of(type.fields, may_have_one, &Field::type);
}

// An older SDK left these outside the world, so a build has them only for being newer.
bool is_new_only_to_the_world(const elf::Symbol& global, const elf::File& original) {
  const auto is_of_rand = [](const elf::Import& import) {
    return import.name.find("rand") != std::string_view::npos;
  };
  return global.name == ingame::kThreadLocalsSymbol ||
         (global.name == "libc_rand" && std::ranges::any_of(original.imports(), is_of_rand));
}

}  // namespace

std::set<std::string> new_state_of(const BuildPair& builds, const Census& census) {
  std::set<std::string> names;
  NewParts parts(names);
  std::set<const Match*> held;
  for (const Region& region : census.regions()) {
    if (region.match == nullptr || region.count == 0 || !held.insert(region.match).second) continue;
    if (region.global != nullptr && is_tools_own(*region.global)) continue;
    parts.add(*region.match, census.path_to(region, region.address, &region.match->original()));
  }
  const elf::File& original = builds.program(kOriginal).file();
  for (const elf::Symbol* global : builds.lone_globals(kPatched)) {
    if (is_tools_own(*global) || is_new_only_to_the_world(*global, original)) continue;
    const Catalogue::Global* declared = builds.types(kPatched).global(*global);
    if (declared == nullptr || !is_setting(*global, *declared->type, declared->is_const) ||
        may_have_mutable_member(*declared->type))
      names.insert(path_name(*global));
  }
  for (const elf::Symbol& symbol : builds.program(kPatched).file().symbols()) {
    if (symbol.kind != elf::Symbol::Kind::kThreadLocal) break;
    if (!is_tools_own(symbol) && original.symbol_named(symbol.name) == nullptr)
      names.insert(path_name(symbol));
  }
  return names;
}

}  // namespace tickrec::types
