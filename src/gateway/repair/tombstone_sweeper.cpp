#include "gateway/repair/tombstone_sweeper.hpp"

#include "base/log.hpp"
#include "gateway/index/timing.hpp"
#include "gateway/repair/repair_plan.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::gateway {
namespace {

// For each copy that is read. That keeps a sweep to a few percent of a core.
constexpr os::Duration kPace = 50us;
// With no sign of a loss, sweeps take this part of the time at most.
constexpr int kRestsForEachSweep = 50;

// Whether the index has something that the tombstone should have ended.
bool is_news(const Mark& mark, const format::Tombstone& tombstone) {
  if (tombstone.hold().empty()) return mark.release() == nullptr;
  return std::ranges::any_of(mark.holds, [&](const KnownHold& hold) {
    return !hold.ended && hold.id.view() == tombstone.hold();
  });
}

// The index has it from inventories, and so the usual repair looks after it.
bool is_recent(const Mark& mark, const format::Tombstone& tombstone) {
  return std::ranges::any_of(mark.tombstones, [&](const KnownTombstone& known) {
    return !known.archived && known.record.hold() == tombstone.hold();
  });
}

}  // namespace

TombstoneSweeper::TombstoneSweeper(os::Host& host, Index& index, const Readiness& readiness)
    : host_(host), index_(index), readiness_(readiness), tasks_(host.loop) {
  tasks_.spawn(run());
}

bool TombstoneSweeper::needs(const RecorderId& recorder) const {
  const Recorder* known = index_.fleet().find(recorder);
  return index_.has_old_tombstones() && known != nullptr && known->usage.has_archive() &&
         !emptied_.contains(recorder);
}

os::Task<> TombstoneSweeper::run() {
  std::optional<uint64_t> swept_digest;
  for (os::Time due;;) {
    co_await os::sleep(host_.loop, kSettle);
    if (!readiness_.trusts_view() || !index_.has_old_tombstones()) continue;
    std::set<RecorderId> draining;
    for (const auto& [id, recorder] : index_.fleet().all()) {
      if (recorder.draining) draining.insert(id);
    }
    std::erase_if(emptied_, [&](const RecorderId& id) { return !draining.contains(id); });
    const os::Time start = host_.loop.now();
    const uint64_t digest = fleet_digest();
    if (std::exchange(swept_digest, digest) == digest && start < due) continue;

    const bool whole = co_await sweep();
    if (whole) emptied_ = std::move(draining);
    const os::Time end = host_.loop.now();
    const os::Duration recency = index_.tombstone_recency();
    due = end + (whole ? std::max(recency, kRestsForEachSweep * (end - start)) : recency / 2);
  }
}

// It changes with all that may cost a tombstone a copy, or give it a better place for one. A
// recorder that has restarted may have an older copy of its folder.
uint64_t TombstoneSweeper::fleet_digest() const {
  uint64_t digest = index_.goal().zones;
  for (const auto& [id, recorder] : index_.fleet().all()) {
    const bool away = host_.loop.now() - recorder.last_up >=
                      protocol::longest_out_of_touch(index_.tombstone_recency());
    for (const uint64_t part :
         {uint64_t{std::hash<RecorderId>()(id)}, recorder.boot,
          recorder.usage.archive().lost_pages(), uint64_t{away}, uint64_t{recorder.draining}})
      digest = (digest ^ part) * 0x100000001b3;  // FNV's prime.
  }
  return digest;
}

// A spare tombstone is never dropped, so a silent recorder is waited for much longer than for
// holds.
os::Task<bool> TombstoneSweeper::sweep() {
  TombstoneScan scan(host_, index_, MarkId(), last_mark_id(),
                     protocol::longest_out_of_touch(index_.tombstone_recency()));
  bool whole = true;
  uint64_t releases = 0;
  uint64_t forgotten = 0;
  uint64_t copied = 0;
  while (scan.position()) {
    while (!readiness_.trusts_view()) co_await os::sleep(host_.loop, kSettle);
    const std::vector<TombstoneScan::Entry> entries = co_await scan.next();
    Copies copies;
    std::vector<format::Tombstone> news;
    BytesView released;
    int64_t read = 0;
    for (const TombstoneScan::Entry& entry : entries) {
      read += std::ssize(entry.holders);
      if (entry.tombstone.mark() == released) continue;  // The release makes it pointless.
      const Mark* mark = index_.marks().find(MarkId(entry.tombstone.mark()));
      if (entry.is_release()) {
        released = entry.tombstone.mark();
        ++releases;
        if (mark == nullptr || mark->release() == nullptr) ++forgotten;
      }
      if (mark != nullptr && is_news(*mark, entry.tombstone)) news.push_back(entry.tombstone);
      if (mark == nullptr || !is_recent(*mark, entry.tombstone))
        whole = plan_copies(entry, copies) && whole;
    }
    forgotten -= std::ranges::count(news, Bytes(), &format::Tombstone::hold);
    index_.learn_archived(news);
    for (const auto& [to, records] : copies) copied += records.tombstones_size();
    const bool sent = co_await send(std::move(copies));
    whole = whole && sent;
    co_await os::sleep(host_.loop, read * kPace);
  }
  if (scan.unheard() < index_.copies()) index_.set_forgotten_releases(forgotten);
  log::info("tombstones swept", "releases", releases, "copied", copied, "unheard", scan.unheard());
  co_return whole;
}

bool TombstoneSweeper::plan_copies(const TombstoneScan::Entry& entry, Copies& copies) const {
  Spread spread;
  for (const RecorderId& id : entry.holders) {
    const Recorder* holder = index_.fleet().find(id);
    if (holder != nullptr && !holder->draining) spread.add(holder->info);
  }
  while (!index_.goal().met_by(spread)) {
    const Wish wish{.seed = std::hash<MarkId>()(MarkId(entry.tombstone.mark()))};
    const Recorder* target = choose_target(index_, spread, wish);
    if (target == nullptr) return false;
    protocol::Append& records = copies[target->info.address()];
    records.set_old(true);
    *records.add_tombstones() = entry.tombstone;
    spread.add(target->info);
  }
  return true;
}

os::Task<bool> TombstoneSweeper::send(Copies copies) {
  bool sent = true;
  for (const auto& [to, records] : copies) {
    const auto stored = co_await os::attempt(
        protocol::call(host_, to, records, kArchiveAnswerTime, os::Lane::kUpkeep));
    sent = sent && stored;
  }
  co_return sent;
}

}  // namespace tickrec::gateway
