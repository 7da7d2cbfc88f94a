#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"
#include "protocol/mark_maker.hpp"

// Edits, drains and releases through a gateway whose index is behind.
namespace tickrec::gateway {
namespace {

using namespace protocol;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr std::chrono::days kMonth(30);
constexpr std::chrono::days kError(40);

struct Changes : testing::SmallCluster {
  using Names = std::initializer_list<const char*>;

  std::string settled_mark() {
    const std::string mark = save_mark({"a", "b", "c"});
    universe.run_for(kSettle);
    return mark;
  }
  void cut_from(const char* gateway, Names recorders = {"a", "b", "c", "d", "e", "f"}) {
    for (const char* name : recorders) {
      universe.wires.cut(name, gateway);
      universe.wires.cut(gateway, name);
    }
  }
  // Nine machines: east with a holder and two others, and west with the rest.
  void split() {
    for (const char* name : {"east", "a", "d", "e"})
      cut_from(name, {"west", "b", "c", "f", "g", "h", "i"});
    universe.run_for(2 * kGrace);
  }
  // On a, b and c.
  Keep save_out_of_wests_hearing() {
    grow_to_nine();
    cut_from("west", {"a", "b", "c"});
    universe.run_for(2 * kGrace);
    Keep keep = keep_of_new_mark();
    for (const char* name : {"a", "b", "c"}) EXPECT_TRUE(ask(keep, name));
    return keep;
  }
  // D, e and f get it as they would from a holder that has missed the edit.
  std::string mark_whose_owner_west_has_missed() {
    Keep keep = save_out_of_wests_hearing();
    const std::string mark = to_hex(keep.hold().mark().id());
    EXPECT_TRUE(ask(setting(mark, "owner", "ana"), "east"));
    keep.set_repair(true);
    sim::Process server(universe, "east");
    for (const char* to : {"d:1", "e:1", "f:1"}) server.run(call(server.host(), to, keep, 10s));
    universe.run_for(2 * kGrace);
    return mark;
  }
  static EditMark setting(const std::string& mark, const char* key, const char* value) {
    auto edit = about<EditMark>(mark);
    (*edit.mutable_facts())[key] = value;
    return edit;
  }
  // Each gateway is asked to give the mark its first owner.
  int winners_of_race(const std::string& mark, const std::function<void()>& meanwhile = [] {}) {
    os::Group<std::string, EditMark::Reply> calls(user.host().loop);
    for (const auto& [gateway, owner] : {std::pair("east:1", "ana"), {"west:1", "bo"}}) {
      EditMark edit = setting(mark, "owner", owner);
      (*edit.mutable_was())["owner"] = "";
      calls.add(owner, call(user.host(), gateway, edit, 10s));
    }
    meanwhile();
    int winners = 0;
    while (auto finished = user.run(calls.next())) winners += finished->outcome ? 1 : 0;
    return winners;
  }
  // A gateway may say that it is behind, for a while.
  template <typename Request>
  typename Request::Reply insist(const Request& request, const char* gateway = "west") {
    auto reply = ask(request, gateway);
    for (int tries = 0; !reply && tries < 100; ++tries) {
      EXPECT_EQ(reply.error().cause(), Cause::kUnavailable);
      universe.run_for(2s);
      reply = ask(request, gateway);
    }
    return *reply;
  }
  std::string status_of(const std::string& mark) {
    universe.run_for(kGrace);
    return ask(about<DescribeMark>(mark))->summary().facts().at("status");
  }
  ReleaseMatching::Reply release_if(const std::string& mark, const MarkFilter& filter) {
    ReleaseMatching request;
    request.add_marks(mark);
    *request.mutable_filter() = filter;
    return *ask(request);
  }
  static MarkFilter fixed() {
    MarkFilter filter;
    (*filter.mutable_facts())["status"] = "fixed";
    return filter;
  }
  static MarkFilter in_state(MarkSummary::State state) {
    MarkFilter filter;
    filter.add_states(state);
    return filter;
  }
  Drain::Reply drain(const char* gateway, Drain::Change change, uint64_t nonce = 0) {
    Drain request;
    request.set_recorder("a");
    request.set_change(change);
    request.set_nonce(nonce);
    return insist(request, gateway);
  }
};

TEST_F(Changes, ALaterEditWinsThroughAGatewayThatMissedEarlierOnesAndHasASlowCalendar) {
  const std::string mark = settled_mark();
  running.at("west").calendar_error = -kError;
  cut_from("west");
  for (const char* status : {"new", "fixed"})
    ASSERT_TRUE(ask(setting(mark, "status", status), "east"));
  universe.wires.heal();
  insist(setting(mark, "status", "open"));
  EXPECT_EQ(status_of(mark), "open");
}

TEST_F(Changes, ALaterEditWinsOverOneThatOnlySilentRecordersHave) {
  grow_to_nine();
  const std::string mark = settled_mark();
  cut_from("east", {"a", "e", "f"});
  cut_from("west", {"b", "c", "d"});
  universe.run_for(2 * kSilence);
  for (const char* status : {"new", "fixed"})
    ASSERT_TRUE(ask(setting(mark, "status", status), "east"));
  ASSERT_TRUE(ask(setting(mark, "status", "open")));
  universe.wires.heal();
  EXPECT_EQ(status_of(mark), "open");
}

TEST_F(Changes, AnUndoWinsThroughAGatewayThatMissedTheDrain) {
  settled_mark();
  running.at("west").calendar_error = -kError;
  cut_from("west");
  for (const auto change : {Drain::START, Drain::STOP, Drain::START}) drain("east", change);
  universe.wires.heal();
  drain("west", Drain::STOP);
  universe.run_for(kGrace);
  EXPECT_FALSE(drain("east", Drain::NONE).draining());
}

TEST_F(Changes, AGatewayThatMissedAnUndoSaysHowOldItsWordOfTheDrainIs) {
  drain("west", Drain::START);
  cut_from("west");
  drain("east", Drain::STOP);
  universe.run_for(kGrace);
  const Drain::Reply stale = drain("west", Drain::NONE);
  EXPECT_FALSE(stale.as_of().confirmed());
  EXPECT_GE(stale.as_of().stale_ms(), kGrace / 1ms);
  EXPECT_TRUE(drain("east", Drain::NONE).as_of().confirmed());
}

TEST_F(Changes, ANewGatewayThatCannotAskTheLedgerDeniesNoRecorder) {
  Drain undo;
  undo.set_recorder(to_hex(drain("east", Drain::START).recorder().id()));
  undo.set_change(Drain::STOP);
  cut_from("north");
  start_gateway("north");
  universe.run_for(kGrace);
  EXPECT_EQ(ask(undo, "north").error().cause(), Cause::kUnavailable);
  undo.set_recorder("nowhere:1");
  EXPECT_EQ(ask(undo, "east").error().cause(), Cause::kNotFound);
}

TEST_F(Changes, ADrainThatIsRepeatedLateDoesNotOverruleItsUndo) {
  settled_mark();
  drain("east", Drain::START, 1);
  drain("east", Drain::STOP, 2);
  EXPECT_FALSE(drain("west", Drain::START, 1).draining());
}

TEST_F(Changes, OfTwoEditsAtOnceThatExpectNoOwnerOneIsRefused) {
  for (const char* second_gateway : {"east:1", "west:1"}) {
    const std::string mark = settled_mark();
    os::Group<std::string, EditMark::Reply> calls(user.host().loop);
    for (const auto& [gateway, owner] : {std::pair("east:1", "ana"), {second_gateway, "bo"}}) {
      EditMark edit = setting(mark, "owner", owner);
      (*edit.mutable_was())["owner"] = "";
      calls.add(owner, call(user.host(), gateway, edit, 10s));
    }
    std::vector<std::string> winners;
    while (auto finished = user.run(calls.next())) {
      if (finished->outcome) {
        winners.push_back(finished->key);
      } else {
        EXPECT_THAT(finished->outcome.error().what(), HasSubstr("meanwhile"));
      }
    }
    universe.run_for(kSettle);
    EXPECT_THAT(winners,
                ElementsAre(ask(about<DescribeMark>(mark))->summary().facts().at("owner")));
  }
}

TEST_F(Changes, OfTwoEditsThroughGatewaysThatReachNoHolderInCommonOneWins) {
  for (const os::Duration cut_for : {0s, 5s}) {
    const std::string mark = settled_mark();
    cut_from("east", {"a", "b"});
    cut_from("west", {"c"});
    universe.run_for(cut_for);
    EXPECT_EQ(winners_of_race(mark), 1);
    universe.wires.heal();
  }
}

TEST_F(Changes, AReleaseByFilterKeepsAMarkThatWasReopenedOutOfItsGatewaysHearing) {
  grow_to_nine();
  const std::string mark = settled_mark();
  ASSERT_TRUE(ask(setting(mark, "status", "fixed")));
  for (const char* name : {"a", "b", "c"}) universe.wires.cut(name, "west");
  ASSERT_TRUE(ask(setting(mark, "status", "open"), "east"));
  EXPECT_EQ(release_if(mark, fixed()).changed_size(), 1);

  universe.wires.heal();
  universe.run_for(kGrace);
  EXPECT_EQ(release_if(mark, fixed()).changed_size(), 1);
  ASSERT_TRUE(ask(setting(mark, "status", "fixed"), "east"));
  EXPECT_EQ(release_if(mark, fixed()).released_size(), 1);
  EXPECT_EQ(release_if(mark, fixed()).released_size(), 1);
  EXPECT_EQ(ask(about<LocateMark>(mark)).error().cause(), Cause::kNotFound);
}

TEST_F(Changes, AnEditThatRacesAReleaseByFilterIsRefusedOrSavesItsMark) {
  std::set<bool> outcomes;
  for (os::Duration lead = -15ms; lead < 30ms; lead += 500us) {
    const std::string mark = settled_mark();
    ASSERT_TRUE(ask(setting(mark, "status", "fixed")));
    ReleaseMatching request;
    request.add_marks(mark);
    *request.mutable_filter() = fixed();
    os::Group<bool, ReleaseMatching::Reply> releasing(user.host().loop);
    os::Group<bool, EditMark::Reply> editing(user.host().loop);
    const EditMark edit = setting(mark, "status", "open");
    if (lead < 0s) editing.add(true, call(user.host(), "east:1", edit, 10s));
    if (lead < 0s) universe.run_for(-lead);
    releasing.add(true, call(user.host(), "west:1", request, 10s));
    if (lead >= 0s) universe.run_for(lead);
    if (lead >= 0s) editing.add(true, call(user.host(), "east:1", edit, 10s));
    const bool reopened = static_cast<bool>(user.run(editing.next())->outcome);
    EXPECT_EQ(user.run(releasing.next())->outcome->released_size(), reopened ? 0 : 1);
    outcomes.insert(reopened);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(Changes, ADiskThatHangsReleasesNoMarkAsShortOrUnreachable) {
  grow_to_nine();
  start_recorder("j");
  const std::string mark = settled_mark();
  for (auto& [address, receiver] : universe.wires.receivers) {  // So that it is not repaired.
    receiver = [deliver = receiver](const auto& request, const auto& respond) {
      if (!request_in<Keep>(request.payload)) deliver(request, respond);
    };
  }
  for (const char* name : {"a", "d", "e"}) universe.storage(name).syncs_hang = true;
  universe.run_for(1min);
  EXPECT_EQ(release_if(mark, in_state(MarkSummary::SHORT)).unconfirmed_size(), 1);
  for (const char* name : {"a", "b", "c"}) universe.storage(name).reads_fail = true;
  universe.run_for(1min);
  EXPECT_EQ(ask(about<DescribeMark>(mark))->summary().state(), MarkSummary::UNREACHABLE);
  EXPECT_EQ(release_if(mark, in_state(MarkSummary::UNREACHABLE)).unconfirmed_size(), 1);
}

TEST_F(Changes, SilenceAloneReleasesNoMarkAsShortOrUnreachable) {
  grow_to_nine();
  const std::string mark = settled_mark();
  cut_from("west", {"a"});
  universe.run_for(2 * kSilence);
  EXPECT_EQ(release_if(mark, in_state(MarkSummary::SHORT)).unconfirmed_size(), 1);
  for (const char* name : {"a", "b", "c"}) running.erase(name);
  universe.run_for(2 * kSilence);
  EXPECT_EQ(release_if(mark, in_state(MarkSummary::UNREACHABLE)).unconfirmed_size(), 1);

  for (const char* name : {"a", "b", "c"}) {
    Drain request;
    request.set_recorder(name);
    request.set_change(Drain::LOST);
    ASSERT_TRUE(ask(request));
  }
  universe.run_for(kSettle);
  EXPECT_EQ(release_if(mark, in_state(MarkSummary::LOST)).released_size(), 1);
}

TEST_F(Changes, AMarkIsNotReleasedAsShortByAGatewayThatNeverHeardOfItsThirdCopy) {
  cut_from("west", {"a"});
  const std::string mark = settled_mark();
  universe.run_for(kSilence);
  EXPECT_EQ(release_if(mark, in_state(MarkSummary::SHORT)).unconfirmed_size(), 1);
}

TEST_F(Changes, AReleaseByFilterGoesOnWithThreeStrangersOrTwoHoldersSilent) {
  grow_to_nine();
  for (const std::vector<std::string>& silent :
       {std::vector<std::string>{"d", "e", "f"}, std::vector<std::string>{"a", "b"}}) {
    const std::string mark = settled_mark();
    ASSERT_TRUE(ask(setting(mark, "status", "fixed")));
    for (const std::string& name : silent) running.erase(name);
    EXPECT_EQ(release_if(mark, fixed()).released_size(), 1);
    for (const std::string& name : silent) start_recorder(name);
    universe.run_for(kSettle);
  }
}

TEST_F(Changes, AReleaseByEditsKeepsAMarkThatHasMovedAwayFromThem) {
  const std::string mark = mark_whose_owner_west_has_missed();
  MarkFilter unowned;
  (*unowned.mutable_facts())["owner"] = "";
  EXPECT_EQ(release_if(mark, unowned).changed_size(), 1);
}

TEST_F(Changes, AReleaseByEditsGoesOnWithThreeDeadMachines) {
  grow_to_nine();
  const std::string mark = save_mark({"b", "c", "d"});
  ASSERT_TRUE(ask(setting(mark, "status", "fixed")));
  for (const char* name : {"a", "e", "f"}) running.erase(name);
  universe.run_for(kGrace);
  EXPECT_EQ(release_if(mark, fixed()).released_size(), 1);
}

TEST_F(Changes, AMarkOfASlowRoomIsNotOldOnceItHasMovedAwayFromThoseWhoDatedIt) {
  user.calendar_error = -kError;
  const format::Hold hold = save_out_of_wests_hearing().hold();
  const std::string mark = to_hex(hold.mark().id());
  universe.run_for(4 * kGrace);
  sim::Process server(universe, "east");
  CopyHolds order;
  order.add_holds(hold.id());
  for (const char* name : {"d", "e", "f"}) {
    *order.mutable_to() = ask(Ping(), name)->recorder();
    server.run(call(server.host(), "a:1", order, 10s));
  }
  universe.run_for(2 * kGrace);
  MarkFilter filter;
  filter.set_older_than_ms(std::chrono::milliseconds(kMonth).count());
  EXPECT_EQ(release_if(mark, filter).changed_size(), 1);
}

TEST_F(Changes, SlowCalendarsOnAllItsHoldersDoNotAgeAMark) {
  for (const char* name : {"a", "b", "c"}) {
    running.at(name).calendar_error = -kError;
    const std::string mark = settled_mark();
    MarkFilter filter;
    filter.set_older_than_ms(std::chrono::milliseconds(kMonth).count());
    EXPECT_EQ(release_if(mark, filter).changed_size(), 1);
  }
}

TEST_F(Changes, AMarksAgeDoesNotCountFromATryThatFailed) {
  const Keep keep = keep_of_new_mark();
  Keep without_objects = keep;
  without_objects.clear_objects();
  universe.run_for(3min);
  for (const char* name : {"a", "b", "c"})
    ASSERT_EQ(ask(without_objects, name)->answer(), Keep::Reply::MISSING);
  universe.run_for(10min);
  for (const char* name : {"a", "b", "c"}) ASSERT_EQ(ask(keep, name)->answer(), Keep::Reply::HELD);
  universe.run_for(kSettle);
  MarkFilter filter;
  filter.set_older_than_ms(5min / 1ms);
  EXPECT_EQ(release_if(to_hex(keep.hold().mark().id()), filter).changed_size(), 1);
}

TEST_F(Changes, AGatewayThatWasPausedListsWhatWasSavedMeanwhile) {
  settled_mark();
  running.at("west").pause();
  universe.run_for(2s);
  save_mark({"a", "b", "c"});
  universe.run_for(3s);
  const os::Timer wake = user.host().loop.after(500ms, [this] { running.at("west").resume(); });
  const SearchMarks::Reply listed = *ask(SearchMarks());
  EXPECT_EQ(listed.total(), 2);
  EXPECT_EQ(listed.silent_recorders(), 0);
}

TEST_F(Changes, AMarkIsNotOldOnceTheCalendarsThatDatedItArePutRight) {
  for (auto& [name, process] : running) process.calendar_error = -kError;
  user.calendar_error = -kError;
  const std::string mark = settled_mark();
  for (auto& [name, process] : running) process.calendar_error = {};
  MarkFilter filter;
  filter.set_older_than_ms(std::chrono::milliseconds(kMonth).count());
  universe.run_for(2 * kHeartbeat);
  EXPECT_EQ(release_if(mark, filter).changed_size(), 1);

  for (const char* name : {"a", "b", "c"}) start_recorder(name);
  for (const char* name : {"east", "west"}) start_gateway(name);
  universe.run_for(kGrace);
  EXPECT_EQ(release_if(mark, filter).changed_size(), 1);
}

TEST_F(Changes, CalendarsThatWereFastForAWhileNeitherKeepAMarkYoungNorMakeItNew) {
  const std::string mark = settled_mark();
  for (const auto error : {kError, 0 * kError}) {
    for (const char* name : {"a", "b", "c"}) running.at(name).calendar_error = error;
    universe.run_for(1min);
  }
  MarkFilter filter;
  filter.set_newer_than_ms(60'000);
  EXPECT_EQ(release_if(mark, filter).changed_size(), 1);
  filter.Clear();
  filter.set_older_than_ms(60'000);
  EXPECT_EQ(release_if(mark, filter).released_size(), 1);
}

TEST_F(Changes, AMarkWhoseReportsWereLateIsNotTakenForNew) {
  universe.run_for(500ms);
  for (const char* gateway : {"east", "west"}) running.at(gateway).pause();
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(45s);
  for (const char* gateway : {"east", "west"}) running.at(gateway).resume();
  universe.run_for(kSettle);
  MarkFilter filter;
  filter.set_newer_than_ms(30'000);
  EXPECT_EQ(release_if(mark, filter).changed_size(), 1);
  SearchMarks search;
  search.mutable_filter()->set_older_than_ms(30'000);
  EXPECT_EQ(ask(search)->total(), 1);
}

TEST_F(Changes, ACopyThatIsStoredLateDoesNotMakeItsMarkNew) {
  const std::array keepers{"d", "e"};
  for (const char* keeper : keepers) running.at(keeper).pause();  // So it is not enrolled yet.
  const Keep keep = keep_of_new_mark();
  for (const char* holder : {"a", "b", "c"}) ASSERT_TRUE(ask(keep, holder));
  universe.run_for(45s);
  running.at("d").resume();
  while (!ask(keep, "d")) universe.run_for(100ms);
  running.at("e").resume();
  universe.run_for(10s);
  MarkFilter filter;
  filter.set_newer_than_ms(30'000);
  EXPECT_EQ(release_if(to_hex(keep.hold().mark().id()), filter).changed_size(), 1);
  SearchMarks search;
  search.mutable_filter()->set_older_than_ms(40'000);
  EXPECT_EQ(ask(search)->total(), 1);
}

TEST_F(Changes, NorOneThatTheGatewaysHearOfFirst) {
  cut({"east", "west"}, {"a", "b", "c"});
  const Keep keep = keep_of_new_mark();
  for (const char* holder : {"a", "b", "c"}) ASSERT_TRUE(ask(keep, holder));
  universe.run_for(45s);
  ASSERT_TRUE(ask(keep, "d"));
  universe.run_for(2s);
  universe.wires.heal();
  universe.run_for(15s);
  MarkFilter filter;
  filter.set_newer_than_ms(40'000);
  EXPECT_EQ(release_if(to_hex(keep.hold().mark().id()), filter).changed_size(), 1);
}

TEST_F(Changes, AMarkThatWasSavedWithNoGatewayIsSurelyNew) {
  for (const char* gateway : {"east", "west"}) running.erase(gateway);
  const std::string mark = save_mark({"a", "b", "c"});
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(kGrace);
  MarkFilter filter;
  filter.set_newer_than_ms(30'000);
  EXPECT_EQ(release_if(mark, filter).released_size(), 1);
}

TEST_F(Changes, AReleaseWithAVersionSparesAMarkThatWasWidenedSince) {
  Keep keep = keep_of_new_mark();
  const auto save = [&] {
    for (const char* holder : {"a", "b", "c"}) ASSERT_TRUE(ask(keep, holder));
    universe.run_for(kSettle);
  };
  save();
  ReleaseMarks late;
  late.add_marks(to_hex(keep.hold().mark().id()));
  late.set_purge(true);
  late.set_version(ask(SearchMarks())->as_of().version());
  keep.mutable_hold()->set_id(user.host().random.id<HoldId>().bytes());
  keep.mutable_hold()->set_purpose(format::Hold::WIDENED);
  save();
  ask(late);
  EXPECT_EQ(ask(SearchMarks())->total(), 1);
}

TEST_F(Changes, TheBinIsEmptiedThoughARecorderIsDown) {
  const std::string mark = settled_mark();
  ASSERT_TRUE(release(mark));
  running.erase("f");
  universe.run_for(kGrace);
  ReleaseMatching request;
  request.add_marks(mark);
  request.set_purge(true);
  request.mutable_filter()->add_states(MarkSummary::RELEASED);
  EXPECT_EQ(ask(request)->released_size(), 1);
}

TEST_F(Changes, ARequestIdWithAnotherVersionIsAnotherRequest) {
  const std::string mark = settled_mark();
  for (const char* status : {"fixed", "open", "fixed"}) {
    EditMark edit = setting(mark, "status", status);
    edit.set_nonce(7);
    edit.set_version(ask(SearchMarks())->as_of().version());
    ASSERT_TRUE(ask(edit));
    EXPECT_EQ(ask(about<DescribeMark>(mark))->summary().facts().at("status"), status);
  }
}

TEST_F(Changes, AConfirmedListHasAnEditedMarkWhoseHoldersItHasNotHeard) {
  grow_to_nine();
  for (const char* holder : {"a", "b", "c"}) universe.wires.cut(holder, "west");
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(500ms);
  ASSERT_TRUE(ask(setting(mark, "owner", "ana"), "east"));
  for (int i = 0; i < 20; ++i, universe.run_for(200ms)) {
    const SearchMarks::Reply listed = *ask(SearchMarks());
    EXPECT_TRUE(listed.total() == 1 || !listed.as_of().confirmed());
  }
}

TEST_F(Changes, AnEditThatAPausedGatewayStoresLateDoesNotOverruleALaterOne) {
  running.at("west").calendar_error = 1min;
  for (os::Duration lead{}; lead < 20ms; lead += 500us) {
    const std::string mark = settled_mark();
    EditMark edit = setting(mark, "status", "fixed");
    edit.set_nonce(user.host().random());
    os::Group<bool, EditMark::Reply> first(user.host().loop);
    first.add(true, call(user.host(), "west:1", edit, 10s));
    universe.run_for(lead);
    running.at("west").pause();
    insist(edit, "east");
    insist(setting(mark, "status", "open"), "east");
    running.at("west").resume();
    EXPECT_EQ(status_of(mark), "open") << lead.count();
  }
}

TEST_F(Changes, AnEditThatExpectsNoOwnerDoesNotReplaceOneThatItsGatewayMissed) {
  EditMark edit = setting(mark_whose_owner_west_has_missed(), "owner", "bo");
  (*edit.mutable_was())["owner"] = "";
  EXPECT_EQ(ask(edit).error().cause(), Cause::kRefused);
  universe.wires.heal();
  universe.run_for(kGrace);
  EXPECT_THAT(ask(edit).error().what(), HasSubstr("has set the owner to 'ana'"));
}

TEST_F(Changes, TwoGatewaysDoNotBothGetMachinesThatHaveTwoRecorders) {
  const Names seconds{"a-2", "b-2", "c-2", "d-2", "e-2", "f-2"};
  for (const char* name : seconds) start_recorder(name);
  const std::string mark = settled_mark();
  cut({"east", "a", "b", "c", "d", "e", "f"}, seconds);
  cut_from("west");
  universe.run_for(kGrace);
  EXPECT_EQ(winners_of_race(mark), 1);

  // Only one could reach a quorum. Now each finds no owner, and proposes, before either is judged.
  universe.wires.heal();
  universe.run_for(kGrace);
  std::set<std::string> proposers;
  hold_back([&](const std::string& from, const ledger::Change& change) {
    if (change.has_edit()) proposers.insert(from);
    return change.has_edit();
  });
  const auto deliver_both = [&] {
    universe.run_for(200ms);
    EXPECT_THAT(proposers, ElementsAre("east", "west"));
    deliver_held_back();
  };
  EXPECT_EQ(winners_of_race(settled_mark(), deliver_both), 1);
}

TEST_F(Changes, ADeadRecorderOnEachOfHalfOfThemStopsNoRelease) {
  for (const char* name : {"a-2", "b-2", "c-2", "d-2", "e-2", "f-2"}) start_recorder(name);
  const std::string mark = settled_mark();
  stop_one_by_one({"a", "d", "e"});
  universe.run_for(1min);
  protocol::MarkFilter filter;
  filter.set_mark(mark);
  EXPECT_EQ(release_if(mark, filter).released_size(), 1);
}

TEST_F(Changes, NorDoReplacedDisksThatAreAnotherMarksLastHope) {
  grow_to_nine();
  settled_mark();
  for (const char* name : {"a", "b", "c"}) {
    running.erase(name);
    universe.storage(name) = {};
    start_recorder(name);
  }
  universe.run_for(kGrace);
  const std::string mark = save_mark({"d", "e", "f"});
  universe.run_for(kSettle);
  for (const char* name : {"d", "e"}) running.erase(name);
  universe.run_for(1min);
  protocol::MarkFilter filter;
  filter.set_mark(mark);
  EXPECT_EQ(release_if(mark, filter).released_size(), 1);
}

TEST_F(Changes, OfTwoEditsOfAMarkWhoseOnlyCopyIsSilentOneWins) {
  const std::string mark = save_mark({"a"});
  universe.run_for(kSettle);
  running.erase("a");
  universe.run_for(2 * kSilence);
  EXPECT_EQ(winners_of_race(mark), 1);
}

TEST_F(Changes, ALaterEditWinsOverOneThatItsGatewayMissedThoughACalendarIsWrong) {
  running.at("east").calendar_error = 90s;
  running.at("west").calendar_error = -90s;
  const std::string mark = mark_whose_owner_west_has_missed();
  ASSERT_TRUE(ask(setting(mark, "owner", "bo")));
  universe.wires.heal();
  universe.run_for(kGrace);
  EXPECT_EQ(ask(about<DescribeMark>(mark))->summary().facts().at("owner"), "bo");
}

TEST_F(Changes, InASplitOnlyTheLargerSideEditsAMarkThatBothHave) {
  grow_to_nine();
  const std::string mark = settled_mark();
  split();
  EditMark edit = setting(mark, "owner", "ana");
  EXPECT_THAT(ask(edit, "east").error().what(), HasSubstr("nothing was changed"));
  EXPECT_TRUE(ask(edit, "west"));
  EXPECT_EQ(winners_of_race(save_mark({"a", "b", "c"})), 1);
}

TEST_F(Changes, AReleaseByEditsKeepsAMarkThatWasReopenedOnMachinesThatAreNowAway) {
  grow_to_nine();
  const std::string mark = settled_mark();
  ASSERT_TRUE(ask(setting(mark, "status", "fixed")));
  cut_from("west", {"a", "b", "c", "d", "e", "f", "g", "h", "i"});
  ASSERT_TRUE(ask(setting(mark, "status", "open"), "east"));
  universe.wires.heal();
  split();
  ASSERT_EQ(holders_of(mark).size(), 3U);
  EXPECT_EQ(release_if(mark, fixed()).changed_size(), 1);
}

TEST_F(Changes, InASplitAGatewaySaysThatAMarkMayHaveBeenWidened) {
  grow_to_nine();
  const std::string mark = settled_mark();
  split();
  EXPECT_TRUE(ask(about<LocateMark>(mark))->confirmed());
  EXPECT_FALSE(ask(about<LocateMark>(mark), "east")->confirmed());
}

TEST_F(Changes, InASplitAGatewaySaysHowOldItsAnswerMayBe) {
  grow_to_nine();
  const std::string mark = settled_mark();
  split();
  ASSERT_TRUE(ask(setting(mark, "owner", "ana"), "west"));
  auto shown = ask(about<DescribeMark>(mark), "east");
  EXPECT_FALSE(shown->as_of().confirmed());
  EXPECT_GE(shown->as_of().stale_ms(), 2 * kGrace / 1ms);
}

TEST_F(Changes, AGatewayOnAFastMachineDoesNotOutvoteAsManyThatAreRight) {
  for (const char* name : {"west", "a", "b", "c"}) running.at(name).calendar_error = kError;
  MarkFilter filter;
  filter.set_older_than_ms(std::chrono::milliseconds(kMonth).count());
  const std::string mark = save_mark({"d", "e", "f"});
  universe.run_for(kGrace);
  EXPECT_EQ(release_if(mark, filter).changed_size(), 1);
  running.erase("d");
  universe.run_for(2 * kSilence);
  EXPECT_EQ(release_if(mark, filter).changed_size(), 1);
}

TEST_F(Changes, ADrainedRecorderDoesNotMakeUpAnEditsQuorum) {
  const std::string mark = settled_mark();
  drain("west", Drain::START);
  universe.run_for(kGrace);
  for (const char* name : {"d", "e"}) running.erase(name);
  EXPECT_FALSE(ask(setting(mark, "status", "open")));
  start_recorder("d");
  universe.run_for(kSettle);
  EXPECT_TRUE(ask(setting(mark, "status", "open")));
}

TEST_F(Changes, AWideningIsShownAtOnceByAGatewayWhoseNewsIsLate) {
  const std::string session = to_hex(store_history({"a", "b", "c"}).session().id());
  universe.run_for(kSettle);
  protocol::Gateways gateways(user.host(), {"east:1", "west:1"});
  MarkMaker maker(user.host(), gateways, 3);
  const std::string mark = to_hex(user.run(maker.mark(session, {}, {}, {})).hold.mark().id());
  universe.run_for(kSettle);
  running.at("west").pause();
  user.run(maker.widen(mark, {}));
  running.at("west").resume();
  EXPECT_EQ(ask(about<DescribeMark>(mark))->holds_size(), 2);
}

TEST_F(Changes, AWideningIsNotShownBeforeItIsSaved) {
  Keep keep = keep_of_new_mark();
  for (const char* holder : {"a", "b", "c"}) ASSERT_TRUE(ask(keep, holder));
  const auto last_step = [&] {
    universe.run_for(kSettle);
    return ask(about<DescribeMark>(to_hex(keep.hold().mark().id())))->summary().steps().last();
  };
  const uint64_t saved = last_step();
  format::Hold& hold = *keep.mutable_hold();
  hold.set_id(user.host().random.id<HoldId>().bytes());
  hold.set_purpose(format::Hold::WIDENED);
  hold.mutable_steps()->set_last(saved + 100);
  hold.clear_window();
  ASSERT_TRUE(ask(keep, "a"));
  EXPECT_EQ(last_step(), saved);
}

struct Widening : Changes {
  Widening() {
    for (const char* holder : {"a", "b", "c"}) EXPECT_TRUE(ask(keep, holder));
    universe.run_for(kSettle);
    format::Hold& hold = *keep.mutable_hold();
    narrow = hold.steps().last();
    hold.set_id(user.host().random.id<HoldId>().bytes());
    hold.set_purpose(format::Hold::WIDENED);
    hold.mutable_steps()->set_last(narrow + 100);
    hold.clear_window();
  }
  DescribeMark::Reply shown_by(const char* gateway) {
    auto shown = ask(about<DescribeMark>(to_hex(keep.hold().mark().id())), gateway);
    EXPECT_TRUE(shown->as_of().confirmed());
    return *shown;
  }

  Keep keep = keep_of_new_mark();
  uint64_t narrow = 0;
};

TEST_F(Widening, IsNotShownUnsavedByAGatewayThatStartsMeanwhile) {
  ASSERT_TRUE(ask(keep, "a"));
  cut({"a"}, {"b", "c", "d", "e", "f"});  // Or repair would save it.
  start_gateway("west");
  universe.run_for(kSettle);
  EXPECT_EQ(shown_by("west").summary().steps().last(), narrow);
}

TEST_F(Widening, ThatOneGatewayHasShownIsKnownToEveryOther) {
  grow_to_nine();
  cut_from("west", {"g", "h", "i"});
  universe.run_for(kSettle);
  for (const char* holder : {"g", "h", "i"}) ASSERT_TRUE(ask(keep, holder));
  universe.run_for(5ms);
  ASSERT_EQ(shown_by("east").holds_size(), 2);
  running.at("east").pause();
  EXPECT_EQ(shown_by("west").holds_size(), 2);
}

TEST_F(Widening, WhoseHoldersAreUnheardMakesItsMarkShortAtOnce) {
  grow_to_nine();
  cut_from("west", {"g", "h", "i"});
  universe.run_for(kSettle);
  for (const char* holder : {"g", "h", "i"}) ASSERT_TRUE(ask(keep, holder));
  universe.run_for(5ms);
  ASSERT_EQ(shown_by("east").holds_size(), 2);
  const protocol::MarkSummary shown = shown_by("west").summary();
  EXPECT_EQ(shown.steps().last(), narrow);
  EXPECT_EQ(shown.state(), protocol::MarkSummary::SHORT);
}

TEST_F(Changes, OfTwoEditsThatWaitForStalledHoldersAtMostOneWins) {
  for (os::Duration stall = 1500ms; stall < 4s; stall += 100ms) {
    const std::string mark = settled_mark();
    for (const char* name : {"a", "b", "c"}) running.at(name).pause();
    const os::Timer wake = user.host().loop.after(stall, [this] {
      for (const char* name : {"a", "b", "c"}) running.at(name).resume();
    });
    EXPECT_LE(winners_of_race(mark), 1) << stall / 1ms;
    universe.run_for(kGrace);
  }
}

TEST_F(Changes, AFreshDescriptionHasAnEditThatAnotherGatewayHasJustMade) {
  for (int i = 0; i < 60; ++i) start_recorder(fmt::format("more-{}", i));
  universe.run_for(kGrace);
  auto question = about<DescribeMark>(settled_mark());
  for (int edits = 1; edits <= 10; ++edits) {
    ASSERT_TRUE(ask(setting(question.mark(), "ticket", "LF-1"), "east"));
    EXPECT_EQ(ask(question)->edits_size(), edits);
  }
}

TEST_F(Changes, AReleasedMarkComesBackWholeThoughItsHoldersWereLostMeanwhile) {
  grow_to_nine();
  const std::string mark = settled_mark();
  ASSERT_TRUE(ask(setting(mark, "status", "fixed")));
  ASSERT_TRUE(release(mark));
  for (const char* name : {"a", "b", "c"}) {
    running.erase(name);
    universe.run_for(1min);
  }
  for (const char* name : {"east", "west"}) start_gateway(name);
  RestoreMarks undo;
  undo.add_marks(mark);
  ASSERT_EQ(ask(undo)->restored_size(), 1);
  EXPECT_EQ(ask(about<LocateMark>(mark), "east")->holders_size(), 3);
  EXPECT_EQ(status_of(mark), "fixed");
}

TEST_F(Changes, AReleaseGoesByCalendarsOnlyIfItIsToldTo) {
  ReleaseMatching request;
  request.add_marks(settled_mark());
  request.mutable_filter()->set_older_than_ms(kMonth / 1ms);
  for (auto& [name, process] : running) process.calendar_error = kError;
  universe.run_for(kGrace);
  EXPECT_EQ(ask(request)->changed_size(), 1);
  request.set_by_date(true);
  EXPECT_EQ(ask(request)->released_size(), 1);
}

}  // namespace
}  // namespace tickrec::gateway
