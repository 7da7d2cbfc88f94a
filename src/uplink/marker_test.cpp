#include <csignal>

#include "format/checkpoint.hpp"
#include "uplink/test_rig.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using format::Hold;
using format::Piece;
using testing::HasSubstr;
using Outcome = shared_memory::Answer::Outcome;
using Phase = shared_memory::RoomState::Phase;

class Marks : public testing::Test, public TestRig {
 protected:
  Hold hold_of(const MarkId& mark, Hold::Purpose purpose) const {
    std::vector<Held> found = holds(purpose);
    std::erase_if(found, [&](const Held& held) { return MarkId(held.hold.mark().id()) != mark; });
    return found.at(0).hold;
  }
};

TEST_F(Marks, APressKeepsItsWindowAndThenTheRest) {
  start_all();
  play(700s);
  const Step marked = room.step();
  const MarkId mark = press();
  EXPECT_EQ(answer_to(mark).steps, (StepRange{marked - 300, marked}));
  expect_saved(mark);
  play(20s);

  std::vector<Piece> pieces;
  for (const auto purpose : {Hold::WINDOW, Hold::AFTERMATH, Hold::LEAD_UP}) {
    const Held held = holds(purpose).at(0);
    EXPECT_EQ(held.by.size(), 3);
    pieces.insert(pieces.end(), held.hold.pieces().begin(), held.hold.pieces().end());
  }
  expect_rerun(pieces, {marked - 6000, marked + 100}, {answer_to(mark).holders[0]});
}

TEST_F(Marks, OnlyAPressThatWaitsForABaseHurriesIt) {
  room.packing_time = 3s;
  start_all();
  play(1s);
  EXPECT_EQ(room.bases_hurried, 0);
  const MarkId first = press();
  play(3s);
  expect_saved(first);
  EXPECT_EQ(room.bases_hurried, 1);

  EXPECT_EQ(answer_to(press()).outcome, Outcome::kSaved);
  EXPECT_EQ(room.bases_hurried, 1);
}

TEST(MarksProgress, RisesWhileAYoungRoomsWorldIsPackedAndSent) {
  TestRig rig(1, 1'000'000);
  std::vector<int> shown;
  rig.room.on_saving = [&](uint8_t percent) { shown.push_back(percent); };
  rig.room.own_objects = 16;
  rig.room.grown_bytes = 32 * format::kChunkBytes;
  rig.room.packing_time = 3s;
  for (int i = 0; i < 3; ++i) rig.universe.wires.costs[fmt::format("r{}", i)].byte = 200ns;
  rig.start_all(3);
  rig.play(1s);
  EXPECT_THAT(shown, testing::Each(0));

  const MarkId mark = rig.press();
  rig.play(1s);
  EXPECT_THAT(shown.back(), testing::AllOf(testing::Gt(0), testing::Lt(49)));
  for (int steps = 0; steps < 600 && !rig.answers.contains(mark); ++steps) rig.play(100ms);
  rig.expect_saved(mark);
  rig.play(1s);
  EXPECT_EQ(shown.back(), 0);
  std::erase(shown, 0);
  EXPECT_TRUE(std::ranges::is_sorted(shown)) << testing::PrintToString(shown);
  EXPECT_THAT(shown, testing::Contains(testing::AllOf(testing::Gt(55), testing::Lt(90))));
  EXPECT_THAT(shown, testing::Each(testing::Le(99)));
}

TEST_F(Marks, TheRoomKeepsItsFirstWorldUntilABaseIsInTheSpool) {
  room.packing_time = 3s;
  start_all();
  play(2s);
  EXPECT_FALSE(room.base_confirmed);
  start_uplink();
  const MarkId mark = press();
  play(4s);
  expect_saved(mark);
  EXPECT_TRUE(room.base_confirmed);

  start_uplink();
  play(1s);
  EXPECT_TRUE(room.base_confirmed);
}

