#pragma once

#include <vector>

#include "game/types/pairing.hpp"
#include "game/types/world_view.hpp"

namespace tickrec::types {

// A run of described values that lie side by side: the root, a vector's elements, one node of a
// map.
struct Extent {
  uint64_t address = 0;
  uint64_t count = 0;
  uint64_t capacity = 0;
  const Match* match = nullptr;  // Of each value. Null for the bytes of a string.

  // The container that owns it; null for the root.
  const Match* container = nullptr;
  uint64_t container_address = 0;
  size_t container_extent = 0;
  uint64_t first_index = 0;

  uint64_t stride() const { return match != nullptr ? match->original->size : 1; }
  uint64_t end() const { return address + capacity * stride(); }
};

// All the memory that the schema describes, found by following containers from the root.
class Extents {
 public:
  struct Pointer {
    uint64_t address;
    const Match* match;
  };
  enum class Pointers : uint8_t { kSkip, kList };

  // `world` is of the pairing's original build. A damaged container counts as empty.
  Extents(const WorldView& world, const Pairing& pairing, Pointers pointers = Pointers::kSkip);

  // Ordered by address. A span into the memory of another extent is left out.
  const std::vector<const Extent*>& distinct() const { return distinct_; }
  const Extent* find(uint64_t address) const;
  const Extent& container_of(const Extent& extent) const { return all_[extent.container_extent]; }
  const std::vector<Pointer>& pointers() const { return pointers_; }

 private:
  void visit(const Match& match, uint64_t address, size_t extent);
  void visit_each(const Match& match, uint64_t first, uint64_t count, size_t extent);
  void add_elements(const Match& container, uint64_t address, size_t extent);

  WorldView world_;
  Pointers wanted_;
  uint64_t visits_left_;
  std::vector<Extent> all_;
  std::vector<const Extent*> distinct_;
  std::vector<Pointer> pointers_;
};

}  // namespace tickrec::types
