#include <gmock/gmock.h>

#include <span>

#include "gateway/small_cluster.hpp"

// What an operator does and is told, on a cluster with faults.
namespace tickrec::gateway {
namespace {

using namespace protocol;
using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr std::chrono::days kMonth(30);
constexpr std::chrono::days kError(40);

struct Operations : testing::SmallCluster {
  Drain::Reply drain(const std::string& recorder, Drain::Change change = Drain::START) {
    Drain request;
    request.set_recorder(recorder);
    request.set_change(change);
    return *ask(request);
  }
  void wipe(const std::string& recorder) {
    running.erase(recorder);
    universe.storage(recorder) = sim::Storage();
    start_recorder(recorder);
  }
  Cause looking_up(const std::string& mark) { return ask(about<LocateMark>(mark)).error().cause(); }
  GetStatus::Reply status() { return *ask(GetStatus()); }
  Usage usage_of(const std::string& machine) {
    const GetStatus::Reply all = status();
    return std::ranges::find(all.recorders(), machine,
                             [](const auto& entry) { return entry.recorder().machine(); })
        ->usage();
  }
  uint64_t older_than(std::chrono::milliseconds age) {
    SearchMarks search;
    search.mutable_filter()->set_older_than_ms(age.count());
    return ask(search)->total();
  }
  uint64_t newer_than(std::chrono::milliseconds age) {
    SearchMarks search;
    search.mutable_filter()->set_newer_than_ms(age.count());
    return ask(search)->total();
  }
  void move_every_calendar(std::chrono::milliseconds time) {
    for (auto& [name, process] : running) {
      process.calendar_error += time;
      process.slept += time;
    }
    universe.run_for(ledger::Options().tick + kSettle);
  }
};

TEST_F(Operations, ARecorderThatAGatewayNeverHeardIsNotSafeToStopAndItsMarksAreNotDenied) {
  const std::string mark = save_mark({"a", "b", "c"});
  running.erase("a");
  for (const char* name : {"b", "c"}) wipe(name);
  start_gateway("west");
  universe.run_for(kGrace);
  for (const os::Duration wait : {os::Duration(kGrace), os::Duration(kForget)}) {
    EXPECT_FALSE(drain("a").safe_to_stop());
    universe.run_for(wait);
    EXPECT_EQ(looking_up(mark), Cause::kUnavailable);
  }
  EXPECT_THAT(status().warnings(), Contains(HasSubstr("--lost")));

  start_recorder("a");
  universe.run_for(2 * kGrace);
  EXPECT_TRUE(drain("a").safe_to_stop());
  running.erase("a");
  EXPECT_EQ(holders_of(mark).size(), 3);
}

TEST_F(Operations, NorIsOneThatTookAMarkWhileItsGatewayWasCutOffFromAllTheHolders) {
  cut({"a", "b", "c"}, {"east", "west"});
  const std::string mark = save_mark({"a", "b", "c"});
  running.erase("a");
  for (const char* name : {"b", "c"}) wipe(name);
  universe.wires.heal();
  universe.run_for(kGrace);
  drain("a");
  universe.run_for(kGrace);
  EXPECT_TRUE(drain("a").unheard());
  EXPECT_EQ(looking_up(mark), Cause::kUnavailable);
}

TEST_F(Operations, AnHourOfSilenceDoesNotShowThatThreeMachinesHaveNoMark) {
  grow_to_nine();
  cut({"a", "b", "c"}, {"east", "west"});
  const std::string mark = save_mark({"a", "b", "c"});
  for (const char* name : {"a", "b", "c"}) running.erase(name);
  universe.run_for(kForget + kGrace);
  EXPECT_EQ(looking_up(mark), Cause::kUnavailable);

  for (const char* name : {"a", "b", "c"}) {
    const Drain::Reply given_up = drain(name, Drain::LOST);
    EXPECT_TRUE(given_up.lost() && !given_up.safe_to_stop());
  }
  universe.run_for(kGrace);
  EXPECT_EQ(looking_up(mark), Cause::kNotFound);
}

TEST_F(Operations, AMarkIsLostOnceAllItsHoldersAreGivenUpAndComesBackWithOne) {
  grow_to_nine();
  const std::string mark = save_mark({"a", "b", "c"});
  const auto state = [&] { return ask(about<protocol::DescribeMark>(mark))->summary().state(); };
  universe.run_for(kSettle);
  for (const char* name : {"a", "b", "c"}) running.erase(name);
  for (const char* name : {"a", "b", "c"}) {
    universe.run_for(kGrace);
    EXPECT_EQ(state(), protocol::MarkSummary::UNREACHABLE);
    ASSERT_TRUE(drain(name, Drain::LOST).lost());
  }
  universe.run_for(1min);
  EXPECT_EQ(state(), protocol::MarkSummary::LOST);
  EXPECT_EQ(looking_up(mark), Cause::kDamaged);
  EXPECT_EQ(looking_up(Bytes(2 * MarkId::kSize, '1')), Cause::kNotFound);

  start_recorder("b");
  universe.run_for(1min);
  EXPECT_EQ(state(), protocol::MarkSummary::HELD);
}

TEST_F(Operations, OneDeadRecorderIsDrainedAndStaysSoForANewGateway) {
  save_mark({"a", "b", "c"});
  universe.run_for(kSettle);
  running.erase("a");
  const std::string id = to_hex(drain("a").recorder().id());
  universe.run_for(2 * kGrace);
  EXPECT_TRUE(drain("a").safe_to_stop());
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(kGrace);
  EXPECT_TRUE(drain(id).safe_to_stop());
  EXPECT_THAT(status().warnings(), IsEmpty());
}

TEST_F(Operations, TheOnlySilentRecorderIsNotSafeToStopUntilItsMarksHaveThreeOtherCopies) {
  grow_to_nine();
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kGrace);
  running.erase("a");
  cut({"b", "c"}, {"d", "e", "f", "g", "h", "i"});
  drain("a");
  universe.run_for(3 * kGrace);
  ASSERT_EQ(holders_of(mark).size(), 2);
  EXPECT_FALSE(drain("a").unheard());
  EXPECT_FALSE(drain("a").safe_to_stop());

