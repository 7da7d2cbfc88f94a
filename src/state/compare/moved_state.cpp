#include "state/compare/moved_state.hpp"

#include <algorithm>
#include <ranges>

#include "base/text.hpp"
#include "state/compare/walk.hpp"
#include "state/types/elements.hpp"

namespace tickrec::types {
namespace {

// Of pointers and containers within each other.
constexpr int kDeepestContents = 3;

bool points_to_struct(const Type& type) {
  return type.is_pointer() && type.kind != Kind::kWeak && type.element != nullptr &&
         type.element->kind == Kind::kStruct;
}

// Whether values of one could be kept in the other, or in what it holds.
bool may_hold_the_same(const Type& one, const Type& other) {
  const auto innermost = [](const Type* type) {
    while (type->element != nullptr && !type->is_string() && type->kind != Kind::kText &&
           type->kind != Kind::kVariant && !type->is_number())
      type = type->element;
    return type;
  };
  const Type *ours = innermost(&one), *theirs = innermost(&other);
  const auto cannot_be_in = [](const Type* number, const Type* string) {
    if (!number->is_number() || !string->is_string() || number->is_byte()) return false;
    return string->character_bytes == 1 || string->character_bytes != number->size;
  };
  return !cannot_be_in(ours, theirs) && !cannot_be_in(theirs, ours);
}

// Itself, or the first elements of an array of numbers. Bytes are text or a buffer.
void add_numbers(const Variable& one, std::vector<Variable>& numbers) {
  constexpr uint64_t kMostElements = 64;
  const Type* const element = one.type->kind == Kind::kArray ? one.type->element : nullptr;
  if (one.type->is_number()) numbers.push_back(one);
  if (element == nullptr || !element->is_number() || element->is_byte() || element->size == 0)
    return;
  for (uint64_t index = 0; index < std::min(one.type->size / element->size, kMostElements); ++index)
    numbers.push_back(
        {{fmt::format("{}[{}]", one.name, index), one.offset + index * element->size, element}});
}

void add_behind(const Field& pointer, std::vector<Variable> targets, std::vector<Variable>& all) {
  for (Variable& one : targets) {
    one.name = pointer.name + "." + one.name;
    one.pointer = pointer;
    all.push_back(std::move(one));
  }
}

}  // namespace

bool MovedState::is_only_in(Side side, const Type& type) const {
  return type.name.empty() || !walk_.builds.types(side == kOriginal ? kPatched : kOriginal)
                                   .records()
                                   .contains(type.name);
}

// A plain pointer to a struct that both builds have is a link to what is compared for itself.
const std::vector<Both<Variable>>& MovedState::pairs_behind_pointers(const Match& holder) {
  const auto [known, is_new] = behind_pointers_.try_emplace(&holder);
  if (!is_new) return known->second;
  const auto lone = for_both([&](Side side) {
    const std::vector<Variable> own = lone_variables(holder, side);
    std::vector<Variable> all = own;
    for (const Variable& pointer : own) {
      if (!points_to_struct(*pointer.type) ||
          (!pointer.type->is_smart_pointer() && !is_only_in(side, *pointer.type->element)))
        continue;
      std::vector<Variable> targets;
      for (const Field& field : pointer.type->element->fields)
        add_with_parts({field, true}, targets);
      add_behind(pointer, std::move(targets), all);
    }
    for (const Match::Member& member : holder.members) {
      const Match* const target = member.match->element;
      if (points_to_struct(member.match->original()) && points_to_struct(member.match->patched()) &&
          target != nullptr && target != &holder && target->is_compatible)
        add_behind(*member.fields[side], lone_variables(*target, side), all);
    }
    return all;
  });
  for (const auto& [ours, theirs] : pair_by_name(lone)) {
    if ((ours->pointer.type != nullptr || theirs->pointer.type != nullptr) &&
        outermost_name(*ours) != outermost_name(*theirs) &&
        walk_.builds.match(*ours->type, *theirs->type).is_compatible)
      known->second.push_back({*ours, *theirs});
  }
  return known->second;
}

void MovedState::compare_fields(const Match& holder, Both<uint64_t> at) {
  for (const Field& field : holder.original().fields) {
    if (holder.is_new(field, kOriginal)) note_gone(field, holder.original().name);
  }
  for (const Match::Member& member : holder.moved_members)
    note_compared(*member.fields[kOriginal], &member);
  for (const Both<Variable>& pair : pairs_behind_pointers(holder)) {
    const auto places = for_both([&](Side side) -> uint64_t {
      const Field& pointer = pair[side].pointer;
      if (pointer.type != nullptr) walk_.graph.reads(at[side] + pointer.offset, sizeof(uint64_t));
      const uint64_t start =
          pointer.type != nullptr ? walk_.worlds[side].read(at[side] + pointer.offset) : at[side];
      const uint64_t place = start + pair[side].offset, size = pair[side].type->size;
      const WorldView& world = walk_.worlds[side];
      return world.has(place, size) || world.has_on_stack(place, size) ? place : 0;
    });
    note_compared(pair[kOriginal], &pair);
    if (places[kOriginal] != 0 && places[kPatched] != 0) {
      compare_pair({&pair[kOriginal], &pair[kPatched]}, places);
      continue;
    }
    // An unused slot has neither a target nor a value.
    const Side side = places[kOriginal] != 0 ? kOriginal : kPatched;
    if (places[side] == 0) continue;
    walk_.graph.reads(places[side], pair[side].type->size);
    if (is_zeroes(walk_.worlds[side].bytes(places[side], pair[side].type->size))) continue;
    const Walk::Within within(walk_, PathPart{pair[kOriginal].name});
    walk_.is_unsettled(
        "the patch seems to move it to or from behind a pointer, which leads nowhere",
        [] { return Both<std::string>(); });
  }
}

void MovedState::compare_pair(const Both<const Variable*>& pair, Both<uint64_t> at) {
  const Match& match = walk_.builds.match(*pair[kOriginal]->type, *pair[kPatched]->type);
  if (!match.is_compatible) return;
  if (std::ranges::all_of(pair, [](const Variable* one) { return one->pointer.type == nullptr; }))
    note_compared(*pair[kOriginal], nullptr);
  const Walk::Within guessed(walk_, kMayHaveMoved);
  const Walk::Within within(walk_, PathPart{pair[kOriginal]->name});
  // Only globals are claimed here. Whatever holds any other has claimed it, or is in one world.
  const bool is_part_of_another = std::ranges::any_of(kSides, [&](Side side) {
    return pair[side]->pointer.type != nullptr || ingame::is_on_thread_stack(at[side]);
  });
  walk_.leads_to({is_part_of_another ? Part::Form::kSlice : Part::Form::kValues,
                  Standing::kDoubtful, &match, at},
                 Walk::Stage::kOwned, true);
}

void MovedState::add_globals(Side side, std::vector<Variable>& all) const {
  for (const elf::Symbol* global : walk_.builds.lone_globals(side)) {
    const Catalogue::Global* const declared = walk_.builds.types(side).global(*global);
    if (declared == nullptr || declared->is_const || is_tools_own(*global)) continue;
    // Clang's symbol for a static of C has only its function's name before the dot.
    std::string path = walk_.builds.program(side).path_of(*global);
    if (global->name.ends_with("." + declared->name)) path += "::" + declared->name;
    add_with_parts({{path, global->address, declared->type}}, all);
  }
}

void MovedState::compare_globals(const Match* root, Both<uint64_t> roots) {
  if (std::ranges::all_of(kSides,
                          [&](Side side) { return walk_.builds.lone_globals(side).empty(); }))
    return;
  Both<std::vector<Variable>> lone;
  Both<size_t> in_root{};
  for (const Side side : kSides) {
    if (root != nullptr && root->is_compatible) lone[side] = lone_variables(*root, side);
    for (Field& field : lone[side]) field.offset += roots[side];
    in_root[side] = lone[side].size();
    add_globals(side, lone[side]);
  }
  for (const Variable& global : lone[kOriginal] | std::views::drop(in_root[kOriginal])) {
    if (!global.is_part) note_gone(global);
  }
  for (const Both<const Variable*>& pair : pair_by_name(lone)) {
    if (std::ranges::any_of(
            kSides, [&](Side side) { return pair[side] >= lone[side].data() + in_root[side]; }))
      compare_pair(pair, {pair[kOriginal]->offset, pair[kPatched]->offset});
  }
}

Both<std::vector<Variable>> MovedState::with_parts_and_globals(
    const Both<std::vector<Variable>>& locals) const {
  Both<std::vector<Variable>> lone;
  if (locals[kOriginal].empty() && locals[kPatched].empty()) return lone;
  for (const Side side : kSides) {
    for (const Variable& local : locals[side]) add_with_parts(local, lone[side]);
    add_globals(side, lone[side]);
  }
  return lone;
}

Both<std::vector<Variable>> MovedState::unpaired_numbers(
    const Both<std::vector<Variable>>& locals) const {
  const Both<std::vector<Variable>> lone = with_parts_and_globals(locals);
  const std::vector<Both<const Variable*>> pairs = pair_by_name(lone);
  return for_both([&](Side side) {
    std::vector<Variable> numbers;
    for (const Variable& one : lone[side]) {
      const auto holds_it = [&](const Both<const Variable*>& pair) {
        return pair[side] == &one || one.name.starts_with(pair[side]->name + ".");
      };
      const bool is_readable = walk_.worlds[side].has(one.offset, one.type->size) ||
                               walk_.worlds[side].has_on_stack(one.offset, one.type->size);
      if (is_readable && std::ranges::none_of(pairs, holds_it)) add_numbers(one, numbers);
    }
    return numbers;
  });
}

void MovedState::compare_locals(const Both<std::vector<Variable>>& locals) {
  new_locals_ = locals[kPatched];
  const Both<std::vector<Variable>> lone = with_parts_and_globals(locals);
  for (const Variable& local : locals[kOriginal]) note_gone(local);
  for (const Both<const Variable*>& pair : pair_by_name(lone)) {
    const Both<uint64_t> at{pair[kOriginal]->offset, pair[kPatched]->offset};
    if (std::ranges::any_of(at, ingame::is_on_thread_stack)) compare_pair(pair, at);
  }
}

void MovedState::note_compared(const Field& variable, const void* pairing) {
  compared_[std::string(last_name(variable.name))].emplace(variable.name, pairing);
}

void MovedState::note_gone(const Field& variable, const std::string& holder) {
  if (variable.name.empty() || variable.name.starts_with('_') || variable.name.starts_with('('))
    return;
  const Walk::Within within(walk_, PathPart{variable.name});
  if (!walk_.is_ignored()) gone_.try_emplace({variable.name, holder}, variable.type);
}

// Also the fields of those structs that it holds or points to, and that the other build lacks.
void MovedState::add_with_contents(Side side, const Variable& variable, std::vector<Variable>& all,
                                   int depth) const {
  const size_t first = all.size();
  add_with_parts(variable, all);
  for (size_t index = first, end = all.size(); index < end && depth < kDeepestContents; ++index) {
    const Type* held = all[index].type->element;
    while (held != nullptr && held->kind != Kind::kStruct && !held->is_pointer())
      held = held->element;
    if (held != nullptr && held->is_pointer()) held = held->element;
    if (held == nullptr || held->kind != Kind::kStruct || !is_only_in(side, *held)) continue;
    for (const Field& field : held->fields) {
      if (!field.name.starts_with('_'))
        add_with_contents(side, {{all[index].name + "." + field.name, 0, field.type}, true}, all,
                          depth + 1);
    }
  }
}

std::optional<std::string> MovedState::uncompared() const {
  if (gone_.empty()) return std::nullopt;
  std::vector<Variable> added = new_locals_;
  add_globals(kPatched, added);
  for (const BuildPair::Change& change : walk_.builds.changes()) {
    for (const Field& field : change.match->patched().fields) {
      if (!change.is_closure && !field.name.empty() && change.match->is_new(field, kPatched))
        added.push_back({{change.match->patched().name + "::" + field.name, 0, field.type}});
    }
  }
  std::multimap<std::string, Variable, std::less<>> by_name;
  for (const Variable& one : added) {
    std::vector<Variable> all;
    add_with_contents(kPatched, one, all);
    for (const Variable& part : all) by_name.emplace(last_name(part.name), part);
  }
  const auto was_compared = [&](const auto& word) {
    // One pair does not excuse another struct's field of that name.
    const std::string_view name = last_name(std::string_view(word.begin(), word.end()));
    const auto pairs = compared_.find(name);
    return pairs != compared_.end() &&
           std::ssize(pairs->second) >= std::ranges::count_if(gone_, [&](const auto& one) {
             return last_name(one.first.first) == name;
           });
  };
  for (const auto& [names, type] : gone_) {
    std::vector<Variable> all;
    add_with_contents(kOriginal, {{names.first, 0, type}}, all);
    for (const Variable& ours : all) {
      if (std::ranges::any_of(std::views::split(ours.name, '.'), was_compared)) continue;
      for (auto [next, last] = by_name.equal_range(last_name(ours.name)); next != last; ++next) {
        if ((!ours.is_part || !next->second.is_part) &&
            may_hold_the_same(*ours.type, *next->second.type))
          return printable(
              fmt::format("{} is only in the original, and may have become the patch's {}",
                          ours.name, next->second.name));
      }
    }
  }
  return std::nullopt;
}

}  // namespace tickrec::types
