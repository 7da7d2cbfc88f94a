#include "graft/layouts.hpp"

#include <set>

namespace tickrec::graft {
namespace {

using types::Catalogue;
using types::Field;
using types::Kind;
using types::Type;
using Difference = std::optional<std::string>;

Obstacle other_layout(std::string_view subject, std::string_view difference) {
  return {Reason::kLayout, std::string(subject),
          fmt::format("the patch changes {}: {}", subject, difference), kKeepDeclarations};
}

Difference between_enums(const Type& before, const Type& after) {
  const std::map numbers(after.enumerators.begin(), after.enumerators.end());
  for (const auto& [name, number] : before.enumerators) {
    if (const auto now = numbers.find(name); now != numbers.end() && now->second != number)
      return fmt::format("{} was {}, and is {}", name, number, now->second);
    const std::string* const heir =
        numbers.contains(name) ? nullptr : after.enumerator_name(number);
    if (heir != nullptr && before.enumerator_value(*heir) == nullptr)
      return fmt::format("{} takes the place of {}", *heir, name);
  }
  return std::nullopt;
}

Difference between_fields(const Type& before, const Type& after) {
  const auto is_alike = [](const Field& one, const Field& other) {
    return one.name == other.name && one.offset == other.offset;
  };
  const auto name_of = [](const Field& field) {
    return field.name.empty() ? "an unnamed member" : "the field " + field.name;
  };
  const auto [old, now] = std::ranges::mismatch(before.fields, after.fields, is_alike);
  if (now != after.fields.end() &&
      (old == before.fields.end() || before.field(now->name) == nullptr))
    return fmt::format("it adds {}", name_of(*now));
  if (old == before.fields.end()) return std::nullopt;
  return fmt::format("it {} {}", after.field(old->name) == nullptr ? "removes" : "moves",
                     name_of(*old));
}

// Each of the game's records is compared by itself, so a comparison stops where it meets another.
class Shapes {
 public:
  Shapes(const Catalogue& before, const Catalogue& after, bool may_change_arrays)
      : before_(before), after_(after), may_change_arrays_(may_change_arrays) {}

  Difference between(const Type& before, const Type& after) {
    Pairs seen;
    std::vector<std::tuple<const Type*, const Type*, std::string_view>> parts{
        {&before, &after, ""}};
    while (!parts.empty()) {
      const auto [old, now, field] = parts.back();
      parts.pop_back();
      if (old == nullptr || now == nullptr || old->kind >= Kind::kCode ||
          now->kind >= Kind::kCode || (!seen.empty() && is_compared_elsewhere(*old, *now)) ||
          same_.contains({old, now}) || !seen.emplace(old, now).second)
        continue;
      if (const Difference found = at_top(*old, *now))
        return field.empty() ? found : fmt::format("in {}, {}", field, *found);
      parts.emplace_back(old->element, now->element, field);
      for (size_t i = 0; i < old->fields.size(); ++i)
        parts.emplace_back(old->fields[i].type, now->fields[i].type,
                           field.empty() ? old->fields[i].name : field);
    }
    same_.merge(seen);
    return std::nullopt;
  }

  // For the type of a variable.
  Difference between_uses(const Type& before, const Type& after) {
    return is_compared_elsewhere(before, after) ? std::nullopt : between(before, after);
  }

 private:
  using Pairs = std::set<std::pair<const Type*, const Type*>>;

  static bool is_stored_alike(const Type& before, const Type& after) {
    return before.bit_count == after.bit_count && before.first_bit == after.first_bit &&
           before.flag_values == after.flag_values;
  }

  bool is_compared_elsewhere(const Type& before, const Type& after) const {
    return before.name == after.name && is_stored_alike(before, after) &&
           before_.records().count(before.name) == 1 && after_.records().count(after.name) == 1;
  }