  universe.wires.heal();
  universe.run_for(3 * kGrace);
  EXPECT_EQ(holders_of(mark).size(), 3);
  EXPECT_TRUE(drain("a").safe_to_stop());
}

TEST_F(Operations, ADrainMovesHistoryThatItsGatewayHearsOfOnlyAfterwards) {
  const Store history = store_history({"a"});
  universe.run_for(kSettle);
  drain("a");
  running.erase("a");
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(kGrace);
  start_recorder("a");
  universe.run_for(2 * kGrace);
  ASSERT_TRUE(drain("a").safe_to_stop());
  running.erase("a");
  universe.run_for(kGrace);
  LocateSteps steps;
  steps.set_session(to_hex(history.session().id()));
  EXPECT_TRUE(ask(steps));
}

TEST_F(Operations, AShortPrefixReleasesNothingWhileOtherMarksMayBeOutOfSight) {
  grow_to_nine();
  const std::string mark = save_mark({"a", "b", "c"});
  for (const char* name : {"d", "e", "f"}) running.erase(name);
  universe.run_for(2 * kSilence);
  EXPECT_FALSE(release(mark.substr(0, 2)));
  EXPECT_TRUE(release(mark.substr(0, 12)));
}

TEST_F(Operations, ARoomsWrongCalendarDoesNotAgeItsMarks) {
  for (const auto error : {-kError, kError}) {
    user.calendar_error = error;
    const std::string mark = save_mark({"a", "b", "c"});
    EXPECT_THAT(ask(about<DescribeMark>(mark))->edits(), IsEmpty());
  }
  universe.run_for(kSettle);
  EXPECT_EQ(older_than(kMonth), 0);
  move_every_calendar(kMonth + 1h);
  EXPECT_EQ(older_than(kMonth), 2);
  move_every_calendar(-kMonth - 1h);

  for (const char* name : {"a", "b"}) wipe(name);
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(2 * kGrace);
  EXPECT_EQ(older_than(kMonth), 0);
  EXPECT_EQ(newer_than(kMonth), 2);
  move_every_calendar(kMonth + 1h);
  EXPECT_EQ(older_than(kMonth), 2);
}

TEST_F(Operations, AMarkIsNotOldIfItsRoomAndTheHoldersThatAreLeftHaveSlowCalendars) {
  grow_to_nine();
  user.calendar_error = -kError;
  for (const char* name : {"a", "b"}) running.at(name).calendar_error = -kError;
  save_mark({"a", "b", "c"});
  wipe("c");  // With the only note of the right time.
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(2 * kGrace);
  EXPECT_EQ(older_than(kMonth), 0);

  running.at("d").calendar_error = -kError;
  save_mark({"a", "b", "d"});
  universe.run_for(kSettle);
  EXPECT_EQ(older_than(kMonth), 0);
  move_every_calendar(kMonth + 1h);
  EXPECT_EQ(older_than(kMonth), 2);
}

TEST_F(Operations, AMarkIsNotOldIfItsHoldersAreEvenSlowerThanItsRoom) {
  grow_to_nine();
  user.calendar_error = -kError;
  for (const char* name : {"a", "b", "c"}) running.at(name).calendar_error = -kError - 10min;
  save_mark({"a", "b", "c"});
  universe.run_for(kGrace);
  EXPECT_EQ(older_than(kMonth), 0);
}

TEST_F(Operations, AMarkIsNotOldIfItsOnlyReadingThatIsNotSlowIsFast) {
  grow_to_nine();
  for (const char* gateway : {"east", "west"}) running.erase(gateway);
  user.calendar_error = -kError;
  running.at("a").calendar_error = -3 * kError;
  running.at("b").calendar_error = kError;
  save_mark({"a", "b", "c"});
  wipe("c");
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(2 * kGrace);
  EXPECT_EQ(older_than(kMonth), 0);
}

struct FastCalendars : Operations {
  FastCalendars() {
    grow_to_nine();
    user.calendar_error = running.at("a").calendar_error = kError;
    for (const char* gateway : {"east", "west"}) running.erase(gateway);
    save_mark({"a", "b", "c"});
    for (const char* name : {"b", "c"}) wipe(name);  // With the only notes of the right time.
    for (const char* gateway : {"east", "west"}) start_gateway(gateway);
    user.calendar_error = running.at("a").calendar_error = {};
    universe.run_for(5min);
  }
};

TEST_F(FastCalendars, DoNotKeepAMarkNew) { EXPECT_EQ(newer_than(20s), 0); }

TEST_F(FastCalendars, DoNotMakeItNewOnceTheirReadingHasComeTrue) {
  move_every_calendar(kError);
  EXPECT_EQ(newer_than(1h), 0);
}

TEST_F(Operations, AMarkOfARightRoomIsNewThoughTwoOfItsHoldersWereFast) {
  grow_to_nine();
  for (const char* name : {"a", "b"}) running.at(name).calendar_error = 1h;
  save_mark({"a", "b", "c"});
  for (const char* name : {"a", "b"}) running.at(name).calendar_error = {};
  universe.run_for(kSettle);
  EXPECT_EQ(newer_than(20s), 1);
  universe.run_for(5min);
  EXPECT_EQ(newer_than(20s), 0);
}

TEST_F(Operations, OldMarksAreNotNewOnceEveryCalendarIsPutBack) {
  save_mark({"a", "b", "c"});
  universe.run_for(5min);
  for (auto& [name, process] : running) process.calendar_error = -kError;
  universe.run_for(kSettle);
  EXPECT_EQ(newer_than(20s), 0);
}

TEST_F(Operations, AMarkIsNotOldOnceItsSlowHoldersHaveBeenReplaced) {
  user.calendar_error = -kError;
  grow_to_nine();
  for (const char* name : {"a", "b", "c"}) running.at(name).calendar_error = -kError;
  save_mark({"a", "b", "c"});
  for (const char* name : {"a", "b"}) {
    universe.run_for(2 * kGrace);
    running.erase(name);
  }
  universe.run_for(4 * kGrace);
  EXPECT_EQ(older_than(kMonth), 0);
}

TEST_F(Operations, OneServersWrongCalendarNeitherAgesAMarkNorMakesItNew) {
  for (const char* server : {"west", "a"}) {
    for (const auto error : {-kError, kError}) {
      running.at(server).calendar_error = error;
      save_mark({"a", "b", "c"});
      universe.run_for(kSettle);
      EXPECT_EQ(older_than(kMonth), 0);
      EXPECT_EQ(newer_than(1s), 0);
      EXPECT_THAT(status().warnings(), ::testing::ElementsAre(HasSubstr("by 40 days")));
    }
    running.at(server).calendar_error = {};
  }
}

TEST_F(Operations, AGatewayThatHearsUnderHalfTheMachinesReleasesNothing) {
  grow_to_nine();
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kGrace);
  cut({"west", "a", "b", "c"}, {"east", "d", "e", "f", "g", "h", "i"});
  RevokeToken revoke;
  revoke.set_token_id("0123456789abcdef");
  const RevokeToken::Reply revoked = *ask(revoke, "east");
  EXPECT_EQ(revoked.unconfirmed_size(), 3);
  EXPECT_THAT(release(mark).error().what(), HasSubstr("nothing was changed"));
  EXPECT_TRUE(ask(about<LocateMark>(mark)));
}

