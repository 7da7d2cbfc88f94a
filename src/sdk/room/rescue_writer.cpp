#include "sdk/room/rescue_writer.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/statvfs.h>

#include <mutex>

#include "base/cut_readings.hpp"
#include "base/log.hpp"

namespace tickrec::room {
namespace {

using namespace std::chrono_literals;

// A usual room fills this in seconds, so most of it is dropped before the kernel writes it out.
constexpr uint64_t kFileBytes = 256 * limits::kKiB;
constexpr uint64_t kUncheckedBytes = 4 * kFileBytes;
// The disk is the machine's, so even the step that crashed a room leaves this much of it.
constexpr uint64_t kLeastFreeBytes = 16 * limits::kMiB;
// Copies of a step that is still running must leave room for its last, which is larger.
constexpr uint64_t kSpareForRunningStep = 8;
// For the room's counts, and for what a step that hangs has read.
constexpr capture::Duration kLongestRest = 1s;
constexpr capture::Duration kLongestWatch = 50ms;
// An unpaced room may step in microseconds, and would have a core spent on waking this thread.
constexpr capture::Duration kUnpacedRest = 1ms;
constexpr capture::Duration kRestAfterFailure = 10s;

// It shows that the room lives, so no forked child may keep it.
std::atomic<int> own_lock = -1;

void drop_lock() {
  if (const int lock = own_lock.exchange(-1); lock >= 0) close(lock);
}

}  // namespace

RescueWriter::RescueWriter(shared_memory::Shared& shared, shared_memory::SessionStart start)
    : shared_(shared), rescue_(shared.rescue), start_(std::move(start)), steps_(shared.steps) {
  start_.session = shared.session;
  const Bytes stem(rescue_.stem.get());
  if (stem.empty()) return;
  const auto open_file = [&](size_t index) {
    const Bytes path = Bytes(stem).append(shared_memory::kRescueLogEndings.at(index));
    return Fd(open(path.c_str(), O_RDWR | O_CLOEXEC));
  };
  files_ = {open_file(0), open_file(1)};
  Fd lock = open_file(1);
  if (!files_[0] || !files_[1] || flock(lock.get(), LOCK_SH | LOCK_NB) != 0) {
    log::warning("the room keeps no rescue log", "file", stem, "why", std::strerror(errno));
    return;
  }
  static std::once_flag once;
  std::call_once(once, [] { pthread_atfork(nullptr, nullptr, drop_lock); });
  own_lock = lock.release();
  // A new thread may be late, and without the log's start a sender can use none of these files.
  look();
  rescue_.has_writer = true;
  thread_ = capture::start_background_thread("tickrec-rescue", 0,
                                             [this](const std::stop_token& stop) { run(stop); });
}

RescueWriter::~RescueWriter() {
  if (!thread_.joinable()) return;
  thread_.request_stop();
  rescue_.news.ring();
  thread_.join();
  rescue_.has_writer = false;
  drop_lock();
}

void RescueWriter::run(const std::stop_token& stop) {
  if (clockid_t clock = 0; pthread_getcpuclockid(pthread_self(), &clock) == 0)
    rescue_.writers_clock = clock;
  // The end of each step wakes it. If the next is late, that one may be running out of memory.
  const capture::Duration until_late = capture::Duration(1500ms) / start_.steps_per_second;
  for (uint32_t news = 0;;) {
    const uint32_t old_news = std::exchange(news, rescue_.news.count());
    rescue_.will_look_soon = news != old_news;
    const bool is_last = stop.stop_requested();
    look();
    rescue_.note_written(news);
    if (is_last) return;
    if (shared_.unpaced) std::this_thread::sleep_for(kUnpacedRest);
    rescue_.news.wait(news,
                      rescue_.will_look_soon ? std::min(until_late, kLongestWatch) : kLongestRest);
  }
}

void RescueWriter::look() try {
  if (capture::Clock::now() >= next_try_) rescue_.is_wanted ? write_news() : clear();
} catch (const Error& error) {
  log::warning("the rescue log could not be written", "why", error.what());
  clear();
  next_try_ = capture::Clock::now() + kRestAfterFailure;
}

void RescueWriter::write_news() {
  has_failed_ = shared_memory::RescueState{shared_.state_if_gone()}.tells_of_failure();
  // How it failed goes first, since its step may have read a whole level.
  if (has_failed_ && file_bytes_ > 0) {
    add_presses_and_state();
    write_out();
  }
  if (file_bytes_ > 0 && shared_.steps.written > steps_.place() + kUncheckedBytes) write_lag(true);
  do {
    const bool is_other_spent = rescue_.spooled_until >= other_file_until_;
    if (file_bytes_ == 0 || (file_bytes_ >= kFileBytes && is_other_spent)) begin_other_file();
    add_steps();
    add_presses_and_state();
    write_out();
  } while (steps_.has_settled_next());
  if (!lacks_running_step_) write_lag(false);
  if (has_failed_) {
    add_steps();  // The last may have come after a full batch.
    shared_memory::append_rescue_end(unwritten_, states_);
    write_out();
  }
  if (unwritten_.capacity() > kFileBytes) unwritten_.shrink_to_fit();
}

// A room may crash while a level is being copied, and be killed before the log says so.
void RescueWriter::write_lag(bool lags) {
  if (std::exchange(lags_, lags) == lags) return;
  add_presses_and_state();
  shared_memory::append_rescue_lag(unwritten_, ++lag_records_, lags);
  write_out();
}

void RescueWriter::write_out() {
  if (!has_room(0, kLeastFreeBytes / 2)) fail(Cause::kDiskFull, "the disk is nearly full");
  for (BytesView left = unwritten_; !left.empty();) {
    const ssize_t count =
        pwrite(files_[0].get(), left.data(), left.size(), static_cast<off_t>(file_bytes_));
    if (count <= 0) fail_errno("write the rescue log");
    file_bytes_ += count;
    left.remove_prefix(count);
  }
  unwritten_.clear();
}

// Whether the disk would have `spare_bytes` left after that much more. A usual log is not checked.
bool RescueWriter::has_room(uint64_t bytes, uint64_t spare_bytes) const {
  bytes += unwritten_.size();
  struct statvfs disk{};
  return file_bytes_ + bytes <= kUncheckedBytes || fstatvfs(files_[0].get(), &disk) != 0 ||
         disk.f_bavail * disk.f_frsize >= bytes + spare_bytes;
}

// A step that does not fit loses its readings, and costs the log nothing else. While the room goes
// on, the log leaves as much of the disk free as it takes.
void RescueWriter::add_step(shared_memory::StepReader::Peeked& step, bool is_final) {
  Bytes& readings = step.record.readings;
  const uint64_t bytes = readings.size();
  bool is_dropped = step.is_dropped;
  lacks_running_step_ = false;
  if (bytes > kUncheckedBytes && !is_dropped) {
    const uint64_t logged = file_bytes_ + std::max<off_t>(0, lseek(files_[1].get(), 0, SEEK_END));
    lacks_running_step_ =
        !is_final && !has_failed_ && !has_room(bytes, logged + kSpareForRunningStep * bytes);
    if (lacks_running_step_) return;
    is_dropped = !has_room(bytes, kLeastFreeBytes + (has_failed_ ? 0 : logged + bytes));
    if (is_dropped) {
      log::warning("the rescue log lacks what a step read", "step", step.record.step, "why",
                   "the disk is nearly full");
    }
  }
  if (is_dropped) readings = clock_after(readings, 0);
  shared_memory::append_rescue_step(unwritten_, step.record, is_final, is_dropped, ++records_);
}

// A log that has stopped would later be taken for the room's end.
void RescueWriter::clear() {
  if (!std::exchange(state_, std::nullopt) && file_bytes_ == 0) return;
  for (const Fd& file : files_) std::ignore = ftruncate(file.get(), 0);
  file_bytes_ = 0;
  lags_ = false;
  unwritten_.clear();
  steps_.rewind();
}

void RescueWriter::begin_other_file() {
  std::swap(files_[0], files_[1]);
  if (ftruncate(files_[0].get(), 0) != 0) fail_errno("empty the rescue log");
  file_bytes_ = 0;
  other_file_until_ = steps_.place();
  running_.reset();
  state_.reset();
  append_rescue_start(unwritten_, start_);
  if (lags_) shared_memory::append_rescue_lag(unwritten_, ++lag_records_, true);
}

void RescueWriter::add_steps() {
  while (unwritten_.size() < kFileBytes) {
    shared_memory::StepReader ahead = steps_;
    std::optional<shared_memory::StepReader::Peeked> next;
    try {
      next = ahead.peek();
      if (next) ahead.advance();
    } catch (const Error&) {
      if (!steps_.is_overtaken()) throw;
    }
    if (steps_.is_overtaken()) {
      steps_.rewind();
      continue;
    }
    if (!next) return;
    const bool is_final = shared_.take_posted_hash(*next);
    const std::tuple progress(next->record.step, next->record.readings.size(), next->is_dropped,
                              has_failed_);
    if (is_final || std::exchange(running_, progress) != progress) add_step(*next, is_final);
    if (!is_final) return;
    steps_.go_to(ahead.place());
  }
}

void RescueWriter::add_presses_and_state() {
  // In this order, a press that comes in between is added again the next time.
  shared_memory::RescueState state{shared_.state_if_gone(), shared_.presses.pending_keys()};
  if (state == state_ && capture::Clock::now() < stats_due_) return;
  std::unordered_set<uint64_t> known;
  if (state_) known.insert(state_->waiting.begin(), state_->waiting.end());
  for (const shared_memory::Press& press : shared_.presses.pending(known))
    append_rescue_press(unwritten_, press);
  append_rescue_state(unwritten_, ++states_, state, shared_.counters.read());
  state_ = std::move(state);
  stats_due_ = capture::Clock::now() + kLongestRest;
}

}  // namespace tickrec::room
