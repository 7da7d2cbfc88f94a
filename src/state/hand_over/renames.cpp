#include "state/hand_over/renames.hpp"

#include "state/hand_over/first_values.hpp"
#include "state/hand_over/refusal.hpp"
#include "state/types/number.hpp"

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

class Checker {
 public:
  explicit Checker(const WorldView& world) : world_(world) {}

  // Within the values' own bytes. A union's members all count, and so do a variant's.
  void check(const Match& match, uint64_t first, uint64_t count) {
    if (!has_renamed_enumerators(match)) return;
    for (uint64_t i = 0; i < count; ++i) {
      const uint64_t address = first + i * match.size(kOriginal);
      if (match.original().kind == Kind::kEnum) check_value(match, address);
      if (embeds_elements(match)) check(*match.element, address, match.original().length());
      for (const Match::Member& member : match.members)
        check(*member.match, address + member.fields[kOriginal]->offset, 1);
    }
  }

 private:
  static bool embeds_elements(const Match& match) {
    return match.original().kind == Kind::kArray || match.original().kind == Kind::kOptional;
  }

  // Null unless all the names of that number are gone, and it has a new one.
  static const std::string* successor_of(const Match& match, int64_t value) {
    const auto keeps_a_name = [&](const auto& old) {
      return old.second == value && match.patched().enumerator_value(old.first) != nullptr;
    };
    const std::string* successor = match.patched().enumerator_name(value);
    return successor != nullptr && match.original().enumerator_value(*successor) == nullptr &&
                   std::ranges::none_of(match.original().enumerators, keeps_a_name)
               ? successor
               : nullptr;
  }

  // Refuses a renamed field at once, since every value has it.
  bool has_renamed_enumerators(const Match& match) {
    if (!match.is_compatible) return false;
    if (const auto known = known_.find(&match); known != known_.end()) return known->second;
    bool found = embeds_elements(match) && has_renamed_enumerators(*match.element);
    for (const auto& [name, value] : match.original().enumerators)
      found = found || successor_of(match, value) != nullptr;
    for (const auto& [fields, member, is_renamed] : match.members) {
      // Not a vtable's pointer, which is named after its class.
      if (is_renamed && !fields[kOriginal]->name.starts_with("_vptr"))
        refuse(key_of_field(match.original(), *fields[kOriginal]), fields[kPatched]->name);
      found = has_renamed_enumerators(*member) || found;
    }
    return known_[&match] = found;
  }

  // A value that has no name may be a set of flags.
  void check_value(const Match& match, uint64_t address) const {
    const Type& type = match.original();
    const int64_t held = integer_of(type, world_.bytes(address, type.size));
    const bool is_named = type.enumerator_name(held) != nullptr;
    for (const auto& [name, value] : type.enumerators) {
      if (is_named ? held != value : (held & value) == 0) continue;
      if (const std::string* successor = successor_of(match, value))
        refuse("enumerator " + name, *successor);
    }
  }

  const WorldView& world_;
  std::map<const Match*, bool> known_;
};

}  // namespace

void check_renames(const BuildPair& builds, const WorldView& original, const Census& census) {
  if (have_same_code(builds)) return;
  for (const BuildPair::Global& global : builds.globals()) {
    if (global.is_renamed && !global.is_namesake)
      refuse("global " + display_name(*global.symbols[kOriginal]),
             display_name(*global.symbols[kPatched]));
  }
  Checker checker(original);
  for (const Region& region : census.regions()) {
    if (region.match != nullptr && region.count > 0)
      checker.check(*region.match, region.address, region.count);
  }
}

}  // namespace tickrec::types
