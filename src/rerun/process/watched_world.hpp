#pragma once

#include <functional>
#include <memory>

#include "base/step_record.hpp"
#include "rerun/process/player.pb.h"
#include "rerun/process/world_file.hpp"

namespace tickrec::rerun {

// A re-run's own view of the world that a child is playing, made of the lines that the child sends.
// At first they go into the world's file. The child does not see them there, since it has its own
// copy of each page that it has written.
class WatchedWorld {
 public:
  explicit WatchedWorld(std::shared_ptr<WorldFile> file) : file_(std::move(file)) {}

  const std::shared_ptr<WorldFile>& file() const { return file_; }
  BytesView view() const { return copy_ ? copy_->view() : file_->view(); }
  // The same, for a reader that must follow it as it grows. It is set by each step.
  const BytesView& followed_view() const { return followed_; }

  // From now on the file stays as it is, so that other children can start from it.
  void leave_file();
  // A file with this world, which no longer changes. It is a copy only after leave_file().
  std::shared_ptr<WorldFile> save();

  // `look` is shown each answer while the world is still as it was before that.
  void before_each_step(std::function<void(const Answer&)> look) { look_ = std::move(look); }
  // A step, whose edits `read` fills. Throws Channel::Closed if the answer makes no sense.
  void take(const Answer& answer, const std::function<void(std::span<char>)>& read);
  // Of the last step. They do not overlap.
  const std::vector<std::span<char>>& edits() const { return edits_; }

 private:
  std::shared_ptr<WorldFile> file_;
  std::optional<WorldCopy> copy_;
  BytesView followed_;
  std::function<void(const Answer&)> look_;
  std::vector<std::span<char>> edits_;
};

}  // namespace tickrec::rerun
