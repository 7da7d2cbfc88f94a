#include "worker/worker.hpp"

#include "base/limits.hpp"
#include "base/log.hpp"
#include "protocol/worker_query.hpp"

namespace tickrec::worker {
namespace {

using namespace std::chrono_literals;

constexpr const char* kDefaultAddress = "127.0.0.1:7420";
// A new mark waits at most this long for an idle worker.
constexpr os::Duration kEnlistInterval = 1s;
// Two of these without an answer, and the worker reports itself unhealthy.
constexpr os::Duration kEnlistTimeout = 5s;
// For a worker that has just started or woken to hear from a gateway.
constexpr os::Duration kLongestCatchUp = 3 * kEnlistInterval;

}  // namespace

Worker::Worker(os::RealHost& real, const protocol::Settings& settings, unsigned slots)
    : host_(real.host()),
      gatekeeper_(host_.loop, settings.credentials.authority),
      configured_(settings.gateways),
      gateways_(host_, settings.gateways),
      jobs_(real, settings, gateways_, slots),
      prover_(host_, gateways_, jobs_, settings.copies),
      heard_(host_.loop),
      server_(host_, gatekeeper_, settings.listen.empty() ? kDefaultAddress : settings.listen),
      address_(settings.advertised(server_.address())) {
  server_.on<protocol::Query>(protocol::kReaders,
                              [this](const protocol::Caller& caller, protocol::Query query) {
                                return answer(caller, std::move(query));
                              });
  server_.on<protocol::StillWaiting>(
      protocol::kReaders, [this](const protocol::Caller&, const protocol::StillWaiting& waiting) {
        note_waiting(waiting.query());
        return protocol::StillWaiting::Reply();
      });
  for (const os::Address& gateway : settings.gateways) {
    if (known_gateways_.configure(gateway)) enlist_with(gateway);
  }
  if (settings.http.empty()) return;
  const auto trouble = [this]() -> std::string { return is_cut_off() ? "no gateway answers" : ""; };
  const auto has_heard = [this] { return last_heard_ != os::Time(); };
  site_.emplace(real, settings.http, settings.credentials, gatekeeper_,
                http::Site::Monitor{trouble, std::bind_front(&Worker::measure, this), has_heard});
}

void Worker::measure(http::Metrics& metrics) const {
  const ProofCounts& counts = prover_.counts();
  metrics.gauge("worker_slots", "Re-runs that it can do at once", jobs_.slots());
  metrics.gauge("worker_running", "Re-runs in progress", jobs_.running());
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

// Only gateways tell a worker of revoked tokens, and none can name a worker that it does not hear.
os::Task<> Worker::admit(protocol::Caller caller) {
  const auto is_in_touch = [this] { return last_heard_ != os::Time() && !is_cut_off(); };
  if (!is_in_touch()) co_await heard_.wait_for(kLongestCatchUp);
  if (!is_in_touch())
    fail(Cause::kUnavailable, "this worker hears no gateway, so it cannot check tokens");
  gatekeeper_.require_good(caller);
}

os::Task<protocol::Query::Reply> Worker::answer(protocol::Caller caller, protocol::Query query) {
  protocol::Query::Reply reply;
  reply.set_content_type("application/json");
  const auto job = [&](const Bench& bench) { reply.set_body(views_.answer(query, bench)); };
  Wait wait{caller.gives_up};
  os::Scope listening(host_.loop);
  if (query.id() != 0) listening.spawn(listen_for_caller(query.id(), wait));
  co_await admit(caller);
  co_await jobs_.run(job, wait);
  co_return reply;
}

// Counts seconds as they pass here, since a worker that was frozen has yet to read what was said.
os::Task<> Worker::listen_for_caller(uint64_t query, Wait& wait) {
  const auto silent_seconds = std::make_shared<int>(0);
  std::erase_if(silences_, [](const auto& entry) { return entry.second.expired(); });
  silences_[query] = silent_seconds;
  for (; *silent_seconds < protocol::kCallerSilenceSeconds; ++*silent_seconds)
    co_await os::sleep(host_.loop, 1s);
  wait.has_gone = true;
}

void Worker::note_waiting(uint64_t query) {
  const auto found = silences_.find(query);
  if (const auto seconds = found != silences_.end() ? found->second.lock() : nullptr) *seconds = 0;
}

os::Task<> Worker::stay_enlisted(os::Address gateway) {
  for (;;) {
    protocol::Enlist enlist;
    enlist.set_address(address_);
    enlist.set_slots(jobs_.slots());
    enlist.mutable_sampled()->Add(prover_.sampled().begin(), prover_.sampled().end());
    enlist.set_wanted(prover_.wanted());
    auto reply = co_await os::attempt(protocol::call(host_, gateway, enlist, kEnlistTimeout));
    if (reply) {
      last_heard_ = host_.loop.now();
      for (const std::string& token : reply->revoked_tokens()) gatekeeper_.revoke(token);
      for (const Bytes& digest : reply->revoked_certificates()) host_.network.distrust(digest);
      gatekeeper_.hear_agreed_time(reply->agreed_unix_ms());
      heard_.notify();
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
    co_await prover_.hungry().wait_for(kEnlistInterval);
  }
}

}  // namespace tickrec::worker
