#include "recorder/repair/start_fetcher.hpp"

#include "protocol/findings.hpp"
#include "protocol/inventory.pb.h"
#include "protocol/rpc.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMostJobs = 4096;
// The press's own transfers come first, and its room may yet send the start itself.
constexpr os::Duration kPause = 10s;
constexpr int kTries = 30;  // A recorder that is being restarted is back by then.
constexpr os::Duration kCopyTime = 1min;

}  // namespace

StartFetcher::StartFetcher(os::Host& host, Store& store, const protocol::RecorderInfo& self,
                           Directory& directory)
    : host_(host),
      store_(store),
      self_(self),
      directory_(directory),
      added_(host.loop),
      task_(host.loop) {
  task_.spawn(run());
}

void StartFetcher::follow(const SessionId& session, const HoldId& window) {
  // No room streams here, if this is an import or a stand-in for one that does.
  if (store_.history.find(session) == nullptr || jobs_.size() >= kMostJobs) return;
  jobs_.push_back({session, window, host_.loop.now() + kPause});
  added_.notify();
}

os::Task<> StartFetcher::run() {
  for (;;) {
    while (jobs_.empty()) co_await added_.wait();
    Job job = jobs_.front();
    jobs_.pop_front();
    if (job.due > host_.loop.now()) co_await os::sleep(host_.loop, job.due - host_.loop.now());
    os::Outcome<bool> again = co_await os::attempt(fetch(job));
    job.due = host_.loop.now() + kPause;
    if ((!again || *again) && ++job.tries < kTries) jobs_.push_back(job);
  }
}

os::Task<bool> StartFetcher::fetch(Job job) {
  const Pager::Use use = co_await store_.pager.use(job.session);
  const Copy* copy = store_.holds.find(job.window);
  if (copy == nullptr || store_.holds.is_binned(copy->mark)) co_return false;
  const auto hold = format::parse<format::Hold>(copy->summary, "a hold");
  const Step first(hold.session().first_step());
  const StepRange steps{first, Step(hold.mark().step())};
  if (steps.last <= first || has(job.session, steps)) co_return false;
  const std::vector<os::Address> others = co_await directory_.others_with(
      protocol::subject_of(job.session.hex(), protocol::Subject::SESSION));
  // The rest is of no use without the first base.
  const StepRange beginning{first, first};
  bool all_answered = co_await gather(job.session, beginning, others);
  if (has(job.session, beginning)) all_answered = co_await gather(job.session, steps, others);
  co_return !all_answered && !has(job.session, steps);
}

os::Task<bool> StartFetcher::gather(SessionId session, StepRange steps,
                                    std::vector<os::Address> others) {
  protocol::CopySession order;
  order.set_session(session.bytes());
  *order.mutable_steps() = format::to_steps(steps);
  *order.mutable_to() = self_;
  bool all_answered = true;
  for (const os::Address& other : others) {
    if (has(session, steps)) break;
    const auto sent = co_await os::attempt(protocol::call(host_, other, order, kCopyTime));
    all_answered = all_answered && (sent || sent.error().cause() != Cause::kUnavailable);
  }
  co_return all_answered;
}

bool StartFetcher::has(const SessionId& session, StepRange steps) const {
  Coverage coverage = store_.holds.coverage_of(session);
  if (const StoredSession* stored = store_.history.find(session)) coverage.add(stored->coverage());
  return coverage.restorable().covers(steps);
}

}  // namespace tickrec::recorder
