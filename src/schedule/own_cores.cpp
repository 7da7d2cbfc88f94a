#include "schedule/own_cores.hpp"

#include <sys/eventfd.h>

#include <mutex>
#include <thread>

#include "base/fd.hpp"
#include "schedule/station.hpp"

namespace tickrec::schedule {
namespace {

using namespace std::chrono_literals;
using protocol::Query;

// The caller can end it whenever it likes, so this only has to fit into a request.
constexpr os::Duration kLongestJob = std::chrono::days(30);
// Each report wakes the loop.
constexpr os::Duration kPauseBetweenReports = 50ms;
// The quickest are asked, and not all of those will be free.
constexpr size_t kProbesForASegment = 2;

// Passes on every call but those to the one service of this process.
class WithOwnService : public os::Network {
 public:
  explicit WithOwnService(os::Host& real) : real_(real), answers_(real.loop) {}

  os::Task<Bytes> call(os::Address to, Bytes request, os::Duration timeout,
                       os::Lane lane) override {
    if (to == OwnCores::kAddress) return call_own(std::move(request));
    return real_.network.call(std::move(to), std::move(request), timeout, lane);
  }
  std::unique_ptr<os::Listener> listen(const os::Address& /*own*/, os::Service& service) override {
    service_ = &service;
    return std::make_unique<Listener>(answers_);
  }
  os::Duration round_trip(const os::Address& to) const override {
    return real_.network.round_trip(to);
  }
  void distrust(BytesView certificate) override { real_.network.distrust(certificate); }

 private:
  struct Listener : os::Listener {
    explicit Listener(os::Scope& answers) : answers(answers) {}
    ~Listener() override { answers.cancel(); }
    os::Address address() const override { return os::Address(OwnCores::kAddress); }
    os::Scope& answers;
  };
  struct Call {
    explicit Call(os::Loop& loop) : answered(loop) {}
    std::optional<Bytes> reply;
    os::Signal answered;
  };

  os::Task<Bytes> call_own(Bytes request) {
    const auto call = std::make_shared<Call>(real_.loop);
    answers_.spawn(answer(call, std::move(request)));
    while (!call->reply) co_await call->answered.wait();
    co_return *std::move(call->reply);
  }
  os::Task<> answer(std::shared_ptr<Call> call, Bytes request) {
    call->reply = co_await service_->answer("", std::move(request), {});
    call->answered.notify();
  }

  os::Host& real_;
  os::Service* service_ = nullptr;
  os::Scope answers_;
};

// One play's thread, and what it has yet to tell the loop.
class Lane {
 public:
  struct News {
    std::optional<uint64_t> steps;
    std::vector<protocol::PlayedSegment> segments;
    std::optional<Bytes> reply;
    std::exception_ptr failure;
  };

  Lane(const OwnCores& cores, Bytes play)
      : thread_([this, &cores, play = std::move(play)](const std::stop_token& stop) {
          run(cores, play, stop);
          has_ended_ = true;
        }) {}

  int news_fd() const { return has_news_.get(); }
  News take_news() {
    eventfd_t ignored = 0;
    eventfd_read(has_news_.get(), &ignored);
    const std::scoped_lock lock(mutex_);
    return std::exchange(news_, {});
  }
  void stop() { thread_.request_stop(); }
  bool has_ended() const { return has_ended_; }

 private:
  void tell(const auto& add) {
    const std::scoped_lock lock(mutex_);
    add(news_);
    eventfd_write(has_news_.get(), 1);
  }

  void run(const OwnCores& cores, const Bytes& play, const std::stop_token& stop) try {
    os::Time next_report;
    const auto on_steps = [&](uint64_t steps) {
      const os::Time now = std::chrono::steady_clock::now();
      if (now < next_report) return;
      next_report = now + kPauseBetweenReports;
      tell([&](News& news) { news.steps = steps; });
    };
    const auto on_segment = [&](protocol::PlayedSegment segment) {
      tell([&](News& news) { news.segments.push_back(std::move(segment)); });
    };
    Bytes reply = cores.play(play, {on_steps, on_segment}, stop);
    tell([&](News& news) { news.reply = std::move(reply); });
  } catch (...) {
    tell([](News& news) { news.failure = std::current_exception(); });
  }