TEST_F(Operations, WipedGatewaysThatHearOneRecorderStoreNoTombstoneOnIt) {
  const std::string pending = save_mark({"a"});
  for (const char* name : {"b", "c", "d", "e", "f"}) running.erase(name);
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(kGrace);
  EXPECT_THAT(release(pending).error().what(), HasSubstr("nothing was changed"));
  ListTombstones list;
  list.add_marks(MarkId::parse(pending).bytes());
  EXPECT_THAT(ask(list, "a")->tombstones(), IsEmpty());
}

// Recorders name those that follow them by id, so these few name the fewest.
TEST_F(Operations, AWipedGatewayDoesNotTakeTheFewThatItKnowsForHalfTheMachines) {
  std::map<Bytes, std::string> by_id;
  for (char name = 'g'; name <= 't'; ++name) start_recorder({name});
  universe.run_for(kGrace);
  for (char name = 'a'; name <= 't'; ++name) by_id[ask(Ping(), {name})->recorder().id()] = {name};
  std::vector<const char*> names;
  for (const auto& [id, name] : by_id) names.push_back(name.c_str());
  const std::span few = std::span(names).first(6);
  const std::span most = std::span(names).subspan(few.size());
  for (const char* one : few) {
    for (const char* other : most) cut({"west", one}, {"east", other});
  }

  start_gateway("west");
  universe.run_for(kGrace);
  const std::string mark = save_mark({few[0], few[1], few[2]});
  auto released = release(mark);
  ASSERT_FALSE(released);
  EXPECT_THAT(released.error().what(), HasSubstr("nothing was changed"));
}

