#include "format/drops.hpp"
#include "uplink/test_rig.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using format::Piece;
using testing::HasSubstr;
using Outcome = shared_memory::Answer::Outcome;

class Streaming : public testing::Test, public TestRig {
 protected:
  std::vector<os::Address> current_holders() { return answer_to(press()).holders; }

  void cut_recorders_power() {
    recorders.clear();
    for (const os::Address& address : options.recorders) {
      universe.storage(machine_of(address)).lose_power(universe.random());
      universe.storage(machine_of(address)).syncs_hang = false;
      start_recorder(address);
    }
  }

  size_t recorders_with(StepRange steps) {
    return std::ranges::count_if(options.recorders, [&](const os::Address& address) {
      return format::plan_window(pieces_on({address}), steps).whole();
    });
  }

  void offer_screenshot(size_t bytes, ClientSink::Importance importance = {},
                        std::optional<Step> of = {}) {
    format::Object image(universe.random().bytes(bytes));
    const Step step = of.value_or(room.step());
    format::Packed packed = format::pack(Piece::SCREENSHOT, {step, step}, {image});
    packed.piece.set_client(7);
    uplink->clients().offer(packed, {{7, uploads++}}, importance,
                            [this, id = image.id()](std::string_view cause) {
                              EXPECT_TRUE(upload_outcomes.emplace(id, cause).second);
                            });
  }

  void cut_off_with_both_kinds_of_screenshot(os::Duration time) {
    start_all();
    universe.wires.isolate("room");
    offer_screenshot(100);
    offer_screenshot(200, ClientSink::Importance::kWithPress);
    play(time);
    universe.wires.heal();
  }

