#include "protocol/press_lock.hpp"

#include "base/error.hpp"

namespace tickrec::protocol {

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

}  // namespace tickrec::protocol