TEST_F(Operations, ARevocationNamesWhoMissedItOrFails) {
  RevokeToken revoke;
  revoke.set_token_id("0123456789abcdef");
  EXPECT_EQ(ask(revoke)->unconfirmed_size(), 0);
  grow_to_nine();
  cut({"west", "a", "b", "c"}, {"east", "d", "e", "f", "g", "h", "i"});
  EXPECT_EQ(ask(revoke).error().cause(), Cause::kUnavailable);
  EXPECT_THAT(ask(revoke, "east")->unconfirmed_gateways(), ::testing::ElementsAre("west:1"));
}

TEST_F(Operations, ADrainedRecorderThatStillRunsDoesNotMakeHalfTheMachinesAMajority) {
  start_recorder("g");
  universe.run_for(kSettle);
  const std::string mark = save_mark({"a", "b", "c"});
  drain("g");
  universe.run_for(2 * kGrace);
  ASSERT_TRUE(drain("g", Drain::NONE).safe_to_stop());
  cut({"west", "a", "b", "c", "g"}, {"east", "d", "e", "f"});
  universe.run_for(2 * kSilence);
  EXPECT_FALSE(release(mark));
}

TEST_F(Operations, HalfTheMachinesNeitherReleaseAMarkNorGiveTheOthersUp) {
  const std::string mark = save_mark({"a", "b", "c"});
  cut({"west", "a", "b", "c"}, {"east", "d", "e", "f"});
  universe.run_for(2 * kSilence);
  RevokeToken revoke;
  revoke.set_token_id("0123456789abcdef");
  EXPECT_FALSE(ask(revoke, "east"));
  EXPECT_THROW(drain("d", Drain::LOST), Error);
  EXPECT_THAT(release(mark).error().what(), HasSubstr("nothing was changed"));
}

TEST_F(Operations, AReleaseThatIsOnItsWayDoesNotOutliveItsToken) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kSettle);
  hold_back([](const std::string&, const ledger::Change& change) { return change.has_release(); });
  ASSERT_FALSE(release(mark));
  revoke_in_ledger("operator/desk", "a:1");
  deliver_held_back();
  sim::Process other(universe, "other", Role::kEngineer);
  EXPECT_TRUE(other.run(os::attempt(call(other.host(), "west:1", about<LocateMark>(mark), 10s))));
  EXPECT_EQ(release(mark).error().cause(), Cause::kDenied);
}

