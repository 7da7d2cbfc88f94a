#include "world/views.hpp"

#include <sys/mman.h>

namespace tickrec::world {
namespace {

// The source stays mapped, with empty page tables, so that no thread ever meets a hole. Moving the
// tracked view ends its userfaultfd registration and forgets which pages were protected.
void move_view(std::span<char> from, std::span<char> to) {
  constexpr int kFlags = MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP;
  TICKREC_ASSERT(mremap(from.data(), from.size(), to.size(), kFlags, to.data()) == to.data());
}

}  // namespace

Slot::Slot(const Memory& memory, size_t size, Pages pages) : reserved_(size + kHugePageBytes) {
  const auto world = reinterpret_cast<uintptr_t>(memory.bytes().data());
  const auto start = reinterpret_cast<uintptr_t>(reserved_.bytes().data());
  bytes_ = map_at(memory.file(), start + (world - start) % kHugePageBytes, size);
  madvise(bytes_.data(), size, MADV_DONTFORK);
  if (pages == Pages::kSmall) madvise(bytes_.data(), size, MADV_NOHUGEPAGE);
  populate(bytes_);
}

Views::Views(const Memory& memory, size_t size)
    : bytes_(memory.bytes().first(size)),
      parked_tracked_(memory, size, Slot::Pages::kSmall),
      parked_open_(memory, size, Slot::Pages::kAny) {}

void Views::swap_in_tracked() {
  move_view(bytes_, parked_open_.bytes());
  move_view(parked_tracked_.bytes(), bytes_);
}

void Views::swap_in_open() {
  move_view(bytes_, parked_tracked_.bytes());
  move_view(parked_open_.bytes(), bytes_);
}

}  // namespace tickrec::world
