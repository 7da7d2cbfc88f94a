#include "recorder/member/watch_relay.hpp"

#include <algorithm>

#include "ledger/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

// Those that were answered together are back within this time.
constexpr os::Duration kGatherTime = 30ms;
// So that a silent keeper is not taken for a silent relay.
constexpr os::Duration kTimeToReturn = 100ms;
// A watch then waits for much less than its caller does.
constexpr double kCallsPerSecond = 3;
constexpr double kCallsInReserve = 4;
constexpr double kCallsForAFailure = 2;  // Beside the call itself (rule 39).
// With a keeper that is silent, or has no leader.
constexpr os::Duration kPatience = 4s;

}  // namespace

WatchRelay::WatchRelay(os::Host& host, const ledger::Client& client, std::function<bool()> is_paced)
    : host_(host),
      client_(client),
      is_paced_(std::move(is_paced)),
      calls_(kCallsPerSecond, kCallsInReserve),
      tasks_(host.loop) {}

os::Task<ledger::RelayWatch::Reply> WatchRelay::answer(ledger::RelayWatch request,
                                                       os::Time gives_up) {
  ledger::RelayWatch::Reply reply;
  if (!is_a_keeper(request.keeper())) co_return reply;
  if (is_paced_() && follow(request.keeper()) != request.keeper()) {
    reply.set_other_keeper(followed_);
    co_return reply;
  }

  const os::Time now = host_.loop.now();
  if (next_tick_ <= now + kGatherTime) next_tick_ = now + ledger::kWatchPeriod;
  const auto waiting = std::make_shared<Waiting>(host_.loop);
  waiting->watch.Swap(request.mutable_watch());
  // A new mark gets a word at once.
  waiting->due = waiting->watch.wait_ms() > 0 && waiting->watch.added().empty() ? next_tick_ : now;
  waiting->gives_up =
      std::min(gives_up - kTimeToReturn, now + ledger::kWatchPeriod + ledger::kSyncTime);
  queue(request.keeper(), waiting);
  co_await waiting->answered.wait_until(waiting->gives_up);
  if (waiting->outcome) *reply.mutable_reply() = std::move(**waiting->outcome);
  co_return reply;
}

// Watches that have failed go to the next keeper, each in its own time, and would soon be at all.
const os::Address& WatchRelay::follow(const os::Address& keeper) {
  if (keeper != followed_ && (host_.loop.now() >= follows_until_ || !is_a_keeper(followed_))) {
    followed_ = keeper;
    follows_until_ = host_.loop.now() + kPatience;
  }
  return followed_;
}

bool WatchRelay::is_a_keeper(const os::Address& address) const {
  return std::ranges::any_of(client_.keepers().seats(), [&](const protocol::RecorderInfo& seat) {
    return client_.address_of(seat) == address;
  });
}

void WatchRelay::queue(const os::Address& keeper, std::shared_ptr<Waiting> waiting) {
  const os::Time due =
      std::max(std::min(waiting->due, host_.loop.now() + kGatherTime), calls_.ready_at());
  unsent_[keeper].push_back(std::move(waiting));
  if (due >= flush_due_) return;
  flush_due_ = due;
  flush_timer_ = host_.loop.at(due, [this] { flush(); });
}

void WatchRelay::flush() {
  flush_due_ = os::kNever;
  if (is_paced_()) calls_.spend(host_.loop.now(), 1);
  for (auto& [keeper, batch] : std::exchange(unsent_, {}))
    tasks_.spawn(send(keeper, std::move(batch)));
}

os::Task<> WatchRelay::send(os::Address keeper, Batch batch) {
  const os::Time sent = host_.loop.now();
  std::erase_if(batch, [&](const auto& waiting) { return waiting->gives_up <= sent; });
  if (batch.empty()) co_return;
  ledger::WatchMany request;
  os::Time deadline = sent;
  for (const std::shared_ptr<Waiting>& waiting : batch) {
    *request.add_watches() = waiting->watch;
    request.mutable_watches()->rbegin()->set_wait_ms((std::max(waiting->due, sent) - sent) / 1ms);
    deadline = std::max(deadline, waiting->gives_up);
  }
  auto many = co_await os::attempt(protocol::call(host_, keeper, request, deadline - sent));
  const auto is_usable = [](const auto& part) { return part.reply().usable(); };
  if (many && !many->known().leader().empty() && std::ranges::any_of(many->parts(), is_usable)) {
    if (keeper == followed_) follows_until_ = host_.loop.now() + kPatience;
  } else if (is_paced_()) {
    calls_.spend(host_.loop.now(), kCallsForAFailure);
  }

  for (size_t place = 0; place < batch.size(); ++place) {
    Waiting& waiting = *batch[place];
    if (!many && many.error().cause() == Cause::kUnavailable) {
      waiting.outcome = ledger::Watch::Reply();
    } else if (!many) {
      waiting.outcome = many.error();  // A keeper of 0.3.0 does not know the call.
    } else if (const auto part =
                   std::ranges::find(many->parts(), place, &ledger::WatchMany::Reply::Part::place);
               part != many->parts().end()) {
      ledger::Watch::Reply reply = part->reply();
      *reply.mutable_known() = many->known();
      // Its holder counts from when it asked here.
      if (reply.has_lease()) {
        reply.mutable_lease()->set_left_ms(reply.lease().left_ms() +
                                           (sent - waiting.arrived) / 1ms);
      }
      waiting.outcome = std::move(reply);
    } else {
      queue(keeper, batch[place]);
      continue;
    }
    waiting.answered.notify();
  }
}

}  // namespace tickrec::recorder
