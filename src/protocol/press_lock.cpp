#include "protocol/press_lock.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace tickrec::protocol {

os::Duration longest_pause(uint64_t bytes) {
  using namespace std::chrono_literals;
  constexpr os::Duration kPerByte = 1us;  // A usual base of 20 MB gets the most.
  return std::clamp<os::Duration>(kPerByte * static_cast<int64_t>(bytes), 3s, 15s);
}

bool PressLock::take() {
  if (held_ || cache_.empty()) return true;
  try {
    if (if_missing_ == os::Disk::IfMissing::kCreate) disk_.make_folder(cache_);
    auto file = disk_.open(cache_ / "first-base-awaited", if_missing_);
    if (!file->try_lock()) return false;
    held_ = std::move(file);
  } catch (const Error&) {
    return true;
  }
  return true;
}

bool PressLock::is_held_by_another() {
  if (held_) return false;
  const bool is_free = take();
  release();
  return !is_free;
}

}  // namespace tickrec::protocol