TEST_F(Marks, TheHintIsTheShortcutJustBeforeTheWindowIfThatIsReady) {
  start_all();
  play(35s);
  answer_to(press(10));
  universe.run_for(1s);
  const MarkId mark = press(10);
  play(1s);
  const Piece hint = hold_of(mark, Hold::WINDOW).hints(0);
  EXPECT_EQ(hint.steps().first(), 240);
  EXPECT_EQ(hold_of(mark, Hold::SHORTCUT).pieces(0).objects(0), hint.objects(0));
}

TEST_F(Marks, PressesShareAShortcutOnlyIfPlayingOnFromItIsQuickerThanAnother) {
  start_all();
  play(45s);
  const auto shortcut_of_a_press = [&] {
    const MarkId mark = press(10);
    play(2s);
    expect_saved(mark);
    return hold_of(mark, Hold::SHORTCUT).pieces(0).steps().first();
  };
  room.step_cpu_us = 1000;
  EXPECT_EQ(shortcut_of_a_press(), 340);
  EXPECT_EQ(shortcut_of_a_press(), 360);
  room.step_cpu_us = 1;
  EXPECT_EQ(shortcut_of_a_press(), 360);
}

TEST_F(Marks, TheHoldSaysWhatAStepCosts) {
  room.step_cpu_us = 4500;
  start_all();
  play(5s);
  const MarkId mark = press();
  answer_to(mark);
  EXPECT_EQ(hold_of(mark, Hold::WINDOW).step_cpu_us(), 4500);
}

TEST_F(Marks, AWaypointStandsInForAShortcutThatIsNotReady) {
  start_all();
  play(45s);
  const MarkId mark = press(10);
  play(1s);
  const Hold window = hold_of(mark, Hold::WINDOW);
  EXPECT_EQ(window.late_shortcut(), 340);
  EXPECT_GE(window.hints(0).steps().first(), 200);
  fetch(window.hints(0), answer_to(mark).holders);
  EXPECT_EQ(hold_of(mark, Hold::SHORTCUT).pieces(0).steps().first(), 340);
}

TEST_F(Marks, TheAnswerGoesBeforeASlowShortcut) {
  start_all();
  play(35s);
  answer_to(press(14));  // Its shortcut is ready, but is not the best for the next.
  play(1s);
  room.packing_time = 400ms;
  const MarkId mark = press(11);
  answer_to(mark, 100ms);
  play(1s);
  expect_saved(mark);
  EXPECT_EQ(hold_of(mark, Hold::WINDOW).late_shortcut(), 240);
  EXPECT_EQ(hold_of(mark, Hold::SHORTCUT).pieces(0).steps().first(), 240);
}

TEST_F(Marks, AShortcutIsPackedAfterTheAnswerUnlessThatIsSlow) {
  start_all();
  play(45s);
  const size_t before = room.checkpoints_packed;
  const MarkId quick = press(10);
  universe.run_for(1ms);
  EXPECT_EQ(room.checkpoints_packed, before);
  answer_to(quick, 100ms);
  universe.run_for(1ms);
  EXPECT_EQ(room.checkpoints_packed, before + 1);

  universe.wires.isolate("room");
  press(6);
  universe.run_for(200ms);
  EXPECT_EQ(room.checkpoints_packed, before + 2);
}

TEST_F(Marks, AWindowOlderThanTheRoomsMemoryStartsFromAWaypoint) {
  start_all();
  play(89s);
  const MarkId mark = press(55);
  answer_to(mark);
  play(1s);
  expect_saved(mark);
  EXPECT_EQ(holds(Hold::WINDOW).at(0).hold.pieces(1).steps().first(), 0);
  const Held shortcut = holds(Hold::SHORTCUT).at(0);
  EXPECT_GE(shortcut.hold.pieces(0).steps().first(), 200);
  ASSERT_EQ(shortcut.by.size(), 3);
  for (const os::Address& holder : shortcut.by) fetch(shortcut.hold.pieces(0), {holder});
}

