#include "graft/addresses.hpp"

#include "game/loader/marks_header.hpp"

namespace tickrec::graft {
namespace {

using namespace ingame;

uint64_t end_within(const Build& build, uint64_t begin, uint64_t limit) {
  uint64_t end = begin;
  for (const elf::Segment& segment : build.file().segments()) {
    if (segment.address < limit) end = std::max(end, segment.address + segment.memory_bytes);
  }
  return end;
}

}  // namespace

Addresses::Addresses(const Placement& placement) : placement_(placement) {
  const Patch& patch = placement.patch();
  uint64_t alignment = kPageBytes;
  for (const elf::Piece& piece : patch.table().pieces)
    alignment = std::max(alignment, uint64_t{1} << piece.alignment_bits);
  const auto shift_within = [&](uint64_t begin, uint64_t limit) {
    return round_up(end_within(placement.recorded(), begin, limit) - begin, alignment);
  };
  shift_ = shift_within(kLibraryAddress, kRuntimeAddress);
  outside_shift_ = shift_within(kRuntimeAddress, kWorldAddress);
  // The marked copy of the code comes next, and then room to set all the detours aside.
  const uint64_t end = end_within(patch, kLibraryAddress, kRuntimeAddress) + shift_;
  const uint64_t marks_bytes = patch.contents(game::kMarksSection).size();
  side_address_ = side_end_ =
      round_up(end + (marks_bytes == 0 ? 0 : marks_bytes + end - kLibraryAddress), kPageBytes);

  const auto require_room = [](bool has_room) {
    if (!has_room) fail(Cause::kRefused, "the two builds are too large to lie side by side");
  };
  require_room(end_within(patch, kRuntimeAddress, kWorldAddress) + outside_shift_ <= kWorldAddress);
  for (PieceId id = 0; id < patch.piece_count(); ++id) {
    const elf::Piece& piece = patch.piece(id);
    uint64_t address = placement.home(id);
    if (piece.address == kLibraryAddress) address = kLibraryAddress;  // The file's header.
    if (address == 0 && patch.region(id) == Region::kWorld) {
      address = round_up(side_end_, uint64_t{1} << piece.alignment_bits);
      side_end_ = address + piece.size;
    }
    require_room(side_end_ + patch.file().bytes().size() < kRuntimeAddress);
    addresses_.push_back(address != 0 ? address : shifted(piece.address));
  }
  const uint64_t most_frames =
      patch.frame_rows().size() + placement.recorded().file().symbols().size();
  free_address_ = round_up(
      frame_index_address() + Build::kFrameRowsOffset + most_frames * sizeof(Build::FrameRow),
      kPageBytes);
}

uint64_t Addresses::shifted(uint64_t address) const {
  if (address < kLibraryAddress || address >= kWorldAddress) return address;
  return address + (address < kRuntimeAddress ? shift_ : outside_shift_);
}

uint64_t Addresses::moved(uint64_t address) const {
  const std::optional<PieceId> id = placement_.patch().piece_at(address);
  return id ? address + moved_by(*id) : shifted(address);
}

uint64_t Addresses::pointer_to(uint64_t address) const {
  const auto entry = placement_.entries().find(address);
  return entry != placement_.entries().end() ? entry->second : moved(address);
}

}  // namespace tickrec::graft
