#pragma once

#include <functional>
#include <memory>

#include "base/step_record.hpp"
#include "rerun/player.pb.h"
#include "rerun/world_file.hpp"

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
  BytesView view() const { return copy_ ? copy_->view() : file_->view(); }

  // From now on the file stays as it is, so that other children can start from it. The view grows
  // to `size`, and earlier ones no longer follow it.
  void leave_file(uint64_t size, StateHash file_hash = {});

  // `read` fills each run of the answer's lines. Throws Channel::Closed if they make no sense.
  void take(const Answer& answer, const std::function<void(std::span<char>)>& read);

  // After leave_file(): this world, or the one that it was before the last take().
  SavedWorld save(bool before_last) const;

 private:
  SavedWorld save_whole(bool before_last) const;

  std::shared_ptr<WorldFile> file_;
  std::optional<WorldCopy> copy_;
  StateHash file_hash_{};
  std::vector<bool> is_written_;
  // The runs that the last take() replaced, in order of address, and their bytes before it did.
  std::vector<std::span<const char>> replaced_;
  Bytes replaced_bytes_;
};

// Carries out an OVERWRITE order on a copy of the file's world.
void overwrite(std::span<char> world, const Order& order);

}  // namespace tickrec::rerun
