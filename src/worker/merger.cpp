#include "worker/merger.hpp"

#include "schedule/scheduler.hpp"

namespace tickrec::worker {

using namespace std::chrono_literals;

os::Task<Merger::Reply> Merger::answer(Bytes digest, Asker asker, Work work) {
  const std::shared_ptr<Job> job =
      has(digest) ? jobs_.at(digest) : std::make_shared<Job>(loop_, digest);
  if (job->askers++ > 0) {
    ++merged_;
  } else {
    if (!digest.empty()) jobs_[digest] = job;
    tasks_.spawn(supervise(job, work(job->wait)));
  }
  // Seconds are counted as they pass here, since a worker that was frozen has yet to read its
  // pings.
  const auto silent_seconds = std::make_shared<int>(0);
  std::erase_if(silences_, [](const auto& entry) { return entry.second.expired(); });
  silences_.emplace(asker.query, silent_seconds);
  while (!job->outcome && loop_.now() < asker.gives_up &&
         *silent_seconds < schedule::kCallerSilenceSeconds) {
    co_await job->ended.wait_until(std::min(asker.gives_up, loop_.now() + 1s));
    if (asker.query != 0) ++*silent_seconds;
  }
  if (--job->askers == 0) close(job);
  if (!job->outcome) fail(Cause::kUnavailable, "{}", schedule::kQueryDropped);
  co_return **job->outcome;
}

void Merger::note_waiting(uint64_t query) {
  for (auto [entry, end] = silences_.equal_range(query); entry != end; ++entry) {
    if (const auto seconds = entry->second.lock()) *seconds = 0;
  }
}

os::Task<> Merger::supervise(std::shared_ptr<Job> job, os::Task<Reply> work) {
  os::Group<bool, Reply> working(loop_);
  working.add(true, std::move(work));
  while (!job->outcome && (!job->wait.has_gone || job->wait.is_on_a_thread)) {
    if (auto finished = co_await working.next(loop_.now() + 250ms))
      job->outcome = std::move(finished->outcome);
  }
  close(job);
  job->ended.notify();
}

void Merger::close(const std::shared_ptr<Job>& job) {
  if (!job->wait.has_gone.exchange(true)) jobs_.erase(job->digest);
}

}  // namespace tickrec::worker