TEST_F(Marks, EveryMarkThatFitsAFillingShareKeepsItsShortcut) {
  recorder_options.budget_bytes = 10'000'000;
  recorder_options.mark_share = 0.1;
  start_all(3);
  play(20s);
  std::vector<MarkId> saved;
  for (int refused = 0; refused < 10; play(3s)) {
    const MarkId mark = press(10);
    answer_to(mark).outcome == Outcome::kRefused ? void(++refused) : saved.push_back(mark);
  }
  ASSERT_GT(saved.size(), 10);
  for (const MarkId& mark : saved) {
    if (!hold_of(mark, Hold::WINDOW).has_late_shortcut()) continue;
    EXPECT_NO_THROW(hold_of(mark, Hold::SHORTCUT));
  }
}

TEST_F(Marks, TheFirstAndTheLastStepCanBeMarked) {
  start_all();
  const MarkId first = press();
  play(3s);
  const MarkId last = room.press(room.step(), 0);
  EXPECT_TRUE(end());
  expect_saved(first);
  expect_saved(last);
}

TEST_F(Marks, ManyPressesAtOnceAreAllSaved) {
  start_all();
  play(45s);
  for (uint64_t i = 0; i < 64; ++i) press_at(room.step() - i, 10);
  play(1s);
  ASSERT_EQ(answers.size(), 64);
  for (const auto& [mark, answer] : answers) expect_saved(mark);
}

TEST_F(Marks, ABacklogIsAnsweredAFewAtATimeAndBeforeAnyFollowUp) {
  constexpr size_t kPresses = 1000;
  start_all();
  play(45s);
  universe.wires.isolate("room");
  for (size_t i = 0; i < kPresses; ++i) {
    press(10);
    if (i % 10 == 0) play(100ms);
  }
  play(12s);
  size_t most_unanswered_holds = 0;
  size_t answers_before_follow_ups = kPresses;
  std::set<Bytes> begun;
  universe.wires.meddle = [&](const sim::Wires::Request& call, Bytes& /*reply*/) {
    const auto keep = protocol::request_in<protocol::Keep>(call.payload);
    if (!keep) return;
    if (keep->hold().purpose() == Hold::WINDOW) begun.insert(keep->hold().id());
    if (keep->hold().purpose() > Hold::SHORTCUT)
      answers_before_follow_ups = std::min(answers_before_follow_ups, answers.size());
    most_unanswered_holds = std::max(most_unanswered_holds, begun.size() - answers.size());
  };
  universe.wires.rejoin("room");
  play(20s);

  ASSERT_EQ(answers.size(), kPresses);
  for (const auto& [mark, answer] : answers) EXPECT_EQ(answer.outcome, Outcome::kSaved);
  EXPECT_LE(most_unanswered_holds, 32);
  EXPECT_GE(answers_before_follow_ups, kPresses - 32);
  EXPECT_EQ(holds(Hold::AFTERMATH).size(), kPresses);
}

TEST_F(Marks, AWindowOlderThanTheUplinkRemembersComesFromTheRecorders) {
  options.lead_up_s = 60;
  start_all();
  play(400s);
  recorders.erase(answer_to(press()).holders[0]);
  const MarkId mark = press(390);
  EXPECT_EQ(answer_to(mark, 10s).outcome, Outcome::kSaved);
  expect_saved(mark);
}

TEST_F(Marks, AWindowThatIsPartlyGoneSaysSo) {
  start_all();
  play(200s);
  for (const os::Address& address : options.recorders) wipe_recorder(address);
  const MarkId mark = press(190);
  const shared_memory::Answer answer = answer_to(mark, 30s);
  EXPECT_EQ(answer.outcome, Outcome::kShortened);
  EXPECT_EQ(answer.reason, "evicted");
  EXPECT_GE(answer.steps.count(), 300);
  EXPECT_TRUE(end());
  expect_saved(mark);
}