  Difference at_top(const Type& before, const Type& after) const {
    if (before.kind == after.kind) {
      if (Difference found = between_fields(before, after)) return found;
      if (Difference found = between_enums(before, after)) return found;
    }
    if (before.kind != after.kind || before.size != after.size) {
      return describe(before) != describe(after)
                 ? fmt::format("it has {} for {}", describe(after), describe(before))
                 : fmt::format("it has {} bytes for {}", after.size, before.size);
    }
    if (!is_stored_alike(before, after) || before.alignment < after.alignment ||
        before.rare_number != after.rare_number ||
        before.character_bytes != after.character_bytes ||
        before.is_polymorphic != after.is_polymorphic ||
        before.keeps_hashes != after.keeps_hashes || before.place_in_node != after.place_in_node ||
        before.virtual_bases.size() != after.virtual_bases.size())
      return "it stores the value in another way";
    // Such as the unit of a duration.
    const auto numbers_in = [](std::string name) {
      name.erase(0, name.find("lambda") == name.npos ? name.find('<') : name.npos);
      std::erase_if(name, [](char c) { return c != ',' && (c < '0' || c > '9'); });
      return name;
    };
    const bool is_no_new_name =
        before.name != after.name &&
        (before_.records().contains(after.name) || after_.records().contains(before.name));
    if (is_no_new_name ||
        (before.kind == Kind::kStruct && numbers_in(before.name) != numbers_in(after.name)))
      return fmt::format("it has {} for {}", after.name, before.name);
    if (may_change_arrays_ && is_trivial(before) != is_trivial(after))
      return "only one build gives it a destructor, which changes how new[] lays it out";
    if (before.ordering != after.ordering || before.has_equal_keys != after.has_equal_keys)
      return "it orders the keys in another way";
    for (const Field& base : before.bases) {
      const auto is_namesake = [&](const Field& other) {
        return other.type->name == base.type->name;
      };
      const auto is_alike = [&](const Field& other) {
        return is_namesake(other) && other.offset == base.offset;
      };
      if (std::ranges::any_of(after.bases, is_namesake) &&
          std::ranges::none_of(after.bases, is_alike))
        return fmt::format("it moves the base {}", base.type->name);
    }
    return std::nullopt;
  }

