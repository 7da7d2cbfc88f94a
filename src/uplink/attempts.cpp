#include "uplink/attempts.hpp"

#include <algorithm>

#include "format/recipe.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using format::Hold;
using protocol::HoldResult;

// After this long a press starts again, with the recorders that the streams have found meanwhile.
constexpr os::Duration kRound = 10s;
// Between the rounds of a withdrawal.
constexpr os::Duration kFirstRetry = 200ms;
constexpr os::Duration kLongestRetry = 1s;
// Nobody waits for a follow-up, and it may have much to upload.
constexpr os::Duration kFollowUpPatience = 2s;
// A recorder that is taking first bases is slow to answer, and its replacement would be no faster.
constexpr os::Duration kFirstBasePatience = 300ms;
// And it would need the whole world again. A ping queues behind megabytes of that on a full core.
constexpr os::Duration kPatiencePerWorldByte = 15ns;
constexpr os::Duration kLongestPatience = 1s;
// To make or receive, hash and sync a hold's bytes, of which a spare with the room's map has half.
constexpr os::Duration kReplacingPerByte = 5ns;
// Once one recorder has a withdrawal, the gateways pass it on.
constexpr int kWithdrawalRounds = 5;
// Of a share, for the shortcuts of a flooder's last marks. Recorders keep as much for everyone's.
constexpr uint32_t kShortcutsPercent = 5;

}  // namespace

Attempts::Attempts(LiveSession& session, History& history, RecorderPool& pool, Streams& streams,
                   protocol::ObjectSender& object_sender, RangeOffers& ranges, SpooledMark& record)
    : session_(session),
      history_(history),
      pool_(pool),
      streams_(streams),
      object_sender_(object_sender),
      ranges_(ranges),
      record_(record) {}

os::Task<std::optional<HoldResult>> Attempts::settle(Hold::Purpose purpose, Draft draft) {
  while (record_.has_attempt() || start(purpose, draft())) {
    HoldResult result = co_await protocol::make_hold(object_sender_, order());
    if (result.held()) {
      for (const RecorderInfo& holder : result.holders) pool_.prefer(holder);
      co_return result;
    }
    withdraw({result.asked.begin(), result.asked.end()});
    if (result.answer == HoldResult::Answer::kEnded) record_.clear_holders();
    if (result.answer != HoldResult::Answer::kObjectsGone) co_return result;
    gone_.insert(result.gone.begin(), result.gone.end());
  }
  co_return std::nullopt;
}

bool Attempts::start(Hold::Purpose purpose, std::optional<Hold> hold) {
  if (!hold) return false;
  record_.set_attempt_secret(protocol::give_fresh_id(*hold, session_.host.random));
  hold->set_purpose(purpose);
  *hold->mutable_mark() = record_.mark();
  *hold->mutable_session() = session_.info;
  *record_.mutable_attempt() = std::move(*hold);
  save();
  return true;
}

