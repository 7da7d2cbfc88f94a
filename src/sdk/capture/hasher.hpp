#pragma once

#include <array>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "sdk/capture/quarter_sums.hpp"
#include "sdk/capture/write_marks.hpp"
#include "sdk/capture/write_tracker.hpp"

namespace tickrec::capture {

enum class Tracking {
  kMarks,      // All that writes the world marks its writes. If that ends, as kAutomatic.
  kAutomatic,  // Track writes by page faults where the kernel allows it, and scan otherwise.
  kScan,       // Always read the whole world.
};

// Hashes a world after each step, on the spot, however long that takes. This is what a re-run
// wants. A live room, which must never stall, uses Capture.
class Hasher {
 public:
  // Hashes all of `world`, which must stay mapped. One Hasher to a world.
  explicit Hasher(std::span<char> world, Tracking tracking = Tracking::kAutomatic);
  // Reads nothing yet. `before` has the same bytes as `world`, whose hash is `hash`. A page of it
  // must stay as it is until an update has listed that page as changed.
  Hasher(std::span<char> world, std::span<const char> before, StateHash hash,
         Tracking tracking = Tracking::kAutomatic);

  // Takes in what this process has written since the last call, over any number of steps.
  StateHash update() { return update(std::array{WriteTracker::Run{0, page_hashes_.size()}}); }
  // The same, if it can have written only in these parts, which are in order. It reads no others.
  StateHash update(std::span<const WriteTracker::Run> parts);
  // Straight after an update, to which it adds the new pages.
  void grow(size_t size);
  // Reads everything. Needed after the world was written through another mapping.
  StateHash reset();
  // Call it only when nothing has been written since the last update.
  void change_tracking(Tracking tracking);

  StateHash hash() const { return StateHash{sum_}; }
  // The pages whose bytes the last update() or reset() found changed, in order.
  std::span<const uint32_t> changed_pages() const { return changed_; }
  bool tracks_writes() const { return marks_ || tracker_; }

 private:
  void rehash_marked(std::span<const WrittenPage> pages, std::span<const WriteTracker::Run> parts);
  void rehash_written(std::span<const WriteTracker::Run> parts, WriteTracker::Then then);
  // Reads all of the page.
  void rehash(size_t page);
  void accept(WrittenPage written, uint64_t hash);

  std::span<char> world_;
  std::span<const char> before_;
  Tracking tracking_;
  std::optional<WriteMarks> marks_;  // At most one of these two.
  std::optional<WriteTracker> tracker_;
  QuarterSums sums_;
  std::vector<uint64_t> page_hashes_;
  std::vector<bool> is_known_;
  std::vector<uint32_t> changed_;
  uint64_t sum_ = 0;
};

}  // namespace tickrec::capture
