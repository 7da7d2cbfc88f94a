#include "recorder/member/bin_purger.hpp"

#include "base/log.hpp"

namespace tickrec::recorder {
namespace {

constexpr os::Duration kPeriod = std::chrono::seconds(1);
// A press waits for this.
constexpr os::Duration kPurgeTime = std::chrono::milliseconds(1500);
constexpr size_t kMostMarks = 1'000;

}  // namespace

BinPurger::BinPurger(os::Loop& loop, Store& store, ledger::Client& client, LedgerWatch& watch)
    : loop_(loop),
      store_(store),
      client_(client),
      watch_(watch),
      wanted_(loop),
      ended_(loop),
      tasks_(loop) {
  store.purge_from_bin = std::bind_front(&BinPurger::await_purge, this);
  tasks_.spawn(run());
}

os::Task<> BinPurger::await_purge(uint64_t bytes) {
  const uint64_t held_bytes = store_.holds.all_held_bytes();
  wanted_held_bytes_ =
      std::min(wanted_held_bytes_.value_or(UINT64_MAX), held_bytes - std::min(held_bytes, bytes));
  wanted_.notify();
  const os::Time deadline = loop_.now() + (has_failed_ ? kPurgeTime / 10 : kPurgeTime);
  for (const uint64_t round = rounds_begun_ + 1; rounds_ended_ < round && loop_.now() < deadline;)
    co_await ended_.wait_until(deadline);
}

os::Task<> BinPurger::run() {
  for (;;) {
    if (!wanted_held_bytes_) co_await wanted_.wait_for(kPeriod);
    ++rounds_begun_;
    const uint64_t most_bytes = std::min(std::exchange(wanted_held_bytes_, {}).value_or(UINT64_MAX),
                                         store_.most_bytes_with_bin());
    const uint64_t held_bytes = store_.holds.all_held_bytes();
    has_failed_ = has_failed_ && held_bytes > most_bytes;
    if (held_bytes > most_bytes && store_.holds.binned() > 0) {
      const os::Outcome<> purged = co_await os::attempt(purge(held_bytes - most_bytes));
      if (!purged && !has_failed_)
        log::warning("the bin is full, and cannot be purged", "why", purged.error().what());
      has_failed_ = !purged;
    }
    ++rounds_ended_;
    ended_.notify();
  }
}

os::Task<> BinPurger::purge(uint64_t bytes) {
  ledger::Change change;
  change.set_seen(watch_.entry());
  for (const MarkId& mark : store_.holds.oldest_in_bin(bytes, kMostMarks))
    change.mutable_purge_early()->add_marks(mark.bytes());
  if (!change.has_purge_early()) co_return;
  const auto changed = co_await client_.change(change.SerializeAsString(), kPurgeTime);
  co_await watch_.catch_up(changed.entry, loop_.now() + kPurgeTime);
}

}  // namespace tickrec::recorder
