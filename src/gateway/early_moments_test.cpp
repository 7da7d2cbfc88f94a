// Faults and requests in the moments that tests on processes wait out: before a new ledger has its
// keepers, just after a restart, and before the other gateway has heard.
#include "gateway/small_cluster.hpp"

namespace tickrec::gateway::testing {
namespace {

struct EarlyMoments : SmallCluster {
  static constexpr std::array kRecorders{"a", "b", "c", "d", "e", "f"};

  void start_all() {
    for (const char* name : {"east", "west"}) start_gateway(name);
    for (const char* name : kRecorders) start_recorder(name);
  }
  void wipe(const char* name) {
    running.erase(name);
    universe.storage(name) = {};
  }
  os::Outcome<protocol::EditMark::Reply> edit(const std::string& mark, const std::string& owner,
                                              const char* gateway = "west") {
    auto request = about<protocol::EditMark>(mark);
    (*request.mutable_facts())["owner"] = owner;
    return ask(request, gateway);
  }
  bool shows_all_up() {
    auto status = ask(protocol::GetStatus());
    return status && std::ranges::count_if(status->recorders(), &protocol::RecorderStatus::up) ==
                         std::ssize(kRecorders);
  }
};

struct NewCluster : EarlyMoments, ::testing::WithParamInterface<int> {};

TEST_P(NewCluster, KeepsAMarkThoughTwoOfItsHoldersAreWipedAtOnce) {
  for (const char* name : kRecorders) wipe(name);
  running.clear();
  start_all();
  universe.run_for(GetParam() * 1ms);
  const std::string mark = save_mark({"a", "b", "c"});
  for (const char* name : {"a", "b"}) wipe(name);
  for (const char* name : {"a", "b"}) start_recorder(name);
  universe.run_for(1min);
  ASSERT_TRUE(ask(about<protocol::DescribeMark>(mark)));
  EXPECT_GE(holders_of(mark).size(), 3);
}

INSTANTIATE_TEST_SUITE_P(DelaysMs, NewCluster, ::testing::Range(100, 4000, 300));

TEST_F(EarlyMoments, TheOtherGatewayHasEachEditAndReleaseAtOnce) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kSettle);
  for (const std::string owner : {"ana", "bo", "cy"}) {
    running.at("west").pause();
    ASSERT_TRUE(edit(mark, owner, "east"));
    running.at("west").resume();
    protocol::SearchMarks search;
    search.set_limit(10);
    auto listed = ask(search);
    ASSERT_EQ(listed->marks_size(), 1);
    EXPECT_EQ(listed->marks(0).facts().at("owner"), owner);
  }
  ASSERT_TRUE(release(mark));
  EXPECT_EQ(ask(protocol::SearchMarks(), "east")->total(), 0);
}

// The rest are open bugs, each with a file in journal/bugs.
TEST_F(EarlyMoments, DISABLED_AConfirmedListHasAMarkThatTheOtherGatewayHasShown) {
  cut({"west"}, {"a", "b", "c"});
  universe.run_for(1s);
  save_mark({"a", "b", "c"});
  while (ask(protocol::SearchMarks(), "east")->total() == 0) universe.run_for(1ms);
  auto listed = ask(protocol::SearchMarks());
  EXPECT_TRUE(listed->total() == 1 || listed->silent_recorders() > 0 ||
              !listed->as_of().confirmed());
}

// Its room is lost too, so no later hold tells the holders that it was saved.
TEST_F(EarlyMoments, DISABLED_AMarkOfOneHoldThatLosesEveryCopyWithNoGatewayIsListedAsLost) {
  grow_to_nine();
  for (const char* gateway : {"east", "west"}) running.erase(gateway);
  save_mark({"a", "b", "c"});
  universe.run_for(1min);
  for (const char* holder : {"a", "b", "c"}) wipe(holder);
  for (const char* holder : {"a", "b", "c"}) start_recorder(holder);
  for (const char* gateway : {"east", "west"}) start_gateway(gateway);
  universe.run_for(2 * kGrace);
  EXPECT_EQ(ask(protocol::SearchMarks())->total(), 1);
}

