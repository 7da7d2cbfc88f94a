#include "uplink/rescue_keeper.hpp"

#include <future>

#include "base/log.hpp"
#include "os/offload.hpp"
#include "uplink/first_world_file.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

// On top of twice the spool, any part of which may come all at once.
constexpr uint64_t kMostLagBytes = 64 * limits::kMiB;
// Charged for each job, so that a bound on bytes also bounds their number.
constexpr uint64_t kJobBytes = 256;
// The disk is the machine's. It keeps this much, and the room that an unsent session would need.
constexpr uint64_t kLeastFreeBytes = 64 * limits::kMiB;
constexpr uint64_t kBytesBetweenChecks = 4 * limits::kMiB;
constexpr os::Duration kRetryInterval = 1min;
constexpr os::Duration kLongestOpening = 1s;

}  // namespace

RescueKeeper::RescueKeeper(LiveSession& session, History& history)
    : session_(session), history_(history) {
  shared_memory::Rescue* const rescue = session_.room.rescue();
  const UplinkOptions& options = session_.options;
  if (rescue == nullptr) return;
  const os::Path earlier_stem = rescue->stem.get();
  if (!earlier_stem.empty()) {
    take_files(earlier_stem);
  } else {
    const std::string name = fmt::format(".{:013}-{}-{}", session_.info.started_unix_ms(),
                                         session_.id(), options.writer);
    const auto takes = [&](const os::Path& folder) { return take_files(folder / name); };
    if (std::ranges::any_of(options.rescue_folders, takes))
      rescue->stem.set(files_->stem().native());
  }
  rescue->is_wanted = files_.has_value();
  if (!files_) return;
  rescue_ = rescue;
  thread_ = capture::start_background_thread("tickrec-rescue", 0,
                                             [this](const std::stop_token& stop) { run(stop); });
  copy_afresh();
  session_.spool.watch(std::bind_front(&RescueKeeper::copy_change, this));
  is_first_ = earlier_stem.empty();
  if (is_first_) session_.room.pause_base(kLongestOpening);
}

RescueKeeper::~RescueKeeper() { stop(); }

bool RescueKeeper::take_files(const os::Path& stem) try {
  limits::check_bytes("the path", stem.native().size(), shared_memory::Rescue::kStemBytes);
  session_.host.disk.make_folder(stem.parent_path());
  use_ = RescueFiles(stem).use();
  files_.emplace(stem);
  return true;
} catch (const Error& error) {
  log::debug("no rescue files", "why", error.what());
  return false;
}

void RescueKeeper::poll() {
  if (rescue_ == nullptr) return;
  if (has_given_up_) {
    next_try_ = std::min(next_try_, session_.now() + kRetryInterval);
    if (session_.now() >= next_try_) copy_afresh();
  }
  if (is_far_behind()) copy_afresh();
  if (!has_base_ && history_.latest(format::Piece::BASE) != nullptr) {
    has_base_ = true;
    post({[this] { session_.host.disk.remove(files_->first_world()); }});
  }
  const uint64_t place = session_.room.confirmed_place();
  if (std::exchange(confirmed_place_, place) != place)
    post({[this, place] { rescue_->spooled_until = place; }});
}

void RescueKeeper::remove() {
  if (rescue_ == nullptr) return;
  shared_memory::Rescue& rescue = *rescue_;
  drop_jobs();
  stop();
  rescue.is_wanted = false;
  files_->remove();
}

// A job that is dropped breaks its promise, which ends the wait too.
os::Task<> RescueKeeper::first_written() {
  if (!is_first_) co_return;
  auto done = std::make_shared<std::promise<void>>();
  const auto wait = [awaited = done->get_future().share()] { awaited.wait_for(kLongestOpening); };
  post({[done = std::move(done)] { done->set_value(); }});
  co_await os::offload(session_.loop(), wait);
  session_.room.pause_base({});
}

void RescueKeeper::stop() {
  if (rescue_ == nullptr) return;
  session_.spool.watch(nullptr);
  thread_.request_stop();
  thread_.join();
  rescue_ = nullptr;
}