  // Twenty routine ones and a press's, of which the uplink still has four. Returns their recorder.
  os::Address press_among_screenshots_whose_recorder_dies() {
    options.screenshot_buffer_bytes = 50'000;
    start_all();
    play(5s);
    offer_screenshot(12'345, ClientSink::Importance::kWithPress);
    press();
    for (int i = 0; i < 20; ++i) {
      play(200ms);
      offer_screenshot(10'000);
    }
    play(200ms);
    const os::Address recorder = *std::ranges::find_if(options.recorders, [&](const auto& address) {
      return std::ranges::count(pieces_on({address}), Piece::SCREENSHOT, &Piece::kind) > 0;
    });
    recorders.erase(recorder);
    return recorder;
  }

  std::multiset<uint64_t> sizes_of_held_screenshots() const {
    std::multiset<uint64_t> sizes;
    for (const Held& held : holds(format::Hold::CLIENTS)) {
      for (const Piece& piece : held.hold.pieces()) {
        if (piece.kind() == Piece::SCREENSHOT && held.by.size() >= 3) sizes.insert(piece.bytes());
      }
    }
    return sizes;
  }

  void crowd_with_other_sessions(const os::Address& recorder) {
    sim::Process other(universe, "other", protocol::Role::kRoom);
    for (uint64_t bytes = 0; bytes < 2 * recorder_options.budget_bytes; bytes += 100'000) {
      const format::Object build(universe.random().bytes(100'000));
      protocol::Store request;
      request.mutable_session()->set_id(
          protocol::new_session_id("other", universe.random()).bytes());
      *request.add_pieces() = format::pack(Piece::BUILD, {}, {build}).piece;
      request.add_objects(build.content());
      request.set_ended(true);
      other.run(protocol::call(other.host(), recorder, request, 10s));
    }
  }

  void expect_one_screenshot_dropped_and_one_stored() {
    const format::Report last = reports().rbegin()->second;
    EXPECT_EQ(last.screenshots_dropped(), 1);
    EXPECT_EQ(last.screenshots_stored(), 1);
  }

  std::map<ObjectId, std::string>
      upload_outcomes;  // Of screenshots: the cause of the drop, or nothing.
  uint64_t uploads = 0;
};

TEST_F(Streaming, ReachesThreeRecordersAndNoMore) {
  start_all();
  play(130s);
  EXPECT_TRUE(end());
  expect_whole_session();
  EXPECT_EQ(recorders_with({Step(0), room.step()}), 3);
  EXPECT_EQ(reports().rbegin()->second.steps(), 1300);
}

TEST_F(Streaming, WaypointsBringEveryMomentNearACheckpointAndGoToEachRecorderInTurn) {
  start_all(3);
  play(10min);
  EXPECT_TRUE(end());
  const auto longest_lead_in_s = [&](const std::vector<os::Address>& addresses) {
    const std::vector<Piece> pieces = pieces_on(addresses);
    uint64_t longest = 0;
    for (Step step; step < room.step(); step = step + kStepsPerSecond) {
      const Step start(format::plan_window(pieces, {step, step}).checkpoint().steps().first());
      longest = std::max(longest, (step - start) / kStepsPerSecond);
    }
    return longest;
  };
  EXPECT_LE(longest_lead_in_s(options.recorders), 39);
  size_t copies = 0;
  for (const os::Address& address : options.recorders) {
    EXPECT_LE(longest_lead_in_s({address}), 99);
    copies += std::ranges::count(pieces_on({address}), Piece::BASE, &Piece::kind);
  }
  EXPECT_LE(copies, 3 * 6 + 3 * 5 + 1);
}

TEST_F(Streaming, AnOverdueBaseIsTakenFromTheNewestCheckpoint) {
  start_all();
  play(5s);
  for (int count = 0; count < 3000; ++count) room.advance();
  EXPECT_TRUE(end());
  const Step last = room.step();
  const format::WindowPlan plan = format::plan_window(pieces_on(options.recorders), {last, last});
  EXPECT_GE(Step(plan.checkpoint().steps().first()), last - 20);
}

TEST_F(Streaming, MemoryDoesNotGrowWithTheSession) {
  start_all();
  play(15min);
  const uint64_t early = spool_bytes();
  play(30min);
  EXPECT_LT(spool_bytes(), early * 3 / 2);
}

TEST_F(Streaming, MovesOnFromADeadOrFrozenRecorderWithNoGap) {
  start_all();
  play(100s);
  const std::vector<os::Address> holders = current_holders();
  recorders.erase(holders[0]);
  recorders.at(holders[1]).pause();
  play(10s);
  EXPECT_EQ(recorders_with({room.step() - 320, room.step() - 20}), 3);
  EXPECT_TRUE(end());
  expect_whole_session();
}

TEST_F(Streaming, APressThatMeetsTwoSilentRecordersIsAnsweredWithinASecond) {
  start_all();
  play(100s);
  const std::vector<os::Address> holders = current_holders();
  universe.wires.isolate(machine_of(holders[0]));
  recorders.at(holders[1]).pause();
  const MarkId mark = press();
  EXPECT_EQ(answer_to(mark, 1s).outcome, Outcome::kSaved);
  expect_saved(mark);
}

// An open bug: see the README.
TEST_F(Streaming, APressAcrossAGapDoesNotWaitASecondForAFrozenRecorder) {
  start_all();
  play(10s);
  room.lose_next_record();
  play(5s);
  recorders.at(current_holders().at(0)).pause();
  const MarkId mark = press();
  play(900ms);
  EXPECT_TRUE(answers.contains(mark));
  EXPECT_EQ(answer_to(mark).reason, "gap");
}

TEST_F(Streaming, NeverAcknowledgesOnTwoRecorders) {
  start_all(3);
  play(5s);
  recorders.erase("r0:1");
  const MarkId mark = press();
  play(120s);
  EXPECT_TRUE(answers.empty());
  start_recorder("r0:1");
  play(5s);
  expect_saved(mark);
}

TEST_F(Streaming, FillsInWhatAPowerLossTookFromEveryRecorder) {
  start_all();
  play(50s);
  recorders.clear();
  for (const os::Address& address : options.recorders)
    universe.storage(machine_of(address)).lose_power(universe.random());
  play(100s);
  for (const os::Address& address : options.recorders) start_recorder(address);
  EXPECT_TRUE(end());
  expect_whole_session();
}

TEST_F(Streaming, IsNotFinishedUntilItsRecordersHaveSynced) {
  start_all(3);
  universe.wires.isolate("room");
  play(100s);
  for (const os::Address& address : options.recorders)
    universe.storage(machine_of(address)).added_to_syncs = 2s;
  universe.wires.heal();
  ASSERT_TRUE(end());
  kill_uplink();
  cut_recorders_power();
  universe.run_for(60s);
  expect_whole_session();
}

TEST_F(Streaming, KeepsABacklogUntilItsRecordersHaveSynced) {
  start_all(3);
  play(5s);
  universe.wires.isolate("room");
  play(300s);
  for (const os::Address& address : options.recorders)
    universe.storage(machine_of(address)).syncs_hang = true;
  universe.wires.heal();
  play(8s);
  ASSERT_EQ(recorders_with({Step(0), Step(3000)}), 3);
  cut_recorders_power();
  EXPECT_TRUE(end());
  expect_whole_session();
}

TEST_F(Streaming, APressOfAnOldStepWaitsForTheRecordersThatHaveIt) {
  start_all(6);
  play(400s);
  const std::vector<os::Address> holders = current_holders();
  for (const os::Address& address : holders) recorders.erase(address);
  play(20s);
  const MarkId mark = press_at(Step(1000));
  play(60s);
  EXPECT_FALSE(answers.contains(mark));
  for (const os::Address& address : holders) start_recorder(address);
  EXPECT_EQ(answer_to(mark, 60s).outcome, Outcome::kSaved);
  expect_saved(mark);
}

TEST_F(Streaming, ButNotForOnesThatTurnItsTokenAway) {
  start_all(6);
  play(400s);
  for (auto& [address, recorder] : recorders)
    recorder.gatekeeper().revoke(recorder.gatekeeper().identify("room/room").token_id);
  const MarkId mark = press_at(Step(1000));
  play(30s);
  ASSERT_TRUE(answers.contains(mark));
  EXPECT_EQ(answers.at(mark).reason, "denied");
}

TEST_F(Streaming, NorForEverForOnesThatAreCutOff) {
  start_all(6);
  play(400s);
  for (const os::Address& address : current_holders()) universe.wires.isolate(machine_of(address));
  play(20s);
  EXPECT_EQ(answer_to(press_at(Step(1000)), 11min).reason, "evicted");
}

TEST_F(Streaming, AWindowThatBeginsOnSuchRecordersIsShortened) {
  start_all(6);
  play(400s);
  for (const os::Address& address : current_holders()) universe.wires.isolate(machine_of(address));
  play(20s);
  const MarkId mark = press(350);
  play(60s);
  ASSERT_TRUE(answers.contains(mark));
  EXPECT_EQ(answers.at(mark).outcome, Outcome::kShortened);
  expect_saved(mark);
}

TEST_F(Streaming, TenMinutesCutOffLoseNothing) {
  start_all(8);
  play(50s);
  universe.wires.isolate("room");
  for (int minute = 0; minute < 10; ++minute) {
    press();
    play(60s);
    if (minute == 5) start_uplink();
  }
  EXPECT_TRUE(answers.empty());
  universe.wires.heal();
  play(10s);
  ASSERT_EQ(answers.size(), 10);
  for (const auto& [mark, answer] : answers) {
    EXPECT_EQ(answer.outcome, Outcome::kSaved);
    expect_saved(mark);
  }
  EXPECT_TRUE(end());
  expect_whole_session();
}

TEST_F(Streaming, ACutOffRoomNeedsNothingThatTheRecordersHadBefore) {
  options.checkpoint_buffer_bytes = options.screenshot_buffer_bytes = 0;
  start_all();
  play(200s);
  universe.wires.isolate("room");
  const Step cut = room.step();
  for (int minute = 0; minute < 20; ++minute) {
    press();
    play(60s);
  }
  for (const os::Address& address : options.recorders) wipe_recorder(address);
  universe.wires.heal();
  EXPECT_TRUE(end());
  EXPECT_GT(reports().rbegin()->second.bases_dropped(), 0);
  ASSERT_EQ(answers.size(), 20);
  for (const auto& [mark, answer] : answers) {
    EXPECT_EQ(answer.outcome, Outcome::kSaved) << answer.text;
    expect_saved(mark);
  }
  expect_rerun(pieces_on(options.recorders), {cut, room.step()}, options.recorders);
}

TEST_F(Streaming, PastTheBufferThereIsANamedGapAndLaterMarksWork) {
  options.log_buffer_bytes = 500'000;
  start_all();
  play(50s);
  universe.wires.isolate("room");
  play(300s);
  EXPECT_LT(spool_bytes(), 2 * options.log_buffer_bytes);
  universe.wires.heal();
  play(10s);
  EXPECT_EQ(answer_to(press()).outcome, Outcome::kSaved);
  EXPECT_TRUE(end());

  const format::WindowPlan plan =
      format::plan_window(pieces_on(options.recorders), {Step(0), room.step()});
  ASSERT_EQ(plan.gaps.size(), 1);
  EXPECT_THAT(plan.shortfall, HasSubstr("the log has a gap at steps"));
  uint64_t counted = 0;
  for (const auto& [number, report] : reports()) {
    for (const format::Drop& drop : report.drops())
      counted += drop.kind() == Piece::LOG ? drop.count() : 0;
  }
  EXPECT_GE(counted, plan.gaps[0].count());
}

TEST_F(Streaming, ABurstPastTheBufferIsLeftInARoomThatCanKeepIt) {
  options.log_buffer_bytes = 500'000;
  room.keeps_unread_steps = true;
  start_all();
  play(5s);
  universe.wires.isolate("room");
  for (int count = 0; count < 3000; ++count) room.advance();
  universe.run_for(3s);
  universe.wires.heal();
  EXPECT_TRUE(end());
  expect_whole_session();
}

TEST_F(Streaming, ANewUplinkLeavesThatBurstThereToo) {
  options.log_buffer_bytes = 500'000;
  room.keeps_unread_steps = true;
  start_all();
  play(20s);
  universe.wires.isolate("room");
  for (int count = 0; count < 3000; ++count) room.advance();
  universe.run_for(3s);
  kill_uplink();
  start_uplink();
  universe.run_for(3s);
  universe.wires.heal();
  EXPECT_TRUE(end());
  expect_whole_session();
}

TEST_F(Streaming, SoDoesOneWhoseLinkTakesLongOverEachRun) {
  options.log_buffer_bytes = 32'000'000;
  recorder_options.budget_bytes = 1'000'000'000;
  room.keeps_unread_steps = true;
  start_all();
  play(5s);
  for (const os::Address& address : options.recorders)
    universe.wires.costs[machine_of(address)].byte = 2us;
  for (int files = 0; files < 6; ++files) {
    room.read_file(8'000'000);
    for (int count = 0; count < 10; ++count) room.advance();
  }
  EXPECT_TRUE(end());
  EXPECT_EQ(reports().rbegin()->second.log().gaps_size(), 0);
}

TEST_F(Streaming, APressDoesNotWaitForAllTheLogThatARoomIsAhead) {
  room.keeps_unread_steps = true;
  start_all();
  play(5s);
  for (int count = 0; count < 30'000; ++count) room.advance();
  const MarkId mark = press();
  universe.run_for(2s);
  EXPECT_TRUE(answers.contains(mark));
  EXPECT_TRUE(end());
  expect_whole_session();
  const std::vector<Piece> pieces = pieces_on({answers.at(mark).holders.at(0)});
  EXPECT_LT(std::ranges::count(pieces, Piece::LOG, &Piece::kind), 2100);
}

TEST_F(Streaming, InAnOutageSuchARoomIsStillRead) {
  options.log_buffer_bytes = 500'000;
  room.keeps_unread_steps = true;
  start_all();
  play(5s);
  universe.wires.isolate("room");
  play(300s);
  room.end(shared_memory::RoomState::Phase::kExited);
  uplink->poll();
  const os::Time ended = universe.now();
  uplink_process().run(uplink->room_ended());
  EXPECT_LT(universe.now() - ended, 1s);
}

TEST_F(Streaming, BasesAreShedBeforeTheLog) {
  options.checkpoint_buffer_bytes = options.screenshot_buffer_bytes = 0;
  start_all();
  universe.wires.isolate("room");
  play(20min);
  universe.wires.heal();
  EXPECT_TRUE(end());
  EXPECT_GT(reports().rbegin()->second.bases_dropped(), 0);
  expect_whole_session();
}

TEST_F(Streaming, RoutineScreenshotsAreShedBeforeBases) {
  options.checkpoint_buffer_bytes = 0;
  options.screenshot_buffer_bytes = 8 * limits::kKiB;  // For both, until bases overflow into it.
  cut_off_with_both_kinds_of_screenshot(30min);
  EXPECT_TRUE(end());
  EXPECT_GT(reports().rbegin()->second.bases_dropped(), 0);
  expect_one_screenshot_dropped_and_one_stored();
}

TEST_F(Streaming, RoutineScreenshotsAreShedBeforeTheLog) {
  options.log_buffer_bytes = 500'000;
  cut_off_with_both_kinds_of_screenshot(300s);
  EXPECT_TRUE(end());
  EXPECT_FALSE(format::plan_window(pieces_on(options.recorders), {Step(0), room.step()}).whole());
  expect_one_screenshot_dropped_and_one_stored();
}

TEST_F(Streaming, CheckpointsTakeTheScreenshotsBufferBeforeAnyIsShed) {
  options.checkpoint_buffer_bytes = 0;
  start_all(3);
  universe.wires.isolate("room");
  play(20min);
  offer_screenshot(100);
  EXPECT_THAT(upload_outcomes,
              testing::ElementsAre(testing::Pair(testing::_, "uplink_buffer_full")));
  universe.wires.heal();
  play(1min);
  offer_screenshot(100);
  EXPECT_TRUE(end());
  EXPECT_EQ(reports().rbegin()->second.bases_dropped(), 0);
  expect_one_screenshot_dropped_and_one_stored();
}

TEST_F(Streaming, GivesUpSomeTimeAfterTheRoomEnds) {
  start_all();
  universe.wires.isolate("room");
  play(5s);
  EXPECT_FALSE(end());
}

TEST_F(Streaming, EveryScreenshotIsStoredOrCountedAsDropped) {
  options.screenshot_buffer_bytes = 100'000;
  start_all();
  for (int i = 0; i < 300; ++i) {
    if (i == 100) universe.wires.isolate("room");
    if (i == 200) universe.wires.heal();
    offer_screenshot(10'000);
    play(200ms);
  }
  EXPECT_TRUE(end());
  expect_whole_session();

  std::set<Bytes> stored;
  for (const Piece& piece : pieces_on(options.recorders)) {
    if (piece.kind() == Piece::SCREENSHOT) stored.insert(piece.objects(0));
  }
  ASSERT_EQ(upload_outcomes.size(), 300);
  for (const auto& [id, cause] : upload_outcomes)
    EXPECT_EQ(stored.contains(id.bytes()), cause.empty());
  const format::Report last = reports().rbegin()->second;
  EXPECT_EQ(last.screenshots_stored(), stored.size());
  EXPECT_EQ(last.screenshots_dropped(), 300 - stored.size());
  EXPECT_GT(last.screenshots_dropped(), 0);
}

TEST_F(Streaming, EachScreenshotHasOneFateThroughCrashesAndLostReceipts) {
  options.screenshot_buffer_bytes = 100'000;
  start_all();
  for (int i = 0; i < 300; ++i) {
    if (i % 100 == 30) {
      for (const os::Address& address : options.recorders)
        universe.wires.cut(machine_of(address), "room");
    }
    if (i % 100 == 80) universe.wires.heal();
    offer_screenshot(10'000);
    if (i % 7 == 0) start_uplink();
    play(200ms);
  }
  uplink->clients().count_drop(Piece::SCREENSHOT, {7, uploads++}, {}, 1, "disconnected");
  start_uplink();
  size_t told_stored = 0;
  for (uint64_t number = 0; number < uploads; ++number) {
    const auto settled = [&](std::string_view cause) { told_stored += cause.empty() ? 1 : 0; };
    EXPECT_TRUE(uplink->clients().recall({7, number}, settled));
  }
  EXPECT_TRUE(end());

  std::set<Bytes> stored;
  for (const Piece& piece : pieces_on(options.recorders)) {
    if (piece.kind() == Piece::SCREENSHOT) stored.insert(piece.objects(0));
  }
  const format::Report last = reports().rbegin()->second;
  EXPECT_EQ(told_stored, stored.size());
  EXPECT_EQ(last.screenshots_stored(), stored.size());
  EXPECT_EQ(last.screenshots_dropped(), uploads - stored.size());
  EXPECT_GT(last.screenshots_dropped(), 1);
}

TEST_F(Streaming, TheNextUplinkExpectsOnlyTheScreenshotsThatNeverCame) {
  start_all();
  for (uint64_t number = 0; number < 4; ++number)
    uplink->clients().expect_screenshot({7, number}, Step(number));
  offer_screenshot(100);
  play(1s);
  universe.wires.isolate("room");
  offer_screenshot(100);
  uplink->clients().count_drop(Piece::SCREENSHOT, {7, 2}, {}, 1, "client_link");
  start_uplink();
  EXPECT_THAT(uplink->clients().expected_screenshots(),
              testing::ElementsAre(testing::Pair(UploadId{7, 3}, Step(3))));
}

TEST_F(Streaming, AMarkKeepsItsOwnScreenshotWhenTheRestAreShed) {
  options.screenshot_buffer_bytes = 100'000;
  start_all();
  play(5s);
  universe.wires.isolate("room");
  offer_screenshot(12'345, ClientSink::Importance::kWithPress);
  press();
  for (int i = 0; i < 50; ++i) offer_screenshot(10'000);
  play(5s);
  universe.wires.heal();
  play(30s);
  const Held held = holds(format::Hold::CLIENTS).at(0);
  EXPECT_EQ(held.by.size(), 3);
  EXPECT_EQ(std::ranges::count(held.hold.pieces(), 12'345, &Piece::bytes), 1);
}

TEST_F(Streaming, AMarkKeepsItsOwnScreenshotThoughThatComesAfterItsAftermath) {
  start_all();
  play(5s);
  const Step pressed = room.step();
  uplink->clients().expect_screenshot({7, uploads}, pressed);
  press();
  play(40s);
  offer_screenshot(12'345, ClientSink::Importance::kWithPress, pressed);
  play(5s);
  const auto has_it = [](const Held& held) {
    return held.by.size() == 3 && std::ranges::count(held.hold.pieces(), 12'345, &Piece::bytes) > 0;
  };
  EXPECT_EQ(std::ranges::count_if(holds(format::Hold::CLIENTS), has_it), 1);
}

TEST_F(Streaming, AMarkKeepsItsOwnScreenshotThoughNotEvenItsAnnouncementCameInTime) {
  room.clients_with_tickets = {7};
  start_all();
  play(5s);
  const Step pressed = room.step();
  room.press(pressed, 0, "", 7);
  play(40s);
  offer_screenshot(12'345, ClientSink::Importance::kWithPress, pressed);
  offer_screenshot(100);
  play(5s);
  EXPECT_EQ(sizes_of_held_screenshots(), std::multiset<uint64_t>{12'345});
}

TEST_F(Streaming, AMarkKeepsOtherPlayersLateScreenshotsAsTheyCome) {
  room.clients_with_tickets = {1, 7};
  start_all();
  play(5s);
  const Step pressed = room.step();
  room.press(pressed, 0, "", 1);
  play(30s);
  offer_screenshot(100, ClientSink::Importance::kRoutine, pressed);
  play(5s);
  EXPECT_EQ(sizes_of_held_screenshots(), std::multiset<uint64_t>{100});
  play(60s);
  offer_screenshot(200, ClientSink::Importance::kRoutine, pressed - 1);
  start_uplink();
  play(5s);
  EXPECT_EQ(sizes_of_held_screenshots(), (std::multiset<uint64_t>{100, 200}));
}

TEST_F(Streaming, AMarkKeepsItsOwnScreenshotThoughItsMachineIsLostBeforeTheAftermath) {
  start_all();
  play(5s);
  room.press(room.step(), 0, "", 7);
  offer_screenshot(12'345, ClientSink::Importance::kWithPress);
  play(1s);
  kill_uplink();
  EXPECT_EQ(sizes_of_held_screenshots(), std::multiset<uint64_t>{12'345});
}

TEST_F(Streaming, AMarkKeepsItsScreenshotsThoughItsPressWaitsForMinutes) {
  start_all();
  play(5s);
  offer_screenshot(100);
  play(2s);
  universe.wires.isolate("room");
  press();
  play(200s);
  universe.wires.heal();
  play(60s);
  EXPECT_EQ(sizes_of_held_screenshots(), std::multiset<uint64_t>{100});
}

TEST_F(Streaming, SuchMarksDoNotWaitInTurnForASilentRecorder) {
  start_all();
  play(5s);
  offer_screenshot(100);
  play(200s);
  universe.wires.isolate(machine_of(answer_to(press()).holders.at(0)));
  play(30s);
  offer_screenshot(200);
  for (int presses = 0; presses < 8; ++presses) press(300);
  play(14s);
  EXPECT_EQ(sizes_of_held_screenshots().count(200), 8);
}

TEST_F(Streaming, ALongWindowIsWholeWhileItsFirstPiecesAreBeingForgotten) {
  options.lead_up_s = 0;
  options.base_interval_s = 20;
  const uint32_t remembered_s =
      options.window_s + options.aftermath_s + 2 * options.base_interval_s;
  start_all();
  play(std::chrono::seconds(remembered_s - 1));
  for (int count = 0; count < 10; ++count) {
    press(2 * remembered_s);
    play(500ms);
  }
  play(10s);
  ASSERT_EQ(answers.size(), 10);
  for (const auto& [mark, answer] : answers) {
    EXPECT_EQ(answer.steps.first, Step(0)) << answer.text;
    expect_saved(mark);
  }
}

TEST_F(Streaming, ALongWindowHasItsOldScreenshotsAndItsNewOnesOnce) {
  start_all();
  play(5s);
  offer_screenshot(100);
  play(200s);
  start_uplink();
  offer_screenshot(200);
  play(2s);
  press(300);
  play(60s);
  EXPECT_EQ(sizes_of_held_screenshots(), (std::multiset<uint64_t>{100, 200}));
}

TEST_F(Streaming, AMarkGetsItsOwnScreenshotAtOnceAndTheRestWhenTheirRecorderIsBack) {
  const os::Address recorder = press_among_screenshots_whose_recorder_dies();
  play(30s);
  EXPECT_EQ(sizes_of_held_screenshots().count(12'345), 1);
  start_recorder(recorder);
  play(90s);
  EXPECT_EQ(sizes_of_held_screenshots().size(), 21);
}

TEST_F(Streaming, ScreenshotsThatGoWithTheirRecorderAreHeldOrCountedOnce) {
  press_among_screenshots_whose_recorder_dies();
  press();
  play(3min);
  const size_t held = sizes_of_held_screenshots().size() / 2;
  const format::Report last = reports().rbegin()->second;
  EXPECT_EQ(last.screenshots_stored(), held);
  EXPECT_EQ(last.screenshots_dropped(), 21 - held);
  EXPECT_EQ(last.earlier().latest(0).cause(), "out_of_reach");
}

TEST_F(Streaming, EachBatchOfADroppedPieceOfFramesCountsForItsClient) {
  options.frames_buffer_bytes = 1;
  start_all();
  play(2s);
  uplink->clients().offer(
      format::pack(Piece::FRAMES, {room.step(), room.step()}, {format::Object("frames")}),
      {{7, 1}, {8, 1}, {7, 2}}, {}, {});
  EXPECT_TRUE(end());
  std::map<uint32_t, uint64_t> by_client;
  for (const auto& [number, report] : reports()) {
    for (const format::Drop& drop : report.drops()) by_client[drop.client()] += drop.count();
  }
  EXPECT_EQ(by_client, (std::map<uint32_t, uint64_t>{{7, 2}, {8, 1}}));
}

TEST_F(Streaming, AMarkHoldsTheReportOfAScreenshotThatIsDroppedLate) {
  start_all();
  play(5s);
  const Step pressed = room.step();
  uplink->clients().expect_screenshot({7, 1}, pressed);
  press();
  play(1min);
  uplink->clients().count_drop(Piece::SCREENSHOT, {7, 1}, {pressed, pressed}, 1, "disconnected");
  play(5s);
  std::vector<format::Report> held_reports;
  for (const Held& held : holds(format::Hold::CLIENTS)) {
    for (const Piece& piece : held.hold.pieces()) {
      held_reports.push_back(format::parse<format::Report>(
          fetch(piece, options.recorders).at(0).content(), "a report"));
    }
  }
  EXPECT_EQ(format::drops_in(held_reports, {pressed, pressed}).size(), 1);
}

TEST_F(Streaming, AnEmptyScreenshotIsDroppedAndHoldsUpNoOther) {
  start_all();
  play(2s);
  offer_screenshot(0, ClientSink::Importance::kWithPress);
  offer_screenshot(100);
  play(2s);
  ASSERT_EQ(upload_outcomes.size(), 2);
  EXPECT_EQ(upload_outcomes.at(format::object_id("")), "invalid");
  EXPECT_TRUE(end());
  expect_one_screenshot_dropped_and_one_stored();
}

TEST_F(Streaming, FramesAreSentBeforeTheScreenshotsOfPresses) {
  start_all();
  play(2s);
  universe.wires.isolate("room");
  play(10s);
  for (int i = 0; i < 3; ++i) offer_screenshot(300'000, ClientSink::Importance::kWithPress);
  std::optional<size_t> screenshots_before;
  uplink->clients().offer(
      format::pack(Piece::FRAMES, {room.step(), room.step()}, {format::Object("frames")}),
      {{7, uploads++}}, {}, [&](std::string_view) { screenshots_before = upload_outcomes.size(); });
  universe.wires.heal();
  EXPECT_TRUE(end());
  EXPECT_EQ(screenshots_before, 0);
}

TEST_F(Streaming, CheckpointsOfAWorldThatHasGrownTakeNoScreenshotsBuffer) {
  options.checkpoint_buffer_bytes = 0;
  room.grown_bytes = 100 * room.start().world_bytes;
  start_all(3);
  universe.wires.isolate("room");
  play(20min);
  offer_screenshot(100);
  EXPECT_THAT(upload_outcomes, testing::IsEmpty());
}

TEST_F(Streaming, RecordersThatEvictedASilentSessionGetItsBuildAgain) {
  recorder_options.budget_bytes = 12'000'000;
  start_all(3);
  play(5s);
  universe.run_for(3s);
  uplink_process().pause();
  universe.run_for(11min);
  for (const os::Address& address : options.recorders) crowd_with_other_sessions(address);
  ASSERT_THAT(pieces_on(options.recorders), testing::IsEmpty());
  uplink_process().resume();
  play(5s);
  EXPECT_TRUE(end());
  expect_whole_session();
}

// One thing after another fails, over a network that loses, delays and repeats messages.
class Havoc : public testing::TestWithParam<uint64_t> {};

void break_something(TestRig& rig) {
  sim::SeededRandom& random = rig.universe.random();
  const os::Address victim = rig.options.recorders[random.below(rig.options.recorders.size())];
  const uint64_t fault = random.below(8);
  if (fault < 3) rig.start_uplink();
  if (fault == 3) {
    rig.recorders.erase(victim);
    rig.universe.storage(TestRig::machine_of(victim)).lose_power(random);
    rig.start_recorder(victim);
  }
  if (fault == 4)
    rig.universe.wires.isolate(random.below(3) == 0 ? "room" : TestRig::machine_of(victim));
  if (fault == 5) rig.universe.wires.cut(TestRig::machine_of(victim), "room");
  if (fault > 5) rig.universe.wires.heal();
}

TEST_P(Havoc, EveryPressIsSavedAndTheLogIsWhole) {
  TestRig rig(GetParam());
  sim::Wires& wires = rig.universe.wires;
  wires.loss = wires.repeats = wires.lateness = 0.02;
  rig.start_all();
  constexpr int kPresses = 30;
  for (int i = 0; i < kPresses; ++i) {
    rig.play(rig.universe.random().up_to(10s));
    rig.press();
    rig.universe.run_for(rig.universe.random().up_to(20ms));
    break_something(rig);
  }
  wires.heal();
  wires.loss = wires.repeats = wires.lateness = 0;
  ASSERT_TRUE(rig.end());
  ASSERT_EQ(rig.answers.size(), kPresses);
  for (const auto& [mark, answer] : rig.answers) {
    EXPECT_EQ(answer.outcome, Outcome::kSaved) << answer.text;
    rig.expect_saved(mark);
  }
  rig.expect_whole_session();
}

INSTANTIATE_TEST_SUITE_P(Seeds, Havoc, testing::Range<uint64_t>(0, 20));

TEST(Machines, RecordersOnOneKernelAreOne) {
  TestRig rig;
  rig.start_all(3);
  rig.recorder_options.kernel = "kernel-1";
  for (const char* address : {"r0:1", "r1:1"}) rig.start_recorder(address);
  rig.play(10s);
  const MarkId mark = rig.press();
  rig.play(10s);
  EXPECT_FALSE(rig.answers.contains(mark));
  rig.recorder_options.kernel = "kernel-2";
  rig.start_recorder("r1:1");
  rig.play(30s);
  rig.expect_saved(mark);
}

}  // namespace
}  // namespace tickrec::uplink