TEST_F(EarlyMoments, DISABLED_AnEditIsTakenOnceStatusShowsAllUpAfterARestart) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kGrace);
  for (const char* name : kRecorders) universe.storage(name).added_to_syncs = 700ms;
  start_all();
  while (!shows_all_up()) universe.run_for(10ms);
  auto done = edit(mark, "ana");
  EXPECT_TRUE(done) << done.error().what();
}

TEST_F(EarlyMoments, DISABLED_AnEditIsTakenThoughTwoOfSixRecordersFailTogether) {
  const std::string mark = save_mark({"a", "b", "c"});
  universe.run_for(kGrace);
  const auto keepers = ask(protocol::GetStatus())->keepers();
  for (const int seat : {0, 1}) running.erase(keepers[seat].substr(0, 1));
  universe.run_for(kGrace);
  auto done = edit(mark, "ana");
  EXPECT_TRUE(done) << done.error().what();
}

TEST_F(EarlyMoments, DISABLED_ANewClusterGetsALedgerThoughOneOfItsSeedsNeverStarts) {
  for (const char* name : kRecorders) wipe(name);
  running.clear();
  for (const char* name : {"east", "west"}) start_gateway(name);
  for (const std::string name : kRecorders) {
    sim::Process& process = restart(name);
    const recorder::RecorderOptions options{.listen = name + ":1",
                                            .machine = name,
                                            .gateways = {"east:1"},
                                            .seeds = {"a:1", "b:1", "never:1"},
                                            .data = "/data",
                                            .budget_bytes = kBudgetBytes};
    process.start<recorder::Recorder>(process.host(), options, process.gatekeeper());
  }
  universe.run_for(5min);
  EXPECT_TRUE(ask(protocol::GetVersion())->as_of().confirmed());
}

TEST_F(EarlyMoments, DISABLED_NoGatewayWaitsForAReplacedDiskThatHadAnUnsavedPress) {
  grow_to_nine();
  cut({"a"}, {"b", "c", "d", "e", "f", "g", "h", "i"});  // Or repair would save it.
  save_mark({"a"});
  universe.run_for(2 * kHeartbeat);
  wipe("a");
  start_recorder("a");
  universe.wires.heal();
  universe.run_for(5min);
  EXPECT_EQ(ask(protocol::GetStatus())->recorders_size(), 9);
}

TEST_F(EarlyMoments, DISABLED_OneRoomDoesNotFillTheShareOfAll) {
  const auto is_held = [&](const protocol::Keep& keep) {
    auto answer = ask(keep, "a");
    return answer && answer->answer() == protocol::Keep::Reply::HELD;
  };
  for (const char* name : {"east", "west"}) running.erase(name);
  const format::SessionInfo session = fake_session(user.host().random);
  const auto greedy_keep = [&] {
    protocol::Keep keep = keep_of_new_mark(500'000);
    const format::Piece piece = keep.hold().pieces(0);
    *keep.mutable_hold() = fake_hold(user.host().random, session);
    *keep.mutable_hold()->add_pieces() = piece;
    return keep;
  };
  ASSERT_TRUE(is_held(greedy_keep()));
  while (is_held(greedy_keep())) universe.run_for(1min);
  EXPECT_TRUE(is_held(keep_of_new_mark(500'000)));
}

TEST_F(EarlyMoments, DISABLED_EditsGoOnHoweverManyThereAre) {
  auto request = about<protocol::EditMark>(save_mark({"a", "b", "c"}));
  universe.run_for(kSettle);
  for (int edits = 0; edits < 900; ++edits, universe.run_for(100ms)) {
    (*request.mutable_facts())["comment"] = to_hex(user.host().random.bytes(2000));
    auto done = ask(request);
    ASSERT_TRUE(done) << edits << ": " << done.error().what();
  }
}

}  // namespace
}  // namespace tickrec::gateway::testing
