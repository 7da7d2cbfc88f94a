// Copies that are lost while no gateway runs, and marks that lose them all.
#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"
#include "protocol/directory.hpp"

namespace tickrec::gateway::testing {
namespace {

using protocol::MarkSummary;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

struct LostCopies : SmallCluster {
  void stop(std::initializer_list<const char*> names) {
    for (const char* name : names) running.erase(name);
  }
  void wipe(std::initializer_list<const char*> names) {
    stop(names);
    for (const char* name : names) {
      universe.storage(name) = {};
      start_recorder(name);
    }
  }
  void start_gateways() {
    for (const char* name : {"east", "west"}) start_gateway(name);
    universe.run_for(kGrace);
  }
  // By their own word.
  std::vector<std::string> recorders_with(const std::string& mark) {
    auto question = about<protocol::ListHolds>(from_hex(mark));
    question.set_even_if_unsure(true);
    std::vector<std::string> names;
    for (const char* name : {"a", "b", "c", "d", "e", "f", "g"}) {
      auto listed = ask(question, name);
      if (listed && !listed->holds().empty()) names.push_back(name);
    }
    return names;
  }
};

TEST_F(LostCopies, AreReplacedWithinAMinuteWithNoGatewayAndKeepTheirEdits) {
  const std::string mark = save_mark({"a", "b", "c"});
  auto edit = about<protocol::EditMark>(mark);
  (*edit.mutable_facts())["owner"] = "ana";
  ASSERT_TRUE(ask(edit));
  stop({"east", "west"});
  for (const char* name : {"a", "b", "c"}) {
    stop({name});
    universe.run_for(1min);
    EXPECT_THAT(recorders_with(mark), SizeIs(3)) << name;
  }
  wipe({"a", "b", "c"});
  start_gateways();
  EXPECT_EQ(ask(about<protocol::DescribeMark>(mark))->summary().facts().at("owner"), "ana");
}

// To the gateways it looks like a press that failed (journal/bugs/recorders-left-unasked.md).
TEST_F(LostCopies, ThatWereNeverReportedLeaveTheLastDiskWaitedForUntilItIsGivenUp) {
  grow_to_nine();
  cut({"b", "c"}, {"east", "west"});
  std::map<std::string, sim::Storage> backups;
  for (const char* name : {"b", "c"}) backups[name] = universe.storage(name).copy();
  const std::string mark = save_mark({"a", "b", "c"});
  protocol::Drain give_up;
  give_up.set_recorder(to_hex(ask(protocol::Ping(), "a")->recorder().id()));
  give_up.set_change(protocol::Drain::LOST);
  cut({"a"}, {"b", "c", "d", "e", "f", "g", "h", "i"});
  universe.run_for(2 * kHeartbeat);
  stop({"b", "c"});
  wipe({"a"});
  universe.run_for(kGrace);
  universe.wires.heal();
  for (auto& [name, backup] : backups) {
    universe.storage(name) = std::move(backup);
    start_recorder(name);
  }
  universe.run_for(2min);
  auto described = ask(about<protocol::DescribeMark>(mark));
  ASSERT_TRUE(described);
  EXPECT_EQ(described->summary().state(), MarkSummary::UNREACHABLE);
  EXPECT_EQ(ask(protocol::GetStatus())->recorders_size(), 10);
  ASSERT_TRUE(ask(give_up));
  universe.run_for(kGrace);
  EXPECT_EQ(ask(protocol::GetStatus())->recorders_size(), 9);
}

TEST_F(LostCopies, TakeNoEditOfAMarkThatHasMoved) {
  const protocol::Keep keep = keep_of_new_mark();
  for (const char* holder : {"a", "b", "c"}) ASSERT_TRUE(ask(keep, holder));
  const std::string mark = to_hex(keep.hold().mark().id());
  universe.run_for(kSettle);
  auto edit = about<protocol::EditMark>(mark);
  (*edit.mutable_facts())["owner"] = "ana";
  ASSERT_TRUE(ask(edit));
  stop({"east", "west"});
  sim::Process balancer(universe, "east");
  for (const auto& [from, to] : {std::pair("a:1", "d"), {"b:1", "e"}, {"c:1", "f"}}) {
    protocol::CopyHolds order;
    order.add_holds(keep.hold().id());
    *order.mutable_to() = ask(protocol::Ping(), to)->recorder();
    balancer.run(protocol::call(balancer.host(), from, order, 10s));
  }
  wipe({"a", "b", "c"});
  start_gateways();
  EXPECT_TRUE(ask(about<protocol::DescribeMark>(mark))->summary().facts().contains("owner"));
}

TEST_F(LostCopies, OfAReleaseAreReplacedWithNoGateway) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kSettle);
  sim::Storage backup = universe.storage("a").copy();
  ASSERT_TRUE(release(mark));
  stop({"east", "west"});
  for (const char* name : {"a", "b", "c"}) {
    wipe({name});
    universe.run_for(2min);
  }
  stop({"a"});
  universe.storage("a") = std::move(backup);
  start_recorder("a");
  start_gateways();
  EXPECT_FALSE(ask(about<protocol::LocateMark>(mark)));
}

