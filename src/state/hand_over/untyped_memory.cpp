#include "state/hand_over/untyped_memory.hpp"

#include <algorithm>

#include "state/compare/vtables.hpp"
#include "state/hand_over/refusal.hpp"
#include "state/types/address_search.hpp"
#include "state/types/lua_state.hpp"
#include "state/types/reachability.hpp"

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

bool is_only_text(BytesView bytes) {
  return std::ranges::all_of(bytes, [](char c) { return c >= ' ' || c == '\n' || c == '\0'; }) &&
         bytes.find_first_not_of('\0', bytes.find('\0')) == BytesView::npos;
}

// They end what an engine that owns its memory has saved.
uint64_t untyped_saved_bytes(const WorldView& world, const Census& census) {
  const ingame::WorldHeader header = world.header();
  const uint64_t typed =
      census.regions().empty() ? 0 : census.regions().front().end() - header.root;
  return header.saved_bytes - std::min(typed, header.saved_bytes);
}

// The runtime's own globals hold no type of the game's. Nor do the records in its lists of mapped
// pages, which are linked by their first words.
bool is_runtimes(const Region& region) {
  if (region.global != nullptr) return region.global->name.starts_with("tickrec_");
  const Region* head = &region;
  while (head->from != nullptr && head->match == nullptr &&
         head->holder_address == head->from->address)
    head = head->from;
  return head->global != nullptr && (head->global->name == "tickrec_file_pages" ||
                                     head->global->name == "tickrec_shared_pages");
}

class Checker {
 public:
  Checker(const BuildPair& builds, TypedWorld& original, const Census& census)
      : builds_(builds), original_(original), census_(census) {
    if (builds.changes().empty()) return;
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

  std::vector<std::string> check() {
    for (const Region& region : census_.regions()) {
      if (is_runtimes(region) || is_spare_room_of_root(region)) continue;
      const bool is_string =
          region.holder != nullptr && region.holder->original().element != nullptr &&
          region.holder->original().element->is_character &&
          original_.text_at(region.address).value_or("").size() + Block::kMostSpareBytes >=
              region.count;
      const auto place = [&] { return census_.path_to(region, region.address); };
      if (region.match != nullptr) {
        if (region.match->original().is_byte()) check_bytes(region.address, region.count, place);
      } else if (!is_string && (!region.is_in_lua || lua::is_userdata(original_, region.address))) {
        const Type* declared =
            region.holder != nullptr ? region.holder->original().element : nullptr;
        if (declared != nullptr && declared->is_byte()) {
          check_bytes(region.address, region.count, place);
        } else {
          check(structs_, region.address, region.count, place);
        }
      }
    }
    for (const Census::Leaf& leaf : census_.storage()) {
      if (is_runtimes(*leaf.region)) continue;
      const Type& type = leaf.match->original();
      if (type.kind != Kind::kUnion &&
          (type.kind != Kind::kText || !is_only_text(original_.bytes(leaf.address, type.size))))
        check_bytes(leaf.address, type.size,
                    [&] { return census_.path_to(*leaf.region, leaf.address); });
    }
    check_unreached_blocks();
    for (const Census::Leaf& slot : census_.strays()) {
      refuse_hand_over(fmt::format("the patch changes {}, and its pool has another class at {}",
                                   slot.match->original().name,
                                   census_.path_to(*slot.region, slot.address, &Census::kVoid)));
    }
    const ingame::WorldHeader header = original_.header();
    if (const uint64_t size = untyped_saved_bytes(original_, census_); size > 0)
      check_bytes(header.root + header.saved_bytes - size, size, [] { return "what save writes"; });
    return notes_;
  }

 private:
  using Place = std::function<std::string()>;

  // As an allocator leaves it. If those zeros are values after all, they are right in any order,
  // unless something points to one.
  bool is_spare_room_of_root(const Region& region) const {
    const Type* root = original_.root_type();
    if (region.match != nullptr || region.from != nullptr ||
        region.address != original_.header().root || root == nullptr || region.count < root->size)
      return false;
    const auto is_only_reordered = [](const Change* change) {
      const Match& match = *change->match;
      return match.size(kOriginal) == match.size(kPatched) &&
             match.members.size() == match.patched().fields.size();
    };
    const uint64_t rest = region.address + root->size, size = region.count - root->size;
    if (!std::ranges::all_of(structs_, is_only_reordered) ||
        !is_zeroes(original_.bytes(rest, size)))
      return false;
    const BytesView world = original_.world();
    bool is_pointed_to = false;
    for_each_possible_address(world, [&](size_t offset) {
      const uint64_t at = ingame::kWorldAddress + offset;
      is_pointed_to =
          is_pointed_to || (original_.has(at, sizeof at) && original_.read(at) - rest < size);
    });
    return !is_pointed_to;
  }

  // What is declared as bytes is taken to be no more, if the changed types have other homes.
  void check_bytes(uint64_t address, uint64_t size, const Place& place) {
    check(homeless_, address, size, place);
  }

  // An offset or a scrambled pointer may lead to one.
  void check_unreached_blocks() {
    if (structs_.empty()) return;
    Reachability reachability(
        original_,
        [this](uint64_t address, uint64_t size) { return census_.has_any_of(address, size); },
        [this](uint64_t address) -> std::optional<Run> {
          const Region* region = census_.leaf_at(address).region;
          if (region == nullptr || region->match == nullptr || region->is_inferred ||
              address - region->address >= region->count * region->stride())
            return std::nullopt;
          return Run{&region->match->original(),
                     address - (address - region->address) % region->stride()};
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

  const Change* find_fitting(const std::vector<const Change*>& changes, uint64_t address,
                             uint64_t size) const {
    for (const Change* change : changes) {
      if (change->match->size(kOriginal) > size) continue;
      if (change->match->original().is_polymorphic && !has_vtable_pointer(address, size)) continue;
      return is_zeroes(original_.bytes(address, size)) ? nullptr : change;
    }
    return nullptr;
  }

  void check(const std::vector<const Change*>& changes, uint64_t address, uint64_t size,
             const Place& place) {
    if (const Change* change = find_fitting(changes, address, size)) {
      notes_.push_back(fmt::format("{} has no known type, and is not converted if it holds {}",
                                   place(), name_of(*change)));
      std::erase(structs_, change);
      std::erase(homeless_, change);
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

  const BuildPair& builds_;
  TypedWorld& original_;
  const Census& census_;
  std::vector<std::string> notes_;
  std::vector<const Change*> structs_;
  std::vector<const Change*> homeless_;  // Of those, the ones that nothing is declared to hold.
};

}  // namespace

std::vector<std::string> check_untyped_memory(BuildPair& builds, TypedWorld& original,
                                              const Census& census) {
  // A pointer to a member is only an offset, into its class or its vtable.
  std::optional<bool> moves_methods;
  for (const Census::Leaf& leaf : census.member_pointers()) {
    const bool is_to_method = leaf.match->size(kOriginal) > sizeof(uint64_t);
    const bool is_to_virtual = is_to_method && original.read(leaf.address) % 2 == 1;
    if (is_to_virtual && !moves_methods) moves_methods = moves_virtual_functions(builds);
    if (is_to_virtual ? *moves_methods : !is_to_method && !builds.changes().empty()) {
      refuse_hand_over(fmt::format("{} is a pointer to a member, and the patch moves {}",
                                   census.path_to(*leaf.region, leaf.address),
                                   is_to_method ? "virtual functions" : "fields"));
    }
  }
  if (builds.changes().empty()) return {};
  return Checker(builds, original, census).check();
}

}  // namespace tickrec::types
