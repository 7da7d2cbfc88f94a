#include "cache/database.hpp"

#include <gtest/gtest.h>

#include "base/log.hpp"
#include "os/scope.hpp"
#include "sim/universe.hpp"

namespace tickrec::cache {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kRows = 300;

// Every row has the number of the last round that wrote it, so a mix of two states shows.
struct DatabaseTest : ::testing::Test {
  DatabaseTest() {
    log::set_level(log::Level::kOff);
    start();
  }

  void stop() {
    database.reset();
    process.reset();
  }
  void start(uint64_t seed = 1) {
    stop();
    process.emplace(universe, "gateway");
    database.emplace(Place{&process->host().disk, "/data", seed},
                     "CREATE TABLE rows (id INTEGER PRIMARY KEY, round INTEGER, filler BLOB)", 0);
  }
  void write(int64_t round) {
    for (int64_t id = 0; id < kRows; ++id)
      database->run("REPLACE INTO rows VALUES (?, ?, ?)", id, round, Bytes(500, 'x'));
  }
  bool save() {
    return static_cast<bool>(process->run(os::attempt(database->save(process->host().loop))));
  }
  // 0 if it is empty, and nothing if it has failed.
  std::optional<int64_t> round() {
    std::vector<int64_t> rounds;
    for (auto row = database->query("SELECT round FROM rows"); row.next();)
      rounds.push_back(row.number(0));
    if (database->has_failed()) return std::nullopt;
    if (rounds.empty()) return 0;
    EXPECT_EQ(rounds, std::vector(kRows, rounds.front()));
    return rounds.front();
  }
  static os::Task<> keep_saving(DatabaseTest& test, int64_t& begun, int64_t& saved) {
    for (;; saved = begun) {
      test.write(++begun);
      co_await test.database->save(test.process->host().loop);
    }
  }

  sim::Universe universe;
  sim::Storage& disk = universe.storage("gateway");
  std::optional<sim::Process> process;
  std::optional<Database> database;
};

TEST_F(DatabaseTest, ARestartFindsWhatWasSavedAndNothingLater) {
  write(1);
  ASSERT_TRUE(save());
  write(2);
  start();
  EXPECT_EQ(round(), 1);
}

TEST_F(DatabaseTest, AQueryMayBeMadeAgainWhileItsRowsAreBeingRead) {
  write(1);
  const auto from = [this](int64_t id) {
    return database->query("SELECT id FROM rows WHERE id >= ?", id);
  };
  auto outer = from(0);
  for (int64_t id = 0; id < 3; ++id) {
    ASSERT_TRUE(outer.next());
    EXPECT_EQ(outer.number(0), id);
    auto inner = from(100 + id);
    ASSERT_TRUE(inner.next());
    EXPECT_EQ(inner.number(0), 100 + id);
  }
}

TEST_F(DatabaseTest, APowerCutLeavesTheLastSaveOrTheOneUnderWay) {
  int64_t begun = 0;
  for (int cut = 0; cut < 100; ++cut) {
    int64_t saved = begun = round().value();
    {
      os::Scope saving(process->host().loop);
      saving.spawn(keep_saving(*this, begun, saved));
      universe.run_for(universe.random().up_to(20ms));
      write(-1);
    }
    stop();
    disk.lose_power(universe.random());
    start();
    ASSERT_GE(round(), saved);
    ASSERT_LE(round(), begun);
  }
  EXPECT_GT(begun, 100);
}

TEST_F(DatabaseTest, DamageToAnyPageIsNoticed) {
  write(1);
  ASSERT_TRUE(save());
  stop();
  const sim::Storage whole = disk.copy();
  const uint64_t size = whole.names.at("/data/index-pages")->cached.size;
  for (uint64_t offset = 1000; offset < size; offset += PageFile::kPageBytes) {
    disk = whole.copy();
    disk.names.at("/data/index-pages")->cached.write(offset, "?");
    start();
    EXPECT_NE(round(), 1) << offset;
    database->clear(universe.now());
    write(2);
    EXPECT_EQ(round(), 2);
    stop();
  }
}

TEST_F(DatabaseTest, FilesThatWereCopiedAtDifferentTimesAreNeverMixed) {
  std::vector<sim::Storage> copies;
  for (int64_t round = 1; round <= 4; ++round) {
    write(round);
    ASSERT_TRUE(save());
    copies.push_back(disk.copy());
  }
  for (int64_t map = 0; map < 4; ++map) {
    for (const sim::Storage& with_pages : copies) {
      stop();
      disk = with_pages.copy();
      disk.names["/data/index-map"] = copies[map].copy().names.at("/data/index-map");
      start();
      EXPECT_TRUE(round().value_or(0) == 0 || round() == map + 1);
    }
  }
}

TEST_F(DatabaseTest, AnotherClustersIsIgnored) {
  write(1);
  ASSERT_TRUE(save());
  start(2);
  EXPECT_EQ(round(), 0);
}

TEST_F(DatabaseTest, OnAFullDiskItGoesOnInMemoryAndSavesOnceThereIsRoom) {
  write(1);
  ASSERT_TRUE(save());
  disk.capacity_bytes = disk.used_bytes();
  write(2);
  EXPECT_FALSE(save());
  EXPECT_NE(database->trouble(), "");
  EXPECT_EQ(round(), 2);
  disk.capacity_bytes *= 10;
  EXPECT_TRUE(save());
  EXPECT_EQ(database->trouble(), "");
  start();
  EXPECT_EQ(round(), 2);
}

TEST_F(DatabaseTest, ADiskThatFailsTwiceIsGivenUp) {
  disk.reads_fail = true;
  for (int time = 0; time < 2; ++time) {
    write(1);
    ASSERT_EQ(round(), std::nullopt);
    database->clear(universe.now());
  }
  write(2);
  EXPECT_EQ(round(), 2);
  EXPECT_NE(database->trouble(), "");
}

TEST_F(DatabaseTest, TheFileDoesNotGrowWithItsChanges) {
  for (int64_t round = 1; round <= 20; ++round) {
    write(round);
    ASSERT_TRUE(save());
  }
  EXPECT_LT(disk.used_bytes(), 2 * database->bytes() + 10'000);
}

TEST_F(DatabaseTest, ASecondUserOfTheFolderLeavesItAlone) {
  write(1);
  ASSERT_TRUE(save());
  {
    Database second({&process->host().disk, "/data", 2}, "CREATE TABLE other (id)", 0);
    EXPECT_NE(second.trouble(), "");
    process->run(second.save(process->host().loop));
  }
  start();
  EXPECT_EQ(round(), 1);
}

}  // namespace
}  // namespace tickrec::cache
