#include "game/types/hidden_uses.hpp"

#include <algorithm>
#include <functional>

#include "base/error.hpp"
#include "game/types/type_names.hpp"

namespace tickrec::types {
namespace {

struct Holder {
  std::string name;
  std::string type;
};

// The root, the globals and stored functions, and all that they hold by value or in containers. A
// constant table is not among them: it is the patch's own.
std::vector<Holder> holders_in_world(const Program& program, const DebugTypes& types) {
  std::vector<Holder> holders{{"the root", program.root().name}};
  for (const auto& [address, global] : types.globals) {
    const elf::Symbol* symbol = program.file().symbol_at(address);
    if (symbol != nullptr) holders.push_back({"the global " + display_name(*symbol), global.type});
  }
  std::set<std::string_view> seen;
  for (size_t i = 0; i < holders.size(); ++i) {
    for (const auto& [name, layouts] : types.layouts) {
      const bool is_function = name.starts_with("std::function");
      if (!is_function && !holds_by_value(holders[i].type, short_name(name))) continue;
      if (!seen.insert(name).second) continue;
      if (is_function) holders.push_back({"a std::function", name});
      for (const DebugTypes::Member& member : layouts.begin()->members)
        holders.push_back({name + "::" + member.name, member.type});
    }
  }
  return holders;
}

bool moves_a_field(const Match& match) {
  return match.members.size() < match.original->fields.size() ||
         std::ranges::any_of(
             match.members,
             [](const Match::Member& member) {
               return member.original->offset != member.patched->offset;
             });
}

std::optional<std::string> changed_struct_in(std::string_view symbol, const Pairing& pairing) {
  for (const std::string& name : pairing.changed_structs()) {
    if (mentions(symbol, short_name(name))) return name;
  }
  return std::nullopt;
}

// Renaming a capture is safe, but a lambda with [=] keeps them in the order of their first use.
bool captures_alike(const DebugTypes::Layout& original, const DebugTypes::Layout& patched) {
  const auto is_alike = [&](const DebugTypes::Member& ours, const DebugTypes::Member& theirs) {
    return ours.type == theirs.type && ours.offset == theirs.offset &&
           (ours.name == theirs.name ||
            std::ranges::count(patched.members, ours.name, &DebugTypes::Member::name) == 0);
  };
  return original.size == patched.size &&
         std::ranges::equal(original.members, patched.members, is_alike);
}

bool names_function(std::string_view symbol, std::string_view function) {
  return mentions(symbol, function, "(") || mentions(symbol, function, "<");
}

// Most lambdas that capture a reference are gone when their function returns. One is taken to be
// kept beside this symbol unless the symbol shows that it serves another.
bool may_be_behind(std::string_view symbol, const std::string& function,
                   const DebugTypes::Layout& lambda, const DebugTypes& types) {
  if (std::ranges::count(lambda.members, "&", &DebugTypes::Member::type) == 0) return true;
  // A lambda that is held as a plain function needs an untyped pointer to reach another's captures.
  if (!names_function(symbol.substr(std::min(symbol.find('<'), symbol.size())), function)) {
    const std::string_view parameters = symbol.substr(std::min(symbol.rfind("::"), symbol.size()));
    return mentions(parameters, "void");
  }
  const auto takers = types.lambda_arguments.find(function);
  if (takers == types.lambda_arguments.end()) return true;
  bool serves_another = false;
  for (const auto& [taker, lambdas] : takers->second) {
    if (!mentions(symbol, taker, "<")) continue;
    if (lambdas.contains(lambda)) return true;
    serves_another = true;
  }
  return !serves_another;
}

// Debug information does not tie a lambda to its symbols, so this goes by the function that has it.
bool has_changed_captures(std::string_view symbol, const TypeChanges& changes) {
  const auto& patched = changes.patched_types().captures;
  for (const auto& [function, lambdas] : changes.original_types().captures) {
    const auto theirs = patched.find(function);
    if (theirs == patched.end() || !names_function(symbol, function)) continue;
    for (const DebugTypes::Layout& lambda : lambdas) {
      if (std::ranges::none_of(theirs->second, std::bind_front(captures_alike, lambda)) &&
          may_be_behind(symbol, function, lambda, changes.original_types())) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

void check_pointers_to_members(const Program& original, const TypeChanges& changes) {
  std::optional<std::vector<Holder>> holders;
  const auto check = [&](std::string_view members, std::string_view type, const auto& points_into) {
    if (!holders) holders = holders_in_world(original, changes.original_types());
    for (const Holder& holder : *holders) {
      if (!points_into(holder.type, short_name(type))) continue;
      refuse_hand_over(fmt::format("{} of {} moved, and {} holds a pointer to a member of it",
                                   members, type, holder.name));
    }
  };
  for (const Match& match : changes.pairing().matches()) {
    if (moves_a_field(match)) check("fields", match.original->name, points_to_field_of);
  }
  const auto& patched = changes.patched_types().vtables;
  for (const auto& [name, slots] : changes.original_types().vtables) {
    const auto theirs = patched.find(name);
    if (theirs != patched.end() && !std::ranges::includes(theirs->second, slots))
      check("virtual functions", name, points_to_method_of);
  }
}

void check_saved_structs(const Program& original, uint64_t saved_bytes, const TypeChanges& changes,
                         std::vector<std::string>& notes) {
  const bool saves_more = saved_bytes > original.root().size;
  for (const auto& [name, reason] : changes.changed_engine_structs()) {
    const auto holds = [type = short_name(name)](const Holder& holder) {
      return holds_by_value(holder.type, type);
    };
    if (saves_more || original.root().kind != TICKREC_TYPE_STRUCT ||
        std::ranges::any_of(holders_in_world(original, changes.original_types()), holds)) {
      refuse_hand_over(reason);
    }
    notes.push_back(unless_saved(name));  // It may be copied into an array of bytes.
  }
  if (!saves_more) return;
  notes.emplace_back(
      "the saved bytes that the schema does not describe, as they were. If the patch changes "
      "what save writes there, its load misreads them");
}

std::optional<std::string> change_behind(const elf::Symbol& original, const elf::Symbol& patched,
                                         const TypeChanges& changes) {
  if (changes.is_control()) return std::nullopt;
  // Only gcc describes a coroutine's frame.
  if (original.name.ends_with(".resume") && original.size != patched.size)
    return "the patch changes that coroutine, which is suspended";
  const std::string name = elf::demangle(original.name);
  if (name.find("std::any::_Manager") != std::string::npos ||
      name.find("std::_Sp_counted") != std::string::npos) {
    if (const auto changed = changed_struct_in(name, changes.pairing()))
      return fmt::format("the {} that it looks after changed, out of the schema's sight", *changed);
  }
  const bool is_a_lambdas =
      name.find("{lambda") != std::string::npos || name.find("$_") != std::string::npos;
  // A std::function's has been checked already, and exactly.
  if (is_a_lambdas && name.find("std::_Function_") == std::string::npos &&
      has_changed_captures(name, changes)) {
    return "the patch changes what a lambda of that function captures";
  }
  return std::nullopt;
}

}  // namespace tickrec::types