TEST_F(LostCopies, OfAnEditAreHandedToHoldersThatHaveComeBackWithoutIt) {
  start_recorder("g");  // Six machines may take no edit while two are down.
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kSettle);
  stop({"a", "b"});
  universe.run_for(1min);
  auto edit = about<protocol::EditMark>(mark);
  (*edit.mutable_facts())["owner"] = "ana";
  ASSERT_TRUE(ask(edit));
  stop({"east", "west"});
  const std::vector<std::string> with_edit = recorders_with(mark);
  for (const char* name : {"a", "b"}) start_recorder(name);
  universe.run_for(1min);
  for (const std::string& name : with_edit) wipe({name.c_str()});
  start_gateways();
  EXPECT_TRUE(ask(about<protocol::DescribeMark>(mark))->summary().facts().contains("owner"));
}

TEST_F(LostCopies, OfEditsAndReleasesAreReplacedWithNoGatewayUntilEveryDiskIsNew) {
  auto edit = about<protocol::EditMark>(save_mark({"a", "b", "c"}));
  (*edit.mutable_facts())["owner"] = "ana";
  ASSERT_TRUE(ask(edit));
  const std::string purged = save_mark({"a", "b", "c"});
  ASSERT_TRUE(release(purged, Purging::kNow));
  stop({"east", "west"});
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) {
    wipe({name});
    for (int crashes = 0; crashes < 3; ++crashes) {
      stop({"f"});
      universe.run_for(10s);
      start_recorder("f");
      universe.run_for(10s);
    }
  }
  start_gateways();
  EXPECT_TRUE(ask(about<protocol::DescribeMark>(edit.mark()))->summary().facts().contains("owner"));
  EXPECT_EQ(ask(about<protocol::DescribeMark>(purged))->summary().release().by(), "desk");
}

TEST_F(LostCopies, AreReplacedWhileTheGatewaysAreFrozenThoughTwoGoAtOnce) {
  const std::string mark = save_mark({"a", "b", "c"});
  for (const char* name : {"east", "west"}) running.at(name).pause();
  wipe({"a"});
  running.at("b").pause();
  universe.run_for(1min);
  EXPECT_THAT(recorders_with(mark), SizeIs(3));
}

TEST_F(LostCopies, AreReplacedInAnotherZoneIfTheRestAreInOne) {
  for (const std::string name : {"a", "b", "c", "d", "e", "f"})
    start_recorder(name, name < "e" ? "north" : "south");
  universe.run_for(10s);
  const std::string mark = save_mark({"a", "b", "e"});
  stop({"east", "west", "e"});
  universe.run_for(1min);
  EXPECT_THAT(recorders_with(mark), ElementsAre("a", "b", "f"));
}