// Whether most of the waiting changes have been undone since, so that a new copy is less work.
bool RescueKeeper::is_far_behind() {
  const std::lock_guard lock(mutex_);
  if (waiting_bytes_ <= kMostLagBytes) return false;
  uint64_t bytes = 0;
  for (const Bytes& key : session_.spool.keys(""))
    bytes += kJobBytes + session_.spool.size_of(key).value();
  return waiting_bytes_ > 2 * bytes + kMostLagBytes;
}

void RescueKeeper::drop_jobs() {
  const std::lock_guard lock(mutex_);
  jobs_.clear();
  waiting_bytes_ = 0;
}

// An earlier copy stands until this one is whole, and the room's log keeps the steps that it lacks.
void RescueKeeper::copy_afresh() {
  drop_jobs();
  has_base_ = false;
  confirmed_place_ = 0;
  has_given_up_ = false;
  next_try_ = os::kNever;
  os::Disk& disk = session_.host.disk;
  post({[this, &disk, slots = session_.options.spool_slots] {
    disk.remove(files_->draft_of_spool());
    file_ = disk.open(files_->draft_of_spool(), os::Disk::IfMissing::kCreate);
    require_room();
    copy_.emplace(file_, slots);
  }});
  for (const Bytes& key : session_.spool.keys("")) copy_change(key, session_.spool.get(key));
  post({[this, &disk] {
    disk.rename(files_->draft_of_spool(), files_->spool());
    has_warned_ = false;
    rescue_->is_wanted = true;
    rescue_->wake_writer();
  }});
  if (history_.latest(format::Piece::BASE) == nullptr)
    post({std::bind_front(&RescueKeeper::copy_first_world, this, session_.info.world_bytes())});
}

void RescueKeeper::copy_change(BytesView key, std::optional<BytesView> value) {
  if (has_given_up_) return;
  const uint64_t bytes = value ? value->size() : 0;
  post({[this, bytes, key = Bytes(key), value = std::optional<Bytes>(value)] {
          unchecked_bytes_ += bytes;
          if (unchecked_bytes_ >= kBytesBetweenChecks) require_room();
          copy_->change(key, value);
        },
        bytes});
}

void RescueKeeper::post(Job job) {
  const std::lock_guard lock(mutex_);
  if (has_given_up_) return;
  waiting_bytes_ += job.bytes += kJobBytes;
  jobs_.push_back(std::move(job));
  posted_.notify_one();
}

void RescueKeeper::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  for (; posted_.wait(lock, stop, [this] { return !jobs_.empty(); }); lock.lock()) {
    const Job job = std::move(jobs_.front());
    jobs_.pop_front();
    waiting_bytes_ -= job.bytes;
    lock.unlock();
    try {
      job.work();
    } catch (const Error& error) {
      give_up(error.what());
    }
  }
}

// An earlier uplink's is written over with the same bytes.
void RescueKeeper::copy_first_world(uint64_t world_bytes) try {
  require_room(2 * world_bytes);
  write_first_world([this](const auto& take) { return session_.room.read_first_world(take); },
                    *session_.host.disk.open(files_->first_world(), os::Disk::IfMissing::kCreate));
} catch (const Error& error) {
  log::debug("the first world is not among the rescue files", "why", error.what());
  session_.host.disk.remove(files_->first_world());
}

void RescueKeeper::require_room(uint64_t more_bytes) {
  unchecked_bytes_ = 0;
  const uint64_t free_bytes = session_.host.disk.free_bytes(files_->stem().parent_path());
  if (free_bytes < kLeastFreeBytes + 2 * file_->size() + more_bytes)
    fail(Cause::kDiskFull, "the disk is nearly full");
}

void RescueKeeper::give_up(const char* why) {
  if (!std::exchange(has_warned_, true)) {
    log::warning("a kill of both the room and its uplink would now lose what is unsent", "folder",
                 files_->stem().parent_path().native(), "why", why);
  }
  copy_.reset();
  file_.reset();
  std::error_code ignored;  // The room empties its log, and the copy then counts for nothing.
  std::filesystem::remove(files_->spool(), ignored);
  std::filesystem::remove(files_->draft_of_spool(), ignored);
  std::filesystem::remove(files_->first_world(), ignored);
  rescue_->is_wanted = false;
  const std::lock_guard lock(mutex_);
  jobs_.clear();
  waiting_bytes_ = 0;
  has_given_up_ = true;
}

}  // namespace tickrec::uplink
