#include "protocol/press_lock.hpp"

#include "base/error.hpp"

namespace tickrec::protocol {

bool PressLock::take() {
  if (held_ || cache_.empty()) return true;
  try {
    disk_.make_folder(cache_);
    auto file = disk_.open(cache_ / "first-base-awaited", os::Disk::IfMissing::kCreate);
    if (!file->try_lock()) return false;
    held_ = std::move(file);
  } catch (const Error&) {
    return true;
  }
  return true;
}

}  // namespace tickrec::protocol
