#include "sdk/shared_memory/shared.hpp"

#include <poll.h>
#include <pthread.h>
#include <sys/socket.h>

namespace tickrec::shared_memory {
namespace {

constexpr capture::Duration kLongestStandstill = std::chrono::seconds(1);
// Other threads may go on stepping, so that the writer never catches up.
constexpr capture::Duration kLongestWait = std::chrono::minutes(1);

// The processor time of another thread. It stays the same if there is no such thread.
std::pair<time_t, int64_t> work_done_by(clockid_t thread) {
  clockid_t own = 0;
  pthread_getcpuclockid(pthread_self(), &own);
  timespec time{};
  if (thread != 0 && thread != own) clock_gettime(thread, &time);
  return {time.tv_sec, time.tv_nsec};
}

}  // namespace

void Rescue::wake_writer() {
  if (has_writer) news.ring();
}

void Rescue::wake_resting_writer() {
  if (!will_look_soon) wake_writer();
}

void Rescue::await_writer() {
  constexpr timespec kPause{.tv_nsec = 100'000};
  if (!has_writer) return;
  news.ring();
  const uint32_t wanted = news.count();
  const capture::Clock::time_point start = capture::Clock::now();
  capture::Clock::time_point last_progress = start;
  for (auto work = work_done_by(writers_clock); static_cast<int32_t>(wanted - news_written) > 0;) {
    nanosleep(&kPause, nullptr);
    const capture::Clock::time_point now = capture::Clock::now();
    if (const auto more = work_done_by(writers_clock); std::exchange(work, more) != more)
      last_progress = now;
    if (now >= std::min(last_progress + kLongestStandstill, start + kLongestWait)) return;
  }
}

RoomState Shared::state_if_gone() const {
  using Phase = RoomState::Phase;
  const Leaving how = leaving;
  RoomState state{.phase = ended, .signal = signal};
  if (state.phase == Phase::kRunning) {
    const bool between_steps = stepping_since.load() == capture::Clock::time_point();
    const bool clean = how == Leaving::kStop || (how == Leaving::kExit && between_steps);
    state.phase = clean && state.signal == 0 ? Phase::kExited : Phase::kCrashed;
  }
  if (state.phase != Phase::kCrashed) return {.phase = state.phase};
  if (how == Leaving::kGameError) state.death = RoomState::Death::kGameError;
  if (how == Leaving::kExit && state.signal == 0) state.death = RoomState::Death::kExitCall;
  state.backtrace = backtrace.get();
  return state;
}

bool Shared::take_posted_hash(StepReader::Peeked& peeked) const {
  StepRecord& record = peeked.record;
  if (!peeked.settled && record.messages) record.hash = capture_feed.hash_of(record.step);
  return peeked.settled || record.hash;
}

// If the socket is full, the other side has been rung already.
void ring_doorbell(int socket) { send(socket, "!", 1, MSG_DONTWAIT | MSG_NOSIGNAL); }

bool clear_doorbell(int socket) {
  for (std::array<char, 256> rings;;) {
    const ssize_t count = recv(socket, rings.data(), rings.size(), MSG_DONTWAIT);
    if (count == 0 || (count < 0 && errno == ECONNRESET)) return false;
    if (count < 0) return true;
  }
}

bool has_hung_up(int socket) {
  pollfd wanted{.fd = socket};
  return poll(&wanted, 1, 0) == 1 && (wanted.revents & POLLHUP) != 0;
}

}  // namespace tickrec::shared_memory