TEST_F(Marks, StepsThatNeitherTheUplinkNorARecorderStillHasAreNoGap) {
  options.lead_up_s = 10;
  start_all();
  play(300s);
  for (const os::Address& address : options.recorders) wipe_recorder(address);
  play(400s);
  const shared_memory::Answer answer = answer_to(press(690), 30s);
  EXPECT_EQ(answer.reason, "evicted");
  EXPECT_THAT(answer.text, testing::Not(HasSubstr("gap")));
}

TEST_F(Marks, AGapShortensOrRefusesAndLaterMarksAreWhole) {
  start_all();
  play(10s);
  room.lose_next_record();
  room.advance();
  const Step lost = room.step();
  const MarkId in_gap = press();
  play(5s);
  EXPECT_EQ(answer_to(in_gap).outcome, Outcome::kRefused);
  EXPECT_THAT(answer_to(in_gap).text, HasSubstr("gap at step 101"));

  const MarkId across = press();
  EXPECT_EQ(answer_to(across).reason, "gap");
  EXPECT_GT(answer_to(across).steps.first, lost);
  EXPECT_LE(answer_to(across).steps.first, lost + 10);
  expect_saved(across);
  play(30s);
  EXPECT_EQ(answer_to(press()).outcome, Outcome::kSaved);
}

TEST_F(Marks, TheStepsBetweenTwoGapsThatAreReadAtOnceCanBeMarked) {
  start_all();
  play(10s);
  room.lose_next_record();
  for (int count = 0; count < 100; ++count) room.advance();
  const Step between = room.step();
  room.lose_next_record();
  for (int count = 0; count < 30; ++count) room.advance();

  const MarkId mark = press_at(between, 5);
  EXPECT_EQ(answer_to(mark).outcome, Outcome::kSaved);
  expect_saved(mark);
}

TEST_F(Marks, AnUnhashedStepIsNeverPromised) {
  start_all();
  play(5s);
  room.leave_next_step_unhashed();
  room.advance();
  play(5s);
  const shared_memory::Answer answer = answer_to(press());
  EXPECT_EQ(answer.reason, "unhashed");
  EXPECT_EQ(answer.steps, (StepRange{Step(52), Step(101)}));
}

TEST_F(Marks, SpillToOtherRecordersUntilNoThreeHaveRoom) {
  recorder_options.budget_bytes = 50'000'000;
  recorder_options.mark_share = 0.01;
  start_all();
  std::set<os::Address> holders;
  shared_memory::Answer answer;
  for (int i = 0; i < 100 && answer.reason.empty(); ++i) {
    play(40s);
    answer = answer_to(press(), 5s);
    holders.insert(answer.holders.begin(), answer.holders.end());
  }
  EXPECT_EQ(answer.reason, "share_full");
  EXPECT_THAT(answer.text, HasSubstr("tickrec release"));
  EXPECT_TRUE(end());
  EXPECT_FALSE(withdrawn.empty());
  for (const Held& held : holds(Hold::WINDOW)) expect_saved(MarkId(held.hold.mark().id()));
}

TEST_F(Marks, ARefusalWaitsForNoRepairWhileEveryGatewayIsDown) {
  recorder_options.gateways = options.gateways = {"gateway:1"};
  start_all(3);
  play(30s);
  answer_to(press());  // An empty recorder would expect new gateways.
  recorder_options.mark_share = 0.0001;
  start_recorder("r1:1");
  recorders.erase("r2:1");
  play(20s);

  const MarkId mark = press();
  play(1s);
  start_recorder("r2:1");
  const os::Time restarted = universe.now();
  EXPECT_EQ(answer_to(mark, 1min).reason, "share_full");
  EXPECT_LT((universe.now() - restarted) / 1ms, 3000);
}

TEST_F(Marks, APressWaitsForARecorderThatIsDownWhileTheSharesHaveRoom) {
  start_all(4);
  play(30s);
  answer_to(press());
  recorders.erase("r2:1");
  const double usual_share = std::exchange(recorder_options.mark_share, 0.0001);
  start_recorder("r1:1");
  play(20s);

  const MarkId mark = press();
  play(30s);
  EXPECT_FALSE(answers.contains(mark));
  recorder_options.mark_share = usual_share;
  start_recorder("r2:1");
  answer_to(mark, 5s);
  expect_saved(mark);
}

