#include "schedule/scheduler.hpp"

#include <map>

#include "format/object.hpp"
#include "os/scope.hpp"
#include "protocol/rpc.hpp"
#include "schedule/dealer.hpp"

namespace tickrec::schedule {
namespace {

using namespace std::chrono_literals;
using protocol::Query;
using protocol::detail::encode_request;
using protocol::detail::open_reply;

// Jobs run beside a worker's loop, so even a busy one answers a probe well within this.
constexpr os::Duration kProbeTimeout = 3s;
// The quickest are enough for the usual four segments, and the others are for when every caller
// wants those. A job looks further if that would gain time.
constexpr ptrdiff_t kFirstProbes = 6;
constexpr ptrdiff_t kQuickFirstProbes = 4;
constexpr double kLeastOfTheOthers = 0.4;  // Of a quick one's cores.
// After the first answer to a probe. A worker that is slower than this would be a poor choice.
constexpr os::Duration kLongestStraggle = 250ms;
constexpr os::Duration kShortestStraggle = 10ms;

}  // namespace

Bytes digest_of(const Query& query) {
  const std::map<std::string, Bytes> in_order(query.params().begin(), query.params().end());
  Bytes parts = fmt::format("{}", static_cast<int>(query.urgency()));
  const auto add = [&](BytesView part) { parts += format::object_id(part).view(); };
  for (const Bytes* part :
       {&query.mark(), &query.mark_state(), &query.view(), &query.body(), &query.play()})
    add(*part);
  for (const auto& [name, value] : in_order) {
    add(name);
    add(value);
  }
  return format::object_id(parts).bytes();
}

os::Duration work_of(const Query& query) {
  return query.work_ms() > 0 ? std::chrono::milliseconds(query.work_ms()) : kUsualWork;
}

os::Task<std::vector<WorkerLoad>> Scheduler::probe(std::vector<WorkerLoad> workers, Urgency urgency,
                                                   Bytes digest) {
  protocol::Probe request;
  request.set_urgency(urgency);
  request.set_digest(digest);
  const Bytes frame = encode_request(request, kProbeTimeout);
  os::Group<size_t, Bytes> calls(host_.loop);
  for (size_t place = 0; place < workers.size(); ++place)
    calls.add(place, protocol::exchange(host_, workers[place].address(), frame, kProbeTimeout,
                                        os::Lane::kUrgent));
  const os::Time began = host_.loop.now();
  std::map<size_t, WorkerLoad> answers;
  for (os::Time deadline = os::kNever;;) {
    auto finished = co_await calls.next(deadline);
    if (!finished) break;
    if (!finished->outcome) continue;
    WorkerLoad& load = answers[finished->key] = workers[finished->key];
    try {
      load =
          format::parse<protocol::Probe::Reply>(open_reply(*finished->outcome), "a reply").load();
      load.set_address(workers[finished->key].address());
    } catch (const Error&) {
      load.clear_rules();  // It is of an earlier release, or will refuse the query and say why.
    }
    const os::Time now = host_.loop.now();
    deadline = std::min(deadline, now + kLongestStraggle);
    if (2 * answers.size() > workers.size())
      deadline = std::min(deadline, now + std::max(kShortestStraggle, (now - began) / 2));
  }
  workers.clear();
  for (auto& [place, load] : answers) workers.push_back(std::move(load));
  co_return workers;
}

os::Task<std::vector<WorkerLoad>> Scheduler::probe_first(std::vector<WorkerLoad> workers) {
  // Listed jobs have long ended, so only the cores count.
  const double quick = quick_among(workers);
  std::ranges::shuffle(workers, host_.random);
  // All callers would go to the same few if they took the best of the others.
  std::ranges::stable_sort(workers, std::greater(), [&](const WorkerLoad& worker) {
    return (cores_of(worker) >= quick ? 1 : 0) +
           (cores_of(worker) >= kLeastOfTheOthers * quick ? 1 : 0);
  });
  const auto others = std::ranges::find_if(
      workers, [&](const WorkerLoad& worker) { return cores_of(worker) < quick; });
  const ptrdiff_t quick_ones = std::max(kFirstProbes - (workers.end() - others), kQuickFirstProbes);
  workers.erase(std::ranges::next(workers.begin(), quick_ones, others), others);
  if (std::ssize(workers) > kFirstProbes) workers.resize(kFirstProbes);
  return probe(std::move(workers), Query::PERSON);
}

Job in_one_piece(const Query& query) { return {.segments = {{.time_to_open = work_of(query)}}}; }

os::Task<Dealt> Scheduler::deal(const Query& query, Job job, WorkerChoice choice) {
  Dealer dealer(host_, *this, query, std::move(job), std::move(choice));
  co_return co_await dealer.run();
}

os::Task<Scheduler::Answer> Scheduler::ask(const Query& query, WorkerChoice choice,
                                           std::function<void(const Bytes&)> on_news) {
  Job job = in_one_piece(query);
  job.on_news = std::move(on_news);
  Dealt dealt = co_await deal(query, std::move(job), std::move(choice));
  if (!dealt.whole) fail(Cause::kUnavailable, "a worker gave no answer");
  const auto tries = std::ranges::count(dealt.plays, false, &Played::was_withdrawn_unbegun);
  co_return Answer{*std::move(dealt.whole), dealt.plays[dealt.whole_play].worker,
                   static_cast<unsigned>(tries)};
}

}  // namespace tickrec::schedule