TEST_F(LostCopies, ThatComeBackAreDroppedAsSparesWithNoGateway) {
  const std::string mark = save_mark({"a", "b", "c"});
  stop({"east", "west"});
  universe.wires.isolate("c");
  universe.run_for(1min);
  universe.wires.heal();
  EXPECT_THAT(recorders_with(mark), SizeIs(4));
  universe.run_for(1min);
  EXPECT_THAT(recorders_with(mark), SizeIs(3));
}

TEST_F(LostCopies, AreNotReplacedAfterARebootOrByAFewThatAreCutOff) {
  const std::string mark = save_mark({"a", "b", "c"});
  stop({"east", "west"});
  universe.run_for(1min);
  stop({"a"});
  universe.run_for(15s);
  start_recorder("a");
  universe.run_for(1min);
  EXPECT_THAT(recorders_with(mark), ElementsAre("a", "b", "c"));
  stop({"b", "c", "e", "f"});
  universe.run_for(2min);
  EXPECT_THAT(recorders_with(mark), ElementsAre("a"));
}

TEST_F(LostCopies, OfAReleasedMarkAreNotReplacedByAHolderThatMissedIt) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(1s);
  stop({"a"});
  ASSERT_TRUE(release(mark, Purging::kNow));
  stop({"east", "west"});
  start_recorder("a");
  universe.run_for(1min);
  EXPECT_THAT(recorders_with(mark), IsEmpty());
}

TEST_F(LostCopies, LeaveAMarkThatLaterGatewaysListAsLostUntilItIsReleased) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(1s);
  wipe({"a", "b", "c"});
  universe.run_for(kGrace);
  start_gateways();
  protocol::SearchMarks search;
  search.set_limit(10);
  const protocol::SearchMarks::Reply listed = *ask(search);
  ASSERT_EQ(listed.marks_size(), 1);
  EXPECT_EQ(to_hex(listed.marks(0).mark().id()), mark);
  EXPECT_EQ(listed.marks(0).state(), MarkSummary::LOST);
  EXPECT_THAT(listed.marks(0).facts(), IsEmpty());
  EXPECT_THAT(ask(about<protocol::LocateMark>(mark)).error().what(), ::testing::HasSubstr("lost"));

  wipe({"d", "e"});  // Whoever had the note, it is repaired, and they are not waited for.
  universe.run_for(1min);
  EXPECT_EQ(ask(protocol::SearchMarks())->silent_recorders(), 0U);
  stop({"f"});
  ASSERT_TRUE(release(mark));
  universe.run_for(2 * protocol::kTombstoneRecency);
  start_recorder("f");
  start_gateways();
  EXPECT_EQ(ask(protocol::SearchMarks())->total(), 0U);
}

TEST_F(LostCopies, OfWhichOneIsOnlySilentAreNotReleasedByAFilterAndComeBackWhole) {
  protocol::Keep keep = keep_of_new_mark();
  keep.mutable_hold()->mutable_mark()->set_backtrace("in step()");
  for (const char* holder : {"a", "b", "c"}) ASSERT_TRUE(ask(keep, holder));
  const std::string mark = to_hex(keep.hold().mark().id());
  universe.run_for(1s);
  stop({"c"});
  wipe({"a", "b"});
  universe.run_for(6min);
  stop({"east", "west"});
  start_gateways();
  protocol::ReleaseMatching request;
  request.add_marks(mark);
  request.mutable_filter()->add_states(MarkSummary::UNREACHABLE);
  EXPECT_THAT(ask(request)->released(), IsEmpty());

  start_recorder("c");
  universe.run_for(10s);
  EXPECT_EQ(ask(about<protocol::DescribeMark>(mark))->summary().mark().backtrace(), "in step()");
}

