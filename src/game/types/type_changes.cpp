#include "game/types/type_changes.hpp"

#include <algorithm>
#include <span>

#include "base/error.hpp"
#include "game/types/enum_changes.hpp"
#include "game/types/field_types.hpp"
#include "game/types/layouts.hpp"
#include "game/types/type_names.hpp"

namespace tickrec::types {
namespace {

using Member = DebugTypes::Member;

bool moves_first_field(const Match& match, std::span<const TypeChanges::UndescribedMember> others) {
  const auto is_field = [](const Match::Member& member) {
    return member.original->offset == 0 && member.patched->offset != 0;
  };
  const auto is_other = [](const TypeChanges::UndescribedMember& member) {
    return member.original_offset == 0 && member.patched_offset != 0;
  };
  return std::ranges::any_of(match.members, is_field) || std::ranges::any_of(others, is_other);
}

}  // namespace

std::string unless_saved(const std::string& type) {
  return fmt::format("saved state, although {} changed. If save writes one, it is out of date",
                     type);
}

TypeChanges::TypeChanges(const Program& original, const Program& patched, const Pairing& pairing)
    : pairing_(pairing),
      original_(original.file()),
      patched_(patched.file()),
      owns_its_memory_(original.definition().owns_its_memory),
      is_control_(&original == &patched) {
  if (owns_its_memory_ != patched.definition().owns_its_memory) {
    refuse_hand_over("only one of the builds has save and load callbacks");
  }
  for (const Match& match : pairing.matches()) check_described(match);

  if (original_.layouts.empty() || patched_.layouts.empty()) {
    const std::string lack = fmt::format("the {} build has no debug information",
                                         original_.layouts.empty() ? "original" : "patched");
    if (any_) refuse_hand_over("a described type changed, and " + lack);
    notes_.push_back("types that the schema does not describe were not checked for changes: " +
                     lack);
    return;
  }
  for (const auto& [name, layouts] : original_.layouts) {
    const auto others = patched_.layouts.find(name);
    if (others == patched_.layouts.end()) continue;
    for (const Layout& layout : layouts) check_layout(name, layout, others->second);
  }
  TypeNames reshaped;
  for (const Match& match : pairing.matches()) {
    const bool is_exposed = !match.same_bytes && !match.original->name.empty() && !owns_its_memory_;
    if (!is_exposed) continue;
    check_undescribed_uses(original, match);
    if (match.original->kind == TICKREC_TYPE_STRUCT) reshaped.insert(match.original->name);
    if (!moves_first_field(match, undescribed_members(match))) continue;
    notes_.push_back(fmt::format(
        "undescribed pointers to the start of {} as pointers to the struct. One that meant its "
        "first field, as a std::list's own do, is out of date: add new fields last",
        match.original->name));
  }
  if (reshaped.empty()) return;
  notes_.push_back(
      fmt::format("numbers as they were. One that counts bytes within or between values of {}, as "
                  "from offsetof or sizeof, is out of date. So is any such value that only a "
                  "void*, or a pointer deep in undescribed memory, leads to, and a pointer just "
                  "past a member",
                  fmt::join(reshaped, " or ")));
}

void TypeChanges::check_described(const Match& match) {
  const Type& original = *match.original;
  const Type& patched = *match.patched;
  if (!match.is_compatible) {
    refuse_hand_over(fmt::format("{} changed from {} to {}",
                                 match.path.empty() ? "the root" : match.path, describe(original),
                                 describe(patched)));
  }
  if (original.kind == TICKREC_TYPE_DEQUE && !match.element->same_bytes) {
    refuse_hand_over(fmt::format("the elements of {} changed, and it is a deque", match.path));
  }
  if (has_upset_keys(match))
    refuse_hand_over(fmt::format("the patch renumbers an enum in the keys of {}", match.path));
  if (is_renumbered(match)) {
    notes_.push_back(fmt::format(
        "values of {} by name. The patch renumbers it, so an array that it indexes, and an integer "
        "or a mask that was made from it, are out of date",
        original.name));
  }
  if (original.kind == TICKREC_TYPE_UINT && patched.size > original.size) {
    notes_.push_back(fmt::format(
        "numbers that the patch widens, such as {}, by value. One that was -1 for \"none\" no "
        "longer is",
        match.path));
  }
  any_ = any_ || !match.same_bytes;
  for (const Field& field : patched.fields) {
    if (original.field(field.name) != nullptr) continue;
    notes_.push_back(fmt::format("{} is new, and starts {}", field_path(match.path, field.name),
                                 patched.construct != 0 ? "at its default" : "as zero or empty"));
  }
  for (const Field& field : original.fields) {
    if (patched.field(field.name) == nullptr)
      notes_.push_back(field_path(match.path, field.name) + " is gone");
  }
}

const Match* TypeChanges::described(const std::string& name, const Layout& layout) const {
  for (const Match& match : pairing_.matches()) {
    if (may_describe(*match.original, name, layout)) return &match;
  }
  return nullptr;
}

void TypeChanges::check_layout(const std::string& name, const Layout& original,
                               const std::set<Layout>& patched) {
  const auto fits = [&](const Layout& other) { return still_fits(original, other); };
  const bool is_unchanged = std::ranges::any_of(patched, fits);
  if (is_unchanged && !any_) return;
  const Match* match = described(name, original);
  if (is_unchanged && (match == nullptr || original.is_enum || match->same_bytes)) return;
  if (match == nullptr) return check_undescribed(name, original, *patched.begin());
  if (original.is_enum) return check_described_enum(pairing_, name, original, patched);
  const auto sized = std::ranges::find(patched, match->patched->size, &Layout::size);
  const Layout& other = sized != patched.end() ? *sized : *patched.begin();
  check_field_types(*match, original, other, *this);
  pair_undescribed_members(*match, original, other);
}

void TypeChanges::check_undescribed(const std::string& name, const Layout& original,
                                    const Layout& patched) {
  if (owns_its_memory_ && (name.starts_with("std::function") || has_container(original))) return;
  if (stays_in_its_function(original_, name)) {
    return notes_.push_back(fmt::format(
        "numbers as they were. The patch renumbers {}, so one that was cast from it is out of date",
        name));
  }
  // An engine's own classes change with the described state that they hold, saved or not.
  if (owns_its_memory_ && any_) return notes_.push_back(unless_saved(name));
  // A type's own description is in the schema only if a described field leads to it.
  const bool can_be_described =
      !name.starts_with("the enum of ") && !name.starts_with("std::function");
  const std::string reason = fmt::format(
      "{} changed ({}), and {}", name, first_change(original, patched),
      can_be_described && !is_in_described_field(name) ? "no described field leads to it"
                                                       : "the schema does not describe it");
  if (!owns_its_memory_ || original.is_enum) refuse_hand_over(reason);
  changed_engine_structs_.emplace(name, reason);
}

bool TypeChanges::is_in_described_field(const std::string& name) const {
  for (const auto& [holder, layouts] : original_.layouts) {
    const Match* owner = described(holder, *layouts.begin());
    if (owner == nullptr) continue;
    for (const Member& member : layouts.begin()->members) {
      if (owner->original->field(member.name) != nullptr &&
          (mentions(member.type, short_name(name)) ||
           short_name(member.pointee) == short_name(name))) {
        return true;
      }
    }
  }
  return false;
}

void TypeChanges::pair_undescribed_members(const Match& match, const Layout& original,
                                           const Layout& patched) {
  const Layout before = undescribed_part(original, *match.original);
  const Layout after = undescribed_part(patched, *match.patched);
  if (before != after) {
    refuse_hand_over(fmt::format("{} changed in a member that the schema does not describe: {}",
                                 match.original->name, first_change(before, after)));
  }
  auto other = patched.members.begin();
  for (const Member& member : original.members) {
    if (match.original->field(member.name) != nullptr) continue;
    while (match.patched->field(other->name) != nullptr) ++other;
    if (match.same_bytes && other->offset != member.offset) {
      refuse_hand_over(fmt::format("{}::{} moved, and the schema does not describe it",
                                   match.original->name, member.name));
    }
    if (other->offset >= match.patched->size) continue;
    undescribed_members_[&match].push_back(
        {member.offset, other->offset,
         std::min({room_of(original, member), room_of(patched, *other),
                   match.patched->size - other->offset})});
    ++other;
  }
}

// Only the values that the schema leads to are rebuilt, so there must be no others.
void TypeChanges::check_undescribed_uses(const Program& original, const Match& changed) {
  const std::string_view name = short_name(changed.original->name);
  const auto refuse = [&](const std::string& holder) {
    refuse_hand_over(fmt::format("{} changed, and {} holds some that the schema does not describe",
                                 name, holder));
  };
  const auto points = [&](const auto& declared) {
    return short_name(declared.pointee) == name || is_vector_of_pointers_to(declared.type, name);
  };
  for (const auto& [holder, layouts] : original_.layouts) {
    for (const Layout& layout : layouts) {
      for (const Member& member : layout.members) {
        if (!holds_by_value(member.type, name) && !points(member)) continue;
        const Match* owner = described(holder, layout);
        const Field* field = owner != nullptr ? owner->original->field(member.name) : nullptr;
        if (field != nullptr && field->type->kind != TICKREC_TYPE_OPAQUE) continue;
        if (holds_by_value(member.type, name)) refuse(holder + "::" + member.name);
        if (owner == nullptr) continue;
        undescribed_pointers_.push_back({holder + "::" + member.name, changed.original,
                                         owner->original, member.offset, room_of(layout, member),
                                         member.pointee.empty()});
      }
    }
  }
  for (const auto& [address, global] : original_.globals) {
    const elf::Symbol* symbol = original.file().symbol_at(address);
    if (symbol == nullptr || (!holds_by_value(global.type, name) && !points(global))) continue;
    const std::string holder = "the global " + elf::demangle(symbol->name);
    if (holds_by_value(global.type, name)) refuse(holder);
    undescribed_pointers_.push_back(
        {holder, changed.original, nullptr, address, symbol->size, global.pointee.empty()});
  }
}

const std::vector<TypeChanges::UndescribedMember>& TypeChanges::undescribed_members(
    const Match& match) const {
  static const std::vector<UndescribedMember> none;
  const auto found = undescribed_members_.find(&match);
  return found == undescribed_members_.end() ? none : found->second;
}

std::optional<std::string> TypeChanges::address_keyed_table() const {
  std::vector<std::string> tables;
  for (const auto& [holder, layouts] : original_.layouts) {
    for (const Member& member : layouts.begin()->members) {
      if (has_pointer_keys(member.type)) tables.push_back(holder + "::" + member.name);
    }
  }
  for (const auto& [address, global] : original_.globals) {
    if (has_pointer_keys(global.type)) tables.push_back("a global " + global.type);
  }
  if (tables.empty()) return std::nullopt;
  return fmt::to_string(fmt::join(tables, " or "));
}

DebugTypes::Global TypeChanges::global_at(uint64_t original_address) const {
  const auto global = original_.globals.find(original_address);
  return global != original_.globals.end() ? global->second : DebugTypes::Global();
}

bool TypeChanges::is_another_functions(const elf::Symbol& original,
                                       const elf::Symbol& patched) const {
  if (is_control_ || original.name.find('.') == std::string_view::npos) return false;
  const std::string ours = original_.variable_at(original.address).function;
  const std::string theirs = patched_.variable_at(patched.address).function;
  const auto is_in_ours = [&](const auto& entry) { return entry.second.function == ours; };
  // If no static is left in a function of that name, it was only renamed.
  return !ours.empty() && !theirs.empty() && ours != theirs &&
         std::ranges::any_of(patched_.variables, is_in_ours);
}

bool TypeChanges::is_retyped_global(uint64_t original_address, uint64_t patched_address) const {
  const auto original = original_.globals.find(original_address);
  const auto patched = patched_.globals.find(patched_address);
  return !is_control_ && original != original_.globals.end() && patched != patched_.globals.end() &&
         original->second.type != patched->second.type;
}

}  // namespace tickrec::types
