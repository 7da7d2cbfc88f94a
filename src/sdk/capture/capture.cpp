#include "sdk/capture/capture.hpp"

#include "base/log.hpp"
#include "sdk/capture/scratch_world.hpp"

namespace tickrec::capture {
namespace {

// A world this small is hashed whole in less time than it takes to track.
constexpr size_t kTinyWorldPages = 128;
// More stale pages than this are left to the idle time, unless that has been too short.
constexpr size_t kLightStepPages = 128;
// Covers 40 MB in about 40 s.
constexpr size_t kPagesAuditedPerStep = 8;

}  // namespace

Capture::Capture(const Memory& memory, Step step, Bulletin& bulletin, Tracking tracking,
                 std::function<void(Step)> on_scanned)
    : pages_(memory.pages()),
      step_(step),
      bulletin_(bulletin),
      hashes_(memory.bytes(), bulletin, std::move(on_scanned)) {
  try {
    if (tracking == Tracking::kAutomatic && pages_ > kTinyWorldPages) {
      tracker_.emplace(memory, kAllowance);
    }
  } catch (const Error& error) {
    stop_tracking(error.what());
  }
  bulletin_.post_begun(step_);
  refresh({});
  hashes_.next_step();
}

std::optional<StateHash> Capture::settle(Deadline deadline) {
  hashes_.end_scan();
  short_of_idle_time_ = hashes_.stale_pages() > 0;
  return refresh(deadline);
}

void Capture::begin_step(Duration spent) {
  hashes_.end_scan();
  bulletin_.post_begun(++step_);
  allowance_ = kAllowance - spent;
  if (tracker_) tracker_->begin_step(allowance_);
}

std::optional<StateHash> Capture::end_step() {
  added_during_step_ = tracker_ ? tracker_->end_step() : Duration();
  const Deadline deadline(allowance_ - added_during_step_);

  if (tracker_) tracker_->collect(hashes_, deadline);
  if (tracker_ && !deadline.passed()) audit();
  hashes_.mark_stale(tracker_ ? tracker_->reach() : 0, pages_);
  hashes_.next_step();

  const size_t worth_trying = short_of_idle_time_ ? 16 * kLightStepPages : kLightStepPages;
  if (hashes_.stale_pages() <= worth_trying) {
    if (const auto hash = refresh(deadline)) return hash;
  }
  hashes_.start_scan(step_);
  return std::nullopt;
}

std::optional<StateHash> Capture::refresh(Deadline deadline) {
  hashes_.refresh(deadline);
  const std::optional<StateHash> hash = hashes_.hash();
  if (hash) bulletin_.post_hash(Bulletin::kTickThread, step_, *hash);
  return hash;
}

// Tracking sees every write through the world's own addresses, but none by a device.
void Capture::audit() {
  for (size_t count = 0; count < kPagesAuditedPerStep; ++count) {
    const size_t page = next_audited_++ % tracker_->reach();
    if (hashes_.audit(page)) continue;
    stop_tracking(fmt::format(
        "by step {}, page {} of the world had changed unseen, so recent hashes may not re-run; "
        "find what writes the world from outside the game",
        step_, page));
    return;
  }
}

void Capture::stop_tracking(std::string_view why) {
  tracker_.reset();
  log::warning("writes are not tracked, so the whole world is scanned between steps", "why", why);
}

std::optional<std::string> why_tracking_is_unavailable() {
  try {
    const ScratchWorld world(kBlockBytes);
    const BoundedTracker tracker(world.memory(), Capture::kAllowance);
    return std::nullopt;
  } catch (const Error& error) {
    return error.what();
  }
}

}  // namespace tickrec::capture
