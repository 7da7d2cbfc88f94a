#include "sdk/shared_memory/shared_feed.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <fstream>

#include "base/cut_readings.hpp"
#include "base/priority.hpp"
#include "base/quota_pacer.hpp"
#include "os/offload.hpp"
#include "sdk/shared_memory/checkpointer.hpp"

namespace tickrec::shared_memory {
namespace {

using namespace std::chrono_literals;
using Phase = RoomState::Phase;

// Uploads also give way to a recorder, which may be answering a press.
constexpr int kUplinkNiceness = kNicenessBesideSteps + 3;
constexpr capture::Duration kBacktracePatience = 200ms;
// For a thread that may only be waiting for a core.
constexpr capture::Duration kLongBacktracePatience = 3s;
// A step that has read anything as lately as this may well go on reading.
constexpr capture::Duration kQuietIfStuck = kHangAfter / 2;
// A backlog is read in parts, between which the uplink sends, frees and answers.
constexpr size_t kMostStepsAtOnce = 2048;
constexpr uint64_t kMostBytesAtOnce = 4 * limits::kMiB;
// Room for the steps that come until the uplink looks again.
constexpr uint64_t kSpareRingBytes = StepRing::kBytes / 8;

void check_version(int link_fd) {
  uint64_t version = 0;
  if (pread(link_fd, &version, sizeof version, 0) != sizeof version ||
      version != Shared::kVersion) {
    fail(Cause::kInvalid,
         "an uplink is started by its room, through an SDK of the same version as this tickrec. "
         "Put the tickrec that the game server was linked with beside it, or name that in "
         "TICKREC_PROGRAM");
  }
}

capture::MemoryFile checked_link_file(Fd fd) {
  check_version(fd.get());
  return capture::MemoryFile(std::move(fd));
}

class Feed final : public SharedFeed {
 public:
  Feed(os::Loop& loop, Descriptors descriptors)
      : loop_(loop),
        link_(checked_link_file(std::move(descriptors.shared)),
              capture::Mapping::Access::kReadWrite),
        shared_(*reinterpret_cast<Shared*>(link_.bytes().data())),
        spool_(std::move(descriptors.spool)),
        doorbell_(std::move(descriptors.doorbell)),
        start_(decode_session_start(shared_.start.get())),
        steps_(shared_.steps),
        checkpointer_(shared_, start_) {
    start_.session = shared_.session;
  }

  void name_session(const SessionId& session) override {
    if (!shared_.hello) start_.session = shared_.session = session;
  }

  void hello() override { shared_.hello = true; }
  void say_result(Result result) override { shared_.result = result; }
  uint64_t game_digest() const override { return shared_.game_digest; }
  int spool_fd() const override { return spool_.get(); }
  int doorbell_fd() const override { return doorbell_.get(); }
  void clear_doorbell() override { shared_memory::clear_doorbell(doorbell_.get()); }

  const SessionStart& start() const override { return start_; }
  BytesView set_up_readings() const override { return shared_.is_set_up_packed ? "" : set_up(); }
  BytesView packed_set_up() const override { return shared_.is_set_up_packed ? set_up() : ""; }
  RoomStats stats() const override { return shared_.counters.read(); }
  uint64_t quota_stalls() const override {
    return quota_ ? std::max(quota_->stalls(), earlier_stalls_) - earlier_stalls_ : 0;
  }
  uint64_t world_bytes() const override { return checkpointer_.world_bytes(); }
  uint32_t step_cpu_us() const override { return shared_.counters.step_cpu_us; }

  RoomState state() override {
    const Phase now = phase();
    RoomState state = now == Phase::kCrashed ? shared_.state_if_gone() : RoomState{.phase = now};
    state.step = shared_.capture_feed.begun();
    if (now == Phase::kHung) state.backtrace = shared_.backtrace.get();
    if (const uint64_t written = shared_.steps.written;
        now == Phase::kRunning && std::exchange(written_, written) != written)
      written_at_ = capture::Clock::now();
    return state;
  }

