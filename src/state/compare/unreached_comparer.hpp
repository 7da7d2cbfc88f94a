#pragma once

#include <map>

#include "state/compare/walk.hpp"
#include "state/types/reachability.hpp"

namespace tickrec::types {

// Compares, by their shape, the blocks that no pointer leads to. Nothing tells a leak from a block
// that an offset or a scrambled pointer leads to, so a difference among them settles nothing.
//
// One that only one world has is a leak, for as long as it is not
// written: an offset to it would be a difference in what the walk compares.
class UnreachedComparer {
 public:
  // With side memory, the patch may write the blocks that only it has.
  UnreachedComparer(Walk& walk, bool has_side_memory);

  // After a walk that found the worlds equal. Says why they may differ all the same, as a clause.
  // Without `changes`, every byte counts as changed. They are in order.
  std::optional<std::string> compare(const std::optional<Changes>& changes);
  // For a step in which the graph was not simply updated.
  void start_afresh() { is_up_to_date_ = false; }

 private:
  struct Unreached {
    Block block;
    std::optional<Block> partner;  // In the other world.
    uint64_t hash = 0;             // Of its bytes, if it has no partner.
  };
  using Blocks = Both<std::vector<Block>>;

  bool is_followed(Side side, uint64_t page) const;
  std::vector<Block> blocks_at_stake(Side side, const Changes& changes);
  std::vector<Block> new_among(Side side, std::vector<Block> blocks);
  std::optional<std::string> look_again(Side side, const Changes& changes);
  std::optional<std::string> look_again(Side side, const Unreached& known);
  std::optional<std::string> meet(Blocks blocks);
  void note_lone(Side side, const Block& block);
  bool are_alike(Both<Block> blocks);
  bool lead_to_one_place(Both<uint64_t> pointers);
  bool is_in_use(Side side, const Block& block);
  BytesView bytes_of(Side side, const Block& block) const;

  Walk& walk_;
  const bool has_side_memory_;
  Both<Reachability> reachability_;
  Both<std::map<uint64_t, Unreached>> known_;  // By their ends.
  bool is_up_to_date_ = false;
};

}  // namespace tickrec::types
