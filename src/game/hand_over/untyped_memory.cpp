#include "game/hand_over/untyped_memory.hpp"

#include <algorithm>

#include "game/hand_over/refusal.hpp"
#include "game/types/lua_state.hpp"

namespace tickrec::types {
namespace {

using Change = BuildPair::Change;

std::string name_of(const Change& change) {
  return change.is_closure ? "what a lambda of " + change.scope + " captures" : change.scope;
}

// The types that globals, the root and containers declare that they hold. A pointer is no holder,
// since its target may be anywhere.
std::set<const Type*> held_types(const Census& census) {
  std::set<const Type*> held;
  std::vector<const Type*> pending;
  for (const Region& region : census.regions()) {
    if (region.match != nullptr && held.insert(&region.match->original()).second)
      pending.push_back(&region.match->original());
  }
  while (!pending.empty()) {
    const Type& type = *pending.back();
    pending.pop_back();
    std::vector<const Type*> parts{type.kind != Kind::kPointer ? type.element : nullptr};
    for (const Field& field : type.fields) parts.push_back(field.type);
    for (const Field& base : type.bases) parts.push_back(base.type);
    for (const Type* part : parts) {
      if (part != nullptr && held.insert(part).second) pending.push_back(part);
    }
  }
  return held;
}

class Checker {
 public:
  Checker(const BuildPair& builds, TypedWorld& original, const Census& census)
      : original_(original), census_(census) {
    const std::set<const Type*> held = held_types(census);
    for (const Change& change : builds.changes()) {
      const Type& type = change.match->original();
      // An enum is as any integer, and a lambda shows by its code. An engine cannot save a
      // container.
      if (type.kind == Kind::kEnum || change.is_closure) continue;
      if (original.program().definition().owns_its_memory && !is_trivial(type)) continue;
      structs_.push_back(&change);
      if (!held.contains(&type)) homeless_.push_back(&change);
    }
  }

  void check() {
    for (const Region& region : census_.regions()) {
      const bool is_text =
          region.holder != nullptr && region.holder->original().element != nullptr &&
          region.holder->original().element->is_character &&
          original_.text_at(region.address).value_or("").size() + Block::kMostSpareBytes >=
              region.count;
      if (region.match == nullptr && !is_text &&
          (!region.is_in_lua || lua::is_userdata(original_, region.address)))
        check(structs_, region.address, region.count,
              [&] { return census_.path_to(region, region.address); });
      if (region.match != nullptr && region.match->original().is_byte())
        check(homeless_, region.address, region.count,
              [&] { return census_.path_to(region, region.address); });
    }
    for (const Census::Leaf& leaf : census_.storage()) {
      if (leaf.match->original().kind != Kind::kUnion)
        check(homeless_, leaf.address, leaf.match->size(kOriginal),
              [&] { return census_.path_to(*leaf.region, leaf.address); });
    }
    if (!original_.program().definition().owns_its_memory) return;
    const ingame::WorldHeader header = original_.header();
    const uint64_t typed =
        census_.regions().empty() ? 0 : census_.regions().front().end() - header.root;
    if (typed < header.saved_bytes)
      check(homeless_, header.root + typed, header.saved_bytes - typed,
            [] { return "what save writes"; });
  }

 private:
  void check(const std::vector<const Change*>& changes, uint64_t address, uint64_t size,
             const std::function<std::string()>& place) {
    for (const Change* change : changes) {
      if (change->match->size(kOriginal) > size) continue;
      if (original_.bytes(address, size).find_first_not_of('\0') == BytesView::npos) return;
      refuse_hand_over(
          fmt::format("the patch changes {}, and {} has no known type and may hold one",
                      name_of(*change), place()));
    }
  }

  TypedWorld& original_;
  const Census& census_;
  std::vector<const Change*> structs_;
  std::vector<const Change*> homeless_;  // Of those, the ones that nothing is declared to hold.
};

bool moves_virtual_functions(const BuildPair& builds) {
  return std::ranges::any_of(
      builds.program(kOriginal).file().symbols(), [&](const elf::Symbol& symbol) {
        const elf::Symbol* patched =
            is_vtable(symbol) ? builds.program(kPatched).file().symbol_named(symbol.name) : nullptr;
        return patched != nullptr && patched->size != symbol.size;
      });
}

}  // namespace

void check_untyped_memory(const BuildPair& builds, TypedWorld& original, Census& census) {
  if (!builds.changes().empty()) {
    census.follow_untyped();
    Checker(builds, original, census).check();
  }
  // A pointer to a member is only an offset, into its class or its vtable.
  for (const Census::Leaf& leaf : census.member_pointers()) {
    const bool is_to_method = leaf.match->size(kOriginal) > sizeof(uint64_t);
    const bool is_to_virtual = is_to_method && original.read(leaf.address) % 2 == 1;
    if (is_to_virtual ? moves_virtual_functions(builds)
                      : !is_to_method && !builds.changes().empty()) {
      refuse_hand_over(fmt::format("{} is a pointer to a member, and the patch moves {}",
                                   census.path_to(*leaf.region, leaf.address),
                                   is_to_method ? "virtual functions" : "fields"));
    }
  }
}

}  // namespace tickrec::types
