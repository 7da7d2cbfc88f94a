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
  const Pager::Use use = co_await store.pager.use(mark);
  co_await store.verify(store.holds.of_mark(mark));
  protocol::ListHolds::Reply here;
  for (const HoldId& id : store.holds.of_mark(mark)) {
    const Copy& copy = *store.holds.find(id);
    if (copy.state == Copy::State::kComplete && !copy.is_unshared())
      *here.add_holds() = copy.hold();
  }
  co_return here;
}

bool has_paged_note(const Store& store, const MarkId& mark) {
  const Row* row = store.catalogue.find(mark);
  return row != nullptr && std::ranges::any_of(row->holds, [&](const Row::Hold& hold) {
           return hold.mark == mark && hold.purpose == format::Hold::PACKED && !hold.has_ended;
         });
}

std::optional<MarkId> mark_after(const Store& store, const MarkId& mark) {
  std::optional<MarkId> first;
  if (const auto next = store.holds.by_mark().upper_bound(mark);
      next != store.holds.by_mark().end())
    first = next->first;
  const auto& paged = store.catalogue.by_mark();
  for (auto next = paged.upper_bound(mark); next != paged.end() && (!first || next->first < *first);
       ++next) {
    if (has_paged_note(store, next->first)) return next->first;
  }
  return first;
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
      .use = [&store](MarkId mark) { return store.pager.use(mark); },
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

os::Task<> add_packings(Store& store, const protocol::WhichHolds& question,
                        protocol::WhichHolds::Reply& reply) {
  const std::vector<MarkId> marks = to_ids<MarkId>(question.marks());
  std::set<SessionId> paged;
  for (const MarkId& mark : marks) {
    if (has_paged_note(store, mark)) paged.insert(store.catalogue.find(mark)->session());
  }
  std::vector<std::optional<protocol::Inventory>> listings;
  std::vector<SessionId> sessions(paged.begin(), paged.end());
  if (!sessions.empty()) listings = co_await store.pager.list(std::move(sessions));
  const std::set<MarkId> asked(marks.begin(), marks.end());
  for (const std::optional<protocol::Inventory>& listing : listings) {
    for (int i = 0; listing && i < listing->holds_size(); ++i) {
      const format::Hold& hold = listing->holds(i).hold();
      if (hold.has_packing() && asked.contains(MarkId(hold.mark().id())))
        *reply.add_packings() = hold.packing();
    }
  }
  for (const MarkId& mark : marks) {
    for (const HoldId& id : store.holds.of_mark(mark)) {
      const Copy& copy = *store.holds.find(id);
      if (copy.purpose != format::Hold::PACKED || !copy.counts()) continue;
      *reply.add_packings() = format::parse<format::Hold>(copy.summary, "a hold").packing();
    }
  }
}

}  // namespace tickrec::recorder
