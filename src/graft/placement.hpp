// Decides which of the patch's pieces take the addresses that they had in the recorded build.
#pragma once

#include "graft/counterparts.hpp"
#include "graft/ranges.hpp"

namespace tickrec::graft {

// A piece's *home* is such an address. A variable or a named constant has one if its size is the
// same. Code, and whatever has no name, has one only if it is unchanged. So whatever the world
// points to at a home is what the patch means by it, and a parked fibre can return there.
class Placement {
 public:
  // The builds must outlive it.
  Placement(const Build& recorded, const Patch& patch, bool moves_all_code);

  const Build& recorded() const { return recorded_; }
  const Patch& patch() const { return patch_; }
  const Counterparts& counterparts() const { return counterparts_; }

  // Zero if it has none.
  uint64_t home(PieceId id) const { return homes_[id]; }
  // Whether it is new, or has other bytes or references. What it refers to may have changed anyway.
  bool is_changed(PieceId id) const { return is_changed_[id]; }
  // By its address in the patch, where a changed function began. A jump to it goes there, and
  // pointers to it lead there.
  const std::map<uint64_t, uint64_t>& entries() const { return entries_; }
  // The recorded build's addresses that are homes or entries.
  const Ranges& kept() const { return kept_; }

  // Whether the recorded build has that piece, unchanged, at `address`.
  bool is_same(PieceId id, uint64_t address) const {
    return is_same(id, 0, patch_.piece(id).size, address);
  }
  // The same, for a part of it.
  bool is_same(PieceId id, uint64_t offset, uint64_t size, uint64_t address) const;
  // Whether the recorded build's field at `place` leads to the counterpart of what this one does.
  bool leads_alike(const elf::Reference& reference, uint64_t place) const;

 private:
  bool has_same_bytes(const elf::Piece& piece, uint64_t address) const;
  bool has_same_bytes(PieceId id, uint64_t address) const {
    return has_same_bytes(patch_.piece(id), address);
  }
  uint64_t implied_home(const elf::Reference& reference, uint64_t place) const;
  bool is_same_slot(PieceId id, uint64_t address) const;
  uint64_t room_at(const elf::Symbol& recorded_function) const;

  void place_by_name(PieceId id);
  bool place_by_contents(PieceId id, uint64_t address);
  void place_by_labels();
  void place_by_references(std::vector<PieceId> pieces);
  std::vector<PieceId> place_renamed();
  std::vector<PieceId> place_frames();
  void evict_changed();
  void evict_all_functions();
  void place_literals_of_changed_pieces();
  void add_entries();

  const Build& recorded_;
  const Patch& patch_;
  Counterparts counterparts_;
  std::vector<uint64_t> homes_;
  std::vector<bool> is_named_;  // One of its symbols has a counterpart.
  std::vector<bool> is_changed_;
  Ranges claimed_, kept_;
  std::map<uint64_t, uint64_t> entries_;
};

}  // namespace tickrec::graft
