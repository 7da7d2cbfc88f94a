#include "rerun/process/watched_world.hpp"

#include "base/error.hpp"
#include "base/limits.hpp"
#include "rerun/process/changed_lines.hpp"
#include "rerun/process/channel.hpp"
#include "sdk/capture/page_hash.hpp"

namespace tickrec::rerun {
namespace {

using capture::kPageBytes;

constexpr int kPagesInOrder = 256;
// Of a page, for all who then copy it, against writing that page to a new file.
constexpr size_t kCostOfOverwriting = 12;

}  // namespace

void WatchedWorld::leave_file(uint64_t size, StateHash file_hash) {
  if (copy_) return;
  begin_step();
  file_hash_ = file_hash;
  copy_.emplace(file_->fd(), size);
  grow(other_size_ = size);
}

void WatchedWorld::grow(uint64_t size) {
  if (copy_) {
    copy_->grow(size_ = std::max(size_, size));
    is_written_.resize(size_ / kPageBytes);
  } else if (size > file_->view().size()) {
    file_->grow(size);
  }
  followed_ = view();
}

void WatchedWorld::begin_step() {
  edits_.clear();
  replaced_.clear();
  other_size_ = size_;
}

std::span<char> WatchedWorld::edit(uint64_t offset, uint64_t size) {
  const std::span<char> bytes = (copy_ ? copy_->bytes() : file_->bytes()).subspan(offset, size);
  if (copy_) {
    replaced_.append(bytes.data(), size);
    for (uint64_t page = offset / kPageBytes; page * kPageBytes < offset + size; ++page)
      is_written_[page] = true;
  }
  return edits_.emplace_back(bytes);
}

void WatchedWorld::take(const Answer& answer, const std::function<void(std::span<char>)>& read) {
  if (answer.lines_size() != answer.pages_size()) throw Channel::Closed();
  begin_step();
  if (answer.grown_bytes() > limits::kWorldBytes || answer.grown_bytes() % kPageBytes != 0)
    throw Channel::Closed();
  grow(answer.grown_bytes());
  const BytesView world = view();
  for (int i = 0; i < answer.pages_size(); ++i) {
    const uint64_t page = answer.pages(i);
    const bool is_in_order = i == 0 || answer.pages(i - 1) < page;
    if (page >= world.size() / kPageBytes || !is_in_order) throw Channel::Closed();
    for_each_run(&world[page * kPageBytes], answer.lines(i), [&](std::span<const char> run) {
      read(edit(run.data() - world.data(), run.size()));
    });
  }
}

void WatchedWorld::apply(const Order& order) {
  for (const uint64_t page : order.pages()) edit(page * kPageBytes, kPageBytes);
  overwrite(copy_->bytes(), order);
}

void WatchedWorld::rebase(std::shared_ptr<WorldFile> file, StateHash file_hash) {
  TICKREC_ASSERT(copy_.has_value());
  grow(file->view().size());
  begin_step();
  file_ = std::move(file);
  file_hash_ = file_hash;
  copy_->rebase(file_->fd());
  std::fill_n(is_written_.begin(), file_->view().size() / kPageBytes, false);
  is_rebased_ = true;
}

std::vector<bool> WatchedWorld::written_pages() const {
  return is_rebased_ ? std::vector(is_written_.size(), true) : is_written_;
}

void WatchedWorld::undo_step() {
  TICKREC_ASSERT(copy_.has_value());
  std::swap(size_, other_size_);
  auto other = replaced_.begin();
  for (const std::span<char> bytes : edits_)
    other = std::swap_ranges(bytes.begin(), bytes.end(), other);
}

std::vector<Order> WatchedWorld::overwrites() const {
  std::vector<Order> orders;
  for (size_t page = 0; page < size_ / kPageBytes; ++page) {
    if (!is_written_[page]) continue;
    if (orders.empty() || orders.back().pages_size() == kPagesInOrder) {
      orders.emplace_back().set_kind(Order::OVERWRITE);
    }
    orders.back().add_pages(page);
    orders.back().mutable_contents()->append(view().substr(page * kPageBytes, kPageBytes));
  }
  return orders;
}

SavedWorld WatchedWorld::save() const {
  TICKREC_ASSERT(copy_.has_value());
  const auto written = static_cast<size_t>(std::ranges::count(is_written_, true));
  const bool has_grown = size_ > file_->view().size();
  if (!has_grown && written * kCostOfOverwriting <= is_written_.size())
    return {file_, overwrites(), file_hash_};
  const auto file = std::make_shared<WorldFile>();
  file->clear(view().size());
  file->write(0, view());
  return {.file = file, .file_hash = capture::hash_from_scratch(view())};
}

void overwrite(std::span<char> world, const Order& order) {
  ByteReader contents(order.contents());
  for (const uint64_t page : order.pages()) {
    std::ranges::copy(contents.raw(kPageBytes), &world[page * kPageBytes]);
  }
}

}  // namespace tickrec::rerun
