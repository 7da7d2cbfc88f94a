#include "ledger/keeper/storage.hpp"

#include <gtest/gtest.h>

#include "base/log.hpp"
#include "ledger/keeper/replica.hpp"
#include "ledger/row_value.hpp"
#include "sim/universe.hpp"

namespace tickrec::ledger {
namespace {

using namespace std::chrono_literals;

struct KeeperStorage : ::testing::Test, Space {
  KeeperStorage() {
    log::set_level(log::Level::kOff);
    restart(false);
  }

  void require(uint64_t) override {}
  void take(uint64_t bytes) override { taken_bytes += bytes; }
  void give_back(uint64_t bytes) override { taken_bytes -= bytes; }
  uint64_t file_bytes() const override { return 8192; }
  uint64_t room_bytes() const override { return UINT64_MAX; }

  void restart(bool loses_power) {
    process.reset();
    if (loses_power) disk.lose_power(universe.random());
    taken_bytes = 0;
    process = std::make_unique<sim::Process>(universe, "m");
    storage = &process->start<Storage>(process->host(), "/data", *this);
    process->run(storage->open());
  }
  // Votes for an entry that writes or erases a few of 500 rows.
  void vote() {
    auto& random = universe.random();
    Table table(storage->rows());
    for (int i = 0; i < 3; ++i) {
      table.put(std::to_string(random.below(500)), random.bytes(random.below(600)));
      if (random.chance(0.2)) table.erase(std::to_string(random.below(500)));
    }
    Stored record;
    Entry& entry = *record.mutable_vote()->mutable_entry();
    for (const auto& [key, value] : table.writes()) *entry.add_rows() = to_row(key, value);
    entry.mutable_head()->set_rows_sum(table.sum());
    entry.mutable_head()->set_previous(storage->head().hash());
    entry.mutable_head()->mutable_clock()->set_entry(storage->head().clock().entry() + 1);
    seal(entry);
    record.mutable_promise()->set_round(entry.head().clock().entry());
    storage->write(record);
  }
  void choose() {
    Stored record;
    record.set_vote_chosen(true);
    storage->write(record);
  }
  void add_entries(int count) {
    for (int i = 0; i < count; ++i) {
      vote();
      process->run(storage->sync());
      choose();
    }
  }

  sim::Universe universe;
  sim::Storage& disk = universe.storage("m");
  uint64_t taken_bytes = 0;
  std::unique_ptr<sim::Process> process;
  Storage* storage = nullptr;
};

TEST_F(KeeperStorage, KeepsEverySyncedVoteAndStaysWholeWhereverItCrashesOrASyncFails) {
  uint64_t synced = 0;
  for (int round = 0; round < 4000; ++round) {
    auto& random = universe.random();
    choose();
    vote();
    disk.syncs_to_fail = random.chance(0.05) ? 1 : 0;
    if (random.chance(0.7) && process->run(os::attempt(storage->sync())))
      synced = storage->promise().round();
    universe.run_for(random.up_to(5ms));
    if (!random.chance(0.1)) continue;
    restart(random.chance(0.7));
    ASSERT_TRUE(storage->is_whole()) << round;
    ASSERT_GE(storage->promise().round(), synced);
    ASSERT_GE(storage->head().clock().entry() + (storage->vote() != nullptr ? 1 : 0), synced);
  }
}

TEST_F(KeeperStorage, TakesUnderTwiceItsRowsAndCountsEveryByte) {
  add_entries(3000);
  EXPECT_LT(disk.peak_bytes, 2 * storage->rows().bytes() + 4 * file_bytes());
  universe.run_for(3s);
  EXPECT_EQ(taken_bytes, disk.used_bytes());
}

TEST_F(KeeperStorage, WritesADamagedOrDeletedFileAgainFromMemory) {
  add_entries(300);
  for (int round = 0; round < 20; ++round) {
    if (round % 2 == 0) disk.damage(universe.random());
    if (round % 2 == 1) disk.names.erase(std::next(disk.names.begin(), round / 2));
    universe.run_for(1min);
    restart(false);
    ASSERT_TRUE(storage->is_whole());
    ASSERT_EQ(storage->head().clock().entry(), 300U);
  }
}

TEST_F(KeeperStorage, KnowsWhenItHasLostARow) {
  add_entries(300);
  universe.run_for(3s);
  const auto oldest = std::ranges::min_element(storage->rows().cells(), {}, [](const auto& row) {
    return std::pair(row.second.value.size() < 20, row.second.file);
  });
  ASSERT_GT(disk.rot(oldest->second.value), 0);
  restart(false);
  EXPECT_FALSE(storage->is_whole());
  EXPECT_EQ(storage->promise().round(), 300U);
}

}  // namespace
}  // namespace tickrec::ledger
