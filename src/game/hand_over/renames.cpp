#include "game/hand_over/renames.hpp"

#include "game/hand_over/first_values.hpp"
#include "game/hand_over/refusal.hpp"

namespace tickrec::types {
namespace {

bool have_same_code(const BuildPair& builds) {
  const auto code =
      for_both([&](Side side) { return builds.program(side).file().section(".text"); });
  return code[kOriginal] != nullptr && code[kPatched] != nullptr &&
         code[kOriginal]->data == code[kPatched]->data;
}

[[noreturn]] void refuse(std::string_view gone, std::string_view added) {
  refuse_hand_over(fmt::format(
      "the patch has no {}, and nothing says whether its {} takes that one's place", gone, added));
}

void check_enumerators(const Type& original, const Type& patched) {
  for (const auto& [name, value] : original.enumerators) {
    const auto keeps_a_name = [&](const auto& other) {
      return other.second == value && patched.enumerator_value(other.first) != nullptr;
    };
    const std::string* successor = patched.enumerator_name(value);
    if (successor != nullptr && original.enumerator_value(*successor) == nullptr &&
        std::ranges::none_of(original.enumerators, keeps_a_name))
      refuse("enumerator " + name, *successor);
  }
}

// Within a value's own bytes.
void check_parts(const Match& match, std::set<const Match*>& seen) {
  if (!match.is_compatible || !seen.insert(&match).second) return;
  const Type& type = match.original();
  if (type.kind == Kind::kEnum) return check_enumerators(type, match.patched());
  if (type.kind == Kind::kArray || type.kind == Kind::kOptional) check_parts(*match.element, seen);
  for (const auto& [fields, member, is_renamed] : match.members) {
    // Not a vtable's pointer, which is named after its class.
    if (is_renamed && !fields[kOriginal]->name.starts_with("_vptr"))
      refuse(key_of_field(type, *fields[kOriginal]), fields[kPatched]->name);
    check_parts(*member, seen);
  }
}

}  // namespace

void check_renames(const BuildPair& builds, const Census& census) {
  if (have_same_code(builds)) return;
  for (const BuildPair::Global& global : builds.globals()) {
    if (global.is_renamed)
      refuse("global " + display_name(*global.symbols[kOriginal]),
             display_name(*global.symbols[kPatched]));
  }
  std::set<const Match*> seen;
  for (const Region& region : census.regions()) {
    if (region.match != nullptr && region.count > 0) check_parts(*region.match, seen);
  }
}

}  // namespace tickrec::types
