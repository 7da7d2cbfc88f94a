#include "recorder/member/ledger_watch.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "ledger/keepers.hpp"
#include "ledger/leases.hpp"
#include "ledger/rows.hpp"
#include "ledger/timing.hpp"
#include "protocol/rpc.hpp"
#include "recorder/directory/roster.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using ledger::Watch;

// A call is made at once for a new mark, which is about to be looked up. The next waits this long,
constexpr os::Duration kHurryGap = 100ms;
// or so long that a whole fleet makes one in this time, if all its holders get marks (rule 37).
constexpr os::Duration kFleetsHurryGap = 1ms;
constexpr os::Duration kTimeForWord = 150ms;
constexpr os::Duration kFirstPause = 10ms;
// A keeper that has no leader may be cut off.
constexpr os::Duration kLeaderlessPatience = 2s;
// They hold a keeper up for a few milliseconds. The first call only shows whether it answers.
constexpr size_t kMarksInCall = 500;
constexpr size_t kMarksInFirstCall = 100;

}  // namespace

LedgerWatch::LedgerWatch(os::Host& host, Store& store, const protocol::RecorderInfo& self,
                         const Standing& standing, ledger::Client& client, WatchRoute& route,
                         Owner owner)
    : host_(host),
      store_(store),
      self_(self),
      standing_(standing),
      client_(client),
      route_(route),
      owner_(std::move(owner)),
      advanced_(host.loop),
      tasks_(host.loop) {
  store.changes.on_mark_changed = std::bind_front(&LedgerWatch::note_change, this);
  tasks_.spawn(run());
}

// The store is in the middle of a change, so it is read a moment later.
void LedgerWatch::note_change(const MarkId& mark) {
  if (keeper_.empty()) return;
  changed_.insert(mark);
  if (vouches_.contains(mark) || !has_lease()) return;
  hurry_timer_ = host_.loop.at(std::max(next_hurry_, host_.loop.now()), [this] {
    if (!changed_.empty()) stop_waiting_for_news();
  });
}

os::Duration LedgerWatch::gap_between_changes() const {
  return std::clamp<os::Duration>(kFleetsHurryGap * owner_.fleet_size(), kHurryGap,
                                  ledger::kWatchPeriod);
}

void LedgerWatch::stop_waiting_for_news() {
  next_hurry_ = os::Time::min();
  if (!std::exchange(is_waiting_for_news_, false)) return;
  tasks_.cancel();
  tasks_.spawn(run());
}

os::Time LedgerWatch::time_with_sleep() const {
  return host_.loop.now() + host_.loop.time_asleep();
}

std::optional<protocol::Vouch> LedgerWatch::vouch_for(const MarkId& mark) const {
  const auto word = vouches_.find(mark);
  if (word == vouches_.end() || !has_lease() || standing_.is_fenced() ||
      lineage_ != client_.keepers().lineage())
    return std::nullopt;
  auto vouch = format::parse<protocol::Vouch>(word->second, "a vouch");
  vouch.set_until_unix_ms(leased_until_unix_ms_);
  return vouch;
}

os::Task<std::optional<protocol::Vouch>> LedgerWatch::await_vouch(MarkId mark) {
  const os::Time deadline = host_.loop.now() + kTimeForWord;
  while (!vouches_.contains(mark) && (changed_.contains(mark) || being_sent_.contains(mark)) &&
         has_lease() && host_.loop.now() < deadline) {
    if (changed_.contains(mark)) stop_waiting_for_news();
    co_await advanced_.wait_until(deadline);
  }
  co_return vouch_for(mark);
}

void LedgerWatch::take_lease(const Watch::Reply& reply, os::Time sent) {
  leased_until_ = ledger::end_of(reply.lease(), sent);
  leased_until_unix_ms_ = reply.lease().until_unix_ms();
  for (const Watch::Reply::Word& word : reply.words()) {
    if (word.mark().size() != MarkId::kSize) continue;
    vouches_.erase(MarkId(word.mark()));
    if (word.has_vouch()) vouches_.emplace(word.mark(), word.vouch().SerializeAsString());
  }
}

