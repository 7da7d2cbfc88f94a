// Where each of the patch's pieces lies in the grafted build.
#pragma once

#include "graft/placement.hpp"

namespace tickrec::graft {

// A piece with no home stays among the patch's own segments, which are shifted to just after the
// recorded build's. New globals follow those, in side memory.
class Addresses {
 public:
  // `placement` must outlive it. Throws kRefused if the two builds do not fit side by side.
  explicit Addresses(const Placement& placement);

  uint64_t of(PieceId id) const { return addresses_[id]; }
  uint64_t moved_by(PieceId id) const { return of(id) - placement_.patch().piece(id).address; }
  // Each of these takes an address in the patch.
  uint64_t shifted(uint64_t address) const;
  uint64_t moved(uint64_t address) const;
  // As moved(), but a changed function is known by its entry.
  uint64_t pointer_to(uint64_t address) const;

  uint64_t side_address() const { return side_address_; }
  uint64_t side_bytes() const { return side_end_ - side_address_; }
  uint64_t frame_index_address() const { return ingame::round_up(side_end_, ingame::kPageBytes); }
  // The first page after all that.
  uint64_t free_address() const { return free_address_; }

 private:
  const Placement& placement_;
  uint64_t shift_ = 0, outside_shift_ = 0;
  uint64_t side_address_ = 0, side_end_ = 0, free_address_ = 0;
  std::vector<uint64_t> addresses_;
};

}  // namespace tickrec::graft