// Another thread made the press, so the room could not yet tell it of the obstacle.
TEST_F(Marks, APressDuringTheStepThatMeetsAnObstacleSaysSo) {
  start_all();
  play(3s);
  room.meet_obstacle("it started a thread");
  const MarkId mark = press();
  play(3s);
  EXPECT_EQ(answer_to(mark).outcome, shared_memory::Answer::Outcome::kShortened);
  EXPECT_EQ(answer_to(mark).reason, "cannot_rerun");
}

TEST_F(Marks, AFloodersBacklogIsRefusedWithoutAskingForEachPress) {
  recorder_options.budget_bytes = 50'000'000;
  recorder_options.mark_share = 0.1;
  start_all(3);
  for (int refused = 0; refused < 5;) {
    play(2s);
    refused += answer_to(press(), 5s).outcome == Outcome::kRefused ? 1 : 0;
  }
  std::set<Bytes> asked_for;
  universe.wires.on_request = [&](const sim::Wires::Request& call) {
    if (const auto keep = protocol::request_in<protocol::Keep>(call.payload))
      asked_for.insert(keep->hold().mark().id());
  };
  play(2s);
  std::vector<MarkId> marks(250);
  for (MarkId& mark : marks) mark = room.press(room.step(), 0);
  const MarkId other = room.press(room.step(), 0, "odd", 2);
  for (const MarkId& mark : marks) EXPECT_EQ(answer_to(mark, 5s).reason, "flooding");
  EXPECT_LT(asked_for.size(), 100);
  answer_to(other);
  expect_saved(other);
}

TEST_F(Marks, ATesterWhoFloodsIsRefusedWhileOthersStillSave) {
  recorder_options.budget_bytes = 50'000'000;
  recorder_options.mark_share = 0.1;
  start_all(3);
  shared_memory::Answer answer;
  for (int refused = 0, presses = 0; refused < 20 && presses < 2000; ++presses) {
    play(2s);
    answer = answer_to(press(), 5s);
    if (answer.outcome == Outcome::kRefused) ++refused;
  }
  EXPECT_EQ(answer.reason, "flooding");
  EXPECT_THAT(answer.text, HasSubstr("kept for other testers"));
  for (uint32_t client = 2; client < 5; ++client) {
    play(20s);
    const MarkId mark = room.press(room.step(), 0, "odd", client);
    answer_to(mark);
    expect_saved(mark);
  }

  // Once the others have filled the share, the flooder is told that too.
  answer = {};
  for (uint32_t client = 5; answer.reason.empty() && client < 2000; ++client) {
    play(2s);
    answer = answer_to(room.press(room.step(), 0, "odd", client), 5s);
  }
  EXPECT_EQ(answer.reason, "share_full");
  for (int presses = 0; presses < 20; ++presses) {
    play(1s);
    answer = answer_to(press(), 5s);
  }
  EXPECT_EQ(answer.reason, "share_full");
  EXPECT_THAT(answer.text, HasSubstr("kept for other testers"));
}

TEST_F(Marks, APressThatIsSentAgainIsStillSavedOnceTheShareIsFull) {
  recorder_options.budget_bytes = 50'000'000;
  recorder_options.mark_share = 0.02;
  start_all(3);
  play(5s);
  const MarkId mark = room.press(room.step(), 0);
  const shared_memory::Press sent = room.unanswered().at(mark);
  const shared_memory::Answer first = answer_to(mark);
  play(1min);
  recorder_options.mark_share = 0.0001;
  for (const os::Address& address : options.recorders) start_recorder(address);
  play(5s);
  ASSERT_EQ(answer_to(press(), 1min).reason, "share_full");

  answers.erase(mark);
  room.press_again(sent);
  start_uplink();
  const shared_memory::Answer again = answer_to(mark, 1min);
  EXPECT_EQ(again.outcome, Outcome::kSaved);
  EXPECT_EQ(again.steps, first.steps);
  EXPECT_TRUE(end());
  expect_saved(mark);
}