os::Task<> LedgerWatch::catch_up(uint64_t entry, os::Time deadline) {
  struct Awaited {
    ~Awaited() { entries.erase(place); }
    std::multiset<uint64_t>& entries;
    std::multiset<uint64_t>::iterator place;
  };
  const Awaited awaited{awaited_entries_, awaited_entries_.insert(entry)};
  const bool knows_all_marks = !keeper_.empty() && changed_.empty() && being_sent_.empty();
  for (const uint64_t call = knows_all_marks ? 0 : calls_ + 1;
       entry_ < entry || last_whole_call_ < call;) {
    if (host_.loop.now() >= deadline || standing_.is_fenced())
      fail(Cause::kUnavailable, "the recorder does not hear the ledger's keepers");
    stop_waiting_for_news();
    co_await advanced_.wait_until(deadline);
  }
}

void LedgerWatch::start_over() {
  lineage_.Clear();
  tasks_.cancel();
  tasks_.spawn(run());
}

os::Task<> LedgerWatch::run() {
  for (protocol::Backoff backoff(kFirstPause, ledger::kWatchPeriod);;) {
    // Or those who share a relay would drift apart.
    if (std::exchange(seats_since_, client_.keepers().since()) != client_.keepers().since())
      keepers_passed_over_ = 0;
    const os::Address keeper = keeper_after(keepers_passed_over_);
    if (keeper.empty() || standing_.is_fenced()) {
      keeper_.clear();
      co_await client_.moved().wait();
      continue;
    }
    if (const os::Time turn = owner_.turn(); host_.loop.now() < turn) {
      keeper_.clear();
      co_await client_.moved().wait_until(turn);
      continue;
    }
    if (keeper != keeper_ || lineage_ != client_.keepers().lineage()) start_anew(keeper);
    if (!changed_.empty() && awaited_entries_.empty() && host_.loop.now() < next_hurry_) {
      is_waiting_for_news_ = true;
      co_await os::sleep_until(host_.loop, next_hurry_);
      is_waiting_for_news_ = false;
      continue;
    }
    const Watch request = next_request();
    const bool tells_all = changed_.empty();
    if (tells_all && !being_sent_.empty()) next_hurry_ = host_.loop.now() + gap_between_changes();
    const uint64_t call = ++calls_;
    is_waiting_for_news_ = request.wait_ms() > 0;
    // A listing is not given up lightly, since a keeper may be taking hundreds at once (rule 18).
    const bool is_listing = request.heard() != 0 && being_sent_.size() > kMarksInFirstCall;
    const os::Duration timeout = std::chrono::milliseconds(request.wait_ms()) +
                                 (is_listing ? ledger::kSyncTime : ledger::kAnswerTime);
    const os::Time sent = time_with_sleep();
    auto routed = co_await os::attempt(route_.call(keeper, request, timeout));
    is_waiting_for_news_ = false;
    if (routed && !routed->has_reply() && routed->other_keeper().empty()) continue;
    const Watch::Reply* const reply = routed && routed->has_reply() ? &routed->reply() : nullptr;
    if (reply != nullptr) client_.learn(reply->known());
    if (reply == nullptr || !reply->usable() || reply->known().keepers().lineage() != lineage_ ||
        client_.keepers().lineage() != lineage_) {
      keeper_.clear();
      ++keepers_passed_over_;
      if (routed) turn_to(routed->other_keeper());
      co_await client_.moved().wait_for(backoff.next(host_.random));
      continue;
    }
    take_lease(*reply, sent);
    const os::Outcome<> taken = co_await os::attempt(take(*reply));
    if (!taken) {
      log::debug("could not act on the ledger's news", "why", taken.error().what());
      co_await backoff.wait(host_);
      continue;
    }
    backoff.reset();
    watch_.set_heard(reply->number());
    being_sent_.clear();
    advanced_.notify();
    if (!tells_all || reply->more()) continue;
    entry_ = reply->clock().entry();
    last_whole_call_ = call;
    if (host_.loop.now() > next_seeking_) co_await seek_keeper_with_leader();
  }
}

