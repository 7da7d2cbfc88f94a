#include "sdk/room/last_fault.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <ucontext.h>
#include <unwind.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>

#include "base/fd.hpp"

namespace tickrec::room {
namespace {

// A handler with SA_NODEFER leaves no sign to other threads that it is running. A crash reporter is
// done by then.
constexpr capture::Duration kLongestUnseenHandler = std::chrono::seconds(5);
constexpr int kAnswerPatienceMs = 1000;

// False if the thread has ended.
bool is_blocked(int signal, pid_t thread) {
  std::array<char, 2048> text{};
  fmt::format_to_n(text.data(), text.size(), "/proc/self/task/{}/status", thread);
  const Fd file(open(text.data(), O_RDONLY | O_CLOEXEC));
  if (!file) return errno != ENOENT;
  const ssize_t size = read(file.get(), text.data(), text.size());
  const std::string_view status(text.data(), std::max<ssize_t>(size, 0));
  constexpr std::string_view kLabel = "\nSigBlk:\t";
  const size_t at = status.find(kLabel);
  uint64_t blocked = UINT64_MAX;
  if (at != status.npos) std::from_chars(&status[at] + kLabel.size(), status.end(), blocked, 16);
  return (blocked >> (signal - 1) & 1) != 0;
}

}  // namespace

void LastFault::note(uint64_t instruction, const void* restorer) {
  restorer_ = reinterpret_cast<uint64_t>(restorer);
  instruction_ = instruction;
  thread_ = gettid();
  at_ = capture::Clock::now();
}

// It stops at the signal's own frame. The one that was interrupted may be at no code at all, as
// after a call through a bad pointer.
bool LastFault::is_handled_by_caller() const {
  if (gettid() != thread_) return false;
  struct Search {
    uint64_t instruction, restorer;
    bool found = false;
  } search{instruction_, restorer_};
  const auto look = [](_Unwind_Context* frame, void* data) {
    auto& [instruction, restorer, found] = *static_cast<Search*>(data);
    uint64_t at = _Unwind_GetIP(frame);
    if (at == restorer)
      at = std::bit_cast<ucontext_t*>(_Unwind_GetCFA(frame))->uc_mcontext.gregs[REG_RIP];
    found = at == instruction;
    return found ? _URC_END_OF_STACK : _URC_NO_REASON;
  };
  _Unwind_Backtrace(look, &search);
  return search.found;
}

bool LastFault::is_over(int signal, const struct sigaction& handler) const {
  if (handler.sa_handler == SIG_DFL) return false;
  if (gettid() == thread_) return !is_handled_by_caller();
  // A crash reporter puts the default action back before it returns, and abort() does so itself.
  struct sigaction current{};
  sigaction(signal, nullptr, &current);
  if (current.sa_handler != handler.sa_handler) return false;
  if ((handler.sa_flags & SA_NODEFER) == 0) return !is_blocked(signal, thread_);
  return capture::Clock::now() - at_.load() >= kLongestUnseenHandler;
}

bool LastFault::has_left_handler(int question) {
  if (gettid() == thread_) return !is_handled_by_caller();
  answer_ = Answer::kAwaited;
  if (question != 0 && !is_blocked(question, thread_) && tgkill(getpid(), thread_, question) == 0) {
    for (int ms = 0; ms < kAnswerPatienceMs && answer_ == Answer::kAwaited; ++ms)
      poll(nullptr, 0, 1);
  }
  const Answer answer = answer_.exchange(Answer::kNone);
  if (answer != Answer::kAwaited) return answer == Answer::kOutOfHandler;
  return capture::Clock::now() - at_.load() >= kLongestUnseenHandler;
}

void LastFault::answer() {
  if (gettid() != thread_ || answer_ != Answer::kAwaited) return;
  answer_ = is_handled_by_caller() ? Answer::kInHandler : Answer::kOutOfHandler;
}

}  // namespace tickrec::room
