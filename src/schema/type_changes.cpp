#include "schema/type_changes.hpp"

#include <algorithm>
#include <ranges>

#include "base/error.hpp"
#include "base/text.hpp"
#include "schema/number.hpp"
#include "schema/type_names.hpp"

namespace tickrec::schema {
namespace {

using Layout = DebugTypes::Layout;
using Member = DebugTypes::Member;

// Whether the schema turns one number of an enum into the other.
bool converts(const Match& match, uint64_t from, uint64_t to) {
  const auto bytes = [](const uint64_t& number, const Type* type) {
    return BytesView(reinterpret_cast<const char*>(&number), type->size);
  };
  return match.original->kind == TICKREC_TYPE_ENUM && match.patched->kind == TICKREC_TYPE_ENUM &&
         convert_number(*match.original, bytes(from, match.original), *match.patched) ==
             bytes(to, match.patched);
}

// The first enumerator whose number would mean another. `match` is the enum's description, if any.
// Appending to an enum is harmless, even though a last enumerator such as kCount then moves.
const Member* first_renumbered(const Layout& original, const Layout& patched, const Match* match) {
  for (const Member& enumerator : original.members) {
    const auto found = std::ranges::find(patched.members, enumerator.name, &Member::name);
    if (found == patched.members.end() || found->offset == enumerator.offset) continue;
    if (&enumerator == &original.members.back() && names_a_count(enumerator.name)) continue;
    if (match == nullptr || !converts(*match, enumerator.offset, found->offset)) return &enumerator;
  }
  return nullptr;
}

bool still_fits(const Layout& original, const Layout& patched) {
  if (!original.is_enum) return original == patched;
  return original.size == patched.size && first_renumbered(original, patched, nullptr) == nullptr;
}

// The new numbers of a described enum, by the old.
std::map<int64_t, int64_t> new_numbers(const Match& match) {
  std::map<int64_t, int64_t> numbers;
  if (match.same_bytes) return numbers;
  for (const auto& [from, name] : match.original->enumerators) {
    for (const auto& [to, other] : match.patched->enumerators) {
      if (other == name && !names_a_count(name)) numbers[from] = to;
    }
  }
  return numbers;
}

bool is_renumbered(const Match& match) {
  return std::ranges::any_of(new_numbers(match),
                             [](const auto& change) { return change.first != change.second; });
}

// Whether keys of this type have other hashes, or another order, once they are converted.
bool upsets_keys(const Match& key, tickrec_type_kind table) {
  for (const Match::Member& member : key.members) {
    if (upsets_keys(*member.match, table)) return true;
  }
  if (table == TICKREC_TYPE_HASH_TABLE) return is_renumbered(key);
  const std::map<int64_t, int64_t> numbers = new_numbers(key);
  return !std::ranges::is_sorted(std::views::values(numbers));
}

bool is_table(const Type& type) {
  return type.kind == TICKREC_TYPE_TREE || type.kind == TICKREC_TYPE_HASH_TABLE;
}

bool is_pair(const Type& type) { return type.kind == TICKREC_TYPE_STRUCT && type.name.empty(); }

// Whether a field's type could change in a way that the schema does not show, as with a variant's
// alternatives or a map's comparator. A described struct's fields answer for themselves.
bool hides_changes(const Match& match) {
  const Type& type = *match.original;
  if (type.kind == TICKREC_TYPE_OPAQUE) return true;
  if (type.kind == TICKREC_TYPE_ENUM)
    return type.enumerators.empty() && match.patched->kind == TICKREC_TYPE_ENUM;
  if (is_pair(type)) {
    return std::ranges::any_of(
        match.members, [](const Match::Member& member) { return hides_changes(*member.match); });
  }
  if (match.element == nullptr || type.kind == TICKREC_TYPE_POINTER) return false;
  return (is_table(type) && match.element->same_bytes) || hides_changes(*match.element);
}

void check_field_types(const Match& match, const Layout& original, const Layout& patched) {
  for (const Match::Member& field : match.members) {
    const auto before = std::ranges::find(original.members, field.original->name, &Member::name);
    const auto after = std::ranges::find(patched.members, field.original->name, &Member::name);
    if (before == original.members.end() || after == patched.members.end()) continue;
    if (before->type == after->type || !hides_changes(*field.match)) continue;
    refuse_hand_over(fmt::format("{}::{} changed its type in a way that the schema does not show",
                                 match.original->name, before->name));
  }
}

bool moves_first_field(const Match& match, std::span<const TypeChanges::UndescribedMember> others) {
  const auto is_field = [](const Match::Member& member) {
    return member.original->offset == 0 && member.patched->offset != 0;
  };
  const auto is_other = [](const TypeChanges::UndescribedMember& member) {
    return member.original_offset == 0 && member.patched_offset != 0;
  };
  return std::ranges::any_of(match.members, is_field) || std::ranges::any_of(others, is_other);
}

bool may_describe(const Type& type, const std::string& name, const Layout& layout) {
  return !type.name.empty() && type.size == layout.size &&
         short_name(type.name) == short_name(name);
}

std::string first_change(const Layout& original, const Layout& patched) {
  for (const Member& member : patched.members) {
    if (std::ranges::find(original.members, member.name, &Member::name) == original.members.end()) {
      return fmt::format("'{}' is new", member.name);
    }
  }
  const auto [differing, _] = std::ranges::mismatch(original.members, patched.members);
  if (differing != original.members.end())
    return fmt::format("'{}' moved, changed or is gone", differing->name);
  return fmt::format("from {} bytes to {}", original.size, patched.size);
}

// The bytes from a member's start to the next one's.
uint64_t room_of(const Layout& layout, const Member& member) {
  uint64_t end = layout.size;
  for (const Member& other : layout.members) {
    if (other.offset > member.offset) end = std::min(end, other.offset);
  }
  return end - std::min(end, member.offset);
}

Layout undescribed_part(const Layout& layout, const Type& type) {
  Layout part;
  for (const Member& member : layout.members) {
    if (type.field(member.name) == nullptr) part.members.push_back({member.name, member.type});
  }
  return part;
}

}  // namespace

void refuse_hand_over(const std::string& reason) { fail(Cause::kRefused, "{}", printable(reason)); }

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
  if (is_table(original)) {
    const Match& element = *match.element;
    const bool is_map = is_pair(*element.original) && !element.members.empty();
    if (upsets_keys(is_map ? *element.members.front().match : element, original.kind))
      refuse_hand_over(fmt::format("the patch renumbers an enum in the keys of {}", match.path));
  }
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
  if (match == nullptr) {
    // An engine's own classes change with the described state that they hold, saved or not.
    if (owns_its_memory_ && any_) {
      notes_.push_back(fmt::format(
          "saved state, although {} changed. If save writes one, it is out of date", name));
      return;
    }
    refuse_hand_over(fmt::format("{} changed ({}), and the schema does not describe it", name,
                                 first_change(original, *patched.begin())));
  }
  if (original.is_enum) return check_enum(name, original, patched);
  const auto sized = std::ranges::find(patched, match->patched->size, &Layout::size);
  const Layout& other = sized != patched.end() ? *sized : *patched.begin();
  check_field_types(*match, original, other);
  pair_undescribed_members(*match, original, other);
}

// A description may leave enumerators out, or be that of another class's enum of the same name.
void TypeChanges::check_enum(const std::string& name, const Layout& original,
                             const std::set<Layout>& patched) const {
  const Member* left_out = nullptr;
  for (const Match& match : pairing_.matches()) {
    if (!may_describe(*match.original, name, original)) continue;
    for (const Layout& other : patched) {
      left_out = first_renumbered(original, other, &match);
      if (left_out == nullptr) return;
    }
  }
  refuse_hand_over(fmt::format("{}::{} has another number, and the schema does not describe it",
                               name, left_out->name));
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

}  // namespace tickrec::schema