TEST_F(LostCopies, ThatComeBackDoNotChangeWhyARepeatedReleaseLeftTheirMark) {
  protocol::ReleaseMatching request;
  request.add_marks(save_mark({"a", "b", "c"}));
  request.mutable_filter()->add_states(MarkSummary::SHORT);
  request.set_nonce(1);
  universe.run_for(1s);
  stop({"c"});
  universe.run_for(2 * kSilence);
  ASSERT_THAT(ask(request)->unconfirmed(), SizeIs(1));
  start_recorder("c");
  universe.run_for(kSettle);
  EXPECT_THAT(ask(request)->unconfirmed(), SizeIs(1));
}

TEST_F(LostCopies, OfWhichOneIsOnADiskThatWasNotMountedAreNotReleasedByAFilter) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(1s);
  stop({"c"});
  sim::Storage unmounted = universe.storage("c").copy();
  wipe({"a", "b", "c"});
  universe.run_for(1min);
  start_gateways();
  protocol::ReleaseMatching request;
  request.add_marks(mark);
  for (const bool purge : {false, true}) {
    request.set_purge(purge);
    EXPECT_THAT(ask(request)->released(), IsEmpty());
  }

  stop({"c"});
  universe.storage("c") = std::move(unmounted);
  start_recorder("c");
  universe.run_for(1min);
  EXPECT_TRUE(ask(about<protocol::LocateMark>(mark)));
  EXPECT_THAT(recorders_with(mark), SizeIs(3));
}

TEST_F(LostCopies, LeaveRoomForAPressWhileNobodyDropsSpares) {
  for (int count = 0; count < 39; ++count) {
    save_mark({"a", "b", "c"}, 200'000);
    save_mark({"d", "e", "f"}, 200'000);
  }
  stop({"east", "west", "b", "c"});
  universe.run_for(3min);
  save_mark({"d", "e", "f"}, 200'000);
}

TEST_F(LostCopies, AreNotMadeUpForByFollowUpsWhenALookUpIsToBeConfirmed) {
  protocol::Keep keep = keep_of_new_mark();
  for (const char* holder : {"a", "b", "c"}) ASSERT_TRUE(ask(keep, holder));
  universe.run_for(kSettle);
  stop({"east", "west", "b", "c", "f"});
  start_recorder("a");
  keep.mutable_hold()->set_id(user.host().random.id<HoldId>().bytes());
  keep.mutable_hold()->set_purpose(format::Hold::AFTERMATH);
  for (const char* other : {"d", "e"}) ASSERT_TRUE(ask(keep, other));
  universe.run_for(kSettle);
  protocol::Settings settings;
  settings.recorders = {"d:1"};
  protocol::Gateways none(user.host(), {});
  protocol::Directory directory(user.host(), none, settings);
  const auto question = about<protocol::LocateMark>(to_hex(keep.hold().mark().id()));
  EXPECT_FALSE(user.run(directory.locate(question)).confirmed());
}

// Every share is nearly as full as presses can make it.
struct FullShares : LostCopies {
  FullShares() {
    for (int count = 0; count < 44; ++count) {
      marks.push_back(save_mark({"a", "b", "c"}, 200'000));
      save_mark({"d", "e", "f"}, 200'000);
    }
    stop({"east", "west"});
  }
  size_t short_marks() {
    return std::ranges::count_if(
        marks, [this](const std::string& mark) { return recorders_with(mark).size() < 3; });
  }

  std::vector<std::string> marks;
};

TEST_F(FullShares, DoNotStopTheRepairOfReplacedDisksWithNoGateway) {
  wipe({"b", "c"});
  universe.run_for(80s);
  EXPECT_EQ(short_marks(), 0U);
}

TEST_F(FullShares, NorOfAMachineThatStaysDown) {
  stop({"c"});
  universe.run_for(6min);
  EXPECT_EQ(short_marks(), 0U);
}

TEST_F(FullShares, NorDoTheyDelayThat) {
  stop({"c"});
  universe.run_for(80s);
  EXPECT_EQ(short_marks(), 0U);
}

}  // namespace
}  // namespace tickrec::gateway::testing
