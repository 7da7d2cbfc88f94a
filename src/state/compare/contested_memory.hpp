#pragma once

#include <map>
#include <span>
#include <unordered_map>
#include <unordered_set>

#include "state/compare/part_graph.hpp"

namespace tickrec::types {

// What a string or a vector of numbers keeps outside itself, if both worlds have the same bytes.
struct EqualBuffer {
  Both<uint64_t> at;
  uint64_t size = 0;
};

// A plain pointer may outlive its target, and then reads whatever has that memory next by a wrong
// type. The only sign is that two parts read the same bytes by unrelated types. This says, after a
// full walk, which differences may come of that.
class ContestedMemory {
 public:
  using Id = PartGraph::Id;

  // `unequal` are the parts in which that walk found or suspected a difference.
  ContestedMemory(const PartGraph& graph, const std::unordered_set<Id>& unequal,
                  std::span<const EqualBuffer> buffers);

  // Whether the other reading of the original's byte at `address` finds no difference.
  bool is_contradicted(Id id, uint64_t address) const;
  // Whether it is reached through memory of two readings, one of which the patch reshapes where
  // they overlap. Then each pairs other things, and nothing shows which is right.
  bool lies_behind_reshaped(Id id);

 private:
  Id values_around(Id id) const;
  bool is_held_plainly(Id values) const;
  bool has_rival(Id values, uint64_t address, uint64_t size,
                 const std::function<bool(Id)>& counts) const;
  bool misreads_a_buffer(const Part& part) const;

  const PartGraph& graph_;
  Both<std::map<uint64_t, EqualBuffer>> buffers_;  // By their ends.
  std::unordered_set<Id> unequal_values_;
  std::unordered_map<Id, bool> reshaped_;
};

}  // namespace tickrec::types