  const Catalogue &before_, &after_;
  const bool may_change_arrays_;
  Pairs same_;
};

void check_records(const Catalogue& before, const Catalogue& after, Shapes& shapes,
                   Findings& findings) {
  std::map<std::string_view, std::string> changed;
  std::vector<const Type*> added;
  for (const auto& [name, type] : after.records()) {
    if (!before.records().contains(name)) added.push_back(type);
  }
  for (const auto& [name, type] : before.records()) {
    std::vector<const Type*> candidates;
    for (auto [next, end] = after.records().equal_range(name); next != end; ++next)
      candidates.push_back(next->second);
    // One that is gone may only be out of use. If a new one has its members, it is renamed.
    const auto shares_a_name = [&, old = type](const Type* other) {
      return !(old->fields.empty() && old->enumerators.empty()) &&
             std::ranges::all_of(
                 old->fields,
                 [&](const Field& field) { return other->field(field.name) != nullptr; }) &&
             std::ranges::all_of(old->enumerators, [&](const auto& one) {
               return other->enumerator_value(one.first) != nullptr;
             });
    };
    if (candidates.empty())
      std::ranges::copy_if(added, std::back_inserter(candidates), shares_a_name);
    Difference found;
    for (const Type* candidate : candidates) {
      found = shapes.between(*type, *candidate);
      if (!found) break;
    }
    if (found) changed.emplace(name, *found);
  }
  // Namesakes of one shape count as one, so the patch may have changed only some of them.
  for (const auto& [name, type] : after.records()) {
    Difference found;
    for (auto [next, end] = before.records().equal_range(name); next != end; ++next) {
      found = shapes.between(*next->second, *type);
      if (!found) break;
    }
    if (found) changed.emplace(name, *found);
  }
  // A template's instance is not worth naming beside its argument.
  for (const auto& [name, difference] : changed) {
    const std::string_view arguments = name.substr(std::min(name.find('<'), name.size()));
    if (std::ranges::none_of(changed, [&](const auto& other) {
          return arguments.find(other.first) != arguments.npos;
        }))
      findings.obstacles.push_back(other_layout(name, difference));
  }
}

// C uses these for constants too. Only a number that passes to another name shows that they stand
// for states.
void check_unnamed_enums(const Catalogue& before, const Catalogue& after, Findings& findings) {
  std::multimap<std::string_view, const Type*> by_enumerator;
  for (const Type* type : after.unnamed_enums()) {
    for (const auto& [name, number] : type->enumerators) by_enumerator.emplace(name, type);
  }
  for (const Type* type : before.unnamed_enums()) {
    for (const auto& [name, number] : type->enumerators) {
      const auto [first, end] = by_enumerator.equal_range(name);
      const auto passes_it_on = [&, &name = name, &number = number](const auto& entry) {
        const std::string* const heir = entry.second->enumerator_name(number);
        const int64_t* const heirs_own = heir != nullptr ? type->enumerator_value(*heir) : nullptr;
        return *entry.second->enumerator_value(name) != number && heir != nullptr &&
               (heirs_own == nullptr || *heirs_own != number);
      };
      if (first == end || !std::all_of(first, end, passes_it_on)) continue;
      findings.obstacles.push_back(
          other_layout(name, between_enums(*type, *first->second).value_or("")));
      break;
    }
  }
}

// A pointer to a virtual method is the number of its slot.
Difference between_vtables(const Placement& placement, const elf::Symbol& old,
                           const elf::Symbol& now) {
  const auto slots_of = [](const Build& build, const elf::Symbol& vtable) {
    std::map<std::string_view, std::set<size_t>> slots;
    for (size_t slot = 0;
         const uint64_t word : elf::table<uint64_t>(build.bytes(vtable.address, vtable.size))) {
      if (const elf::Symbol* method = build.file().symbol_at(word))
        slots[method->name].insert(slot);
      ++slot;
    }
    return slots;
  };
  const auto after = slots_of(placement.patch(), now);
  for (const auto& [method, slots] : slots_of(placement.recorded(), old)) {
    const auto found = after.find(method);
    if (found != after.end() && slots.size() == 1 && !found->second.contains(*slots.begin()))
      return fmt::format("it moves {}", elf::demangle(method));
  }
  return std::nullopt;
}

bool changes_a_use_of_array_new(const Placement& placement) {
  const Patch& patch = placement.patch();
  return std::ranges::any_of(patch.file().symbols(), [&](const elf::Symbol& symbol) {
    if (symbol.name.find("_Zna") == BytesView::npos &&
        symbol.name.find("_ZdaPv") == BytesView::npos)
      return false;
    const std::optional<PieceId> id = patch.piece_at(symbol.address);
    return id && std::ranges::any_of(patch.users_of(*id),
                                     [&](PieceId user) { return placement.is_changed(user); });
  });
}

void check_symbols(const Placement& placement, Shapes& shapes, Findings& findings) {
  const types::Program &recorded = placement.recorded().program(),
                       &patched = placement.patch().program();
  for (const elf::Symbol& old : recorded.file().symbols()) {
    const elf::Symbol* const now = placement.counterparts().of(old);
    if (now == nullptr || (old.kind != elf::Symbol::Kind::kFunction && old.size != now->size))
      continue;
    const auto *before = recorded.types().global(old), *after = patched.types().global(*now);
    const Type *held = recorded.types().callable_of(old),
               *holds = patched.types().callable_of(*now);
    Difference found = before != nullptr && after != nullptr
                           ? shapes.between_uses(*before->type, *after->type)
                       : held != nullptr && holds != nullptr ? shapes.between_uses(*held, *holds)
                       : types::is_vtable(old)               ? between_vtables(placement, old, *now)
                                                             : std::nullopt;
    if (!found && held != nullptr && holds != nullptr &&
        recorded.types().is_kept_in_function(*held) != patched.types().is_kept_in_function(*holds))
      found = "only one build keeps it on the heap";
    if (!found) continue;
    if (old.address >= ingame::kGlobalsAddress) {
      findings.obstacles.push_back(other_layout(recorded.path_of(old), *found));
    } else {
      findings.if_pointed_to.push_back(
          {old.address, held != nullptr ? 1 : old.size,
           other_layout(
               held != nullptr ? "what a stored lambda captures" : types::display_name(old),
               *found)});
    }
  }
}

// Whether it is a template's instance for a lambda of that function, and so may use its captures.
bool is_made_for_a_lambda_of(const elf::Symbol& symbol, std::string_view function) {
  function = function.substr(0, function.find('<'));
  if (!function.empty() && !function.starts_with("operator") &&
      symbol.name.find(fmt::format("{}{}", function.size(), function)) == BytesView::npos)
    return false;
  const std::string name = elf::demangle(symbol.name.substr(0, symbol.name.find('.')));
  int depth = 0;
  for (std::string_view rest = name; !rest.empty(); rest.remove_prefix(1)) {
    depth += rest[0] == '<' ? 1 : rest[0] == '>' ? -1 : 0;
    if (depth > 0 && (rest.starts_with("{lambda") || rest.starts_with("$_"))) return true;
  }
  return false;
}

// A game's own delegate keeps a lambda as bytes, beside a pointer to code that is made for it.
void check_closures(const Placement& placement, Shapes& shapes, Findings& findings) {
  const Catalogue& before = placement.recorded().program().types();
  const Catalogue& after = placement.patch().program().types();
  std::map<std::string_view, std::string> changed;
  for (const auto& [function, closure] : before.closures()) {
    Difference found;
    for (const auto& [its_function, other] : after.closures()) {
      // Either build may have lost the function's name.
      if (its_function != function && !its_function.empty() && !function.empty()) continue;
      found = shapes.between(*closure, *other);
      if (!found) break;
    }
    if (found && !closure->fields.empty()) changed.emplace(function, *found);
  }
  const auto keeps_its_captures = [&](const elf::Symbol& old) {
    const elf::Symbol* const now = placement.counterparts().of(old);
    const std::vector<const Type*> own = before.closures_of(old);
    return now != nullptr && !own.empty() &&
           std::ranges::equal(
               own, after.closures_of(*now),
               [&](const Type* one, const Type* other) { return !shapes.between(*one, *other); });
  };
  for (const auto& [function, difference] : changed) {
    for (const elf::Symbol& old : placement.recorded().file().symbols()) {
      if (old.kind == elf::Symbol::Kind::kFunction && before.callable_of(old) == nullptr &&
          is_made_for_a_lambda_of(old, function) && !keeps_its_captures(old))
        findings.if_pointed_to.push_back(
            {old.address, 1, other_layout("what a stored lambda captures", difference)});
    }
  }
}

}  // namespace

void check_layouts(const Placement& placement, Findings& findings) {
  const Catalogue& before = placement.recorded().program().types();
  const Catalogue& after = placement.patch().program().types();
  if (!before.has_debug_information() || !after.has_debug_information()) {
    findings.obstacles.push_back(
        {Reason::kBuild, "",
         fmt::format("the {} has no debug information, by which to compare their types",
                     after.has_debug_information() ? "recorded build" : "patch"),
         "Do not strip a game's library."});
    return;
  }
  Shapes shapes(before, after, changes_a_use_of_array_new(placement));
  check_records(before, after, shapes, findings);
  check_unnamed_enums(before, after, findings);
  check_symbols(placement, shapes, findings);
  check_closures(placement, shapes, findings);
  if (before.root() == nullptr || after.root() == nullptr) return;
  if (const Difference found = shapes.between_uses(*before.root(), *after.root()))
    findings.obstacles.push_back(other_layout("the world's root", *found));
}

}  // namespace tickrec::graft
