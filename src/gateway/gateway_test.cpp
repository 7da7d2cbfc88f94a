// Gateways with real recorders, in simulated time.
#include "gateway/gateway.hpp"

#include <gmock/gmock.h>

#include "base/log.hpp"
#include "gateway/fake_inventories.hpp"
#include "gateway/timing.hpp"
#include "recorder/recorder.hpp"
#include "sim/universe.hpp"

namespace tickrec::gateway {
namespace {

using namespace protocol;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

class GatewayTest : public ::testing::Test {
 protected:
  GatewayTest() {
    log::set_level(log::Level::kOff);
    for (const char* name : {"east", "west"}) start_gateway(name);
    for (const char* name : {"a", "b", "c", "d", "e", "f"}) start_recorder(name);
    universe.run_for(2 * kSettle);
  }

  // Everything is told of one gateway only, and finds the other by itself.
  void start_gateway(const std::string& name) {
    sim::Process& process = restart(name);
    const GatewayOptions options{.listen = name + ":1", .peers = {"east:1"}};
    process.start<Gateway>(process.host(), options, process.gatekeeper());
  }
  void start_recorder(const std::string& name) {
    sim::Process& process = restart(name);
    const recorder::RecorderOptions options{.listen = name + ":1",
                                            .machine = name,
                                            .gateways = {"east:1"},
                                            .data = "/data",
                                            .budget_bytes = 20'000'000};
    process.start<recorder::Recorder>(process.host(), options, process.gatekeeper());
  }
  sim::Process& restart(const std::string& name) {
    running.erase(name);
    return running.try_emplace(name, universe, name).first->second;
  }

  template <typename Request>
  os::Outcome<typename Request::Reply> ask(const Request& request, const std::string& to = "west") {
    return user.run(os::attempt(call(user.host(), to + ":1", request, 10s)));
  }
  template <typename Request>
  static Request about(const std::string& mark) {
    Request request;
    request.set_mark(mark);
    return request;
  }

  std::string save_mark(std::initializer_list<const char*> holders) {
    os::Random& random = user.host().random;
    Keep keep;
    format::Hold& hold = *keep.mutable_hold() =
        testing::fake_hold(random, testing::fake_session(random));
    keep.add_objects(random.bytes(1000));
    *hold.add_pieces() =
        format::pack(format::Piece::LOG, {}, {format::Object(keep.objects(0))}).piece;
    for (const char* holder : holders) EXPECT_EQ(ask(keep, holder)->answer(), Keep::Reply::HELD);
    return to_hex(hold.mark().id());
  }
  os::Outcome<ReleaseMarks::Reply> release(const std::string& mark) {
    ReleaseMarks request;
    request.add_marks(mark);
    return ask(request);
  }
  std::vector<std::string> holders_of(const std::string& mark) {
    std::vector<std::string> machines;
    auto described = ask(about<DescribeMark>(mark));
    for (const RecorderInfo& holder : described->summary().holders())
      machines.push_back(holder.machine());
    return machines;
  }

