#include "base/log_output.hpp"

#include <poll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

#include "base/fmt.hpp"

namespace tickrec::log {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Clock::duration kLongestWait = 50ms;
constexpr int kTimePerWait = 100;
constexpr Clock::duration kWaitAtExit = 1s;
// Most processes log seldom, and need not keep a thread.
constexpr Clock::duration kIdleLife = 1s;

// Gives what a write does, but never waits. Files, terminals and the pipes of Linux before 6.4 fail
// with EOPNOTSUPP.
ssize_t write_if_ready(std::string& text) {
  const iovec all{text.data(), text.size()};
  return pwritev2(STDERR_FILENO, &all, 1, -1, RWF_NOWAIT);
}

bool write_whole(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(STDERR_FILENO, text.data(), text.size());
    if (written > 0) {
      text.remove_prefix(written);
    } else if (pollfd room{STDERR_FILENO, POLLOUT}; errno == EAGAIN) {
      poll(&room, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

class Output {
 public:
  // Never destroyed, since its thread may be stuck. A forked child has no such thread.
  static Output& of_process() {
    static std::atomic<Output*> own = [] {
      std::atexit(finish_writing);
      return new Output;
    }();
    if (own.load()->pid_ != getpid()) own = new Output;
    return *own;
  }

  void add(std::string text) {
    std::unique_lock lock(mutex_);
    bool may_wait = waiting_.empty();
    if (waiting_.empty() && dropped_ == 0) {
      const ssize_t written = write_if_ready(text);
      if (written == std::ssize(text)) return;
      may_wait = written < 0 && errno != EAGAIN;
      text.erase(0, std::max<ssize_t>(written, 0));
    }
    if (!waiting_.empty() && waiting_bytes_ + text.size() > kMostWaitingBytes) {
      ++dropped_;
    } else {
      tell_of_drops();
      queue({std::move(text), 1});
    }
    if (!has_thread_ && !start_thread()) return write_while_ready();
    changed_.notify_all();
    if (may_wait) give_a_moment(lock);
  }

  // It also runs as the client's library is unloaded, which a thread must not outlive.
  void finish() {
    std::unique_lock lock(mutex_);
    is_exiting_ = true;
    changed_.notify_all();
    const bool has_ended = changed_.wait_for(lock, kWaitAtExit, [this] { return !has_thread_; });
    if (has_ended && thread_.joinable()) thread_.join();
  }

 private:
  struct Entry {
    std::string text;
    uint64_t lines;  // That are lost if it cannot be written.
  };

  void queue(Entry entry) {
    waiting_bytes_ += entry.text.size();
    waiting_.push_back(std::move(entry));
  }

  void tell_of_drops() {
    if (dropped_ == 0) return;
    const uint64_t count = std::exchange(dropped_, 0);
    queue({timed_line(fmt::format("level=warning event=\"log lines dropped\" count={} "
                                  "why=\"standard error did not take them\"",
                                  count)),
           count});
  }

  // A full disk is not tried again until there is another line.
  void finish_first(bool was_written) {
    if (!was_written) dropped_ += waiting_.front().lines;
    waiting_bytes_ -= waiting_.front().text.size();
    waiting_.pop_front();
    if (was_written && waiting_.empty()) tell_of_drops();
  }

  bool start_thread() {
    if (thread_.joinable()) thread_.join();
    sigset_t all, before;  // Signals are for the process's own threads.
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    try {
      thread_ = std::thread([this] { write_in_turn(); });
      has_thread_ = true;
    } catch (const std::system_error&) {
      has_thread_ = false;
    }
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
    return has_thread_;
  }

  void write_in_turn() {
    pthread_setname_np(pthread_self(), "tickrec-log");
    std::unique_lock lock(mutex_);
    const auto has_news = [this] { return !waiting_.empty() || is_exiting_; };
    while (changed_.wait_for(lock, kIdleLife, has_news) && !waiting_.empty()) {
      const std::string_view text = waiting_.front().text;
      lock.unlock();
      const bool was_written = write_whole(text);
      lock.lock();
      finish_first(was_written);
      changed_.notify_all();
    }
    has_thread_ = false;
    changed_.notify_all();
  }

  // For a process that may have no more threads, which is when its log is needed most.
  void write_while_ready() {
    for (pollfd room{STDERR_FILENO, POLLOUT}; !waiting_.empty() && poll(&room, 1, 0) == 1;)
      finish_first(write_whole(waiting_.front().text));
  }

  void give_a_moment(std::unique_lock<std::mutex>& lock) {
    const Clock::time_point began = Clock::now();
    allowance_ = std::min(kLongestWait, allowance_ + (began - last_wait_) / kTimePerWait);
    changed_.wait_for(lock, allowance_, [this] { return waiting_.empty(); });
    last_wait_ = Clock::now();
    allowance_ = std::max(allowance_ - (last_wait_ - began), {});
  }

  const pid_t pid_ = getpid();
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Entry> waiting_;  // The first may be being written.
  size_t waiting_bytes_ = 0;
  uint64_t dropped_ = 0;  // Since the last entry.
  std::thread thread_;
  bool has_thread_ = false;  // That will look at `waiting_` again.
  bool is_exiting_ = false;
  Clock::duration allowance_ = kLongestWait;
  Clock::time_point last_wait_ = Clock::now();
};

}  // namespace

void write_to_stderr(std::string text) {
  const int callers_errno = errno;
  Output::of_process().add(std::move(text));
  errno = callers_errno;
}

void finish_writing() { Output::of_process().finish(); }

}  // namespace tickrec::log
