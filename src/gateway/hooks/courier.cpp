#include "gateway/hooks/courier.hpp"

#include "base/log.hpp"
#include "gateway/index/timing.hpp"

namespace tickrec::gateway {
namespace {

using ledger::Deliver;
using ledger::Deliveries;

constexpr os::Duration kLookPeriod = 50ms;  // At the index, which costs no call.
// Another gateway takes a hook over this long after the one that had the turn was last heard.
constexpr uint32_t kTurnMs = 6000;
constexpr os::Duration kRenewEvery = 2s;
constexpr os::Duration kLeastDeference = 500ms;
constexpr uint32_t kEventsInBatch = 128;
constexpr size_t kAttemptsAtOnce = 8;  // For each hook.
// After so many in a row, it is the receiver that is wrong, and not the events.
constexpr unsigned kRefusalsWhenDown = 8;

// Which of a batch's events to send next, and what has come of those that were sent. It never sends
// two events of one mark at once, so that those arrive in order unless one is refused.
class Batch {
 public:
  Batch(const Deliveries& deliveries, Deliver turn) : turn_(std::move(turn)), news_(turn_) {
    for (const Deliveries::Item& item : deliveries.items()) unsent_.push_back(&item);
  }

  const Deliveries::Item* take_next() {
    if (is_down_ || sending_.size() >= kAttemptsAtOnce) return nullptr;
    const auto next = std::ranges::find_if(
        unsent_, [&](const auto* item) { return !sending_.contains(item->event().mark()); });
    if (next == unsent_.end()) return nullptr;
    const Deliveries::Item* const item = *next;
    unsent_.erase(next);
    sending_.insert(item->event().mark());
    return item;
  }

  void note(const Deliveries::Item& item, const Attempt& attempt) {
    sending_.erase(item.event().mark());
    if (attempt.kind == Attempt::Kind::kDelivered) {
      refusals_ = 0;
      return news_.add_delivered(item.key());
    }
    Deliver::Failure& failure = *news_.add_failures();
    failure.set_key(item.key());
    failure.set_why(attempt.why);
    failure.set_is_refusal(attempt.kind == Attempt::Kind::kRefused);
    is_down_ |= !failure.is_refusal() || ++refusals_ >= kRefusalsWhenDown;
    is_gone_ |= attempt.kind == Attempt::Kind::kGone;
    rest_ms_ = std::max(rest_ms_, attempt.retry_after_ms);
  }

  // Failures wait for the batch's end, so that a repeat of this changes nothing.
  Deliver take_progress() {
    Deliver progress = turn_;
    progress.set_is_sending(true);
    progress.mutable_delivered()->Swap(news_.mutable_delivered());
    return progress;
  }
  void take_back(const Deliver& progress) {
    news_.mutable_delivered()->MergeFrom(progress.delivered());
  }

  Deliver finish() {
    news_.set_is_down(is_down_);
    news_.set_is_gone(is_gone_);
    news_.set_rest_ms(rest_ms_);
    return std::move(news_);
  }

 private:
  const Deliver turn_;
  Deliver news_;
  std::vector<const Deliveries::Item*> unsent_;
  std::set<Bytes> sending_;  // Marks.
  unsigned refusals_ = 0;
  bool is_down_ = false;
  bool is_gone_ = false;
  uint64_t rest_ms_ = 0;
};

}  // namespace

Courier::Courier(os::Host& host, const Index& index, Proposer& proposer, Admitter& admitter,
                 const Sender& sender)
    : host_(host),
      index_(index),
      proposer_(proposer),
      admitter_(admitter),
      sender_(sender),
      id_(host.random()),
      deference_(kLeastDeference + host.random.up_to(kLeastDeference)),
      tasks_(host.loop) {
  tasks_.spawn(keep_watching());
}

os::Task<> Courier::keep_watching() {
  for (;;) {
    co_await os::sleep(host_.loop, kLookPeriod);
    for (const protocol::HookState& hook : index_.hooks()) {
      if (is_due(hook) && at_work_.insert(hook.id()).second)
        tasks_.spawn(take_turn(hook.id(), hook.failed_rounds() > 0));
    }
  }
}

// The gateway that had the last turn goes first, so that they seldom all ask. But it goes last if
// it has failed, since another may have a way to the receiver.
bool Courier::is_due(const protocol::HookState& hook) const {
  const LedgerFeed& feed = proposer_.feed();
  if (!hook.has_due_ms() || !feed.is_in_touch()) return false;
  const bool goes_first = (hook.courier() == id_) == (hook.failed_rounds() == 0);
  const uint64_t now_ms = std::max(feed.clock().time_ms(), feed.most_time_ms_at(host_.loop.now()));
  return now_ms >= hook.due_ms() + (goes_first ? 0 : deference_ / 1ms);
}

os::Task<> Courier::take_turn(Bytes hook, bool is_retry) {
  if (is_retry) co_await host_.budget.wait_to_retry();
  const os::Outcome<> done = co_await os::attempt(deliver_all(hook));
  if (!done) log::debug("no turn at a hook", "hook", to_hex(hook), "why", done.error().what());
  co_await os::sleep(host_.loop,
                     host_.budget.paced(done ? index_.fleet().batch_time() : kRenewEvery));
  at_work_.erase(hook);
}

os::Task<> Courier::deliver_all(Bytes hook) {
  if (!admitter_.knows_it_is_admitted()) co_await admitter_.require_admitted();
  for (Deliver news = turn_at(hook);;) {
    news.set_wants(news.is_down() ? 0 : kEventsInBatch);
    Deliveries batch = co_await tell_ledger(std::move(news));
    if (batch.items().empty()) co_return;
    news = co_await send_batch(hook, std::move(batch));
    if (news.failures().empty()) continue;
    log::warning("a hook's events were not delivered", "hook", to_hex(hook), "why",
                 news.failures().rbegin()->why());
  }
}

os::Task<Deliver> Courier::send_batch(Bytes hook, Deliveries deliveries) {
  Batch batch(deliveries, turn_at(hook));
  os::Group<const Deliveries::Item*, Attempt> attempts(host_.loop);
  for (os::Time renew_at = host_.loop.now() + kRenewEvery;;) {
    if (host_.loop.now() >= renew_at) {
      // Without its turn it stops. Without an answer it goes on, and another may send them too.
      const Deliver progress = batch.take_progress();
      const os::Outcome<Deliveries> renewed = co_await os::attempt(tell_ledger(progress));
      if (!renewed && renewed.error().cause() != Cause::kUnavailable) throw Error(renewed.error());
      if (!renewed) batch.take_back(progress);
      renew_at = host_.loop.now() + kRenewEvery;
    }
    while (const Deliveries::Item* item = batch.take_next())
      attempts.add(item, sender_.send(hook, deliveries.hook(), *item));
    if (attempts.pending() == 0) co_return batch.finish();
    auto finished = co_await attempts.next(renew_at);
    if (finished) batch.note(*finished->key, *finished->outcome);
  }
}

Deliver Courier::turn_at(const Bytes& hook) const {
  Deliver turn;
  turn.set_hook(hook);
  turn.set_courier(id_);
  turn.set_turn_ms(kTurnMs);
  return turn;
}

os::Task<Deliveries> Courier::tell_ledger(Deliver news) {
  ledger::Change change;
  *change.mutable_deliver() = std::move(news);
  ledger::Answer answer = co_await proposer_.propose(std::move(change));
  co_return std::move(*answer.mutable_deliveries());
}

}  // namespace tickrec::gateway
