#include "worker/jobs.hpp"

#include <sys/eventfd.h>

#include "protocol/worker_query.hpp"
#include "worker/work_time.hpp"

namespace tickrec::worker {

os::Task<> Jobs::run(std::function<void(const Bench&)> job, const Wait& wait) {
  return turnstile_.pass(run_on_a_thread(std::move(job), wait), {}, wait.deadline);
}

os::Task<> Jobs::run_on_a_thread(std::function<void(const Bench&)> job, const Wait& wait) {
  const Fd finished(eventfd(0, EFD_CLOEXEC), "start a job");
  std::optional<Error> failure;
  const std::vector<os::Address> addresses = gateways_.addresses();
  std::jthread thread([&](const std::stop_token& cancelled) {
    try {
      work(job, addresses, cancelled, wait);
    } catch (const Error& error) {
      failure = error;
    } catch (const std::exception& error) {
      failure = Error(Cause::kInternal, error.what());
    }
    eventfd_write(finished.get(), 1);
  });
  co_await real_.readable(finished.get());
  thread.join();
  if (failure) throw Error(*failure);
}

void Jobs::work(const std::function<void(const Bench&)>& job,
                const std::vector<os::Address>& addresses, const std::stop_token& cancelled,
                const Wait& wait) const {
  os::RealHost real(settings_.credentials);
  protocol::Gateways gateways(real.host(), addresses);
  protocol::Directory directory(real.host(), gateways, settings_);
  WorkTime worked(std::chrono::steady_clock::now());
  const auto keep_within_bounds = [&](Step /*reached*/, StepRange steps) {
    if (cancelled.stop_requested()) fail(Cause::kUnavailable, "this worker is stopping");
    const os::Time now = std::chrono::steady_clock::now();
    if (worked.by(now) >= kLongest) {
      fail(Cause::kRefused,
           "{} are over {} minutes' work for a worker; re-run them with the command", steps,
           kLongest.count());
    }
    if (now >= wait.deadline || wait.has_gone)
      fail(Cause::kUnavailable, "{}", protocol::kQueryDropped);
  };
  keep_within_bounds({}, {});
  const auto& folder = settings_.data.empty() ? settings_.cache : settings_.data;
  job({{real, gateways, directory, rerun::ObjectCache(folder)}, keep_within_bounds});
}

}  // namespace tickrec::worker