// It stays if there is no leader at all, since each keeper would have to be told of all the marks.
os::Task<> LedgerWatch::seek_keeper_with_leader() {
  next_seeking_ = host_.loop.now() + owner_.pause();
  const size_t passed_over = host_.random.below(ledger::kMostKeepers);
  const os::Address other = keeper_after(passed_over);
  const ledger::FindLedger question;
  auto reply = co_await os::attempt(protocol::call(host_, other, question, ledger::kAnswerTime));
  if (reply && !reply->known().leader().empty()) keepers_passed_over_ = passed_over;
}

void LedgerWatch::turn_to(const os::Address& keeper) {
  for (size_t passed_over = 0; passed_over < ledger::kMostKeepers; ++passed_over) {
    if (!keeper.empty() && keeper_after(passed_over) == keeper) keepers_passed_over_ = passed_over;
  }
}

// Each arc of the ring ranks the keepers in its own way, so few move when one keeper is replaced.
os::Address LedgerWatch::keeper_after(size_t passed_over) const {
  std::vector<std::pair<Key, os::Address>> ranked;
  for (const protocol::RecorderInfo& seat : client_.keepers().seats())
    ranked.emplace_back(
        seat.id() == self_.id() ? 0 : key_of(seat.id() + ledger::big_endian(route_.arc())),
        client_.address_of(seat));
  if (ranked.empty()) return {};
  std::ranges::sort(ranked);
  return ranked[passed_over % ranked.size()].second;
}

void LedgerWatch::start_anew(const os::Address& keeper) {
  if (lineage_ != client_.keepers().lineage()) entry_ = newest_told_ = 0;
  lineage_ = client_.keepers().lineage();
  keeper_ = keeper;
  next_seeking_ = host_.loop.now() + kLeaderlessPatience + owner_.pause();
  watch_.Clear();
  watch_.set_recorder(self_.id());
  watch_.set_watch(host_.random());
  watch_.set_wants_lease(true);
  next_hurry_ = os::Time::min();
  vouches_.clear();
  changed_.clear();
  being_sent_.clear();
  for (const MarkId& mark : store_.holds.marks()) changed_.insert(changed_.end(), mark);
}

Watch LedgerWatch::next_request() {
  watch_.set_sequence(watch_.sequence() + 1);
  Watch request = watch_;
  while (!changed_.empty() &&
         being_sent_.size() < (watch_.heard() == 0 ? kMarksInFirstCall : kMarksInCall))
    being_sent_.insert(changed_.extract(changed_.begin()));
  for (const MarkId& mark : being_sent_) {
    const bool is_here = store_.holds.session_of(mark).has_value();
    *(is_here ? request.add_added() : request.add_dropped()) = mark.bytes();
    if (!is_here) vouches_.erase(mark);
  }
  request.set_entry(newest_told_);
  if (const auto awaited = awaited_entries_.upper_bound(newest_told_);
      awaited != awaited_entries_.end())
    request.set_entry(*awaited);
  if (changed_.empty() && awaited_entries_.empty())
    request.set_wait_ms(ledger::kWatchPeriod.count());
  return request;
}

os::Task<> LedgerWatch::take(const Watch::Reply& reply) {
  newest_told_ = reply.clock().entry();
  if (!reply.known().leader().empty()) {
    next_seeking_ = host_.loop.now() + kLeaderlessPatience + owner_.pause();
    owner_.on_clock(reply.clock());
  }
  protocol::Append ends;
  for (const protocol::LedgerRow& row : reply.rows()) {
    const Bytes& key = row.key();
    if (key.starts_with(ledger::kClusterRows)) {
      owner_.on_cluster_row(row, reply.clock().entry());
    } else if (key.starts_with(ledger::kBinRows)) {
      const auto binned = format::parse<ledger::BinRow>(row.value(), "a release");
      // One that cannot be purged for room stays in the share.
      row.has_value() && !binned.presumed()
          ? store_.holds.put_in_bin(ledger::mark_in(key), binned.released().version())
          : store_.holds.take_from_bin(ledger::mark_in(key));
    } else if (row.has_value() &&
               (key.starts_with(ledger::kPurgeRows) || key.starts_with(ledger::kWithdrawalRows))) {
      *ends.add_tombstones() =
          ledger::tombstone_in(key, format::parse<ledger::PurgeRow>(row.value(), "a purge"));
    }
  }
  if (!ends.tombstones().empty()) co_await store_.append(std::move(ends));
}

}  // namespace tickrec::recorder
