// A disk that dies or hangs under a recorder whose process lives.
#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"
#include "protocol/hold_maker.hpp"

namespace tickrec::gateway::testing {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;
using ::testing::SizeIs;

struct SickDisk : SmallCluster {
  std::vector<std::string> warnings() {
    auto status = ask(protocol::GetStatus());
    return {status->warnings().begin(), status->warnings().end()};
  }
};

struct FailingDisk : SickDisk, ::testing::WithParamInterface<bool sim::Storage::*> {};

TEST_P(FailingDisk, IsReportedAndItsCopiesAreReplacedWithinAMinute) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kGrace);
  universe.storage("a").*GetParam() = true;
  universe.run_for(1min);
  EXPECT_THAT(holders_of(mark), AllOf(SizeIs(3), Not(Contains("a"))));
  EXPECT_THAT(warnings(), Contains(HasSubstr("at a:1 do not count, since its disk")));

  universe.storage("a").*GetParam() = false;
  universe.run_for(1min);
  EXPECT_THAT(warnings(), IsEmpty());
}
INSTANTIATE_TEST_SUITE_P(, FailingDisk,
                         ::testing::Values(&sim::Storage::read_only, &sim::Storage::reads_fail,
                                           &sim::Storage::syncs_hang));

TEST_F(SickDisk, IsOneThatWasEmptiedUnderItsRecorder) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kGrace);
  universe.storage("a").names.clear();
  universe.run_for(1min);
  EXPECT_THAT(holders_of(mark), AllOf(SizeIs(3), Not(Contains("a"))));
  EXPECT_THAT(warnings(), Contains(HasSubstr("emptied or replaced")));
}

TEST_F(SickDisk, ThatCanStillBeReadGivesUpALastCopy) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kGrace);
  for (const char* name : {"a", "b", "c"}) universe.storage(name).read_only = true;
  universe.run_for(1min);
  EXPECT_THAT(holders_of(mark), ::testing::UnorderedElementsAre("d", "e", "f"));
}

TEST_F(SickDisk, ThatRotsIsMendedWithNoGateway) {
  const protocol::Keep keep = keep_of_new_mark();
  for (const char* holder : {"a", "b", "c"}) ASSERT_TRUE(ask(keep, holder));
  for (const char* gateway : {"east", "west"}) running.erase(gateway);
  ASSERT_EQ(universe.storage("a").rot(keep.objects(0)), 1);
  universe.run_for(1min);
  protocol::Fetch fetch;
  fetch.add_ids(keep.hold().pieces(0).objects(0));
  EXPECT_EQ(ask(fetch, "a")->objects(0), keep.objects(0));
}

TEST_F(SickDisk, UnderEveryRecorderOfAPressMakesItTryOthers) {
  const protocol::Keep keep = keep_of_new_mark();
  protocol::HoldOrder order{.hold = keep.hold(), .attached = {keep.objects(0)}};
  for (const std::string name : {"a", "b", "c", "d", "e", "f"}) {
    order.candidates.emplace_back().set_address(name + ":1");
    universe.storage(name).syncs_hang = name <= "c";
  }
  order.timeout = 5s;
  protocol::ObjectSender sender(user.host(), nullptr);
  EXPECT_TRUE(user.run(protocol::make_hold(sender, order)).held());
}

TEST_F(SickDisk, OrOneThatIsSmallerThanItsBudgetIsNamed) {
  universe.storage("b").capacity_bytes = kBudgetBytes / 2;
  universe.run_for(5s);
  EXPECT_THAT(warnings(), Contains(HasSubstr("the disk of the recorder at b:1 has room for only")));
}

}  // namespace
}  // namespace tickrec::gateway::testing
