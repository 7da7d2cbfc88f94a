#include "recorder/cold/surroundings.hpp"

#include "protocol/cold_copies.hpp"
#include "protocol/findings.hpp"
#include "recorder/directory/directory.hpp"
#include "recorder/member/member.hpp"
#include "recorder/store/requests.hpp"

namespace tickrec::recorder {
namespace {

constexpr size_t kMostPurgesRead = 5000;
constexpr size_t kTombstonesAskedAtOnce = 256;

os::Task<protocol::ListHolds::Reply> holds_of(Store& store, MarkId mark) {
  co_await store.verify(store.holds.of_mark(mark));
  protocol::ListHolds::Reply here;
  for (const HoldId& id : store.holds.of_mark(mark)) {
    const Copy& copy = *store.holds.find(id);
    if (copy.state == Copy::State::kComplete && !copy.is_unshared())
      *here.add_holds() = copy.hold();
  }
  co_return here;
}

std::optional<MarkId> mark_after(const Store& store, const MarkId& mark) {
  const auto next = store.holds.by_mark().upper_bound(mark);
  return next == store.holds.by_mark().end() ? std::nullopt : std::optional(next->first);
}

// Only exact rows count. The ledger's filter of forgotten purges may name a mark by chance.
os::Task<std::vector<format::Tombstone>> ends_of(Store& store, Member& member,
                                                 std::vector<MarkId> marks) {
  std::vector<format::Tombstone> ends;
  const auto take = [&](const auto& tombstones) {
    for (const format::Tombstone& tombstone : tombstones) {
      if (std::ranges::binary_search(marks, MarkId(tombstone.mark()))) ends.push_back(tombstone);
    }
  };
  for (size_t next = 0; next < marks.size(); next += kTombstonesAskedAtOnce) {
    std::vector<MarkId> some(marks.begin() + next,
                             marks.begin() + std::min(next + kTombstonesAskedAtOnce, marks.size()));
    const TombstoneArchive::Found own = co_await store.tombstones.find(std::move(some));
    take(own.tombstones());
  }
  if (std::cmp_less(std::ranges::count_if(ends, &Bytes::empty, &format::Tombstone::hold),
                    marks.size())) {
    auto read =
        co_await os::attempt(member.read_purges(marks.front(), marks.back(), kMostPurgesRead));
    if (read) take(*read);
  }
  co_return ends;
}

// A cluster that is recovered from a backup has the same marks, but another ledger.
std::string folder_of(const Member& member) {
  const uint64_t origin = member.keepers().lineage().origin();
  if (origin == 0) fail(Cause::kUnavailable, "this recorder has not met the ledger yet");
  return fmt::format("{:016x}", origin);
}

}  // namespace

ColdSurroundings surroundings_in(Store& store, Directory& directory, Member& member) {
  return {
      .holds_of = std::bind_front(holds_of, std::ref(store)),
      .on_disk = [&store](std::vector<ObjectId> ids) { return store.objects.read(std::move(ids)); },
      .keep = std::bind_front(&Store::keep, &store),
      .mark_after = std::bind_front(mark_after, std::cref(store)),
      .other_holders =
          [&directory](const MarkId& mark) {
            return directory.others_with(protocol::subject_of(mark.hex(), protocol::Subject::MARK));
          },
      .ends_of = std::bind_front(ends_of, std::ref(store), std::ref(member)),
      .folder = std::bind_front(folder_of, std::cref(member)),
      .fleet_size = [&directory] { return directory.estimated_fleet_size(); }};
}

void add_packings(const Store& store, const protocol::WhichHolds& question,
                  protocol::WhichHolds::Reply& reply) {
  for (const MarkId& mark : to_ids<MarkId>(question.marks())) {
    for (const HoldId& id : store.holds.of_mark(mark)) {
      const Copy& copy = *store.holds.find(id);
      if (copy.purpose != format::Hold::PACKED || !copy.counts()) continue;
      *reply.add_packings() = format::parse<format::Hold>(copy.summary, "a hold").packing();
    }
  }
}

}  // namespace tickrec::recorder
