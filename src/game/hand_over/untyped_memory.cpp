#include "game/hand_over/untyped_memory.hpp"

#include <algorithm>

#include "game/hand_over/refusal.hpp"
#include "game/types/lua_state.hpp"
#include "game/types/reachability.hpp"

namespace tickrec::types {
namespace {

using Change = BuildPair::Change;

std::string name_of(const Change& change) {
  return change.is_closure ? "what a lambda of " + change.scope + " captures" : change.scope;
}

// The types that globals, the root and containers declare that they hold. A pointer is no holder,
// since its target may be anywhere, but one to const is taken to lead to a constant table.
std::set<const Type*> held_types(const Census& census) {
  std::set<const Match*> seen;
  std::vector<const Match*> pending;
  const auto add = [&](const Match* match) {
    if (match != nullptr && seen.insert(match).second) pending.push_back(match);
  };
  for (const Region& region : census.regions()) add(region.match);
  std::set<const Type*> held;
  while (!pending.empty()) {
    const Match& match = *pending.back();
    pending.pop_back();
    held.insert(&match.original());
    for (const Field& base : match.original().bases) held.insert(base.type);
    if (match.original().kind != Kind::kPointer || match.original().points_to_const)
      add(match.element);
    for (const Match::Member& member : match.members) add(member.match);
  }
  return held;
}

bool is_text(BytesView bytes) {
  return std::ranges::all_of(bytes, [](char c) { return c >= ' ' || c == '\n' || c == '\0'; }) &&
         bytes.find_first_not_of('\0', bytes.find('\0')) == BytesView::npos;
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

  bool passed_over_bytes() const { return passed_over_bytes_; }

  void check() {
    for (const Region& region : census_.regions()) {
      const bool is_string =
          region.holder != nullptr && region.holder->original().element != nullptr &&
          region.holder->original().element->is_character &&
          original_.text_at(region.address).value_or("").size() + Block::kMostSpareBytes >=
              region.count;
      const auto place = [&] { return census_.path_to(region, region.address); };
      if (region.match != nullptr) {
        if (region.match->original().is_byte())
          check(homeless_, region.address, region.count, place);
      } else if (!is_string && (!region.is_in_lua || lua::is_userdata(original_, region.address))) {
        const Type* declared =
            region.holder != nullptr ? region.holder->original().element : nullptr;
        const bool is_of_bytes = declared != nullptr && declared->is_byte();
        passed_over_bytes_ = passed_over_bytes_ || (is_of_bytes && !structs_.empty());
        check(is_of_bytes ? homeless_ : structs_, region.address, region.count, place);
      }
    }
    for (const Census::Leaf& leaf : census_.storage()) {
      const Type& type = leaf.match->original();
      if (type.kind != Kind::kUnion &&
          (type.kind != Kind::kText || !is_text(original_.bytes(leaf.address, type.size))))
        check(homeless_, leaf.address, leaf.match->size(kOriginal),
              [&] { return census_.path_to(*leaf.region, leaf.address); });
    }
    check_unreached_blocks();
    for (const Census::Leaf& slot : census_.strays()) {
      refuse_hand_over(fmt::format("the patch changes {}, and its pool has another class at {}",
                                   slot.match->original().name,
                                   census_.path_to(*slot.region, slot.address, &Census::kVoid)));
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
  // An offset or a scrambled pointer may lead to one.
  void check_unreached_blocks() {
    if (structs_.empty()) return;
    Reachability reachability(original_, [this](uint64_t address, uint64_t size) {
      return census_.has_any_of(address, size);
    });
    reachability.note_everything([this](uint64_t page) {
      const Region* region = census_.leaf_at(page).region;
      return region != nullptr && (region->match == nullptr || region->match->is_plain);
    });
    for (const Block& block : original_.blocks().all()) {
      if (!reachability.is_reached(block))
        check(structs_, block.payload, block.size, [&] { return describe_unreached(block); });
    }
  }

  void check(const std::vector<const Change*>& changes, uint64_t address, uint64_t size,
             const std::function<std::string()>& place) {
    for (const Change* change : changes) {
      if (change->match->size(kOriginal) > size) continue;
      if (change->match->original().is_polymorphic && !has_vtable_pointer(address, size)) continue;
      if (is_zeroes(original_.bytes(address, size))) return;
      refuse_hand_over(
          fmt::format("the patch changes {}, and {} has no known type and may hold one",
                      name_of(*change), place()));
    }
  }

  bool has_vtable_pointer(uint64_t address, uint64_t size) const {
    bool found = false;
    for_each_word(original_, address, size, [&](uint64_t /*at*/, uint64_t word) {
      const elf::Symbol* symbol = original_.program().holds(word)
                                      ? original_.program().file().symbol_at(word - 1)
                                      : nullptr;
      found = found || (symbol != nullptr && is_vtable(*symbol));
    });
    return found;
  }

  TypedWorld& original_;
  const Census& census_;
  bool passed_over_bytes_ = false;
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

bool check_untyped_memory(const BuildPair& builds, TypedWorld& original, const Census& census) {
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
  if (builds.changes().empty()) return false;
  Checker checker(builds, original, census);
  checker.check();
  return checker.passed_over_bytes();
}

}  // namespace tickrec::types
