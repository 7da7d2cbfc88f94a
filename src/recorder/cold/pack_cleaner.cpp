#include "recorder/cold/pack_cleaner.hpp"

#include "base/log.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMostWaiting = 200'000;  // The sweep finds the rest.
constexpr size_t kMarksAtOnce = 4;
constexpr os::Duration kRestAfterFailure = 15s;
// The whole fleet lists one run of marks in this time, on average.
constexpr os::Duration kSweepPeriod = 30s;
constexpr size_t kMarksSwept = 1000;

}  // namespace

PackCleaner::PackCleaner(os::Host& host, ColdStores& stores, const ColdSurroundings& surroundings)
    : host_(host), surroundings_(surroundings), grew_(host.loop), tasks_(host.loop) {
  for (ColdStore& store : stores) tasks_.spawn(work(lines_.emplace_back(Line{store})));
  if (!stores.empty()) tasks_.spawn(sweep());
}

void PackCleaner::clean(const MarkId& mark) {
  for (Line& line : lines_) {
    if (line.waiting.size() < kMostWaiting) line.waiting.insert(mark);
  }
  grew_.notify();
}

os::Task<> PackCleaner::work(Line& line) {
  for (;;) {
    while (line.waiting.empty()) co_await grew_.wait();
    const os::Outcome<> done = co_await os::attempt(clean_some(line));
    if (done) continue;
    log::warning("could not delete purged marks' packs", "store", line.store.usage().name(), "why",
                 done.error().what(), "waiting", line.waiting.size());
    line.store.doubt();
    co_await os::sleep(host_.loop, kRestAfterFailure);
  }
}

// From a random place, so that a mark which keeps failing holds up no other.
os::Task<> PackCleaner::clean_some(Line& line) {
  auto next = line.waiting.lower_bound(host_.random.id<MarkId>());
  if (next == line.waiting.end()) next = line.waiting.begin();
  std::vector<MarkId> marks;
  while (marks.size() < kMarksAtOnce && next != line.waiting.end()) marks.push_back(*next++);
  cold::PackStore packs = line.store.packs(surroundings_.folder());
  // One that is put back meanwhile has new claims, or was purged after this looked.
  for (const MarkId& mark : marks) line.waiting.erase(mark);
  auto ends = co_await os::attempt(surroundings_.ends_of(marks));
  if (!ends) line.waiting.insert(marks.begin(), marks.end());
  std::map<MarkId, std::vector<Bytes>> tags;
  for (const format::Tombstone& end : *ends)
    tags[MarkId(end.mark())].push_back(end.hold().substr(0, cold::Claimant::kTagBytes));
  os::Group<MarkId> removals(host_.loop);
  for (auto& [mark, of_mark] : tags) {
    const bool is_purged = std::ranges::any_of(of_mark, &Bytes::empty);
    removals.add(mark, packs.remove(mark, is_purged ? std::vector<Bytes>() : std::move(of_mark)));
  }
  os::Outcome<> worst = std::monostate();
  while (auto removed = co_await removals.next()) {
    if (removed->outcome) continue;
    line.waiting.insert(removed->key);
    worst = removed->outcome;
  }
  *worst;
}

os::Task<> PackCleaner::sweep() {
  for (;;) {
    co_await os::sleep(host_.loop, host_.random.up_to(2 * kSweepPeriod));
    if (host_.random.below(std::max<size_t>(surroundings_.fleet_size(), 1)) > 0) continue;
    for (Line& line : lines_) {
      if (line.store.is_well()) co_await os::attempt(sweep(line));
    }
  }
}

os::Task<> PackCleaner::sweep(Line& line) {
  cold::PackStore packs = line.store.packs(surroundings_.folder());
  std::vector<MarkId> marks = co_await packs.some_marks(kMarksSwept);
  if (marks.empty()) co_return;
  const std::vector<format::Tombstone> ends = co_await surroundings_.ends_of(std::move(marks));
  for (const format::Tombstone& end : ends) {
    if (line.waiting.size() < kMostWaiting) line.waiting.emplace(end.mark());
  }
  grew_.notify();
}

}  // namespace tickrec::recorder
