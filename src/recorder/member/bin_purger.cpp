#include "recorder/member/bin_purger.hpp"

#include "base/log.hpp"
#include "recorder/member/purge_choice.hpp"

namespace tickrec::recorder {
namespace {

constexpr os::Duration kPeriod = std::chrono::seconds(1);
// A press waits for this.
constexpr os::Duration kPurgeTime = std::chrono::milliseconds(1500);
// Longer than a press waits for room elsewhere before it is refused.
constexpr os::Duration kTimeToWithdraw = std::chrono::milliseconds(1500);
constexpr size_t kMostMarks = 1'000;

}  // namespace

BinPurger::BinPurger(os::Loop& loop, Store& store, ledger::Client& client, LedgerWatch& watch)
    : loop_(loop), store_(store), client_(client), watch_(watch), rounds_(loop), tasks_(loop) {
  store.purge_from_bin = std::bind_front(&BinPurger::await_purge, this);
  store.on_new_hold = std::bind_front(&BinPurger::note_new_hold, this);
  tasks_.spawn(run());
}

os::Task<bool> BinPurger::await_purge(uint64_t bytes) {
  const uint64_t held_bytes = store_.holds.all_held_bytes();
  const os::Time deadline = loop_.now() + (has_failed_ ? kPurgeTime / 10 : kPurgeTime);
  const bool ended = co_await rounds_.await(held_bytes - std::min(held_bytes, bytes), deadline);
  co_return ended && !has_failed_;
}

uint64_t BinPurger::bytes_over(uint64_t level_bytes) const {
  return std::max(store_.holds.all_held_bytes(), level_bytes) - level_bytes;
}

// Whoever has made the bin smaller has made room, so the other holders of a new mark purge no more.
void BinPurger::note_freed() {
  const int64_t binned_bytes = bytes_over(store_.holds.held_bytes());
  earned_bytes_ -= std::max<int64_t>(std::exchange(binned_bytes_, binned_bytes) - binned_bytes, 0);
}

void BinPurger::note_new_hold(const HoldId& id, uint64_t bytes) {
  note_freed();
  if (store_.holds.binned() > 0 && bytes_over(store_.most_bytes_with_bin()) > 0) {
    earned_bytes_ += static_cast<int64_t>(bytes);
    young_holds_.push_back({id, bytes, loop_.now()});
  } else {
    earned_bytes_ = 0;
    young_holds_.clear();
  }
}

void BinPurger::settle_young_holds() {
  for (; !young_holds_.empty() && young_holds_.front().held + kTimeToWithdraw <= loop_.now();
       young_holds_.pop_front()) {
    const YoungHold& hold = young_holds_.front();
    if (!store_.holds.glance(hold.id)) earned_bytes_ -= static_cast<int64_t>(hold.bytes);
    has_new_hold_ = true;
  }
}

std::vector<MarkId> BinPurger::choose_marks(std::optional<uint64_t> wanted_held_bytes) {
  note_freed();
  if (wanted_held_bytes)
    return choose_to_purge(store_.holds, bytes_over(*wanted_held_bytes), UINT64_MAX);
  settle_young_holds();
  int64_t earned_bytes = earned_bytes_;
  for (const YoungHold& hold : young_holds_) earned_bytes -= static_cast<int64_t>(hold.bytes);
  if (!std::exchange(has_new_hold_, false) || earned_bytes <= 0) return {};
  // A quarter more, since marks are seldom of just one size.
  return choose_to_purge(store_.holds,
                         std::min<uint64_t>(earned_bytes, bytes_over(store_.most_bytes_with_bin())),
                         earned_bytes + earned_bytes / 4);
}

os::Task<> BinPurger::run() {
  for (;;) {
    const std::optional<uint64_t> wanted = co_await rounds_.begin(loop_.now() + kPeriod);
    has_failed_ = has_failed_ && bytes_over(store_.most_bytes_with_bin()) > 0;
    const bool may_choose = wanted || earned_bytes_ > 0;
    const uint64_t most_bytes = wanted ? bytes_over(*wanted) : std::max<int64_t>(earned_bytes_, 0);
    std::vector<SessionId> paged;
    if (may_choose) paged = paged_sessions_to_purge(store_.holds, store_.catalogue, most_bytes);
    // Those that cannot be read are passed over.
    std::optional<os::Outcome<Pager::Uses>> uses;
    if (!paged.empty()) uses.emplace(co_await os::attempt(store_.pager.borrow(std::move(paged))));
    if (const std::vector<MarkId> marks = choose_marks(wanted); !marks.empty()) {
      const os::Outcome<> purged = co_await os::attempt(purge(marks));
      if (!purged && !has_failed_)
        log::warning("the bin is full, and cannot be purged", "why", purged.error().what());
      has_failed_ = !purged;
      has_new_hold_ = has_new_hold_ || has_failed_;
    }
    rounds_.end();
  }
}

os::Task<> BinPurger::purge(std::vector<MarkId> marks) {
  marks.resize(std::min(marks.size(), kMostMarks));
  ledger::Change change;
  change.set_seen(watch_.entry());
  for (const MarkId& mark : marks) change.mutable_purge_early()->add_marks(mark.bytes());
  const auto changed = co_await client_.change(change.SerializeAsString(), kPurgeTime);
  co_await watch_.catch_up(changed.entry, loop_.now() + kPurgeTime);
}

}  // namespace tickrec::recorder
