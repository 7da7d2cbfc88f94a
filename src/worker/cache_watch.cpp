#include "worker/cache_watch.hpp"

#include <fcntl.h>

#include <csignal>
#include <thread>

#include "base/fd.hpp"

namespace tickrec::worker {
namespace {

constexpr auto kProbeEvery = std::chrono::seconds(1);
constexpr auto kLongestWait = std::chrono::seconds(5);

}  // namespace

CacheWatch::CacheWatch(const std::filesystem::path& folder)
    : waiting_since_(std::make_shared<std::atomic<os::Time>>(os::kNever)) {
  std::thread([file = folder / "probe", watched = std::weak_ptr(waiting_since_)] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    while (const auto since = watched.lock()) {
      *since = std::chrono::steady_clock::now();
      // An error is an answer too: a job does without a cache that fails.
      std::ignore = Fd(open(file.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
      *since = os::kNever;
      std::this_thread::sleep_for(kProbeEvery);
    }
  }).detach();
}

bool CacheWatch::is_hung() const {
  return waiting_since_->load() < std::chrono::steady_clock::now() - kLongestWait;
}

}  // namespace tickrec::worker
