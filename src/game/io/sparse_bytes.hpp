#pragma once

#include <array>
#include <bitset>
#include <map>
#include <memory>
#include <optional>

#include "base/bytes.hpp"

namespace tickrec::game {

// Those of a file's bytes that are known.
class SparseBytes {
 public:
  static constexpr uint64_t kPageBytes = 4096;
  // Each page holds a copy, so its use_count() tells how many all files have.
  using Tally = std::shared_ptr<const void>;

  void put(uint64_t offset, BytesView bytes, const Tally& tally) {
    while (!bytes.empty()) {
      Page& page = pages_[offset / kPageBytes];
      page.tally = tally;
      const uint64_t first = offset % kPageBytes;
      const size_t count = bytes.copy(&page.bytes[first], kPageBytes - first);
      page.is_known |= ~Bits() >> (kPageBytes - count) << first;
      bytes.remove_prefix(count);
      offset += count;
    }
  }

  // From `offset` on, what is not put later is zero.
  void cut(uint64_t offset) {
    zeros_from_ = std::min(zeros_from_, offset);
    pages_.erase(pages_.upper_bound(offset / kPageBytes), pages_.end());
    if (const auto page = pages_.find(offset / kPageBytes); page != pages_.end())
      page->second.is_known &= ~(~Bits() << offset % kPageBytes);
  }

  // It ends before the first that is not known, and after a `last`.
  Bytes get(uint64_t offset, uint64_t size, std::optional<char> last = std::nullopt) const {
    Bytes found;
    for (auto page = pages_.end(); found.size() < size; ++offset) {
      if (found.empty() || offset % kPageBytes == 0) page = pages_.find(offset / kPageBytes);
      const bool was_put = page != pages_.end() && page->second.is_known[offset % kPageBytes];
      if (!was_put && offset < zeros_from_) break;
      found += was_put ? page->second.bytes[offset % kPageBytes] : '\0';
      if (found.back() == last) break;
    }
    return found;
  }

 private:
  using Bits = std::bitset<kPageBytes>;
  struct Page {
    std::array<char, kPageBytes> bytes{};
    Bits is_known;
    Tally tally;
  };

  std::map<uint64_t, Page> pages_;
  uint64_t zeros_from_ = UINT64_MAX;
};

}  // namespace tickrec::game
