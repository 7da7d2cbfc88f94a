#include "rerun/trial/remote_plays.hpp"

#include <sys/eventfd.h>

#include "base/log.hpp"
#include "os/scope.hpp"
#include "rerun/trial/changed_files.hpp"
#include "rerun/trial/graft_method.hpp"
#include "rerun/trial/sent_world.hpp"

namespace tickrec::rerun {
namespace {

using namespace std::chrono_literals;
using enum PlayTask::Kind;

// A share plays for about this long, so that others get their turns (rule 43). But each must link
// the patch anew, and that may take only a part of its time.
constexpr os::Duration kTimeForAShare = 2s;
constexpr os::Duration kTimeToLinkByte = 100ns;
constexpr int kPlayForEachOpening = 4;
// The dealer asks more often than this whether a job is wanted.
constexpr os::Duration kTimeToWithdraw = 300ms;

Bytes request_for(const PlayTerms& terms, const Share& share) {
  PlayRequest request;
  request.set_first_step(terms.steps.first.number());
  request.set_last_step(terms.steps.last.number());
  request.set_failure(terms.failure.number());
  request.set_start(terms.start.number());
  request.set_near_start(terms.near_start.number());
  request.set_is_a_crash(terms.is_a_crash);
  request.set_knows_own_stays(share.knows_own_stays);
  for (const PlayTask& task : share.tasks) {
    PlayRequest::Task& asked = *request.add_tasks();
    asked.set_kind(static_cast<uint32_t>(task.kind));
    asked.set_number(task.number);
    asked.set_is_originals(task.is_originals);
  }
  return request.SerializeAsString();
}

std::map<PlayTask, Ending> endings_in(const Bytes& answer, const Share& share) {
  std::map<PlayTask, Ending> endings;
  const auto reply = format::parse<PlayReply>(answer, "a worker's answer");
  for (const PlayReply::Played& played : reply.plays()) {
    if (played.place() >= share.tasks.size()) continue;
    const PlayTask& task = share.tasks[played.place()];
    const Ending::Kind worst =
        task.is_originals ? Ending::Kind::kCheckErred : Ending::Kind::kFinished;
    if (played.kind() > static_cast<uint32_t>(worst)) continue;
    endings[task] = {.kind = static_cast<Ending::Kind>(played.kind()),
                     .step = Step(played.step()),
                     .steps_passed = played.steps_passed()};
    if (played.has_last_tested()) endings[task].last_tested = Step(played.last_tested());
  }
  return endings;
}

}  // namespace

class RemotePlays::Dealing {
 public:
  using Queries = std::function<protocol::Query(Bytes)>;

  Dealing(const RemotePlays& owner, const Plays& plays, Lender& lender, Queries queries)
      : owner_(owner),
        plays_(plays),
        workers_(*plays.trial().share_workers),
        lender_(lender),
        queries_(std::move(queries)),
        opening_(plays.time_to_open() + kTimeToLinkByte * plays.trial().patched->size()),
        real_(workers_.settings.credentials),
        crew_(real_.host(), workers_.settings, workers_.crew),
        settled_(real_.loop()) {}

  void run() {
    os::Group<bool> either(real_.loop());
    either.add(true, deal());
    either.add(false, await_end());
    *real_.run(either.next()).value().outcome;
  }

 private:
  os::Task<> deal() {
    co_await crew_.gather();
    schedule::Crew::Supply supply{std::bind_front(&Dealing::next, this),
                                  std::bind_front(&Dealing::await_more, this)};
    co_await crew_.run(std::move(supply));
  }

  os::Task<bool> await_more() {
    co_await real_.readable(owner_.has_news_.get());
    eventfd_t ignored = 0;
    eventfd_read(owner_.has_news_.get(), &ignored);
    co_return true;
  }

  os::Task<> await_end() {
    co_await real_.readable(owner_.is_closing_.get());
    const os::Time deadline = real_.loop().now() + kTimeToWithdraw;
    while (out_ > 0 && real_.loop().now() < deadline) co_await settled_.wait_until(deadline);
  }