  const Fd has_news_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "start a play"};
  std::mutex mutex_;  // For the next.
  News news_;
  std::atomic<bool> has_ended_ = false;
  std::jthread thread_;
};

class OwnWorker {
 public:
  OwnWorker(os::RealHost& real, const OwnCores& cores)
      : real_(real),
        cores_(cores),
        network_(real.host()),
        host_(real.loop(), real.host().random, network_, real.host().disk),
        failed_(real.loop()),
        gatekeeper_(real.loop(),
                    [](const std::string& /*token*/) {
                      return protocol::Caller{.role = protocol::Role::kServer,
                                              .expires_unix_ms = INT64_MAX};
                    }),
        queue_(real.loop(), cores.count),
        station_(host_, queue_,
                 {.admit = [](protocol::Caller, const Query&) -> os::Task<> { co_return; },
                  .check = [](const protocol::Caller&) {},
                  .load = std::bind_front(&OwnWorker::load, this),
                  .work = std::bind_front(&OwnWorker::work, this),
                  .trouble = [] { return ""; }}),
        server_(host_, gatekeeper_, os::Address(OwnCores::kAddress)) {
    station_.serve(server_);
  }

  os::Host& host() { return host_; }

  WorkerLoad load(Urgency urgency) const {
    WorkerLoad load = queue_.load_for(urgency, cores_.count);
    load.set_address(server_.address());
    load.set_plays_segments(true);
    return load;
  }

  os::Task<Dealt> until_failure() {
    while (!failure_) co_await failed_.wait();
    co_return Dealt();
  }
  void throw_failure() const {
    if (failure_) std::rethrow_exception(failure_);
  }

 private:
  // The loop does not wait for a thread that is cut: that ends beside its successor.
  os::Task<Query::Reply> work(const Query& query, Play& play) {
    lanes_.remove_if([](const std::shared_ptr<Lane>& lane) { return lane->has_ended(); });
    const auto lane = lanes_.emplace_back(std::make_shared<Lane>(cores_, query.play()));
    const std::shared_ptr<Lane> at_exit(lane.get(), std::mem_fn(&Lane::stop));
    // Its share of a core is then 1, and the time of a step is what it takes on this machine now.
    play.set_meter(
        [this, began = host_.loop.now()] { return Play::Usage{.cpu = host_.loop.now() - began}; });
    for (;;) {
      co_await real_.readable(lane->news_fd());
      Lane::News news = lane->take_news();
      if (news.steps) play.note_steps(*news.steps);
      for (protocol::PlayedSegment& segment : news.segments) play.finish(std::move(segment));
      if (news.failure) {
        if (!failure_) failure_ = news.failure;
        failed_.notify();
      } else if (news.reply) {
        Query::Reply reply;
        reply.set_body(*std::move(news.reply));
        co_return reply;
      }
    }
  }

  os::RealHost& real_;
  const OwnCores& cores_;
  std::list<std::shared_ptr<Lane>> lanes_;
  WithOwnService network_;
  os::Host host_;
  std::exception_ptr failure_;
  os::Signal failed_;
  protocol::Gatekeeper gatekeeper_;
  Queue queue_;
  Station station_;
  protocol::Server server_;
};

os::Task<Dealt> probe_and_deal(OwnWorker& own, Scheduler& scheduler,
                               std::vector<WorkerLoad> workers, const Query& query, Job job) {
  const std::vector<WorkerLoad> asked =
      most_promising(workers, kProbesForASegment * (job.segments.size() - 1), own.host().random);
  WorkerChoice choice{.timeout = kLongestJob, .favourite = os::Address(OwnCores::kAddress)};
  choice.probed = co_await scheduler.probe(asked, query.urgency());
  choice.probed.push_back(own.load(query.urgency()));
  workers.insert(workers.begin(), choice.probed.back());
  choice.workers = [&workers] { return workers; };
  auto dealing = scheduler.deal(query, std::move(job), std::move(choice));
  co_return co_await dealing;
}

}  // namespace

Dealt deal_with_own_cores(os::RealHost& real, const OwnCores& cores,
                          std::vector<WorkerLoad> workers, const Query& query, Job job) {
  OwnWorker own(real, cores);
  Scheduler scheduler(own.host());
  os::Group<bool, Dealt> either(real.loop());
  either.add(true, probe_and_deal(own, scheduler, std::move(workers), query, std::move(job)));
  either.add(false, own.until_failure());
  auto first = real.run(either.next());
  own.throw_failure();
  return std::move(*first.value().outcome);
}

}  // namespace tickrec::schedule
