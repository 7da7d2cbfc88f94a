#include "rerun/watched_world.hpp"

#include "base/error.hpp"
#include "rerun/changed_lines.hpp"
#include "rerun/channel.hpp"
#include "world/page_hash.hpp"

namespace tickrec::rerun {
namespace {

using world::kPageBytes;

constexpr int kPagesInOrder = 256;
// Of a page, for all who then copy it, against writing that page to a new file.
constexpr size_t kCostOfOverwriting = 12;

}  // namespace

void WatchedWorld::leave_file(uint64_t size, StateHash file_hash) {
  if (copy_) return;
  file_hash_ = file_hash;
  copy_.emplace(file_->fd(), size);
  is_written_.resize(size / kPageBytes);
}

void WatchedWorld::take(const Answer& answer, const std::function<void(std::span<char>)>& read) {
  const std::span<char> world = copy_ ? copy_->bytes() : file_->bytes();
  if (answer.lines_size() != answer.pages_size()) throw Channel::Closed();
  replaced_.clear();
  replaced_bytes_.clear();
  for (int i = 0; i < answer.pages_size(); ++i) {
    const uint64_t page = answer.pages(i);
    const bool is_in_order = i == 0 || answer.pages(i - 1) < page;
    if (page >= world.size() / kPageBytes || !is_in_order) throw Channel::Closed();
    for_each_run(&world[page * kPageBytes], answer.lines(i), [&](std::span<char> run) {
      if (copy_) {
        is_written_[page] = true;
        replaced_.emplace_back(run);
        replaced_bytes_.append(run.data(), run.size());
      }
      read(run);
    });
  }
}

SavedWorld WatchedWorld::save_whole(bool before_last) const {
  const auto file = std::make_shared<WorldFile>();
  file->clear(view().size());
  file->write(0, view());
  ByteReader old_bytes(replaced_bytes_);
  for (const std::span<const char> run : before_last ? replaced_ : decltype(replaced_)()) {
    std::ranges::copy(old_bytes.raw(run.size()), &file->bytes()[run.data() - view().data()]);
  }
  return {.file = file, .file_hash = world::hash_from_scratch(file->bytes())};
}

SavedWorld WatchedWorld::save(bool before_last) const {
  TICKREC_ASSERT(copy_.has_value());
  const auto written = static_cast<size_t>(std::ranges::count(is_written_, true));
  if (written * kCostOfOverwriting > is_written_.size()) return save_whole(before_last);

  std::vector<Order> orders;
  auto replaced = before_last ? replaced_.begin() : replaced_.end();
  ByteReader old_bytes(replaced_bytes_);
  for (size_t number = 0; number < is_written_.size(); ++number) {
    if (!is_written_[number]) continue;
    if (orders.empty() || orders.back().pages_size() == kPagesInOrder) {
      orders.emplace_back().set_kind(Order::OVERWRITE);
    }
    const BytesView page = view().substr(number * kPageBytes, kPageBytes);
    orders.back().add_pages(number);
    Bytes& contents = orders.back().mutable_contents()->append(page);
    for (; replaced != replaced_.end() && replaced->data() < page.end(); ++replaced) {
      std::ranges::copy(old_bytes.raw(replaced->size()),
                        contents.end() - (page.end() - replaced->data()));
    }
  }
  return {file_, std::move(orders), file_hash_};
}

void overwrite(std::span<char> world, const Order& order) {
  ByteReader contents(order.contents());
  for (const uint64_t page : order.pages()) {
    std::ranges::copy(contents.raw(kPageBytes), &world[page * kPageBytes]);
  }
}

}  // namespace tickrec::rerun
