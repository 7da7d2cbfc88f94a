#include "worker/worker.hpp"

#include "base/limits.hpp"
#include "base/log.hpp"
#include "base/priority.hpp"
#include "base/text.hpp"
#include "protocol/heartbeat.hpp"
#include "rerun/trial/batch.hpp"
#include "schedule/scheduler.hpp"

namespace tickrec::worker {
namespace {

using namespace std::chrono_literals;

constexpr const char* kDefaultAddress = "127.0.0.1:7420";
constexpr const char* kDiskHangs = "the disk of this worker's cache does not answer";
// Two of these without an answer, and the worker reports itself unhealthy.
constexpr os::Duration kEnlistTimeout = 5s;
// For a worker that has just started or woken to hear of revocations.
constexpr os::Duration kLongestCatchUp = 3 * protocol::kHeartbeat;

}  // namespace

Worker::Worker(os::RealHost& real, const protocol::Settings& settings, unsigned slots)
    : host_(real.host()),
      gatekeeper_(host_.loop, settings.credentials.authority),
      configured_(settings.gateways),
      gateways_(host_, settings.gateways),
      jobs_(real, settings, gateways_, slots),
      station_(
          host_, jobs_.queue(),
          {.admit = std::bind_front(&Worker::admit, this),
           .check = [this](const protocol::Caller& caller) { gatekeeper_.require_good(caller); },
           .load = std::bind_front(&Worker::load_for, this),
           .work = std::bind_front(&Worker::work_on, this),
           .trouble = [this] { return jobs_.is_disk_hung() ? kDiskHangs : ""; }}),
      prover_(host_, gateways_, jobs_, settings.copies),
      world_maker_(real, [this] { set_priority(); }),
      heard_(host_.loop),
      server_(host_, gatekeeper_, settings.listen.empty() ? kDefaultAddress : settings.listen),
      address_(settings.advertised(server_.address())),
      machine_(settings.machine),
      gossip_(host_, settings.recorders,
              {[this] { return load_for(protocol::Query::PERSON); },
               std::bind_front(&Worker::hear_of_credentials, this)}),
      tasks_(host_.loop) {
  tasks_.spawn(keep_measuring());
  station_.serve(server_);
  server_.on<protocol::MakeChunks>(protocol::kServers,
                                   [this](const protocol::Caller&, protocol::MakeChunks request) {
                                     return world_maker_.answer(std::move(request));
                                   });
  for (const os::Address& gateway : settings.gateways) {
    if (known_gateways_.configure(gateway)) enlist_with(gateway);
  }
  if (settings.http.empty()) return;
  const auto trouble = [this]() -> std::string {
    if (jobs_.is_disk_hung()) return kDiskHangs;
    return is_cut_off() ? "no gateway answers" : "";
  };
  const auto has_heard = [this] { return last_heard_ != os::Time(); };
  site_.emplace(real, settings.http, settings.credentials, gatekeeper_,
                http::Site::Monitor{trouble, std::bind_front(&Worker::measure, this), has_heard});
}

void Worker::measure(http::Metrics& metrics) const {
  const ProofCounts& counts = prover_.counts();
  metrics.gauge("worker_slots", "Re-runs that it can do at once", jobs_.slots());
  metrics.gauge("worker_running", "Re-runs in progress", jobs_.queue().running());
  metrics.gauge("worker_spare_cores", "Cores that other programs leave it", spare_cores_.count());
  metrics.counter("worker_merged", "Requests that shared another's re-run", station_.merged());
  metrics.counter("worker_samples", "Live sessions that it has re-run", counts.sampled);
  for (const auto& [proof, count] : {std::pair{"verified", counts.verified},
                                     {"diverged", counts.diverged},
                                     {"failed", counts.failed}}) {
    metrics.counter("worker_proofs", "Marks that it has re-run", count, {{"proof", proof}});
  }
}

void Worker::enlist_with(const os::Address& gateway) {
  enlisted_.try_emplace(gateway, host_.loop).first->second.spawn(stay_enlisted(gateway));
}

// Every gateway of its settings may have been retired. It then calls those that it has learnt of.
void Worker::note_answer(const os::Address& gateway, bool has_answered) {
  answering_.erase(gateway);
  if (has_answered) answering_.insert(gateway);
  const auto answers = [this](const os::Address& address) { return answering_.contains(address); };
  const bool needs_others = !answering_.empty() && std::ranges::none_of(configured_, answers);
  gateways_.set_addresses(needs_others ? std::vector(answering_.begin(), answering_.end())
                                       : configured_);
}

bool Worker::is_cut_off() const { return host_.loop.now() > last_heard_ + 2 * kEnlistTimeout; }

void Worker::hear_of_credentials(const protocol::Enlist::Reply& reply) {
  for (const std::string& token : reply.revoked_tokens()) gatekeeper_.revoke(token);
  for (const Bytes& digest : reply.revoked_certificates()) host_.network.distrust(digest);
  revocations_heard_ = host_.loop.now();
  heard_.notify();
}

os::Task<> Worker::admit(protocol::Caller caller, const protocol::Query& query) {
  const auto is_in_touch = [this] {
    return revocations_heard_ != os::Time() &&
           host_.loop.now() <= revocations_heard_ + 2 * kEnlistTimeout;
  };
  if (!is_in_touch()) co_await heard_.wait_for(kLongestCatchUp);
  if (!is_in_touch())
    fail(Cause::kUnavailable,
         "this worker hears no gateway or recorder, so it cannot check tokens");
  gatekeeper_.require_good(caller);
  if (!query.play().empty() && gatekeeper_.identify(query.token()).token_id != caller.token_id)
    fail(Cause::kDenied, "a play must come with its caller's own token");
}

protocol::WorkerLoad Worker::load_for(schedule::Urgency urgency) const {
  protocol::WorkerLoad load = jobs_.queue().load_for(urgency, spare_cores_.count());
  load.set_address(address_);
  load.set_machine(machine_);
  load.set_rules(rerun::kVerdictRules);
  load.set_searches(true);
  load.set_plays_segments(true);
  load.set_makes_chunks(true);
  return load;
}

os::Task<> Worker::keep_measuring() {
  for (;;) {
    co_await os::sleep(host_.loop, 1s);
    spare_cores_.measure();
    set_priority();
  }
}

// At the least priority a step waits 0.03 ms for it, and at its own 0.17 ms. But on a machine with
// no spare time, such as a desk that compiles, a re-run would then hardly move. And an
// acknowledgement that waits for a world must wait no longer than it would for a recorder.
void Worker::set_priority() {
  constexpr int kLeastPriority = 19;
  const int wanted = world_maker_.is_awaited()   ? kNicenessBesideSteps
                     : spare_cores_.are_scarce() ? kNicenessOfSpareTime
                                                 : kLeastPriority;
  if (wanted != niceness_ && set_session_niceness(wanted)) niceness_ = wanted;
}

os::Task<protocol::Query::Reply> Worker::work_on(const protocol::Query& query,
                                                 schedule::Play& play) {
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

os::Task<> Worker::stay_enlisted(os::Address gateway) {
  for (;;) {
    protocol::Enlist enlist;
    enlist.set_address(address_);
    enlist.set_slots(jobs_.slots());
    *enlist.mutable_load() = load_for(protocol::Query::PERSON);
    enlist.mutable_sampled()->Add(prover_.sampled().begin(), prover_.sampled().end());
    enlist.set_trouble(jobs_.is_disk_hung() ? kDiskHangs : printable(jobs_.trouble()));
    enlist.set_wanted(prover_.wanted());
    for (const MarkId& mark : prover_.dropped()) enlist.add_dropped(mark.bytes());
    auto reply = co_await os::attempt(protocol::call(host_, gateway, enlist, kEnlistTimeout));
    if (reply) {
      last_heard_ = host_.loop.now();
      hear_of_credentials(*reply);
      gatekeeper_.hear_agreed_time(reply->agreed_unix_ms());
      note_answer(gateway, true);
      prover_.take(*reply);
      const auto change = known_gateways_.hear(gateway, reply->gateways(), last_heard_);
      for (const os::Address& other : change.gone) {
        enlisted_.erase(other);
        note_answer(other, false);
      }
      for (const os::Address& other : change.added) enlist_with(other);
    } else {
      note_answer(gateway, false);
      log::debug("gateway not reached", "gateway", gateway, "error", reply.error().what());
    }
    // A new mark waits at most this long for an idle worker.
    const os::Duration pause = reply ? protocol::heartbeat_of(*reply) : protocol::kHeartbeat;
    co_await prover_.hungry().wait_for(pause);
  }
}

}  // namespace tickrec::worker