  std::optional<schedule::Crew::Errand> next() {
    const os::Duration step = std::max(plays_.time_for_a_step(), os::Duration(1));
    const std::optional<Share> lent = lender_.lend(
        crew_.slots(), std::max(kTimeForAShare, kPlayForEachOpening * opening_) / step);
    if (!lent) return std::nullopt;
    ++out_;
    const auto take = [this, share = *lent](const schedule::Dealt& dealt) {
      settle(share, endings_in(workers_.read_reply(dealt, plays_.terms().steps), share));
    };
    const auto give_up = [this, share = *lent](const Error& error) {
      if (lender_.is_wanted(share) && !std::exchange(has_warned_, true))
        log::warning("some plays are played without workers", "error", error.what());
      settle(share, {});
    };
    return schedule::Crew::Errand{
        opening_ + step * lent->steps,
        queries_(request_for(plays_.terms(), *lent) + plays_.world_to_send()), take, give_up,
        std::bind_front(&Lender::is_wanted, &lender_, *lent)};
  }

  void settle(const Share& share, const std::map<PlayTask, Ending>& endings) {
    lender_.settle(share, endings);
    --out_;
    settled_.notify();
  }

  const RemotePlays& owner_;
  const Plays& plays_;
  const ShareWorkers& workers_;
  Lender& lender_;
  const Queries queries_;
  const os::Duration opening_;
  os::RealHost real_;
  schedule::Crew crew_;
  os::Signal settled_;
  size_t out_ = 0;
  bool has_warned_ = false;
};

RemotePlays::RemotePlays(const Plays& plays, Lender& lender)
    : has_news_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "spread a proof"),
      is_closing_(eventfd(0, EFD_CLOEXEC), "spread a proof") {
  const auto despite_trouble = [](const auto& work) {
    try {
      work();
    } catch (const std::exception& error) {
      log::warning("plays are played without workers", "error", error.what());
    }
  };
  despite_trouble([&] {
    thread_ = std::jthread([=, this, &plays, &lender,
                            queries = plays.trial().share_workers->queries_for(plays.trial())] {
      despite_trouble([&] { Dealing(*this, plays, lender, queries).run(); });
    });
  });
}

RemotePlays::~RemotePlays() { eventfd_write(is_closing_.get(), 1); }

void RemotePlays::wake() { eventfd_write(has_news_.get(), 1); }

Bytes play_share(Recording& recording, Trial trial, BytesView request) {
  PlayRequest asked;
  const bool is_read = asked.ParseFromString(Bytes(request));
  const PlayTerms terms{{Step(asked.first_step()), Step(asked.last_step())},
                        Step(asked.failure()),
                        Step(asked.start()),
                        Step(asked.near_start()),
                        asked.is_a_crash()};
  if (!is_read || !trial.patched ||
      !std::ranges::is_sorted(std::array{terms.steps.first, terms.start, terms.near_start,
                                         terms.failure, terms.steps.last}))
    fail(Cause::kInvalid, "that is no share of a proof");

  trial.steps = terms.steps;
  trial = with_files_placed(recording, std::move(trial));
  trial.has_passed_window = true;
  if (asked.has_world()) trial.steps.first = terms.start;
  Occasion occasion(recording, trial);
  const std::optional<PatchedStart> start =
      asked.has_world() ? start_in_sent_world(occasion, asked.world(), terms.steps.first)
                        : start_by_graft(occasion);
  if (!start) return {};
  Plays plays(recording, trial, *start, occasion.patch_player, terms);
  if (asked.knows_own_stays() && !plays.learn_own_stays(recording)) return {};
  Contenders lane = plays.builds();
  PlayReply reply;
  for (int place = 0; place < asked.tasks_size(); ++place) {
    const PlayRequest::Task& one = asked.tasks(place);
    const PlayTask task{static_cast<PlayTask::Kind>(one.kind()), one.number(), one.is_originals()};
    if (one.kind() > static_cast<uint32_t>(kOtherSeed) ||
        (asked.has_world() && !asked.world().has_stone() && task.needs_patched_world()) ||
        (task.kind == kNewRoom && !plays.add_other_rooms(recording)) ||
        ((task.kind == kFromStep0 || task.kind == kOtherSeed) && !plays.add_session(recording)))
      continue;
    const Ending ending = plays.play(lane, task).ending;
    PlayReply::Played& played = *reply.add_plays();
    played.set_place(place);
    played.set_kind(static_cast<uint32_t>(ending.kind));
    played.set_step(ending.step.number());
    if (ending.last_tested) played.set_last_tested(ending.last_tested->number());
    played.set_steps_passed(ending.steps_passed);
  }
  return reply.SerializeAsString();
}

}  // namespace tickrec::rerun
