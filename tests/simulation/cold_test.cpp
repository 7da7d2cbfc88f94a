#include "protocol/fetcher.hpp"
#include "simulation/autopsy.hpp"
#include "simulation/without_gateways.hpp"

namespace tickrec::simulation {
namespace {

using protocol::MarkSummary;
using testing::Contains;
using testing::IsEmpty;

class Cold : public WithoutGateways {
 protected:
  void start_with(std::vector<unsigned> copies, unsigned machines = 7) {
    start(
        {.recorder_machines = machines, .calendars_agree = true, .cold_copies = std::move(copies)});
  }
  sim::BucketServer& bucket(size_t number = 0) { return studio->buckets.at(number); }
  Saved save_and_wait(size_t first = 0) {
    const Saved saved = save(first);
    universe.run_for(45s);
    return saved;
  }

  MarkSummary summary_of(const MarkId& mark) {
    protocol::DescribeMark question;
    question.set_mark(mark.hex());
    return ask(studio->gateway_addresses[0], question).summary();
  }
  protocol::GetStatus::Reply status() {
    return ask(studio->gateway_addresses[0], protocol::GetStatus());
  }
  // By their disks alone.
  std::pair<size_t, size_t> hot_copies_and_notes() {
    std::pair<size_t, size_t> counts;
    for (const auto& [address, options] : studio->recorder_options) {
      const Remains disk = autopsy(universe.storage(options.machine).copy(), options,
                                   [](const HoldId&) { return true; });
      counts.first += disk.holds.size();
      counts.second += disk.notes.size();
    }
    return counts;
  }
  bool opens(const MarkId& mark) {
    settings.recorders.clear();
    for (const os::Address& address : addresses) {
      if (studio->node_at(address).process) settings.recorders.push_back(address);
    }
    auto located = locate(mark.hex());
    if (!located) return false;
    std::vector<os::Address> holders;
    for (const auto& holder : located->holders()) holders.push_back(holder.address());
    std::vector<protocol::Wanted> wanted;
    protocol::want(wanted, located->holds(0).pieces(0));
    protocol::Fetcher fetcher(desk.host(), holders);
    return desk.run(fetcher.fetch(wanted, [](const format::Object&) {})).empty();
  }
  void destroy(const os::Address& recorder) {
    studio->node_at(recorder).process.reset();
    universe.storage(machine_of(recorder)) = {};
  }
  void purge(const MarkId& mark) {
    protocol::ReleaseMarks request;
    request.add_marks(mark.hex());
    request.set_purge(true);
    ask(studio->gateway_addresses[0], request);
  }
  static std::pair<size_t, size_t> counts(size_t hot, size_t notes) { return {hot, notes}; }
};

struct Stores {
  std::vector<unsigned> copies;
  size_t hot_copies;
};
struct ColdIn : Cold, testing::WithParamInterface<Stores> {};
INSTANTIATE_TEST_SUITE_P(Stores, ColdIn,
                         testing::Values(Stores{{1}, 2}, Stores{{2}, 1}, Stores{{1, 1}, 1},
                                         Stores{{2, 1}, 0}));

TEST_P(ColdIn, AMarkKeepsThreeCopiesAndOpensAtOnceWithTwoHoldersDestroyed) {
  start_with(GetParam().copies);
  const Saved saved = save_and_wait();
  const auto settled = counts(GetParam().hot_copies, 3 * GetParam().copies.size());
  EXPECT_EQ(hot_copies_and_notes(), settled);
  const MarkSummary summary = summary_of(saved.id);
  EXPECT_EQ(summary.state(), MarkSummary::HELD);
  EXPECT_THAT(status().warnings(), IsEmpty());

  std::vector<os::Address> hot_first = saved.holders;
  std::ranges::stable_partition(hot_first, [&](const os::Address& holder) {
    return std::ranges::count(summary.holders(), holder, &protocol::RecorderInfo::address) > 0;
  });
  destroy(hot_first[0]);
  destroy(hot_first[1]);
  EXPECT_TRUE(opens(saved.id));
  studio->start(gateway());
  universe.run_for(1min);
  EXPECT_EQ(hot_copies_and_notes(), settled);
  EXPECT_EQ(summary_of(saved.id).state(), MarkSummary::HELD);
}

TEST_F(Cold, NoCopyIsMadeAgainWhileThereIsNoGateway) {
  start_with({2});
  const Saved saved = save_and_wait();
  gateway().process.reset();
  universe.run_for(3min);
  EXPECT_EQ(hot_copies_and_notes(), counts(1, 3));
  bucket().is_silent = true;
  universe.run_for(2min);
  EXPECT_EQ(hot_copies_and_notes(), counts(3, 3));
}

TEST_F(Cold, OneBucketUnderTwoNamesCountsOnce) {
  start_with({2, 1});
  bucket(1).files = bucket(0).files;
  universe.run_for(15s);
  save_and_wait();
  EXPECT_EQ(hot_copies_and_notes().first, 1U);
}

TEST_F(Cold, ASilentStoreIsMadeUpForAndThenReliedOnAgain) {
  start_with({2});
  const Saved saved = save_and_wait();
  bucket().is_silent = true;
  EXPECT_TRUE(opens(saved.id));
  universe.run_for(1min);
  EXPECT_EQ(hot_copies_and_notes(), counts(3, 3));
  EXPECT_THAT(status().warnings(), Contains(HasSubstr("bucket0 counts as no copy")));
  bucket().is_silent = false;
  universe.run_for(90s);
  EXPECT_EQ(hot_copies_and_notes(), counts(1, 3));
  EXPECT_THAT(status().warnings(), IsEmpty());
}

TEST_F(Cold, AFullStoreLeavesMarksHotAndSaysSo) {
  start_with({2});
  bucket().is_full = true;
  save_and_wait();
  EXPECT_EQ(hot_copies_and_notes(), counts(3, 0));
  EXPECT_THAT(status().warnings(), Contains(HasSubstr("it is full")));
  bucket().is_full = false;
  universe.run_for(90s);
  EXPECT_EQ(hot_copies_and_notes(), counts(1, 3));
}

TEST_F(Cold, AStoreThatTakesSecondsForEachRequestStillGetsItsMarks) {
  start_with({2});
  bucket().delay = 4s;
  save(0);
  universe.run_for(3min);
  EXPECT_EQ(hot_copies_and_notes(), counts(1, 3));
}

TEST_F(Cold, ADamagedPackCountsAsNoCopyUntilItIsWrittenAgain) {
  start_with({2, 1});
  const Saved saved = save_and_wait();
  const auto sound = bucket().files;
  for (auto& [name, content] : bucket().files) {
    if (name.find("/packs/") != std::string::npos) content.back() ^= 1;
  }
  bucket().is_full = true;
  universe.run_for(30s);
  EXPECT_EQ(hot_copies_and_notes().first, 2U);
  EXPECT_THAT(status().warnings(), Contains(HasSubstr(saved.id.hex())));
  bucket().is_full = false;
  universe.run_for(2min);
  EXPECT_EQ(bucket().files, sound);
  EXPECT_EQ(hot_copies_and_notes().first, 0U);
}

TEST_F(Cold, OneReadOfADamagedPackHasAllTheOthersFound) {
  start({.recorder_machines = 4,
         .calendars_agree = true,
         .cold_copies = {2, 1},
         .cold_scrub_period = 1h,
         .cold_rounds_to_read_all = 1'000'000});
  const Saved first = save(0);
  for (int i = 0; i < 20; ++i) save(0);
  universe.run_for(2min);
  const auto sound = bucket().files;
  for (auto& [name, content] : bucket().files) {
    if (name.find("/packs/") != std::string::npos) content.back() ^= 1;
  }
  bucket(1).delay = 1s;
  EXPECT_TRUE(opens(first.id));
  universe.run_for(1min);
  EXPECT_TRUE(bucket().files == sound);
}

TEST_F(Cold, AnEmptiedStoreIsFilledAgain) {
  start_with({2, 1});
  const Saved saved = save_and_wait();
  bucket().files.clear();
  universe.run_for(2min);
  EXPECT_EQ(hot_copies_and_notes().first, 0U);
  bucket(1).is_silent = true;
  EXPECT_TRUE(opens(saved.id));
}

TEST_F(Cold, AnEmptiedStoreIsFilledFromTheOtherThoughNoShareHasRoom) {
  start({.recorder_machines = 4,
         .mark_share = 0.0001,
         .calendars_agree = true,
         .cold_copies = {2, 1}});
  const Saved saved = save_and_wait();
  ASSERT_EQ(hot_copies_and_notes().first, 0U);
  bucket().files.clear();
  universe.run_for(2min);
  EXPECT_EQ(summary_of(saved.id).state(), MarkSummary::HELD);
  EXPECT_EQ(summary_of(saved.id).cold_stores_size(), 2);
}

TEST_F(Cold, AMarkWhoseStoresAreAllSilentIsUnreachableAndNotLost) {
  start_with({2, 1});
  const Saved saved = save_and_wait();
  bucket(0).is_silent = bucket(1).is_silent = true;
  universe.run_for(1min);
  EXPECT_EQ(summary_of(saved.id).state(), MarkSummary::UNREACHABLE);
}

TEST_F(Cold, AReleaseKeepsThePacksAndAPurgeDeletesThem) {
  start_with({2});
  const Saved saved = save_and_wait();
  const auto packed = bucket().files;
  release(saved.id);
  universe.run_for(5min);
  EXPECT_EQ(bucket().files, packed);
  purge(saved.id);
  universe.run_for(3s);
  EXPECT_EQ(bucket().files.size(), 1U);
  EXPECT_EQ(hot_copies_and_notes(), counts(0, 0));
}

TEST_F(Cold, AHoldThatItsMakerWithdrawsTakesItsNoteAndPacksAlong) {
  start_with({2, 1});
  const Saved saved = save(0);
  protocol::Append withdrawal;
  format::Tombstone& tombstone = *withdrawal.add_tombstones();
  tombstone.set_mark(saved.id.bytes());
  tombstone.set_hold(locate(saved.id.hex())->holds(0).id());
  universe.run_for(45s);
  ASSERT_EQ(hot_copies_and_notes(), counts(0, 6));
  sim::Process maker(universe, "maker");
  maker.run(protocol::call(maker.host(), saved.holders[0], withdrawal, 1s));
  universe.run_for(10s);
  EXPECT_EQ(hot_copies_and_notes(), counts(0, 0));
  EXPECT_EQ(bucket(0).files.size() + bucket(1).files.size(), 2U);
}

TEST_F(Cold, PacksAreDeletedThoughTheirHoldersAreDestroyedJustAfterThePurge) {
  start_with({2}, 9);
  const Saved saved = save_and_wait();
  bucket().is_silent = true;
  purge(saved.id);
  universe.run_for(2s);
  for (const os::Address& holder : saved.holders) destroy(holder);
  bucket().is_silent = false;
  EXPECT_TRUE(universe.run_until([&] { return bucket().files.size() == 1; }, 30min));
}

}  // namespace
}  // namespace tickrec::simulation