  sim::Universe universe;
  std::map<std::string, sim::Process> running;
  sim::Process user{universe, "desk", Role::kOperator};
};

TEST_F(GatewayTest, AMarkOpensTheMomentItIsHeldEvenIfTheGatewayHasJustStarted) {
  for (const bool restarted : {false, true}) {
    if (restarted) start_gateway("west");
    auto located = ask(about<LocateMark>(save_mark({"a", "b", "c"})));
    EXPECT_EQ(located->holds_size(), 1);
    EXPECT_EQ(located->holders_size(), 3);
  }
}

TEST_F(GatewayTest, OneEmptyRecorderIsNoProofThatThereIsNoMark) {
  const std::string mark = save_mark({"a", "b", "c"});
  running.clear();
  start_gateway("east");
  start_recorder("new");
  universe.run_for(kGrace);
  EXPECT_EQ(ask(about<LocateMark>(mark), "east").error().cause(), Cause::kUnavailable);
}

TEST_F(GatewayTest, StepsMayBeOnSilentRecordersIfThoseCouldHaveEveryCopy) {
  auto located = ask(about<LocateMark>(save_mark({"a", "b", "c"})));
  LocateSteps request;
  request.set_session(to_hex(located->holds(0).session().id()));
  for (const char* name : {"d", "e"}) running.erase(name);
  universe.run_for(2 * kSilence);
  EXPECT_EQ(ask(request)->silent_holders(), 0);
  running.erase("f");
  universe.run_for(2 * kSilence);
  EXPECT_EQ(ask(request)->silent_holders(), 3);
}

TEST_F(GatewayTest, AFrozenHolderDelaysNoLookUp) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(1s);
  running.at("a").pause();
  running.at("b").pause();
  const os::Time asked = universe.now();
  EXPECT_TRUE(ask(about<LocateMark>(mark)));
  EXPECT_LT(universe.now() - asked, kPatience);
}

TEST_F(GatewayTest, NotFoundIsSaidOnlyWhenEveryRecorderHasBeenHeard) {
  EXPECT_EQ(ask(about<LocateMark>("0123")).error().cause(), Cause::kNotFound);
  running.erase("f");
  EXPECT_EQ(ask(about<LocateMark>("0123")).error().cause(), Cause::kUnavailable);
}

TEST_F(GatewayTest, AnEmptyGatewayKnowsThatItIsMissingAMarksHolders) {
  const std::string mark = save_mark({"a", "b", "c"});
  running.clear();
  start_gateway("east");
  for (const char* name : {"d", "e", "f"}) start_recorder(name);
  universe.run_for(kGrace);
  EXPECT_EQ(ask(about<LocateMark>(mark), "east").error().cause(), Cause::kUnavailable);
}

TEST_F(GatewayTest, TwoGatewaysRepairEachMarkOnceAndDropTheSpareLater) {
  std::vector<std::string> marks(20);
  for (std::string& mark : marks) mark = save_mark({"a", "b", "c"});
  running.erase("a");
  universe.run_for(kGrace + 5s);
  for (const std::string& mark : marks) EXPECT_EQ(holders_of(mark).size(), 3);
  start_recorder("a");
  universe.run_for(kGrace + 5s);
  for (const std::string& mark : marks) EXPECT_EQ(holders_of(mark).size(), 3);
  EXPECT_GT(ask(GetStatus())->repair().spares_dropped() +
                ask(GetStatus(), "east")->repair().spares_dropped(),
            0);
}

TEST_F(GatewayTest, ARepairGoesElsewhereIfItsTargetCannotBeReached) {
  const std::string mark = save_mark({"a", "b"});
  for (const char* source : {"a", "b"}) {
    for (const char* target : {"c", "d", "e"}) universe.wires.cut(source, target);
  }
  universe.run_for(3 * kGrace);
  EXPECT_THAT(holders_of(mark), UnorderedElementsAre("a", "b", "f"));
}

TEST_F(GatewayTest, AReleaseOutlivesItsHoldersSilence) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(1s);
  for (const char* holder : {"a", "b", "c"}) running.at(holder).pause();
  ASSERT_TRUE(release(mark));
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  for (const char* holder : {"a", "b", "c"}) start_recorder(holder);
  universe.run_for(kGrace);
  EXPECT_THAT(ask(about<LocateMark>(mark)).error().what(), HasSubstr("released by desk"));
  EXPECT_EQ(ask(about<ListHolds>(from_hex(mark)), "a")->holds_size(), 0);
}

TEST_F(GatewayTest, AReleaseIsNotUndoneByNewGatewaysThatHearOnlyThoseWhoMissedIt) {
  const std::string released = save_mark({"a", "b", "c"});
  const std::string kept = save_mark({"a", "b", "c"});
  universe.run_for(1s);
  for (const char* name : {"a", "e", "f"}) universe.wires.isolate(name);
  ASSERT_TRUE(release(released));
  for (const char* name : {"b", "c", "d"}) running.erase(name);
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.wires.heal();
  universe.run_for(3 * kGrace);  // Repair copies it to e and f meanwhile.
  EXPECT_EQ(ask(about<LocateMark>(released)).error().cause(), Cause::kUnavailable);
  EXPECT_EQ(ask(SearchMarks())->total(), 0);
  EXPECT_THAT(ask(GetStatus())->warnings(), Contains(HasSubstr("may have been released")));
  EXPECT_TRUE(ask(about<LocateMark>(save_mark({"a", "e", "f"}))));

  start_recorder("d");
  universe.run_for(2s);
  EXPECT_THAT(ask(about<LocateMark>(released)).error().what(), HasSubstr("released by desk"));
  EXPECT_TRUE(ask(about<LocateMark>(kept)));
}

