#include "worker/jobs.hpp"

#include <sys/eventfd.h>
#include <unistd.h>

#include "schedule/scheduler.hpp"
#include "worker/play_process.hpp"
#include "worker/work_time.hpp"

namespace tickrec::worker {
namespace {

constexpr unsigned kFailuresThatTell = 3;
constexpr std::chrono::minutes kFailureMemory{1};

// A person's job then gets seven times the share of a core that another does.
int added_niceness(schedule::Urgency urgency) { return urgency == protocol::Query::PERSON ? 0 : 9; }

}  // namespace

std::string Jobs::trouble() const {
  if (failures_in_a_row_ < kFailuresThatTell || real_.loop().now() > last_failed_ + kFailureMemory)
    return "";
  return fmt::format("its last {} jobs failed: {}", failures_in_a_row_, last_failure_);
}

void Jobs::note_end(const Error* failure) {
  if (failure == nullptr) failures_in_a_row_ = 0;
  if (failure == nullptr || !schedule::is_workers_own(*failure)) return;
  ++failures_in_a_row_;
  last_failure_ = failure->what();
  last_failed_ = real_.loop().now();
}

os::Task<> Jobs::verify(Job job) {
  schedule::Play endless(real_.loop());
  co_await run(std::move(job), protocol::Query::VERIFICATION, endless);
}

os::Task<Bytes> Jobs::play(const protocol::Query& query, schedule::Play& play) {
  PlayInput input;
  input.mutable_settings()->insert(settings_.given.begin(), settings_.given.end());
  input.mutable_gateways()->Assign(gateways_.addresses().begin(), gateways_.addresses().end());
  input.set_token(query.token());
  if (!query.is_cold() && !is_disk_hung()) input.set_cache(cache_folder());
  input.set_request(query.play());
  input.set_patched(query.body());
  os::Group<bool, Bytes> playing(real_.loop());
  playing.add(true,
              play_in_a_process(real_, std::move(input), added_niceness(query.urgency()), play));
  for (WorkTime worked(real_.loop().now()); worked.by(real_.loop().now()) < kLongest;) {
    auto finished = co_await playing.next(real_.loop().now() + std::chrono::seconds(1));
    if (!finished) continue;
    note_end(finished->outcome ? nullptr : &finished->outcome.error());
    co_return std::move(*finished->outcome);
  }
  fail(Cause::kRefused, "this is over {} minutes' work for a worker; leave out --workers",
       kLongest.count());
}

std::filesystem::path Jobs::cache_folder() const {
  return settings_.data.empty() ? settings_.cache : settings_.data;
}

os::Task<> Jobs::run(Job job, schedule::Urgency urgency, schedule::Play& play) {
  play.is_on_a_thread = true;
  const Fd finished(eventfd(0, EFD_CLOEXEC), "start a job");
  std::optional<Error> failure;
  const std::vector<os::Address> addresses = gateways_.addresses();
  const auto work_to_end = [&](const std::stop_token& cancelled) {
    std::ignore = nice(added_niceness(urgency));  // Of this thread, and all that it starts.
    try {
      work(job, addresses, cancelled, play);
    } catch (const Error& error) {
      failure = error;
    } catch (const std::bad_alloc&) {
      failure = Error(Cause::kSystem, "this worker is out of memory");
    } catch (const std::system_error& error) {
      failure = Error(Cause::kSystem, error.what());
    } catch (const std::exception& error) {
      failure = Error(Cause::kInternal, error.what());
    }
    eventfd_write(finished.get(), 1);
  };
  std::jthread thread;
  try {
    thread = std::jthread(work_to_end);
  } catch (const std::system_error& error) {
    fail(Cause::kSystem, "this worker could not start a thread: {}", error.what());
  }
  co_await real_.readable(finished.get());
  thread.join();
  if (!play.has_gone) note_end(failure ? &*failure : nullptr);
  if (failure) throw Error(*failure);
}

void Jobs::work(const Job& job, const std::vector<os::Address>& addresses,
                const std::stop_token& cancelled, schedule::Play& play) const {
  os::RealHost real(settings_.credentials);
  protocol::Gateways gateways(real.host(), addresses);
  protocol::Settings settings = settings_;
  settings.cache = is_disk_hung() ? "" : cache_folder();
  protocol::Directory directory(real.host(), gateways, settings);
  WorkTime worked(std::chrono::steady_clock::now());
  const auto keep_within_bounds = [&](Step /*reached*/, StepRange steps) {
    if (cancelled.stop_requested()) fail(Cause::kUnavailable, "this worker is stopping");
    const os::Time now = std::chrono::steady_clock::now();
    if (worked.by(now) >= kLongest) {
      fail(Cause::kRefused,
           "{} are over {} minutes' work for a worker; re-run them with the command", steps,
           kLongest.count());
    }
    if (play.has_gone) fail(Cause::kUnavailable, "{}", schedule::kQueryDropped);
  };
  keep_within_bounds({}, {});
  rerun::Cluster cluster{real, gateways, directory};
  if (!is_disk_hung()) cluster.cache.emplace(cache_folder());
  job({cluster, settings, keep_within_bounds, std::bind_front(&schedule::Play::tell, &play)});
}

}  // namespace tickrec::worker
