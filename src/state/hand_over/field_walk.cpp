#include "state/hand_over/field_walk.hpp"

#include <unordered_map>

#include "base/error.hpp"
#include "state/hand_over/first_values.hpp"
#include "state/hand_over/survey.hpp"
#include "state/types/elements.hpp"

namespace tickrec::types {
namespace {

class Walker {
 public:
  // `later` is the side of the matches that has the patch's names.
  Walker(TypedWorld& world, Side later, const FieldWalk::Visitor& visitor)
      : world_(world), later_(later), visitor_(visitor) {}

  void visit_region(const Region& region, const std::string& global) {
    const auto holder = holders_.find(region.holder_address);
    const std::string& key = holder != holders_.end() ? part_key(*holder->second, nullptr)
                                                      : *names_.insert(global).first;
    visit_each({key, *region.match, region.address, region.count});
    if (region.count > 1)
      visitor_.list({key, *region.match, region.address, region.count, &region});
  }

 private:
  const std::string& part_key(const std::string& whole, const Field* field,
                              const Type* holder = nullptr) {
    std::string& key = keys_[field != nullptr ? static_cast<const void*>(field) : &whole];
    if (key.empty()) key = field != nullptr ? key_of_field(*holder, *field) : whole + "[]";
    return key;
  }

  void visit_each(const FieldValues& values) {
    const Type& type = values.match.original();
    if (!values.match.is_compatible || type.kind != values.match.patched().kind) return;
    if (type.is_number()) return visitor_.numbers(values);
    for (uint64_t i = 0; i < values.count; ++i)
      visit(values.key, values.match, values.address + i * values.stride());
  }

  void visit(const std::string& key, const Match& match, uint64_t address) {
    const Type& type = match.original();
    if (type.kind == Kind::kStruct) {
      for (const Match::Member& member : match.members) {
        visit_each({part_key(key, member.fields[later_], match.types[later_]), *member.match,
                    address + member.fields[kOriginal]->offset, 1});
      }
    } else if (type.kind == Kind::kArray && match.element != nullptr && !type.is_pool) {
      const FieldValues elements{part_key(key, nullptr), *match.element, address, type.length()};
      visit_each(elements);
      if (type.length() == match.patched().length()) visitor_.list(elements);
    } else if (type.kind == Kind::kOptional && match.element != nullptr) {
      visit_each({key, *match.element, address, elements_of(world_, type, address).count});
    } else if (type.kind == Kind::kVariant) {
      const Field* const held = alternative_of(world_, type, address);
      for (const Match::Member& member : match.members) {
        if (member.fields[kOriginal] == held)
          visit_each({part_key(key, member.fields[later_], match.types[later_]), *member.match,
                      address + held->offset, 1});
      }
    } else if (type.kind == Kind::kBits) {
      const Elements bits = elements_of(world_, type, address);
      if (bits.count > 0) visitor_.numbers({key, word_, bits.first, 1});
    } else if (type.is_pointer() || type.is_container()) {
      holders_[address] = &key;
      if (type.kind == Kind::kDeque) visit_deque(key, match, address);
    }
  }

  // Its elements are regions of their own. They are a list too, if they are numbers in one block.
  void visit_deque(const std::string& key, const Match& match, uint64_t address) {
    if (match.element == nullptr || !match.element->same_bytes ||
        !match.element->original().is_number())
      return;
    const Elements all = elements_of(world_, match.original(), address);
    const uint64_t stride = match.element->size(kOriginal);
    if (all.count > 1 && all.count <= deque_block_length(stride) &&
        all.address(all.count - 1) == all.address(0) + (all.count - 1) * stride)
      visitor_.list({part_key(key, nullptr), *match.element, all.address(0), all.count});
  }

  TypedWorld& world_;
  const Side later_;
  const FieldWalk::Visitor& visitor_;
  // The first word of a vector<bool>.
  const Type word_type_{.kind = Kind::kUint, .size = 8};
  const Match word_{.types = {&word_type_, &word_type_}};
  std::set<std::string> names_;
  std::unordered_map<const void*, std::string> keys_;
  std::unordered_map<uint64_t, const std::string*> holders_;
};

}  // namespace

void FieldWalk::walk(Side side, BytesView bytes, const Visitor& visitor) {
  BuildPair& builds = side == kOriginal ? builds_ : reversed_;
  const Side later = side == kOriginal ? kPatched : kOriginal;
  TypedWorld world(WorldView(builds.program(kOriginal), bytes));
  const Census census = survey(builds, world, {});
  std::map<const elf::Symbol*, const elf::Symbol*> globals;
  for (const BuildPair::Global& global : builds.globals()) {
    if (!is_tools_own(*global.symbols[kOriginal]))
      globals[global.symbols[kOriginal]] = global.symbols[later];
  }
  Walker walker(world, later, visitor);
  for (const Region& region : census.regions()) {
    if (region.match == nullptr || !world.has(region.address) || region.is_in_lua ||
        (region.global != nullptr && !globals.contains(region.global)))
      continue;
    try {
      walker.visit_region(region,
                          region.global != nullptr ? path_name(*globals.at(region.global)) : "");
    } catch (const Error& error) {
      if (error.cause() != Cause::kDamaged) throw;  // It was never constructed.
    }
  }
}

}  // namespace tickrec::types
