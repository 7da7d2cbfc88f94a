#include "world/tray.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "base/error.hpp"

namespace tickrec::world {
namespace {

constexpr Duration kPatience = std::chrono::milliseconds(20);

}  // namespace

std::span<const char> Tray::fetch(std::span<const uint32_t> pages,
                                  const std::function<bool()>& keep_waiting) {
  TICKREC_ASSERT(pages.size() <= kPages);
  if (!wait_until_served(keep_waiting)) return {};  // An earlier caller gave up, or died.
  std::ranges::copy(pages, pages_.begin());
  pages_owed_ = pages.size();
  if (!wait_until_served(keep_waiting)) return {};
  return std::span(bytes_).first(pages.size() * kPageBytes);
}

void Tray::trim() { madvise(bytes_.data(), bytes_.size(), MADV_REMOVE); }

bool Tray::wait_until_served(const std::function<bool()>& keep_waiting) {
  if (pages_owed_ != 0) asked_.ring();
  while (!served_.wait_until([&] { return pages_owed_ == 0; }, kPatience)) {
    if (!keep_waiting()) return false;
  }
  return true;
}

void Tray::fill(std::span<const char> world) {
  const uint32_t count = pages_owed_;
  if (count == 0) return;
  for (size_t index = 0; index < count; ++index) {
    const size_t at = pages_.at(index) * kPageBytes;
    TICKREC_ASSERT(at < world.size());
    std::memcpy(&bytes_[index * kPageBytes], &world[at], kPageBytes);
  }
  pages_owed_ = 0;
  served_.ring();
}

}  // namespace tickrec::world
