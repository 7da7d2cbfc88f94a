#pragma once

#include <functional>
#include <memory>

#include "base/step_record.hpp"
#include "rerun/process/player.pb.h"
#include "rerun/process/world_file.hpp"

namespace tickrec::rerun {

// A world from which children can start: a file that no longer changes, and orders that change the
// pages in which the world differs from it.
struct SavedWorld {
  std::shared_ptr<WorldFile> file;
  std::vector<Order> overwrites;
  StateHash file_hash{};
};

// A re-run's own view of the world that a child is playing, made of the lines that the child sends.
// At first they go into the world's file. The child does not see them there, since it has its own
// copy of each page that it has written.
class WatchedWorld {
 public:
  explicit WatchedWorld(std::shared_ptr<WorldFile> file) : file_(std::move(file)) {}

  const std::shared_ptr<WorldFile>& file() const { return file_; }
  BytesView view() const { return copy_ ? copy_->view().substr(0, size_) : file_->view(); }
  // The same, for a reader that must follow it as it grows. It is set by each step.
  const BytesView& followed_view() const { return followed_; }

  // From now on the file stays as it is, so that other children can start from it. The view grows
  // to `size`, and earlier ones no longer follow it.
  void leave_file(uint64_t size, StateHash file_hash = {});

  // Each step's edits replace the list of the last one's. They must not overlap.
  void begin_step();
  std::span<char> edit(uint64_t offset, uint64_t size);
  // Adds zeros, if it is smaller.
  void grow(uint64_t size);
  const std::vector<std::span<char>>& edits() const { return edits_; }
  // A step, whose edits `read` fills. Throws Channel::Closed if the answer makes no sense.
  void take(const Answer& answer, const std::function<void(std::span<char>)>& read);
  // Adds an OVERWRITE order's pages to the step's edits.
  void apply(const Order& order);

  // These are for after leave_file(). Undoing a step twice redoes it.
  void undo_step();
  // Makes this the world in `file`, which no longer changes. Any bytes past its end stay.
  void rebase(std::shared_ptr<WorldFile> file, StateHash file_hash = {});
  bool is_rebased() const { return is_rebased_; }
  // Those that may have changed since leave_file().
  std::vector<bool> written_pages() const;
  // The orders that make the file's world this one.
  std::vector<Order> overwrites() const;
  SavedWorld save() const;

 private:
  std::shared_ptr<WorldFile> file_;
  std::optional<WorldCopy> copy_;
  uint64_t size_ = 0;        // Of the copy, unless the step that grew it is undone.
  uint64_t other_size_ = 0;  // What undoing the step makes it.
  BytesView followed_;
  StateHash file_hash_{};
  std::vector<bool> is_written_;  // Since it started from `file_`.
  bool is_rebased_ = false;
  std::vector<std::span<char>> edits_;
  Bytes replaced_;  // By the edits, one after another.
};

// Carries out an OVERWRITE order on a copy of the file's world.
void overwrite(std::span<char> world, const Order& order);

}  // namespace tickrec::rerun
