#include "ledger/follower.hpp"

#include "ledger/keepers.hpp"
#include "ledger/row_value.hpp"
#include "ledger/rows.hpp"
#include "ledger/timing.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::ledger {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::milliseconds kPeriod = 1s;
constexpr os::Duration kFirstPause = 20ms;
// Keepers that are behind the owner for this long have probably been restored from backups.
constexpr os::Duration kResumeTime = 3s;
// Each search also tells a few recorders of the ledger, in case they have founded another.
constexpr uint64_t kQuestionsToASearch = 8;

}  // namespace

Follower::Follower(os::Host& host, Client& client, std::vector<Bytes> prefixes, Owner owner)
    : host_(host),
      client_(client),
      owner_(std::move(owner)),
      wanted_(host.loop),
      advanced_(host.loop),
      pulling_(host.loop),
      tasks_(host.loop) {
  position_.mutable_prefixes()->Assign(prefixes.begin(), prefixes.end());
  pulling_.spawn(keep_pulling());
  tasks_.spawn(keep_confirming());
}

void Follower::resume(const Lineage& lineage, uint64_t entry, Bytes hash) {
  *position_.mutable_lineage() = lineage;
  position_.set_entry(entry);
  position_.set_hash(std::move(hash));
  is_resuming_ = true;
}

void Follower::forget_position() {
  position_.clear_lineage();
  position_.clear_hash();
  if (std::exchange(is_resuming_, false)) position_.clear_entry();
}

void Follower::start_over() {
  forget_position();
  pulling_.cancel();
  pulling_.spawn(keep_pulling());
}

uint64_t Follower::most_time_ms_at(os::Time moment) const {
  if (confirmed_at_ == os::Time::min()) return UINT64_MAX;
  return confirmed_time_ms_ + (std::max(moment, confirmed_at_) - confirmed_at_) / 1ms;
}

os::Task<> Follower::confirm(os::Duration timeout) {
  const os::Time deadline = host_.loop.now() + timeout;
  for (const uint64_t question = questions_ + 1; answered_ < question;) {
    if (host_.loop.now() >= deadline) {
      if (!why_unconfirmed_.empty()) fail(Cause::kUnavailable, "{}", why_unconfirmed_);
      fail(Cause::kUnavailable,
           "the ledger's keepers did not answer in time; see 'tickrec status'");
    }
    awaited_ = std::max(awaited_, question);
    wanted_.notify();
    co_await advanced_.wait_until(deadline);
  }
}

os::Task<> Follower::reach(uint64_t entry, os::Duration timeout) {
  const os::Time deadline = host_.loop.now() + timeout;
  while (!has(entry)) {
    if (host_.loop.now() >= deadline)
      fail(Cause::kUnavailable, "this server has yet to catch up with the ledger; try again");
    // The keeper that it is waiting for may be the one that was replaced.
    if (!client_.nearest_to_leader().empty() && source_ != client_.nearest_to_leader()) {
      source_ = client_.nearest_to_leader();
      pulling_.cancel();
      pulling_.spawn(keep_pulling());
    }
    co_await advanced_.wait_until(deadline);
  }
}

bool Follower::has(uint64_t entry) const {
  return is_loaded() && position_.lineage() == client_.keepers().lineage() &&
         position_.entry() >= entry;
}

os::Task<> Follower::keep_pulling() {
  protocol::Backoff backoff(kFirstPause, kHeartbeat);
  bool failed = false;
  for (uint64_t turn = host_.random();; turn += failed ? 1 : 0) {
    if (failed) co_await client_.moved().wait_for(backoff.next(host_.random));
    if (failed || source_.empty()) source_ = client_.any_keeper(turn);
    if (!failed && !client_.nearest_to_leader().empty()) source_ = client_.nearest_to_leader();
    // Where a backup is being tried, there is no other.
    const bool is_fenced = client_.keepers().seats().empty();
    if (is_fenced) source_ = client_.fenced_copy();
    if (std::exchange(has_fenced_source_, is_fenced) && !is_fenced && !is_resuming_)
      forget_position();
    failed = true;
    if (source_.empty()) continue;
    if (is_resuming_ && (is_fenced || host_.loop.now() - kResumeTime >= first_refusal_))
      forget_position();
    position_.set_wait_ms(is_resuming_ ? 0 : kPeriod.count());
    auto reply = co_await os::attempt(
        protocol::call(host_, source_, position_, is_loaded() ? kPeriod + kAnswerTime : kSyncTime,
                       os::Lane::kBulk));
    if (reply) client_.learn(reply->known());
    if (reply && !reply->usable()) first_refusal_ = std::min(first_refusal_, host_.loop.now());
    if (!reply || !reply->usable()) continue;
    // Its snapshot would take the place of rows that may be nowhere else.
    if (!is_fenced && client_.disputes(reply->known().keepers())) continue;
    failed = false;
    backoff.reset();
    take(*reply);
  }
}

void Follower::take(const Pull::Reply& reply) {
  const bool was_loaded = is_loaded() && !reply.has_start_over();
  const auto move_to = [this](const Head& head) {
    *position_.mutable_lineage() = head.keepers().lineage();
    position_.set_entry(head.clock().entry());
    position_.set_hash(head.hash());
  };
  // A backup's members are the live cluster's, which must not be called.
  const auto tell = [this](const protocol::LedgerRow& row) {
    if (!has_fenced_source_ || !row.key().starts_with(kMemberRows))
      owner_.on_row(row.key(), value_of(row));
  };
  clock_ = reply.clock();
  if (std::exchange(is_resuming_, false) && !reply.has_start_over()) owner_.on_resumed();
  if (reply.has_start_over()) {
    move_to(reply.start_over());
    position_.set_next_key("");
    owner_.on_restart();
  }
  for (const Entry& entry : reply.entries()) {
    move_to(entry.head());
    for (const protocol::LedgerRow& row : entry.rows()) tell(row);
  }
  for (const protocol::LedgerRow& row : reply.rows()) tell(row);
  position_.clear_next_key();
  if (reply.has_next_key()) position_.set_next_key(reply.next_key());
  if (!was_loaded && is_loaded()) owner_.on_loaded();
  advanced_.notify();
}

os::Task<> Follower::keep_confirming() {
  os::Scope searches(host_.loop);
  for (;;) {
    const os::Time asked = host_.loop.now();
    const uint64_t question = ++questions_;
    const os::Outcome<> confirmed = co_await os::attempt(ask_leader());
    why_unconfirmed_ = confirmed ? "" : confirmed.error().what();
    if (!confirmed) continue;
    confirmed_at_ = asked;
    answered_ = question;
    advanced_.notify();
    if (question % kQuestionsToASearch == 0 && searches.size() == 0)
      searches.spawn(client_.search());
    while (awaited_ <= question && host_.loop.now() < asked + kPeriod)
      co_await wanted_.wait_until(asked + kPeriod);
  }
}

os::Task<> Follower::ask_leader() {
  const uint64_t before =
      position_.lineage() == client_.keepers().lineage() ? position_.entry() : 0;
  const protocol::ReadLedger::Reply newest = co_await client_.read(protocol::ReadLedger(), kPeriod);
  // Too many keepers have been restored from backups.
  if (newest.clock().entry() < before) start_over();
  co_await reach(newest.clock().entry(), kPeriod);
  if (newest.clock().time_ms() > clock_.time_ms()) clock_ = newest.clock();
  confirmed_time_ms_ = newest.clock().time_ms();
}

}  // namespace tickrec::ledger