TEST_F(GatewayTest, GatewaysThatRestartInTurnDuringAnOutageVouchForEachOther) {
  const std::string mark = save_mark({"a", "b", "c"});
  for (const char* name : {"b", "c", "d"}) running.erase(name);
  for (const char* gateway : {"east", "west"}) {
    start_gateway(gateway);
    EXPECT_TRUE(ask(about<LocateMark>(mark), gateway));
  }
}

TEST_F(GatewayTest, AReleaseIsNotAcknowledgedOnTwoMachines) {
  const std::string mark = save_mark({"a", "b", "c"});
  for (const char* name : {"c", "d", "e", "f"}) running.erase(name);
  EXPECT_EQ(release(mark).error().cause(), Cause::kUnavailable);
}

TEST_F(GatewayTest, ARepeatedEditDoesNotUndoALaterOne) {
  auto edit = about<EditMark>(save_mark({"a", "b", "c"}));
  for (const auto& [nonce, owner] : {std::pair(1, "ana"), {2, "bo"}, {1, "ana"}}) {
    edit.set_nonce(nonce);
    (*edit.mutable_facts())["owner"] = owner;
    ASSERT_TRUE(ask(edit));
  }
  EXPECT_EQ(ask(about<DescribeMark>(edit.mark()), "east")->summary().facts().at("owner"), "bo");
}

TEST_F(GatewayTest, ADrainSurvivesTheGatewaysAndEndsWithThreeCopiesElsewhere) {
  const std::string mark = save_mark({"a", "b", "c"});
  Drain drain;
  drain.set_recorder("a");
  drain.set_change(Drain::START);
  EXPECT_FALSE(ask(drain)->safe_to_stop());
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(kGrace);
  drain.set_change(Drain::NONE);
  EXPECT_TRUE(ask(drain)->safe_to_stop());
  running.erase("a");
  universe.run_for(kGrace);
  EXPECT_EQ(holders_of(mark).size(), 3);
  EXPECT_EQ(ask(GetStatus())->warnings_size(), 0);
}

TEST_F(GatewayTest, ARecorderThatFallsSilentWhileDrainingIsNotSafeUntilItsMarksAre) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kGrace);
  Drain drain;
  drain.set_recorder("a");
  drain.set_change(Drain::START);
  drain.set_recorder(to_hex(ask(drain)->recorder().id()));
  drain.set_change(Drain::NONE);
  std::erase_if(running, [](const auto& entry) {
    return !std::set<std::string>{"b", "c", "east", "west"}.contains(entry.first);
  });
  universe.run_for(3 * kGrace);
  ASSERT_EQ(holders_of(mark).size(), 2);
  EXPECT_FALSE(ask(drain)->safe_to_stop());

  start_recorder("d");
  universe.run_for(3 * kGrace);
  EXPECT_EQ(holders_of(mark).size(), 3);
  EXPECT_TRUE(ask(drain)->safe_to_stop());
}

TEST_F(GatewayTest, ATokenThatFloodsItIsSlowedDown) {
  int answered = 0;
  while (answered < 10'000 && ask(SearchMarks())) ++answered;
  EXPECT_GT(answered, 100);
  EXPECT_LT(answered, 10'000);
}

TEST_F(GatewayTest, WorkersShareTheProofsAndAreNotGivenOneTwice) {
  for (int i = 0; i < 20; ++i) save_mark({"a", "b", "c"});
  sim::Process worker(universe, "worker");
  std::multiset<Bytes> offered;
  for (const unsigned wanted : {0, 100, 100}) {
    for (const char* address : {"one:1", "two:1"}) {
      Enlist enlist;
      enlist.set_address(address);
      enlist.set_wanted(wanted);
      const Enlist::Reply reply = worker.run(call(worker.host(), "west:1", enlist, 1s));
      EXPECT_LT(reply.unproved_size(), 20);
      offered.insert(reply.unproved().begin(), reply.unproved().end());
    }
  }
  EXPECT_EQ(offered.size(), 20);
  EXPECT_EQ(std::set(offered.begin(), offered.end()).size(), 20);
}

}  // namespace
}  // namespace tickrec::gateway
