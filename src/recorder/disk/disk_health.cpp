#include "recorder/disk/disk_health.hpp"

#include "base/log.hpp"
#include "os/offload.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// A busy disk takes seconds at worst. With the gateways' grace of 20 s, this leaves repair over
// 20 s of the minute that it is promised in.
constexpr uint64_t kPatienceSeconds = 15;
// Longer than a sync takes in a storm of marks, which more askers would only make worse.
constexpr uint64_t kStalledSeconds = 3;
constexpr os::Duration kProbePeriod = 2s;
constexpr os::Duration kDoubtPeriod = 20ms;
constexpr os::Duration kRetryPause = 1s;
constexpr size_t kProbeBytes = 512;

}  // namespace

std::optional<Bytes> read_unless_damaged(os::File& file, uint64_t offset, size_t size) {
  try {
    return file.read(offset, size);
  } catch (const Error& error) {
    if (error.cause() != Cause::kDamaged) throw;
    return std::nullopt;
  }
}

void DiskHealth::start() {
  tasks_.spawn(keep_probing());
  tasks_.spawn(keep_time());
}

os::Task<> DiskHealth::probe() {
  try {
    const std::shared_ptr<os::File> file = host_.disk.open(path_, os::Disk::IfMissing::kCreate);
    // From nothing, so that a bad sector under this very file is left behind.
    const auto write = [file, afresh = !last_error_.empty()] {
      if (afresh) file->truncate(0);
      file->write(0, Bytes(kProbeBytes, '.'));
    };
    const auto read = [file] {
      file->forget_cached(0, 0);
      file->read(0, kProbeBytes);
    };
    co_await os::offload(host_.loop, write);
    co_await syncs_.sync(*file);
    co_await os::offload(host_.loop, read);
  } catch (const Error& error) {
    if (error.cause() != Cause::kDiskFull) throw;
  }
}

os::Task<> DiskHealth::insist(std::function<os::Task<>()> work) {
  const Awaited awaited(*this);
  for (bool failed = false;; failed = true) {
    const os::Outcome<> done = co_await os::attempt(work());
    if (done) {
      if (failed) last_error_.clear();
      co_return;
    }
    last_error_ = done.error().what();
    co_await os::sleep(host_.loop, kRetryPause);
  }
}

bool DiskHealth::has_waited(uint64_t seconds) const {
  return !awaited_since_.empty() && *awaited_since_.begin() + seconds <= seconds_;
}

bool DiskHealth::is_stalled() const { return has_waited(kStalledSeconds); }

os::Task<> DiskHealth::keep_probing() {
  const std::function<os::Task<>()> work = [this] { return probe(); };
  for (;;) {
    co_await insist(work);
    co_await syncs_.doubted().wait_for(syncs_.is_in_doubt() ? kDoubtPeriod : kProbePeriod);
  }
}

os::Task<> DiskHealth::keep_time() {
  for (;; ++seconds_) {
    const bool overdue = has_waited(kPatienceSeconds);
    if (overdue && failure_.empty()) {
      failure_ = last_error_.empty() ? "its disk does not answer"
                                     : fmt::format("its disk fails ({})", last_error_);
      log::error("the disk has failed, so its copies no longer count", "why", failure_);
    } else if (!overdue && !std::exchange(failure_, "").empty()) {
      log::info("the disk works again");
    }
    co_await os::sleep(host_.loop, 1s);
  }
}

}  // namespace tickrec::recorder
