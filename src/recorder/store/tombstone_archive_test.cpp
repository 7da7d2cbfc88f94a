#include "recorder/store/tombstone_file.hpp"
#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

using protocol::ListTombstones;

struct Archiving : OneRecorder {
  Archiving() {
    machine.options.tombstone_recency = kRecency;
    machine.restart();
  }

  void release(const std::vector<MarkId>& marks) {
    protocol::Append append;
    append.set_purged(true);
    for (const MarkId& mark : marks) {
      append.add_tombstones()->set_mark(mark.bytes());
      append.mutable_tombstones()->rbegin()->set_by("ada");
    }
    ask(machine, append);
    released.insert(marks.begin(), marks.end());
  }
  void release_new(size_t count) {
    std::vector<MarkId> marks(count);
    for (MarkId& mark : marks) mark = client.host().random.id<MarkId>();
    release(marks);
  }
  void age() { universe.run_for(2 * kRecency); }

  std::vector<MarkId> list(uint32_t limit) {
    std::vector<MarkId> listed;
    ListTombstones request;
    request.set_first(MarkId().bytes());
    request.set_last(Bytes(MarkId::kSize, '\xff'));
    request.set_limit(limit);
    while (!request.first().empty()) {
      const ListTombstones::Reply page = ask(machine, request);
      for (const format::Tombstone& tombstone : page.tombstones())
        listed.emplace_back(tombstone.mark());
      request.set_first(page.next());
    }
    return listed;
  }
  ListTombstones::Reply find(const MarkId& mark) {
    ListTombstones request;
    request.add_marks(mark.bytes());
    return ask(machine, request);
  }
  void expect_all_there() {
    EXPECT_EQ(list(333), std::vector(released.begin(), released.end()));
    for (const MarkId& mark : released) ASSERT_GE(find(mark).tombstones_size(), 1) << mark.hex();
    EXPECT_EQ(find(client.host().random.id<MarkId>()).tombstones_size(), 0);
  }
  size_t files() const {
    return std::ranges::count_if(machine.storage.names, [](const auto& file) {
      return file.first.extension().string().starts_with(".tombstones");
    });
  }

  static constexpr auto kRecency = 10s;
  std::set<MarkId> released;
};

TEST_F(Archiving, OldTombstonesAreFoundInFewFilesAndLeaveTheInventory) {
  for (int batch = 0; batch < 40; ++batch) {
    release_new(400);
    universe.run_for(2s);
  }
  expect_all_there();
  age();
  EXPECT_LE(files(), 3U);
  machine.restart();
  universe.run_for(2s);
  // Dead entries in the two open segments come back, and nothing else.
  EXPECT_LT(view_of(machine).tombstones.size(), 2000U);
  expect_all_there();
  EXPECT_EQ(find(*released.begin()).tombstones(0).by(), "ada");
}

TEST_F(Archiving, CompactionLeavesNoDeadTombstonesForARestartToBringBack) {
  machine.options.budget_bytes = 10'000 * kMB;  // Its segments of compacted records are large.
  machine.restart();
  for (int batch = 0; batch < 150; ++batch) {
    release_new(2000);
    universe.run_for(400ms);
  }
  age();
  machine.restart();
  universe.run_for(2s);
  constexpr size_t kEntryBytes = kEntryHeaderBytes + MarkId::kSize;
  EXPECT_LT(view_of(machine).tombstones.size(), limits::kMiB / kEntryBytes);
  for (const auto& [name, file] : machine.storage.names)
    EXPECT_NE(name.extension(), ".kept-records");
}

TEST_F(Archiving, IdsThatAreNotRandomAreFoundToo) {
  std::vector<MarkId> marks;
  for (int i = 0; i < 5000; ++i) marks.emplace_back(fmt::format("{:010}", i));
  release(marks);
  age();
  expect_all_there();
}

TEST_F(Archiving, AnOldTombstoneStillWinsOverHolds) {
  const Keep kept = held_on(machine);  // It keeps the segment with the others' records alive.
  const Keep ended = held_on(machine);
  const Keep withdrawn = held_on(machine);
  protocol::Append records = release_of(ended);
  records.add_tombstones()->set_mark(withdrawn.hold().mark().id());
  records.mutable_tombstones(1)->set_hold(withdrawn.hold().id());
  ask(machine, records);
  release_new(3000);  // Their segment is closed, and then removed.
  age();
  machine.lose_power();
  universe.run_for(2s);
  EXPECT_EQ(view_of(machine).holds.size(), 1U);
  EXPECT_TRUE(has(machine, kept));
  EXPECT_EQ(keep(machine, ended), Keep::Reply::ENDED);
  EXPECT_EQ(keep(machine, withdrawn), Keep::Reply::ENDED);
  Keep again = withdrawn;
  again.mutable_hold()->set_id(client.host().random.id<HoldId>().bytes());
  EXPECT_EQ(keep(machine, again), Keep::Reply::HELD);
}

TEST_F(Archiving, NoneIsLostWhereverThePowerGoesOrASyncFails) {
  for (int round = 0; round < 150; ++round) {
    release_new(100);
    universe.run_until([&, before = files()] { return files() != before; }, 2 * kRecency);
    if (round % 5 == 0) machine.storage.syncs_to_fail = 1;
    universe.run_for(universe.random().up_to(round % 3 == 0 ? 3000ms : 30ms));
    machine.storage.syncs_to_fail = 0;
    machine.lose_power();
  }
  age();
  expect_all_there();
  EXPECT_LE(files(), 3U);
}

TEST_F(Archiving, ItWorksOnAFullDiskAndWithinTheBudget) {
  for (int round = 0; round < 10; ++round) {
    release_new(3000);
    flood(machine, 2 * kMB);
    age();
  }
  EXPECT_GT(machine.usage().archive().bytes(), released.size() * MarkId::kSize);
  EXPECT_LE(machine.storage.peak_bytes, machine.options.budget_bytes);
  EXPECT_EQ(list(5000).size(), released.size());
}

TEST_F(Archiving, AFileThatIsDeletedIsWrittenAgain) {
  release_new(100);
  age();
  std::erase_if(machine.storage.names,
                [](const auto& file) { return file.first.extension() == ".tombstones"; });
  age();
  EXPECT_EQ(files(), 1U);
  machine.lose_power();
  expect_all_there();
}

TEST_F(Archiving, DamageCostsOnePageAndIsNeverTakenForAbsence) {
  release_new(5000);
  age();
  const MarkId victim = *std::next(released.begin(), 2500);
  ASSERT_GT(machine.rot(victim.view()), 0);
  EXPECT_TRUE(find(victim).damaged());
  EXPECT_EQ(find(*released.rbegin()).tombstones_size(), 1);
  EXPECT_TRUE(eventually([&] { return machine.usage().archive().lost_pages() > 0; }));
  EXPECT_GT(list(1000).size(), released.size() - kTombstonePageBytes / MarkId::kSize);
}

}  // namespace
}  // namespace tickrec::recorder::testing