TEST_F(Operations, ARecorderThatReportsButCannotBeCalledIsWarnedOf) {
  sim::Process& process = restart("a");
  const recorder::RecorderOptions options{.listen = "a:2",
                                          .advertise = [](const os::Address&) { return "a:1"; },
                                          .machine = "a",
                                          .gateways = {"east:1"},
                                          .data = "/data",
                                          .budget_bytes = kBudgetBytes};
  process.start<recorder::Recorder>(process.host(), options, process.gatekeeper());
  universe.run_for(kGrace);
  EXPECT_THAT(status().warnings(), Contains(HasSubstr("cannot be called")));
  start_recorder("a");
  universe.run_for(kGrace);
  EXPECT_THAT(status().warnings(), IsEmpty());
}

TEST_F(Operations, FullSharesSurviveTheLossOfTwoMachinesInSix) {
  constexpr size_t kMarkBytes = 100'000;
  const char* names[] = {"a", "b", "c", "d", "e", "f"};
  for (int i = 0; i < 30; ++i) store_history({names[i % 6], names[(i + 3) % 6]}, 600'000);
  for (int i = 0; i < 192; ++i)
    save_mark({names[i % 6], names[(i + 1) % 6], names[(i + 2 + i / 6 % 2) % 6]}, kMarkBytes);
  universe.run_for(kGrace);
  ASSERT_GT(usage_of("a").held_bytes(), 0.95 * usage_of("a").share_bytes());
  for (const char* name : {"a", "b"}) running.erase(name);
  universe.run_for(60s);
  EXPECT_EQ(status().marks().at(MarkSummary::HELD), 192);
  store_history({"c", "d", "e", "f"}, 100'000);  // Rooms can still stream.
}

TEST_F(Operations, ARecorderWhoseBudgetIsLoweredSaysSoAndHandsMarksOnUntilItFits) {
  constexpr uint64_t kLowerBytes = 3'000'000;
  for (const char* name : {"g", "h"}) start_recorder(name);
  for (int i = 0; i < 60; ++i) save_mark({"a", "b", "c"}, 100'000);
  universe.run_for(kGrace);
  start_recorder("a", "", kLowerBytes);
  universe.run_for(1s);
  EXPECT_THAT(status().warnings(), Contains(HasSubstr("a:1 is over its budget")));
  universe.run_for(60s);
  EXPECT_LE(usage_of("a").used_bytes(), kLowerBytes);
  EXPECT_LE(usage_of("a").held_bytes(), usage_of("a").share_bytes());
  EXPECT_EQ(status().marks().at(MarkSummary::HELD), 60);
  EXPECT_THAT(status().warnings(), IsEmpty());
}

TEST_F(Operations, RepairGoesOnWhileTheOnlyGatewayKeepsRestarting) {
  protocol::ListHolds question;
  const protocol::Keep keep = keep_of_new_mark();
  question.set_mark(keep.hold().mark().id());
  for (const char* holder : {"a", "b", "c"}) ASSERT_TRUE(ask(keep, holder));
  universe.run_for(kSettle);
  running.erase("west");
  running.erase("a");
  for (int i = 0; i < 5; ++i) {
    start_gateway("east");
    universe.run_for(12s);
  }
  int copies = 0;
  for (const char* name : {"b", "c", "d", "e", "f"}) copies += ask(question, name)->holds_size();
  EXPECT_EQ(copies, 3);
}

// Every recorder is full of released marks, beside six live ones.
struct FullBins : Operations {
  FullBins() {
    sim::Process server(universe, "elsewhere");
    for (int turn = 0, refused = 0; refused < 6 && turn < 200; ++turn) {
      protocol::Keep keep = keep_of_new_mark(kMarkBytes);
      keep.set_repair(true);
      keep.set_yields(true);
      // There is always room for this one.
      protocol::Keep follow_up = keep;
      follow_up.mutable_hold()->set_id(user.host().random.id<HoldId>().bytes());
      follow_up.mutable_hold()->set_purpose(format::Hold::CLIENTS);
      const protocol::Keep small = keep_of_new_mark(10);
      *follow_up.mutable_hold()->mutable_pieces() = small.hold().pieces();
      *follow_up.mutable_objects() = small.objects();
      const bool is_live = turn < 6;
      for (int copy = 0; copy < 3; ++copy) {
        const std::string holder(1, "abcdef"[(turn + copy) % 6]);
        const auto reply = server.run(protocol::call(server.host(), holder + ":1", keep, 10s));
        if (reply.answer() != protocol::Keep::Reply::HELD) {
          ++refused;
        } else {
          server.run(protocol::call(server.host(), holder + ":1", follow_up, 10s));
        }
      }
      universe.run_for(1s);
      const std::string mark = to_hex(keep.hold().mark().id());
      if (!is_live && release(mark)) undo.add_marks(mark);
    }
    universe.run_for(kGrace);
    EXPECT_LT(usage_of("f").room_for_bin_bytes(), kMarkBytes);
  }
  void expect_all_to_come_back() {
    const auto restored = ask(undo);
    ASSERT_TRUE(restored);
    universe.run_for(kGrace);
    const auto marks = status().marks();
    const auto count = [&](int state) { return marks.contains(state) ? marks.at(state) : 0; };
    EXPECT_EQ(count(MarkSummary::HELD) + count(MarkSummary::SHORT), 6 + undo.marks_size());
  }

  static constexpr size_t kMarkBytes = 500'000;
  RestoreMarks undo;
};

TEST_F(FullBins, DoNotKeepLiveMarksShortOfCopies) {
  running.erase("a");
  universe.run_for(1min);
  EXPECT_EQ(status().marks().at(MarkSummary::HELD), 6);
  expect_all_to_come_back();
}

TEST_F(FullBins, LeaveNoRestoredMarkOnOneDisk) {
  sim::Process server(universe, "elsewhere");
  for (const char* holder : {"a", "b", "c", "d", "e", "f"}) {
    for (int count = 0; count < 20; ++count) {
      protocol::Keep keep = keep_of_new_mark(kMarkBytes);
      keep.set_repair(true);
      server.run(protocol::call(server.host(), fmt::format("{}:1", holder), keep, 10s));
    }
  }
  ASSERT_TRUE(ask(undo));
  universe.run_for(2min);
  EXPECT_TRUE(std::ranges::all_of(
      undo.marks(), [&](const std::string& mark) { return holders_of(mark).size() > 1; }));
}

TEST_F(FullBins, DoNotHoldUpADrain) {
  protocol::Drain drain;
  drain.set_recorder("a:1");
  drain.set_change(protocol::Drain::START);
  ASSERT_TRUE(ask(drain));
  universe.run_for(1min);
  drain.set_change(protocol::Drain::NONE);
  ASSERT_TRUE(ask(drain)->safe_to_stop());
  running.erase("a");
  universe.run_for(2 * kSilence);
  EXPECT_EQ(status().marks().at(MarkSummary::HELD), 6);
  expect_all_to_come_back();
}

TEST_F(Operations, ARecorderWhoseBudgetIsLoweredHandsItsBinOn) {
  constexpr uint64_t kLowerBytes = 3'000'000;
  std::vector<std::string> marks;
  while (marks.size() < 60) marks.push_back(save_mark({"a", "b", "c"}, 100'000));
  universe.run_for(kGrace);
  for (const std::string& mark : marks) ASSERT_TRUE(release(mark));
  start_recorder("a", "", kLowerBytes);
  universe.run_for(2min);
  EXPECT_LE(usage_of("a").used_bytes(), kLowerBytes);
  RestoreMarks undo;
  undo.mutable_marks()->Add(marks.begin(), marks.end());
  ASSERT_TRUE(ask(undo));
  universe.run_for(kGrace);
  EXPECT_EQ(status().marks().at(MarkSummary::HELD), 60);
}

TEST_F(Operations, StatusSaysThatTheLedgerIsFull) {
  auto edit = about<EditMark>(save_mark({"a", "b", "c"}));
  universe.run_for(kSettle);
  for (bool has_room = true; has_room; universe.run_for(100ms)) {
    (*edit.mutable_facts())["comment"] = to_hex(user.host().random.bytes(2000));
    has_room = static_cast<bool>(ask(edit));
  }
  universe.run_for(2 * ledger::Options().tick);
  EXPECT_THAT(status().warnings(), Contains(HasSubstr("the ledger is full")));
}

TEST_F(Operations, AMarkThatNoHolderHasTimedIsFoundByItsAge) {
  for (const char* gateway : {"east", "west"}) running.erase(gateway);
  save_mark({"a", "b", "c"});
  universe.run_for(1min);
  for (const char* holder : {"a", "b", "c"}) start_recorder(holder);
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(10s);
  EXPECT_EQ(older_than(40s) + newer_than(40s), 1);
}

struct UntimedMarks : Operations {
  // Everything restarts before the ledger has heard of them.
  void save_before_an_outage(std::initializer_list<std::chrono::milliseconds> rooms_errors) {
    for (const char* gateway : {"east", "west"}) running.erase(gateway);
    for (const auto error : rooms_errors) {
      user.calendar_error = error;
      save_mark({"a", "b", "c"});
    }
    user.calendar_error = {};
    for (const char* holder : {"a", "b", "c"}) running.erase(holder);
    universe.run_for(10min);
    for (const char* holder : {"a", "b", "c"}) start_recorder(holder);
    for (const char* gateway : {"east", "west"}) start_gateway(gateway);
    universe.run_for(10s);
  }
  void expect_ten_minutes_old(uint64_t marks) {
    EXPECT_EQ(older_than(9min), marks);
    EXPECT_EQ(newer_than(9min), 0);
    EXPECT_EQ(older_than(15min), 0);
    EXPECT_EQ(newer_than(15min), marks);
  }
};

TEST_F(UntimedMarks, AreNotAgedByTheirRoomsWrongCalendars) {
  save_before_an_outage({-kError, 0ms, kError});
  expect_ten_minutes_old(3);
}

TEST_F(UntimedMarks, NorOnceOnlyRepairedCopiesAreLeft) {
  save_before_an_outage({-kError});
  for (const char* holder : {"a", "b", "c"}) {
    wipe(holder);
    universe.run_for(kGrace);
  }
  for (const char* gateway : {"east", "west"}) {
    running.erase(gateway);
    universe.storage(gateway) = sim::Storage();
    start_gateway(gateway);
  }
  universe.run_for(10s);
  expect_ten_minutes_old(1);
}

TEST_F(UntimedMarks, NorByTheirHoldersWrongCalendars) {
  running.at("a").calendar_error = -kError;
  running.at("b").calendar_error = kError;
  save_before_an_outage({-kError, 0ms});
  expect_ten_minutes_old(2);
}

TEST_F(UntimedMarks, DISABLED_AreNotRenewedByACopyThatTheirRoomSendsLate) {
  for (const char* gateway : {"east", "west"}) running.erase(gateway);
  const protocol::Keep keep = keep_of_new_mark();
  for (const char* holder : {"a", "b"}) ASSERT_TRUE(ask(keep, holder));
  universe.run_for(2min);
  ASSERT_TRUE(ask(keep, "c"));
  save_before_an_outage({});
  EXPECT_EQ(older_than(11min), 1);
}

TEST_F(Operations, AHoldIsTakenAgainThoughItsCopyHasADateOfItsOwn) {
  user.calendar_error = -kError;
  const protocol::Keep keep = keep_of_new_mark();
  for (int tries = 0; tries < 2; ++tries, universe.run_for(1s))
    EXPECT_EQ(ask(keep, "a")->answer(), protocol::Keep::Reply::HELD);
}

TEST_F(Operations, AMarkThatLosesEveryCopyWhileNoGatewayRunsIsListedAsLost) {
  grow_to_nine();
  for (const char* gateway : {"east", "west"}) running.erase(gateway);
  protocol::Keep keep = keep_of_new_mark();
  for (const char* holder : {"a", "b", "c"}) ASSERT_TRUE(ask(keep, holder));
  // As its uplink goes on.
  keep.set_saved_window(keep.hold().id());
  keep.mutable_hold()->set_id(user.host().random.id<HoldId>().bytes());
  keep.mutable_hold()->set_purpose(format::Hold::AFTERMATH);
  for (const char* holder : {"a", "b", "c"}) ASSERT_TRUE(ask(keep, holder));
  universe.run_for(1min);
  for (const char* holder : {"a", "b", "c"}) wipe(holder);
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(2 * kGrace);
  EXPECT_EQ(ask(SearchMarks())->total(), 1);
  EXPECT_EQ(status().marks().at(MarkSummary::LOST), 1);
}

}  // namespace
}  // namespace tickrec::gateway
