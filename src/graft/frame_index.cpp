#include "graft/frame_index.hpp"

#include "graft/parked.hpp"

namespace tickrec::graft {
namespace {

using Frames = std::multimap<uint64_t, uint64_t>;  // By their functions.

// A common entry, and a function's that uses it. Their addresses are absolute.
struct [[gnu::packed]] TrappingFrame {
  uint32_t common_bytes = 28, common_id = 0;
  std::array<char, 10> fields{1, 'z', 'P', 0, 1, 0x78, 16, 9, 0};
  std::array<char, 14> rest{};
  uint32_t bytes = 28, back_to_common = 36;
  uint64_t function = 0, function_bytes = 0, no_rules = 0;

  static constexpr size_t kPersonalityOffset = 17, kOwnOffset = 32;
};

// A fibre may throw through a replaced function before it returns to it. The routine that unwinds
// that function is then one of its traps. These go where the recorded build had its imports.
void add_trapping_frames(const Placement& placement, Image& image, Frames& frames) {
  const Build& recorded = placement.recorded();
  const elf::Segment& unused = recorded.file().segments().front();
  uint64_t address = unused.address + sizeof(Elf64_Ehdr);
  for (const elf::Symbol& old : recorded.file().symbols()) {
    const uint64_t trap = old.address + old.size - 1, end = address + sizeof(TrappingFrame);
    if (unused.is_code || end > unused.address + unused.data.size()) return;
    if (recorded.region_of(trap) != Region::kCode || placement.kept().overlaps(trap)) continue;
    image.write_value(address, TrappingFrame{.function = old.address, .function_bytes = old.size});
    image.write_value(address + TrappingFrame::kPersonalityOffset, trap);
    frames.emplace(old.address, address + TrappingFrame::kOwnOffset);
    address = end;
  }
}

}  // namespace

void add_frame_index(const Placement& placement, const Addresses& addresses, Image& image) {
  const Build &recorded = placement.recorded(), &patch = placement.patch();
  Elf64_Phdr index = patch.segment(PT_GNU_EH_FRAME);
  Frames frames;
  for (const auto [function, frame] : patch.frame_rows())
    frames.emplace(addresses.moved(index.p_vaddr + function),
                   addresses.moved(index.p_vaddr + frame));
  if (frames.empty())
    fail(Cause::kRefused, "the patch's tables for exceptions have an unusual form");
  if (!has_known_fibres(recorded)) add_trapping_frames(placement, image, frames);

  const bool fits = frames.size() <= recorded.frame_rows().size();
  index.p_vaddr = index.p_paddr =
      fits ? recorded.segment(PT_GNU_EH_FRAME).p_vaddr : addresses.frame_index_address();
  // Its header also says where the frames start. Unwinding only copies that to the stack.
  const Build& model = fits ? recorded : patch;
  Bytes table(model.bytes(model.segment(PT_GNU_EH_FRAME).p_vaddr,
                          Build::kFrameRowsOffset - sizeof(uint32_t)));
  ByteWriter out(table);
  const auto put = [&](uint64_t address) {
    out.fixed(static_cast<uint32_t>(address - index.p_vaddr));
  };
  out.fixed(static_cast<uint32_t>(frames.size()));
  for (const auto& [function, frame] : frames) put(function), put(frame);

  index.p_filesz = index.p_memsz = table.size();
  if (!fits) image.add_segment(index.p_vaddr, table.size(), PF_R, "");
  image.write(index.p_vaddr, table, table.size());
  image.describe(index);
}

}  // namespace tickrec::graft