  std::vector<StepRecord> read_steps() override {
    const bool ended = ending() != Phase::kRunning;
    std::vector<StepRecord> records;
    uint64_t bytes = 0;
    while (records.size() < kMostStepsAtOnce && bytes < kMostBytesAtOnce &&
           (ended ? steps_.has_next() : steps_.has_finished_next())) {
      std::optional<StepReader::Peeked> next = steps_.peek();
      StepRecord& record = next.value().record;
      bytes += record.actions.size() + record.readings.size();
      if (!shared_.take_posted_hash(*next)) {
        if (!ended) break;
        record.messages.reset();  // The room ended in this step, if only while hashing it.
      }
      // The step in which the room ended stays, so that its mark does not pass for a sound one.
      if (next->is_dropped && !record.messages) record.readings = cut_to_clock(record.readings);
      if (!next->is_dropped || !record.messages) records.push_back(std::move(record));
      steps_.advance();
    }
    return records;
  }

  bool has_more_steps() const override {
    return steps_.has_settled_next() || (steps_.has_next() && ending() != Phase::kRunning);
  }
  // An unpaced room waits, and a paced one has room for a burst of readings.
  bool can_steps_wait() const override {
    const uint64_t waiting = shared_.steps.waiting_bytes();
    return shared_.unpaced || (shared_.steps.waiting_reading_bytes() > waiting / 2 &&
                               waiting < StepRing::kBytes - kSpareRingBytes);
  }
  void keep_steps_waiting() override { steps_.note_pause(); }
  std::optional<Step> last_dropped_step() const override { return steps_.passed_drop(); }

  std::optional<StepRecord> unfinished_step() override {
    StepReader ahead = steps_;
    for (; std::optional<StepReader::Peeked> next = ahead.peek(); ahead.advance()) {
      StepRecord& record = next->record;
      if (record.messages) continue;
      if (next->is_dropped) {
        record.readings = cut_to_clock(record.readings);
      } else if (capture::Clock::now() < written_at_ + kQuietIfStuck) {
        note_cut_short(record.readings);
      }
      return std::move(record);
    }
    return std::nullopt;
  }

  void confirm(Step step) override { steps_.confirm(step); }
  uint64_t confirmed_place() const override { return shared_.steps.confirmed; }
  Rescue* rescue() override { return &shared_.rescue; }

  std::vector<Press> read_presses() override {
    std::vector<Press> presses = shared_.presses.pending(known_presses_);
    // Two threads that add one press at the same instant take a slot each.
    std::erase_if(presses, [&](const Press& press) {
      return !known_presses_.insert(PressTable::key(press.mark)).second;
    });
    return presses;
  }

  void show_saving(uint8_t percent) override { shared_.saving_percent = percent; }

  void answer(const MarkId& mark, const Answer& answer) override {
    shared_.saving_percent = 0;
    shared_.presses.answer(mark, answer);
    known_presses_.erase(PressTable::key(mark));
    shared_.rescue.wake_writer();
    ring_doorbell(doorbell_.get());
  }

  bool hears_answers() const override { return !has_hung_up(doorbell_.get()); }

  std::vector<Step> checkpoints() const override { return checkpointer_.steps(); }
  std::optional<uint64_t> changed_bytes(Step from, Step to) const override {
    return checkpointer_.changed_bytes(from, to);
  }
  void confirm_base(Step step) override {
    checkpointer_.confirm_base(step);
    // The session is in the spool by now, with these.
    madvise(shared_.set_up_space().data(), shared_.set_up_bytes, MADV_REMOVE);
  }
  void want_checkpoint() override { checkpointer_.want_checkpoint(); }

  os::Task<format::Packed> pack(format::Piece::Kind kind, Step step,
                                std::optional<format::Piece> earlier, ObjectStore store) override {
    Checkpointer::Packing packing = checkpointer_.pack(kind, step, earlier, store);
    const auto take = [queue = packing.objects] { return queue->take(); };
    for (;;) {
      const std::vector<format::Object> objects = co_await os::offload(loop_, take);
      if (objects.empty()) co_return packing.rest.get();
      for (const format::Object& object : objects) store.keep(object);
    }
  }
  bool read_first_world(const TakeChunk& take) override {
    return checkpointer_.read(start_.first_step, take);
  }
  void hurry_base() override { checkpointer_.hurry_base(); }
  void pause_base(std::chrono::nanoseconds time) override { checkpointer_.pause_base(time); }
  void put_off_base(bool is_put_off) override { checkpointer_.put_off_base(is_put_off); }

