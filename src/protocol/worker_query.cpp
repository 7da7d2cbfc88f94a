#include "protocol/worker_query.hpp"

#include <set>

#include "os/scope.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::protocol {
namespace {

using namespace std::chrono_literals;

// Re-runs have threads of their own, so even a busy worker answers a ping well within this.
constexpr os::Duration kPingTimeout = 3s;
constexpr os::Duration kPingInterval = 1s;
// While no worker responds. It is added to a restart's pause.
constexpr os::Duration kRetryInterval = 200ms;
// A query may itself be what kills its workers, or they may all be overloaded (rule 18).
constexpr unsigned kMostFailures = 3;

class Inquiry {
 public:
  Inquiry(os::Host& host, const Query& query, WorkerChoice choice)
      : host_(host),
        query_(query),
        choice_(std::move(choice)),
        deadline_(host.loop.now() + choice_.timeout),
        last_response_(host.loop.now()),
        calls_(host.loop) {
    waiting_.set_query(host.random());
  }

  os::Task<Query::Reply> run() {
    for (;;) {
      for (const os::Address& worker : choice_.workers()) {
        if (!declined_.contains(worker)) co_await stay_with(worker);
      }
      if (reply_ || !has_hope()) break;
      co_await take_answer(kRetryInterval);
    }
    if (!reply_) throw Error(error_);
    co_return std::move(*reply_);
  }

 private:
  // Until it answers, fails or falls silent. A silent one keeps the query, and may yet answer.
  os::Task<> stay_with(os::Address worker) {
    while (!is_over()) {
      if (!working_.contains(worker) && failures_ + working_.size() >= kMostFailures) co_return;
      if (!co_await responds(worker)) co_return;
      if (working_.insert(worker).second) {
        const os::Duration time_left = deadline_ - host_.loop.now();
        Bytes request = detail::encode_request(query_, time_left);
        Query id;
        id.set_id(waiting_.query());
        id.AppendToString(&request);  // It merges with the query, whose build is too large to copy.
        calls_.add(worker,
                   host_.network.call(worker, std::move(request), time_left, os::Lane::kBulk));
      }
      co_await take_answer(kPingInterval);
      if (!working_.contains(worker)) co_return;
    }
  }

  os::Task<bool> responds(os::Address worker) {
    auto pinging = host_.network.call(worker, detail::encode_request(waiting_), kPingTimeout,
                                      os::Lane::kUrgent);
    const os::Outcome<Bytes> frame = co_await os::attempt(std::move(pinging));
    if (frame) last_response_ = host_.loop.now();
    if (!frame && declined_.empty()) error_ = frame.error();
    co_return static_cast<bool>(frame);
  }

  os::Task<> take_answer(os::Duration wait) {
    if (calls_.pending() == 0) co_await os::sleep(host_.loop, wait);
    auto finished = co_await calls_.next(host_.loop.now() + wait);
    if (!finished) co_return;
    working_.erase(finished->key);
    if (finished->outcome) co_return read(finished->key, *finished->outcome);
    ++failures_;
    if (declined_.empty()) error_ = finished->outcome.error();
  }

  void read(const os::Address& worker, BytesView frame) {
    try {
      reply_ = format::parse<Query::Reply>(detail::open_reply(frame), "a reply");
    } catch (const Error& error) {
      if (std::string_view(error.what()).ends_with(kQueryDropped)) return;
      const bool lacks_build = error.cause() == Cause::kNotFound && query_.body().empty() &&
                               query_.params().contains("build");
      if (!lacks_build && error.cause() != Cause::kUnavailable) throw;
      if (!lacks_build) ++failures_;
      if (declined_.empty() || lacks_build) error_ = error;
      declined_.insert(worker);
    }
  }

  bool is_over() const { return reply_ || host_.loop.now() >= deadline_; }

  // A worker that is up and has declined is an answer, which is not held back for one that is down.
  bool has_hope() const {
    if (is_over() || !choice_.waits || !declined_.empty()) return false;
    return !working_.empty() ||
           (failures_ < kMostFailures && host_.loop.now() < last_response_ + kWorkerReturn);
  }

  os::Host& host_;
  const Query& query_;
  const WorkerChoice choice_;
  StillWaiting waiting_;
  const os::Time deadline_;
  os::Time last_response_;
  std::set<os::Address> working_;  // They have the query.
  std::set<os::Address> declined_;
  unsigned failures_ = 0;
  std::optional<Query::Reply> reply_;
  Error error_{Cause::kUnavailable, "no worker answered"};
  os::Group<os::Address, Bytes> calls_;
};

}  // namespace

os::Task<Query::Reply> ask_workers(os::Host& host, const Query& query, WorkerChoice choice) {
  Inquiry inquiry(host, query, std::move(choice));
  co_return co_await inquiry.run();
}

}  // namespace tickrec::protocol
