#include "cold/pack_store.hpp"

#include <gmock/gmock.h>

#include "cold/folder_bucket.hpp"
#include "os/scope.hpp"
#include "sim/memory_bucket.hpp"

namespace tickrec::cold {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

const PackStore::Objects kBuild{format::Object("a build"), format::Object("its assets")};

Claimant all_of(const MarkId& mark) { return {mark, "12345678"}; }

struct Machine {
  Machine(sim::BucketServer& server, const std::string& name)
      : process(server.universe, name), bucket(process.host().loop, server, name) {}

  sim::Process process;
  sim::MemoryBucket bucket;
  PackStore packs{process.host(), bucket, "cluster"};
};

struct Packs : testing::Test {
  sim::Universe universe;
  sim::BucketServer server{universe};
  Machine one{server, "one"};
  const MarkId first = universe.random().id<MarkId>();
  const MarkId second = universe.random().id<MarkId>();
};

TEST_F(Packs, AreSharedAndGoWithTheLastMarkThatClaimsThem) {
  const PackEntry pack = one.process.run(one.packs.add(all_of(first), kBuild));
  EXPECT_EQ(one.process.run(one.packs.add(all_of(second), kBuild)).name(), pack.name());
  one.process.run(one.packs.remove(first));
  EXPECT_EQ(one.process.run(one.packs.read(pack)).at(1).content(), "its assets");
  EXPECT_THAT(one.process.run(one.packs.some_marks(10)), ElementsAre(second));
  one.process.run(one.packs.remove(second));
  EXPECT_THAT(server.files, IsEmpty());
  EXPECT_NE(one.process.run(one.packs.add(all_of(first), kBuild)).name(), pack.name());
}

TEST_F(Packs, OfSomeHoldsGoWithoutThoseOfTheMarksOthers) {
  const Claimant withdrawn{first, "87654321"};
  const PackEntry pack = one.process.run(one.packs.add(all_of(first), kBuild));
  const auto before = server.files;
  one.process.run(one.packs.add(withdrawn, kBuild));
  one.process.run(one.packs.add(withdrawn, {kBuild[0]}));
  one.process.run(one.packs.remove(first, {withdrawn.tag}));
  EXPECT_EQ(server.files, before);
}

TEST_F(Packs, ThatAreDamagedAreWrittenAgainForTheNextMark) {
  const PackEntry pack = one.process.run(one.packs.add(all_of(first), kBuild));
  for (auto& [name, content] : server.files) content += "rot";
  EXPECT_THROW(one.process.run(one.packs.read(pack)), Error);
  one.process.run(one.packs.add(all_of(second), kBuild));
  EXPECT_EQ(one.process.run(one.packs.read(pack)).size(), 2U);
}

TEST_F(Packs, HaveOneIdHoweverManyMeetTheStoreAtOnce) {
  os::Group<int, Bytes> meetings(one.process.host().loop);
  for (int i = 0; i < 8; ++i) meetings.add(i, PackStore::identify(one.process.host(), one.bucket));
  std::set<Bytes> ids;
  while (auto met = one.process.run(meetings.next())) ids.insert(*met->outcome);
  EXPECT_EQ(ids.size(), 1U);
}

os::Task<> remove_until_done(Machine& machine, MarkId mark) {
  for (bool is_done = false; !is_done;) {
    const os::Outcome<> removed = co_await os::attempt(machine.packs.remove(mark));
    is_done = static_cast<bool>(removed);
  }
}

os::Task<> add_later(Machine& machine, MarkId mark, std::map<MarkId, PackEntry>& added) {
  os::Host& host = machine.process.host();
  co_await os::sleep(host.loop, host.random.up_to(150ms));
  os::Outcome<PackEntry> pack = co_await os::attempt(machine.packs.add(all_of(mark), kBuild));
  if (pack) added[mark] = std::move(*pack);
}

// Three delete the pack's last claim as two others come to share it. Requests may fail, or arrive a
// minute late.
TEST(PackRaces, NeverCostAMarkItsPackAndLeaveNothingBehind) {
  unsigned shared = 0;
  unsigned renewed = 0;
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    sim::Universe universe(seed);
    sim::BucketServer server(universe);
    Machine machine(server, "one");
    const auto purged = universe.random().id<MarkId>();
    const PackEntry old = machine.process.run(machine.packs.add(all_of(purged), kBuild));
    server.lateness = server.failures = seed % 2 == 0 ? 0 : 0.1;
    std::map<MarkId, PackEntry> added;
    os::Scope tasks(machine.process.host().loop);
    for (int i = 0; i < 3; ++i) tasks.spawn(remove_until_done(machine, purged));
    for (int i = 0; i < 2; ++i)
      tasks.spawn(add_later(machine, universe.random().id<MarkId>(), added));
    machine.process.run(tasks.join());
    server.lateness = server.failures = 0;
    universe.run_for(1min);
    for (const auto& [mark, pack] : added) {
      ASSERT_TRUE(machine.process.run(os::attempt(machine.packs.read(pack)))) << seed;
      ++(pack.name() == old.name() ? shared : renewed);
    }
    if (seed % 2 == 1) continue;
    for (const auto& [mark, pack] : added) machine.process.run(machine.packs.remove(mark));
    ASSERT_THAT(server.files, IsEmpty()) << seed;
  }
  EXPECT_GT(shared, 100U);
  EXPECT_GT(renewed, 100U);
}

TEST(FolderBucket, KeepsPacksAndIsNeverTakenForEmptyWhenItIsGone) {
  const auto root = std::filesystem::path(testing::TempDir()) / fmt::format("cold-{}", ::getpid());
  os::RealHost real;
  FolderBucket bucket(real, root);
  PackStore packs(real.host(), bucket, "cluster");
  const auto mark = real.host().random.id<MarkId>();
  EXPECT_THROW(real.run(bucket.get("any")), Error);
  EXPECT_THROW(real.run(bucket.list("any", "", 1)), Error);
  EXPECT_THROW(real.run(packs.add(all_of(mark), kBuild)), Error);

  std::filesystem::create_directory(root);
  const Bytes id = real.run(PackStore::identify(real.host(), bucket));
  real.run(bucket.put("tickrec-cold-store-1", "another", Bucket::IfThere::kLeave));
  EXPECT_EQ(real.run(PackStore::identify(real.host(), bucket)), id);
  const PackEntry pack = real.run(packs.add(all_of(mark), kBuild));
  EXPECT_TRUE(real.run(packs.has(pack)));
  EXPECT_THAT(real.run(packs.some_marks(10)), ElementsAre(mark));
  real.run(packs.remove(mark));
  EXPECT_EQ(std::filesystem::remove_all(root), 2U);
}

}  // namespace
}  // namespace tickrec::cold