protocol::HoldOrder Attempts::order() {
  protocol::HoldOrder order{.hold = record_.attempt(),
                            .copies = session_.options.copies,
                            .candidates = streams_.candidates(),
                            .more = std::bind_front(&RecorderPool::more_for_hold, &pool_),
                            .zones = pool_.zones()};
  order.has_gateways = !session_.options.gateways.empty();
  order.renew = std::bind_front(&Attempts::renew, this);
  // A recorder that lacks objects would only ask for the whole hold.
  if (streams_.established()) order.short_offer = ranges_.offer_of(order.hold);
  order.up_to_percent = record_.share_percent();
  if (order.up_to_percent > 0 && order.hold.purpose() == Hold::SHORTCUT)
    order.up_to_percent += kShortcutsPercent;
  if (order.hold.purpose() != Hold::WINDOW) {
    // The first hold's recorders already have the base that the others build on.
    std::ranges::stable_partition(order.candidates, [&](const RecorderInfo& candidate) {
      return std::ranges::count(record_.holders(), candidate.address()) > 0;
    });
    order.saved_window = record_.saved_window();
    order.patience = kFollowUpPatience;
    order.urgency = order.hold.purpose() == Hold::SHORTCUT ? protocol::Urgency::kShortcut
                                                           : protocol::Urgency::kExtra;
    return order;
  }
  order.timeout = kRound;
  order.borrow = streams_.established();
  if (!streams_.established()) {
    const auto bytes = static_cast<int64_t>(session_.info.world_bytes());
    order.patience = std::min(kFirstBasePatience + kPatiencePerWorldByte * bytes, kLongestPatience);
  }
  // By then a fourth recorder could have had all of it, so to wait on is the greater risk.
  os::Duration replacing{};
  for (const format::Piece& piece : order.hold.pieces())
    replacing += kReplacingPerByte * static_cast<int64_t>(piece.bytes());
  order.hedge_after = std::max(2 * order.patience, replacing);
  // Every holder is making the first base, and one more that does so costs this machine nothing.
  const uint64_t key_bytes = session_.info.world_bytes() / 2;
  if (!streams_.established() && object_sender_.would_have_made(session_.info, key_bytes)) {
    order.hedge_after = 2 * format::time_to_make(session_.info, key_bytes);
    order.hedges_early = true;
  }
  order.on_progress = [this](double part) { part_sent_ = std::max(part_sent_, part); };
  order.on_trouble = std::bind_front(&Streams::suspect, &streams_);
  if (!record_.unfinished_run().empty()) order.attached.push_back(record_.unfinished_run());
  if (!record_.tail().empty()) order.attached.push_back(record_.tail());
  const Entry* last_run = history_.latest(format::Piece::LOG, Step(record_.mark().step()));
  if (last_run != nullptr && !streams_.is_safe(*last_run))
    order.attached.push_back(history_.read(ObjectId(last_run->piece.objects(0))).value());
  return order;
}

// The streams never stop trying, so they are the first to know when it is worth asking again.
os::Task<> Attempts::renew(protocol::HoldOrder& stale) {
  const os::Time deadline = session_.now() + kRound;
  while (!streams_.are_heard() && session_.now() < deadline)
    co_await streams_.changed().wait_until(deadline);
  stale = order();
}

void Attempts::withdraw(const std::set<os::Address>& asked) {
  // Rule 11: the hold that an answer stands on is never withdrawn.
  TICKREC_ASSERT(record_.has_attempt());
  TICKREC_ASSERT(record_.answer().empty() || record_.attempt().purpose() != Hold::WINDOW);
  SpooledMark::Withdrawal& withdrawal = *record_.add_withdrawals();
  withdrawal.set_hold(record_.attempt().id());
  withdrawal.set_secret(record_.attempt_secret());
  for (const os::Address& address : asked) withdrawal.add_recorders(address);
  record_.clear_attempt();
  save();
}

// If no recorder ever hears of it, the worst that is left is a listed hold that can be released.
os::Task<> Attempts::send_withdrawals() {
  for (const SpooledMark::Withdrawal& withdrawal : record_.withdrawals()) {
    Hold hold;
    hold.set_id(withdrawal.hold());
    *hold.mutable_mark() = record_.mark();
    std::vector<os::Address> left(withdrawal.recorders().begin(), withdrawal.recorders().end());
    protocol::Backoff backoff(kFirstRetry, kLongestRetry);
    for (int round = 0; round < kWithdrawalRounds && !left.empty(); ++round) {
      if (round > 0) co_await backoff.wait(session_.host);
      left = co_await protocol::withdraw_hold(session_.host, hold, withdrawal.secret(), left);
    }
  }
  record_.clear_withdrawals();
}

bool Attempts::is_gone(const format::Piece& piece) const {
  const auto gone = [&](const Bytes& id) { return gone_.contains(ObjectId(id)); };
  return anything_gone() && std::ranges::any_of(piece.objects(), gone);
}

void Attempts::save() const {
  session_.spool.put(Bytes(kSpoolPrefix) + record_.mark().id(), record_.SerializeAsString());
}

void Attempts::erase() const { session_.spool.erase(Bytes(kSpoolPrefix) + record_.mark().id()); }

}  // namespace tickrec::uplink