  std::string intake_address() const override { return Bytes(shared_.intake_address.get()); }
  void set_intake_address(std::string_view address) override {
    limits::check_bytes("the intake's address", address.size(),
                        shared_.intake_address.bytes.size());
    shared_.intake_address.set(address);
  }
  std::optional<ClientKey> client_key(uint32_t client) const override {
    return shared_.client_keys.find(client);
  }
  bool has_given_tickets() const override { return !shared_.client_keys.empty(); }

 private:
  BytesView set_up() const {
    return {shared_.set_up_space().data(),
            std::min(shared_.set_up_bytes, limits::kReadingBytesAtOnce)};
  }

  // kRunning while the room may yet write something.
  Phase ending() const {
    return has_hung_up(doorbell_.get()) ? shared_.state_if_gone().phase : shared_.ended.load();
  }

  Phase phase() {
    if (const Phase ended = ending(); ended != Phase::kRunning) return ended;
    const capture::Clock::time_point since = shared_.stepping_since;
    const capture::Clock::time_point now = capture::Clock::now();
    if (since == capture::Clock::time_point() || now - since < kStuckAfter) return Phase::kRunning;
    if (now - since < kHangAfter) {
      // A watchdog may kill it at any time now. One that waits is left alone, or its call may fail.
      if (signalled_ < since && is_tick_thread_running()) signal_tick_thread(now);
      return Phase::kRunning;
    }
    if (signalled_ < since + kHangAfter) signal_tick_thread(now);
    const bool may_answer = now - signalled_ < kBacktracePatience ||
                            (now - signalled_ < kLongBacktracePatience &&
                             shared_.backtrace.size == 0 && is_tick_thread_running());
    return may_answer ? Phase::kRunning : Phase::kHung;
  }

  void signal_tick_thread(capture::Clock::time_point now) {
    signalled_ = now;
    if (shared_.server_has_backtrace_signal) return;
    tgkill(shared_.room_pid, shared_.tick_thread, kBacktraceSignal);
  }

  // Or ready to.
  bool is_tick_thread_running() const {
    std::string line;
    std::getline(std::ifstream(fmt::format("/proc/{}/task/{}/stat", shared_.room_pid,
                                           shared_.tick_thread.load())),
                 line);
    return line.substr(line.rfind(')') + 1).starts_with(" R");
  }

  os::Loop& loop_;
  capture::Mapping link_;
  Shared& shared_;
  Fd spool_;
  Fd doorbell_;
  SessionStart start_;
  StepReader steps_;
  uint64_t written_ = 0;  // The ring's end, and when that last moved.
  capture::Clock::time_point written_at_;
  std::unordered_set<uint64_t> known_presses_;
  capture::Clock::time_point signalled_;
  const std::optional<CpuQuota> quota_ = Container::of_process().cpu_quota();
  const uint64_t earlier_stalls_ = quota_ ? quota_->stalls() : 0;
  Checkpointer checkpointer_;
};

}  // namespace

std::unique_ptr<SharedFeed> SharedFeed::open(os::Loop& loop, Descriptors descriptors) {
  return std::make_unique<Feed>(loop, std::move(descriptors));
}

void SharedFeed::require_room() { check_version(kSharedFd); }

std::unique_ptr<SharedFeed> SharedFeed::inherit(os::Loop& loop) {
  give_way_to_steps(kUplinkNiceness);
  // A Ctrl-C that ends the room must leave its uplink to save the rest. A session also has a
  // priority of its own (uplink::SessionPriority), which starts high, since the room is waiting.
  if (setsid() < 0) setpgid(0, 0);
  if (const std::optional<CpuQuota> quota = Container::of_process().cpu_quota())
    keep_within_quota(*quota, getppid());
  // Duplicates, since these numbers may belong to something else if no room started this process.
  const auto copy = [](int fd) { return Fd(fcntl(fd, F_DUPFD_CLOEXEC, 0)); };
  return open(loop, {copy(kSharedFd), copy(kSpoolFd), copy(kDoorbellFd)});
}

}  // namespace tickrec::shared_memory
