#include "sdk/room/last_fault.hpp"

#include <execinfo.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <span>

#include "base/fd.hpp"

namespace tickrec::room {
namespace {

// A handler with SA_NODEFER leaves no sign to other threads that it is running. A crash reporter is
// done by then.
constexpr capture::Duration kLongestUnseenHandler = std::chrono::seconds(5);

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

void LastFault::note(uint64_t instruction) {
  instruction_ = instruction;
  thread_ = gettid();
  at_ = capture::Clock::now();
}

bool LastFault::is_handled_by_caller() const {
  if (gettid() != thread_) return false;
  std::array<void*, 256> frames{};
  const int count = backtrace(frames.data(), frames.size());
  return std::ranges::any_of(std::span(frames).first(count), [&](void* frame) {
    return reinterpret_cast<uint64_t>(frame) == instruction_;
  });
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

}  // namespace tickrec::room
