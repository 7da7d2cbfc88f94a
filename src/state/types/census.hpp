#pragma once

#include <deque>
#include <functional>
#include <unordered_set>

#include "state/types/matches.hpp"
#include "state/types/range_index.hpp"
#include "state/types/typed_world.hpp"

namespace tickrec::types {

// Values that lie side by side, or bytes of no known type, and what leads to them.
struct Region {
  const Match* match = nullptr;  // Null for bytes.
  uint64_t address = 0;
  uint64_t count = 1;
  uint64_t capacity = 1;

  // The pointer or container that first led here, and the region that it is in. A global and the
  // root have none, and a word of no known type has no `holder`.
  const Region* from = nullptr;
  const Match* holder = nullptr;
  uint64_t holder_address = 0;
  uint64_t depth = 0;  // How many regions lie on the way to it.
  const elf::Symbol* global = nullptr;
  std::optional<uint64_t> first_index;  // If its values are elements.
  bool is_inferred = false;             // From its block's size.
  bool is_in_lua = false;               // Lua's own, or reached only by way of that.

  uint64_t stride() const { return match != nullptr ? match->size(kOriginal) : 1; }
  uint64_t end() const { return address + capacity * stride(); }
  // The links before a node's element.
  uint64_t header_bytes() const;
};

// The type of all the memory in one world that its globals and its root lead to. It is valid until
// the game next runs. What is damaged counts as empty.
class Census {
 public:
  // A value without parts, a container, or storage.
  struct Leaf {
    const Region* region = nullptr;
    const Match* match = nullptr;  // Null for padding, spare capacity, links and bytes.
    uint64_t address = 0;
  };
  // Gives a type that only the world's bytes have shown its Match, or null to leave it out. `code`
  // is the function that showed it, for a callable.
  using Matcher = std::function<const Match*(const Type& type, uint64_t code)>;
  struct Start {
    const Match* match;
    uint64_t address;
    const elf::Symbol* global;  // Null for the root, and for a thread's variable.
    bool is_local = false;
  };

  Census(TypedWorld& world, const std::vector<Start>& starts, Matcher matcher);
  // Goes on through memory of no known type, in which any word that looks like a pointer is one.
  void follow_untyped();

  const std::deque<Region>& regions() const { return regions_; }
  // Arrays of bytes, unions and the like, within typed values.
  const std::vector<Leaf>& storage() const { return storage_; }
  const std::vector<Leaf>& member_pointers() const { return member_pointers_; }
  // Pointers and spans that lead somewhere, and whose Match `has_retyped_element`.
  const std::vector<Leaf>& retyped_pointers() const { return retyped_pointers_; }
  // Deques and flat tables, whose elements share blocks in ways that depend on their size.
  const std::vector<Leaf>& packed_containers() const { return packed_containers_; }
  // Slots of pools that have an object of another class than the pool's.
  const std::vector<Leaf>& strays() const { return strays_; }

  // Whether a region has any of these bytes.
  bool has_any_of(uint64_t address, uint64_t size) const;
  // Of the regions that have this byte, the one that says most of it.
  Leaf leaf_at(uint64_t address) const;
  // The struct that starts there, if it is an element of a pool or of an inferred array.
  const Match* slot_at(uint64_t address) const;
  // Such as "enemies[412].health", "g_cache+8" or "lua -> ... -> (96 bytes)+40". It stops at the
  // value of type `target` that starts there, or at the largest if `target` is void.
  std::string path_to(const Region& region, uint64_t address, const Type* target = nullptr) const;
  static const Type kVoid;

 private:
  struct Pointer {
    const Region* region;
    const Match* match;  // Null for a word of no known type.
    uint64_t address;
  };

  void add(Region region);
  bool add_array_of(const Region& root, const Block& block);
  void drain();
  void visit_each(const Region& region, const Match& match, uint64_t first, uint64_t count);
  void visit(const Region& region, const Match& match, uint64_t address);
  void visit_container(const Region& region, const Match& match, uint64_t address);
  void visit_pool(const Region& region, const Match& match, uint64_t address);
  void add_shared_object(const Pointer& pointer);
  bool is_same_as_either(const Match& subclass, const Region& base);
  bool may_be_changed_subclass(const Region& value);
  void follow(const Pointer& pointer);
  void add_untyped_block(const Block& block, const Pointer& pointer);
  void scan(const Region& region, uint64_t address, uint64_t size);
  Leaf descend(const Region& region, uint64_t address, const Type* target, std::string* path) const;

  TypedWorld& world_;
  Matcher matcher_;
  std::deque<Region> regions_;
  RangeIndex<const Region*> index_;
  size_t visited_ = 0;
  std::array<std::deque<Pointer>, 4> pointers_;  // Those that say most about their targets first.
  std::vector<Leaf> storage_;
  std::vector<Leaf> member_pointers_;
  std::vector<Leaf> retyped_pointers_;
  std::vector<Leaf> packed_containers_;
  std::vector<Leaf> strays_;
  std::map<uint64_t, const Match*> pools_;  // By address.
  std::map<uint64_t, Leaf> texts_;          // The strings that have blocks, by those.
  std::unordered_set<uint64_t> untyped_blocks_;
  // Where a base's fields end, by each block that is_same_as_either(). A pointer past them would
  // have to move with its member.
  std::map<uint64_t, uint64_t> ends_of_bases_;
  bool follows_untyped_ = false;
};

}  // namespace tickrec::types
