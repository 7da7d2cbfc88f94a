#include "worker/worker.hpp"

#include "base/priority.hpp"
#include "rerun/trial/batch.hpp"

namespace tickrec::worker {

using namespace std::chrono_literals;

Worker::Worker(os::RealHost& real, const protocol::Settings& settings, unsigned slots)
    : host_(real.host()),
      gatekeeper_(host_.loop, settings.credentials.authority),
      gateways_(host_, settings.gateways, protocol::Hedging::kNever),
      jobs_(real, settings, gateways_),
      prover_(host_, gateways_, jobs_, settings.copies),
      world_maker_(real, [this] { set_priority(); }),
      core_(host_, gatekeeper_, gateways_, settings, slots, *this),
      tasks_(host_.loop) {
  tasks_.spawn(keep_measuring());
  core_.server().on<protocol::MakeChunks>(
      protocol::kServers, [this](const protocol::Caller&, protocol::MakeChunks request) {
        return world_maker_.answer(std::move(request));
      });
  if (settings.http.empty()) return;
  const auto unhealthy = [this]() -> std::string {
    if (jobs_.is_disk_hung()) return why_stuck();
    return core_.attendant().is_cut_off() ? "no gateway answers" : "";
  };
  const auto has_heard = [this] { return core_.attendant().has_heard_gateway(); };
  site_.emplace(real, settings.http, settings.credentials, gatekeeper_,
                http::Site::Monitor{unhealthy, std::bind_front(&Worker::measure, this), has_heard});
}

void Worker::measure(http::Metrics& metrics) const {
  const ProofCounts& counts = prover_.counts();
  metrics.gauge("worker_slots", "Re-runs that it can do at once", core_.queue().slots());
  metrics.gauge("worker_running", "Re-runs in progress", core_.queue().running());
  metrics.gauge("worker_spare_cores", "Cores that other programs leave it", spare_cores_.count());
  metrics.counter("worker_merged", "Requests that shared another's re-run",
                  core_.station().merged());
  metrics.counter("worker_samples", "Live sessions that it has re-run", counts.sampled);
  for (const auto& [proof, count] : {std::pair{"verified", counts.verified},
                                     {"diverged", counts.diverged},
                                     {"failed", counts.failed}}) {
    metrics.counter("worker_proofs", "Marks that it has re-run", count, {{"proof", proof}});
  }
}

std::string Worker::why_stuck() const {
  return jobs_.is_disk_hung() ? "the disk of this worker's cache does not answer" : "";
}

void Worker::describe(protocol::WorkerLoad& load) const {
  load.set_rules(rerun::kVerdictRules);
  load.set_searches(true);
  load.set_plays_segments(true);
  load.set_makes_chunks(true);
}

os::Task<> Worker::keep_measuring() {
  for (;;) {
    co_await os::sleep(host_.loop, 1s);
    spare_cores_.measure();
    set_priority();  // Linux may have refused the last change, as one too many in a second.
  }
}

// An acknowledgement that waits for a world must wait no longer than it would for its room. Any
// other world stands for a base that the recorder would have to take, and has its priority. With
// less, a worker that is making one on a full core takes seconds even to hear that another is
// awaited (journal/young-presses.md).
void Worker::set_priority() {
  const std::optional<protocol::MakeChunks::Urgency> urgency = world_maker_.urgency();
  int wanted = urgency ? kNicenessBesideSteps : kNicenessOfSpareTime;
  if (urgency == protocol::MakeChunks::AWAITED) wanted = kNicenessOfPress;
  if (wanted != niceness_ && set_session_niceness(wanted)) niceness_ = wanted;
}

os::Task<protocol::Query::Reply> Worker::play(const protocol::Query& query, schedule::Play& play) {
  protocol::Query::Reply reply;
  if (query.play().empty()) {
    reply.set_content_type("application/json");
    const Jobs::Job job = [&](const Bench& bench) { reply.set_body(views_.answer(query, bench)); };
    co_await jobs_.run(job, query.urgency(), play);
  } else {
    Bytes result = co_await jobs_.play(query, play);
    reply.set_body(std::move(result));
  }
  co_return reply;
}

}  // namespace tickrec::worker
