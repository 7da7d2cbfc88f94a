#pragma once

#include <optional>
#include <span>

#include "sdk/capture/growing_array.hpp"
#include "sdk/capture/page_hash.hpp"

namespace tickrec::capture {

// Lists the pages that a game has written, from the marks that its code leaves in the table of
// game/runtime/cards.hpp. It needs nothing of the kernel. Use it only while the game is not
// running.
class WriteMarks {
 public:
  // Forgets the marks so far. One to a world.
  explicit WriteMarks(std::span<const char> world);

  // Forgets them again, after steps that something else has followed.
  void forget();

  // Spares steps the page faults for the parts of `world` that are in use. It reads all of it.
  void prepare_for(std::span<const char> world);
  void grow(size_t pages) { pages_.grow(pages); }

  // The pages that may have been written since the last call, in order, or nothing if the game has
  // done something that marks cannot follow. Valid until the next call.
  std::optional<std::span<const WrittenPage>> take();
  // Whether that has happened for good, or so often that another way would be cheaper.
  bool are_useless() const;
  static bool are_removed();

 private:
  const uint64_t address_;
  GrowingArray<WrittenPage> pages_;  // As many as the world has.
  size_t unseen_debt_ = 0;
};

}  // namespace tickrec::capture
