#include "state/types/world_view.hpp"

#include "base/error.hpp"

namespace tickrec::types {

ingame::WorldHeader WorldView::header() const {
  const auto header = read<ingame::WorldHeader>(ingame::kWorldAddress);
  if (header.magic != ingame::WorldHeader::kMagic || header.heap_begin < ingame::kGlobalsAddress ||
      header.heap_begin > header.heap_end ||
      header.heap_end > ingame::kWorldAddress + world().size()) {
    fail(Cause::kDamaged, "the world's header is damaged");
  }
  return header;
}

std::optional<std::string_view> WorldView::text_at(uint64_t address) const {
  const BytesView rest = has(address) ? world().substr(address - ingame::kWorldAddress)
                                      : program_->file().from(address);
  const size_t end = rest.find('\0');
  return end != BytesView::npos ? std::optional(rest.substr(0, end)) : std::nullopt;
}

BytesView WorldView::constant_bytes(uint64_t address, uint64_t size) const {
  if (side_ != nullptr && side_->upper_bound(address) != side_->begin()) {
    const auto& [start, bytes] = *std::prev(side_->upper_bound(address));
    if (address - start < bytes.size() && size <= bytes.size() - (address - start))
      return BytesView(bytes).substr(address - start, size);
  }
  const BytesView rest = has(address) ? BytesView() : program_->file().from(address);
  if (size > rest.size()) {
    fail(Cause::kDamaged, "the world points to {} bytes at {:#x}, which is outside it", size,
         address);
  }
  return rest.substr(0, size);
}

}  // namespace tickrec::types