TEST_F(Marks, ANoteThatIsNotUtf8IsStillSaved) {
  start_all();
  const MarkId mark = room.press(Step(0), 0, "敵\xff\n d\351g\342ts 5\32712 \346\225 x");
  play(3s);
  expect_saved(mark);
  EXPECT_EQ(holds(Hold::WINDOW).at(0).hold.mark().note(), "敵?\n d?g?ts 5?12 ?? x");
}

TEST_F(Marks, ACrashIsMarkedOnceWithItsLastActions) {
  start_all();
  play(5s);
  room.get_stuck();
  room.end(Phase::kCrashed, SIGSEGV);
  universe.run_for(5s);
  start_uplink();
  EXPECT_TRUE(end(Phase::kCrashed, SIGSEGV));

  ASSERT_EQ(holds(Hold::WINDOW).size(), 1);
  const Hold hold = holds(Hold::WINDOW)[0].hold;
  EXPECT_EQ(hold.mark().origin(), format::MarkInfo::CRASH);
  EXPECT_EQ(hold.mark().signal(), SIGSEGV);
  EXPECT_EQ(format::to_range(hold.steps()), (StepRange{Step(0), Step(51)}));
  expect_held(holds(Hold::WINDOW)[0]);
}

TEST_F(Marks, AKillThatNoCheckpointLeadsToIsMarkedBeforeTheGap) {
  start_all();
  play(5s);
  kill_uplink();
  room.lose_next_record();
  for (int count = 0; count < 3; ++count) room.advance();
  room.end(Phase::kCrashed, 0);
  start_uplink();
  EXPECT_TRUE(end(Phase::kCrashed, 0));

  ASSERT_EQ(holds(Hold::WINDOW).size(), 1);
  const Hold hold = holds(Hold::WINDOW)[0].hold;
  EXPECT_EQ(format::to_range(hold.steps()), (StepRange{Step(0), Step(50)}));
  EXPECT_EQ(hold.mark().unreached_step(), 53);
  expect_held(holds(Hold::WINDOW)[0]);
}

TEST_F(Marks, AHangIsMarkedWithTheStepThatIsStillRunning) {
  start_all();
  play(5s);
  room.get_stuck();
  room.end(Phase::kHung);
  universe.run_for(60s);
  ASSERT_EQ(holds(Hold::WINDOW).size(), 1);
  const Hold hold = holds(Hold::WINDOW)[0].hold;
  EXPECT_EQ(hold.mark().origin(), format::MarkInfo::HANG);
  EXPECT_EQ(hold.steps().last(), 51);
  expect_held(holds(Hold::WINDOW)[0]);
}

// How many are marked of one machine's rooms that die, one after another, of these signals.
size_t marks_of_crashes(const std::vector<int>& signals) {
  sim::Storage machine;
  size_t marks = 0;
  for (const int signal : signals) {
    TestRig rig;
    machine.names.erase("spool");
    rig.universe.storage("room") = machine;
    rig.options.cache = "cache";
    rig.start_all(3);
    rig.play(2s);
    EXPECT_TRUE(rig.end(Phase::kCrashed, signal));
    marks += rig.holds(Hold::WINDOW).size();
    machine = rig.universe.storage("room").copy();
  }
  return marks;
}

TEST(CrashLoop, IsMarkedOnlyAFewTimes) { EXPECT_EQ(marks_of_crashes(std::vector(6, SIGABRT)), 3); }

TEST(CrashLoop, LeavesOtherFailuresTheirMarks) {
  EXPECT_EQ(marks_of_crashes({0, 0, 0, 0, SIGSEGV, SIGABRT}), 5);
}

}  // namespace
}  // namespace tickrec::uplink
