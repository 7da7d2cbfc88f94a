#include "state/types/world_view.hpp"

#include "base/error.hpp"
#include "state/types/threads.hpp"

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

bool WorldView::has_on_stack(uint64_t address, uint64_t size) const {
  return ingame::is_on_thread_stack(address) &&
         outside_from(address).size() >= std::max<uint64_t>(size, 1);
}

bool WorldView::is_unrecorded(uint64_t address) const {
  if (address >= ingame::kWorldAddress || address < ingame::kLibraryAddress) return false;
  const bool is_engine = program_->definition().owns_its_memory;
  if (!is_engine && address < ingame::kRuntimeAddress) return false;
  if (side_ != nullptr && side_->upper_bound(address) != side_->begin()) {
    const auto& [start, bytes] = *std::prev(side_->upper_bound(address));
    if (address - start < bytes.size()) return false;
  }
  // A section of zeros has no data, so this goes by where each starts.
  const elf::Section* around = nullptr;
  for (const elf::Section& section : program_->file().sections()) {
    if (section.address <= address && (around == nullptr || section.address >= around->address))
      around = &section;
  }
  const std::string_view name = around != nullptr ? around->name : "";
  return name == ".tickrec.outside" ||
         (is_engine && (name == ".data" || name == ".bss" || name == ".tickrec.large_data" ||
                        name == ".tickrec.large_bss"));
}

BytesView WorldView::outside_from(uint64_t address) const {
  return ingame::is_on_thread_stack(address) ? stack_from(*program_, world(), address)
                                             : program_->file().from(address);
}

std::optional<std::string_view> WorldView::text_at(uint64_t address) const {
  for (uint64_t at = address; fetch_ != nullptr && has(at) && read<char>(at) != '\0';) ++at;
  const BytesView rest =
      has(address) ? world().substr(address - ingame::kWorldAddress) : outside_from(address);
  const size_t end = rest.find('\0');
  return end != BytesView::npos ? std::optional(rest.substr(0, end)) : std::nullopt;
}

BytesView WorldView::constant_bytes(uint64_t address, uint64_t size) const {
  if (side_ != nullptr && side_->upper_bound(address) != side_->begin()) {
    const auto& [start, bytes] = *std::prev(side_->upper_bound(address));
    if (address - start < bytes.size() && size <= bytes.size() - (address - start))
      return BytesView(bytes).substr(address - start, size);
  }
  const BytesView rest = has(address) ? BytesView() : outside_from(address);
  if (size > rest.size()) {
    fail(Cause::kDamaged, "the world points to {} bytes at {:#x}, which is outside it", size,
         address);
  }
  return rest.substr(0, size);
}

}  // namespace tickrec::types
