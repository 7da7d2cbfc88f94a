#include "rerun/process/watched_world.hpp"

#include "base/error.hpp"
#include "base/limits.hpp"
#include "rerun/process/changed_lines.hpp"
#include "rerun/process/channel.hpp"
#include "sdk/capture/page_hash.hpp"

namespace tickrec::rerun {

using capture::kPageBytes;

constexpr int kPagesAhead = 4;  // The lines are scattered, so each would wait for memory.

void WatchedWorld::leave_file() {
  TICKREC_ASSERT(!copy_);
  edits_.clear();
  copy_.emplace(file_->fd(), file_->view().size());
  followed_ = view();
}

std::shared_ptr<WorldFile> WatchedWorld::save() {
  if (!copy_) {
    leave_file();
    return file_;
  }
  auto file = std::make_shared<WorldFile>();
  file->clear(view().size());
  file->write(0, view());
  return file;
}

void WatchedWorld::take(const Answer& answer, const std::function<void(std::span<char>)>& read) {
  const uint64_t grown = answer.grown_bytes();
  if (answer.lines_size() != answer.pages_size() || grown > limits::kWorldBytes ||
      grown % kPageBytes != 0)
    throw Channel::Closed();
  if (look_) look_(answer);
  if (grown > view().size()) copy_ ? copy_->grow(grown) : file_->grow(grown);
  followed_ = view();
  edits_.clear();
  const std::span<char> world = copy_ ? copy_->bytes() : file_->bytes();
  for (int i = 0; i < answer.pages_size(); ++i) {
    const uint64_t page = answer.pages(i);
    const bool is_in_order = i == 0 || answer.pages(i - 1) < page;
    if (page >= world.size() / kPageBytes || !is_in_order) throw Channel::Closed();
    if (const int ahead = i + kPagesAhead;
        ahead < answer.pages_size() && answer.pages(ahead) < world.size() / kPageBytes) {
      for_each_run(&world[answer.pages(ahead) * kPageBytes], answer.lines(ahead),
                   [](std::span<char> run) { __builtin_prefetch(run.data(), 1); });
    }
    for_each_run(&world[page * kPageBytes], answer.lines(i),
                 [&](std::span<char> run) { read(edits_.emplace_back(run)); });
  }
}

}  // namespace tickrec::rerun
