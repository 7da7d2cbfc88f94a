// Sessions that cannot be sent when their room ends.
#include "uplink/test_rig.hpp"
#include "uplink/unsent_folder.hpp"
#include "uplink/unsent_sender.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using format::Hold;
using testing::ElementsAre;
using testing::EndsWith;
using testing::IsEmpty;
using Phase = shared_memory::RoomState::Phase;

class Unsent : public testing::Test, public TestRig {
 protected:
  Unsent() { options.unsent = "unsent"; }

  // Of 5 s of play, the recorders get the first two.
  void end_in_an_outage(Phase phase) {
    start_all(3);
    play(2s);
    universe.wires.isolate("room");
    play(3s);
    room.end(phase, SIGSEGV);
    universe.run_for(3s);
  }

  // What the machine's next room would start.
  bool send_all(OnRefusal on_refusal = OnRefusal::kGiveUp) {
    sim::Process sender(universe, "room", protocol::Role::kRoom);
    os::Disk& disk = sender.host().disk;
    const auto new_spool = [&] {
      disk.remove("spool");
      return disk.open("spool", os::Disk::IfMissing::kCreate);
    };
    return sender.run(send_unsent(sender.host(), options, on_refusal, new_spool), 2h).empty();
  }

  os::Disk& disk() { return onlooker_.host().disk; }
  std::vector<std::string> files() { return disk().list("unsent"); }
  void leave_file(const std::string& name, uint64_t bytes) {
    disk().open("unsent/" + name, os::Disk::IfMissing::kCreate)->write(0, Bytes(bytes, 'x'));
  }

  // Ends the room in its outage, and then the outage.
  void expect_saved_from_disk(const MarkId& mark) {
    room.end(Phase::kExited, 0);
    universe.run_for(3s);
    kill_uplink();
    universe.wires.heal();
    universe.storage("room").frozen_folder.reset();
    EXPECT_TRUE(send_all());
    std::vector<Held> windows = holds(Hold::WINDOW);
    std::erase_if(windows, [&](const Held& held) {
      return held.hold.mark().id() != mark.view() || !held.hold.shortened().empty();
    });
    ASSERT_FALSE(windows.empty());
    expect_held(windows[0]);
  }

  void expect_the_crash_saved() {
    ASSERT_EQ(holds(Hold::WINDOW).size(), 1);
    EXPECT_EQ(holds(Hold::WINDOW)[0].hold.mark().signal(), SIGSEGV);
    EXPECT_EQ(holds(Hold::WINDOW)[0].hold.steps().last(), 50);
    expect_held(holds(Hold::WINDOW)[0]);
    expect_whole_session();
    EXPECT_THAT(files(), IsEmpty());
  }

 private:
  sim::Process onlooker_{universe, "room", protocol::Role::kRoom};
};

TEST_F(Unsent, AnEndedRoomIsNotCopiedForRecordersThatAreOnlySlowOverItsLastSeconds) {
  start_all(3);
  play(10s);
  universe.wires.usual_delay = 1200ms;
  play(1s);
  room.end(Phase::kExited, 0);
  uplink->poll();
  universe.run_for(2300ms);
  EXPECT_THAT(files(), IsEmpty());
  EXPECT_TRUE(uplink_process().run(uplink->finished()));
  expect_whole_session();
}

TEST_F(Unsent, ButItIsOnceTheyProveSilent) {
  start_all(3);
  play(10s);
  universe.wires.isolate("room");
  play(1s);
  room.end(Phase::kExited, 0);
  universe.run_for(9s);
  EXPECT_THAT(files(), testing::Not(IsEmpty()));
}

TEST_F(Unsent, ACrashOutlivesItsUplink) {
  end_in_an_outage(Phase::kCrashed);
  kill_uplink();
  universe.wires.heal();
  EXPECT_TRUE(send_all());
  expect_the_crash_saved();
}

TEST_F(Unsent, SoDoesHistoryThatNobodyMarked) {
  end_in_an_outage(Phase::kExited);
  kill_uplink();
  universe.wires.heal();
  EXPECT_TRUE(send_all());
  expect_whole_session();
}

TEST_F(Unsent, AnOutageMayLastLongerThanAnUplinkWaits) {
  end_in_an_outage(Phase::kCrashed);
  EXPECT_FALSE(end(Phase::kCrashed, SIGSEGV));
  kill_uplink();
  const os::Timer healing =
      universe.scheduler.at(universe.scheduler.now() + 40min, [&] { universe.wires.heal(); });
  EXPECT_TRUE(send_all());
  expect_the_crash_saved();
}

TEST_F(Unsent, ASenderEndsThoughAnOldStepsRecordersAreGoneForGood) {
  start_all(6);
  play(400s);
  const std::vector<os::Address> holders = answer_to(press()).holders;
  for (const os::Address& address : holders) recorders.erase(address);
  play(20s);
  const MarkId mark = press_at(Step(1000));
  play(20s);
  ASSERT_FALSE(answers.contains(mark));
  room.end(Phase::kExited, 0);
  universe.run_for(3s);
  kill_uplink();
  send_all();
  EXPECT_THAT(files(), testing::Not(testing::Contains(EndsWith(".marks"))));
}

TEST_F(Unsent, AnUplinkThatGetsThroughRemovesItsCopy) {
  end_in_an_outage(Phase::kCrashed);
  EXPECT_THAT(files(), ElementsAre(EndsWith(".marks")));
  universe.wires.heal();
  EXPECT_TRUE(end(Phase::kCrashed, SIGSEGV));
  expect_the_crash_saved();
}

TEST_F(Unsent, NothingIsWrittenWhileRecordersAnswer) {
  start_all(3);
  play(5s);
  room.end(Phase::kCrashed, SIGSEGV);
  universe.run_for(5s);
  EXPECT_THAT(files(), IsEmpty());
}

TEST_F(Unsent, ACopyNeverWithdrawsWhatItsUplinkWentOnToAcknowledge) {
  start_all(3);
  play(2s);
  universe.wires.isolate("room");
  play(1s);
  const MarkId mark = press();
  play(1s);
  room.end(Phase::kExited);
  universe.run_for(3s);
  universe.wires.heal();
  answer_to(mark, 60s);
  kill_uplink();
  const Bytes acknowledged = holds(Hold::WINDOW).at(0).hold.id();
  ASSERT_THAT(files(), ElementsAre(EndsWith(".marks")));

  recorder_options.mark_share = 1e-5;
  for (const os::Address& address : options.recorders) wipe_recorder(address);
  EXPECT_FALSE(send_all());
  EXPECT_THAT(files(), ElementsAre(EndsWith(".marks")));
  EXPECT_FALSE(withdrawn.empty());
  EXPECT_FALSE(withdrawn.contains(acknowledged));
}

TEST_F(Unsent, APressThatHasWaitedOutlivesItsRoomAndUplinkTogether) {
  start_all(3);
  play(2s);
  universe.wires.isolate("room");
  for (int presses = 0; presses < 2; ++presses) {
    play(1s);
    press();
    play(1500ms);
  }
  kill_uplink();
  universe.wires.heal();
  ASSERT_THAT(files(), ElementsAre(EndsWith(".marks")));
  EXPECT_TRUE(send_all());
  ASSERT_EQ(holds(Hold::WINDOW).size(), 2);
  for (const Held& held : holds(Hold::WINDOW)) expect_held(held);
}

TEST_F(Unsent, TheCopyOfALiveRoomGoesOnceItsPressIsAnswered) {
  start_all(3);
  play(2s);
  universe.wires.isolate("room");
  const MarkId mark = press();
  play(2s);
  ASSERT_THAT(files(), ElementsAre(EndsWith(".marks")));
  universe.wires.heal();
  answer_to(mark, 60s);
  play(1s);
  EXPECT_THAT(files(), IsEmpty());
}

TEST_F(Unsent, TheCopyOfALiveRoomGivesNoAccountOfIt) {
  start_all(3);
  play(2s);
  universe.wires.isolate("room");
  press();
  play(2s);
  kill_uplink();
  universe.wires.heal();
  EXPECT_TRUE(send_all());
  EXPECT_THAT(reports(), IsEmpty());
}

TEST_F(Unsent, ACrashThatFindsTheSharesFullIsSavedOnceThereIsRoom) {
  recorder_options.mark_share = 1e-5;
  start_all(3);
  play(5s);
  EXPECT_FALSE(end(Phase::kCrashed, SIGSEGV));
  uplink_process().run(uplink->keep_unsent());
  kill_uplink();
  EXPECT_FALSE(send_all());
  ASSERT_THAT(files(), ElementsAre(EndsWith(".marks")));

  recorder_options.mark_share = 0.5;
  const os::Timer making_room = universe.scheduler.at(universe.scheduler.now() + 10min, [&] {
    for (const os::Address& address : options.recorders) start_recorder(address);
  });
  EXPECT_TRUE(send_all(OnRefusal::kKeepTrying));
  expect_the_crash_saved();
}

TEST_F(Unsent, AHangThatFindsTheSharesFullIsSavedOnceThereIsRoom) {
  recorder_options.mark_share = 1e-5;
  start_all(3);
  play(5s);
  room.get_stuck();
  room.end(Phase::kHung);
  universe.run_for(60s);
  EXPECT_FALSE(end(Phase::kExited, 0));
  uplink_process().run(uplink->keep_unsent());
  kill_uplink();
  ASSERT_THAT(files(), ElementsAre(EndsWith(".marks")));

  recorder_options.mark_share = 0.5;
  for (const os::Address& address : options.recorders) start_recorder(address);
  EXPECT_TRUE(send_all());
  EXPECT_EQ(holds(Hold::WINDOW).back().hold.mark().origin(), format::MarkInfo::HANG);
  expect_held(holds(Hold::WINDOW).back());
}

TEST_F(Unsent, ARefusedHangIsSavedBeforeItsRoomEnds) {
  recorder_options.mark_share = 1e-5;
  start_all(3);
  play(5s);
  room.get_stuck();
  room.end(Phase::kHung);
  universe.run_for(60s);
  recorder_options.mark_share = 0.5;
  for (const os::Address& address : options.recorders) start_recorder(address);
  universe.run_for(10min);
  ASSERT_EQ(holds(Hold::WINDOW).size(), 1);
  expect_held(holds(Hold::WINDOW).back());
  EXPECT_THAT(files(), IsEmpty());
}

TEST_F(Unsent, TheCopyOfARefusedHangKeepsNoPressThatWasRefused) {
  recorder_options.mark_share = 1e-5;
  start_all(3);
  play(5s);
  room.get_stuck();
  room.end(Phase::kHung);
  universe.run_for(60s);
  universe.wires.isolate("room");
  const MarkId refused = press_at(Step(40));
  universe.run_for(3s);
  universe.wires.heal();
  EXPECT_EQ(answer_to(refused, 30s).reason, "share_full");
  universe.run_for(3s);
  kill_uplink();

  recorder_options.mark_share = 0.5;
  for (const os::Address& address : options.recorders) start_recorder(address);
  EXPECT_TRUE(send_all());
  ASSERT_EQ(holds(Hold::WINDOW).size(), 1);
  EXPECT_EQ(holds(Hold::WINDOW)[0].hold.mark().origin(), format::MarkInfo::HANG);
}

TEST_F(Unsent, AnUnpacedRoomDoesNotFillItsSpoolAfterARefusedHang) {
  recorder_options.mark_share = 1e-5;
  options.put_off_s = 1000;
  options.spool_slots = 4096;
  start_all(3);
  play(5s);
  room.end(Phase::kHung);
  universe.run_for(60s);
  room.end(Phase::kRunning);
  for (int step = 0; step < 60'000; ++step) {
    room.advance();
    universe.run_for(5ms);
  }
  play(1s);
  EXPECT_EQ(answer_to(press(), 30s).reason, "share_full");
}

TEST_F(Unsent, PressesKeepTheirStepsThroughAnOutageThatFillsTheLogsBuffer) {
  options.log_buffer_bytes = 200'000;
  start_all(3);
  universe.wires.isolate("room");
  play(5s);
  std::set<Bytes> unsaved;
  for (int presses = 0; presses < 4; ++presses) {
    unsaved.insert(press().bytes());
    play(5s);
  }
  play(600s);
  room.end(Phase::kExited, 0);
  universe.run_for(3s);
  kill_uplink();
  EXPECT_THAT(files(), testing::SizeIs(2));
  universe.wires.heal();
  EXPECT_TRUE(send_all());
  for (const auto& held : holds(Hold::WINDOW)) unsaved.erase(held.hold.mark().id());
  EXPECT_THAT(unsaved, IsEmpty());
}

TEST_F(Unsent, SoDoesOneWhoseOwnCheckpointWasShed) {
  options.log_buffer_bytes = 12'000'000;
  options.checkpoint_buffer_bytes = options.screenshot_buffer_bytes = 0;
  start_all(3);
  play(5s);
  universe.wires.isolate("room");
  play(1200s);
  const MarkId mark = press();
  play(2200s);
  expect_saved_from_disk(mark);
}

TEST_F(Unsent, SoDoesOneWhoseWindowStartsBeforeTheSpool) {
  options.log_buffer_bytes = 1'000'000;
  start_all(3);
  play(200s);
  universe.wires.isolate("room");
  play(2s);
  const MarkId mark = press(180);
  play(600s);
  expect_saved_from_disk(mark);
}

TEST_F(Unsent, SoDoesOneWhoseEarlierCopyCannotBeRenamed) {
  options.log_buffer_bytes = 200'000;
  options.spare_unsent = {"spare"};
  start_all(3);
  universe.wires.isolate("room");
  play(5s);
  press();
  play(5s);
  universe.storage("room").frozen_folder = "unsent";
  const MarkId mark = press();
  play(600s);
  expect_saved_from_disk(mark);
}

TEST_F(Unsent, SoDoesOneThatOnlyAnEarlierUplinkCouldCopy) {
  options.log_buffer_bytes = 200'000;
  start_all(3);
  universe.wires.isolate("room");
  play(5s);
  const MarkId mark = press();
  play(5s);
  universe.storage("room").claimed_free_bytes = 0;
  ++room.uplink_restarts;
  start_uplink();
  play(600s);
  universe.storage("room").claimed_free_bytes.reset();
  expect_saved_from_disk(mark);
}

TEST_F(Unsent, SoDoesOneThatWasCopiedOnlyAfterAnothersStepsHadLeft) {
  options.log_buffer_bytes = 2'000'000;
  start_all(3);
  universe.wires.isolate("room");
  play(5s);
  press();
  play(400s);
  universe.storage("room").claimed_free_bytes = 0;
  const MarkId mark = press();
  play(150s);
  universe.storage("room").claimed_free_bytes.reset();
  play(600s);
  expect_saved_from_disk(mark);
}

TEST_F(Unsent, ASenderShedsNothingOfACopyThatIsOverTheLogsBuffer) {
  start_all(3);
  universe.wires.isolate("room");
  play(5s);
  const MarkId mark = press();
  play(100s);
  options.log_buffer_bytes = 200'000;
  expect_saved_from_disk(mark);
}

TEST_F(Unsent, ASenderReturnsThoughALiveRoomHasARefusedHang) {
  recorder_options.mark_share = 1e-5;
  start_all(3);
  play(5s);
  room.get_stuck();
  room.end(Phase::kHung);
  universe.run_for(60s);
  EXPECT_FALSE(send_all());
}

TEST_F(Unsent, ARefusedHangKeepsItsStepsThoughTheLogsBufferIsFull) {
  recorder_options.mark_share = 1e-5;
  options.log_buffer_bytes = 50'000;
  start_all(3);
  play(5s);
  room.end(Phase::kHung);
  universe.run_for(60s);
  ASSERT_THAT(files(), ElementsAre(EndsWith(".marks")));
  room.end(Phase::kRunning);
  play(600s);
  end(Phase::kExited, 0);
  uplink_process().run(uplink->keep_unsent());
  kill_uplink();
  recorder_options.mark_share = 0.5;
  for (const os::Address& address : options.recorders) wipe_recorder(address);
  EXPECT_TRUE(send_all());
  ASSERT_EQ(holds(Hold::WINDOW).size(), 1);
  EXPECT_EQ(holds(Hold::WINDOW)[0].hold.steps().first(), 0);
}

TEST_F(Unsent, OrItsRoomPlaysOnForHoursAndThenFindsThemEvicted) {
  recorder_options.mark_share = 1e-5;
  options.put_off_s = 300;
  start_all(3);
  play(5s);
  room.end(Phase::kHung);
  universe.run_for(60s);
  room.end(Phase::kRunning);
  play(600s);
  recorder_options.mark_share = 0.5;
  for (const os::Address& address : options.recorders) wipe_recorder(address);
  play(300s);
  ASSERT_THAT(holds(Hold::WINDOW), IsEmpty());
  EXPECT_TRUE(send_all());
  ASSERT_EQ(holds(Hold::WINDOW).size(), 1);
  expect_held(holds(Hold::WINDOW)[0]);
  EXPECT_THAT(files(), IsEmpty());
}

TEST_F(Unsent, AHangThatIsSavedHoursLaterHasItsAftermath) {
  recorder_options.mark_share = 1e-5;
  options.put_off_s = 300;
  options.lead_up_s = 30;
  start_all(3);
  play(5s);
  room.end(Phase::kHung);
  universe.run_for(60s);
  room.end(Phase::kRunning);
  play(600s);
  recorder_options.mark_share = 0.5;
  for (const os::Address& address : options.recorders) start_recorder(address);
  play(300s);
  ASSERT_EQ(holds(Hold::AFTERMATH).size(), 1);
  EXPECT_EQ(holds(Hold::AFTERMATH)[0].hold.steps().last(), 150);
}

TEST_F(Unsent, ARefusedHangOutlivesItsRoomAndUplinkTogether) {
  recorder_options.mark_share = 1e-5;
  start_all(3);
  play(5s);
  room.get_stuck();
  room.end(Phase::kHung);
  universe.run_for(5min);
  kill_uplink();
  recorder_options.mark_share = 0.5;
  for (const os::Address& address : options.recorders) start_recorder(address);
  EXPECT_TRUE(send_all());
  ASSERT_EQ(holds(Hold::WINDOW).size(), 1);
  EXPECT_EQ(holds(Hold::WINDOW).back().hold.mark().origin(), format::MarkInfo::HANG);
  expect_held(holds(Hold::WINDOW).back());
}

TEST_F(Unsent, SoDoesWhatItsRoomPlayedAfterTheRefusal) {
  recorder_options.mark_share = 1e-5;
  start_all(3);
  play(5s);
  room.end(Phase::kHung);
  universe.run_for(60s);
  room.end(Phase::kRunning);
  play(30s);
  kill_uplink();
  recorder_options.mark_share = 0.5;
  for (const os::Address& address : options.recorders) start_recorder(address);
  EXPECT_TRUE(send_all());
  ASSERT_EQ(holds(Hold::AFTERMATH).size(), 1);
  EXPECT_EQ(holds(Hold::AFTERMATH)[0].hold.steps().last(),
            holds(Hold::WINDOW).at(0).hold.mark().step() + 100);
}

TEST_F(Unsent, ARefusedPressKeepsItsStepsWhileTheRestIsSent) {
  recorder_options.mark_share = 1e-5;
  options.unsent_bytes = 10'000'000;
  leave_file("1-theirs.marks", options.unsent_bytes);  // So the copy comes after the refusal.
  start_all(3);
  universe.wires.isolate("room");
  play(5s);
  const MarkId early = press();
  play(400s);
  room.end(Phase::kExited, 0);
  room.is_gone = true;
  universe.wires.heal();
  universe.run_for(60s);
  disk().remove("unsent/1-theirs.marks");
  EXPECT_FALSE(end());
  universe.run_for(15s);
  kill_uplink();

  recorder_options.mark_share = 0.5;
  for (const os::Address& address : options.recorders) wipe_recorder(address);
  EXPECT_TRUE(send_all());
  ASSERT_EQ(holds(Hold::WINDOW).size(), 1);
  EXPECT_EQ(holds(Hold::WINDOW)[0].hold.mark().id(), early.view());
}

TEST_F(Unsent, NoPressOfATesterWhoWentOnPressingIsLostToAFullShare) {
  recorder_options.mark_share = 1e-5;
  start_all(3);
  universe.wires.isolate("room");
  play(2s);
  for (int presses = 0; presses < 14; ++presses) press();
  room.end(Phase::kExited, 0);
  universe.run_for(3s);
  kill_uplink();
  universe.wires.heal();
  EXPECT_FALSE(send_all());

  recorder_options.mark_share = 0.5;
  for (const os::Address& address : options.recorders) start_recorder(address);
  EXPECT_TRUE(send_all());
  EXPECT_EQ(holds(Hold::WINDOW).size(), 14);
}

TEST_F(Unsent, AMarkThatDoesNotFitGoesToASpareFolder) {
  options.unsent_bytes = 1'000'000;
  options.spare_unsent = {"spare"};
  leave_file("1-theirs.marks", 1'000'000);
  options.writer = "ours";
  end_in_an_outage(Phase::kCrashed);
  kill_uplink();
  EXPECT_THAT(disk().list("spare"), ElementsAre(EndsWith(".marks")));
  disk().remove("unsent/1-theirs.marks");
  universe.wires.heal();
  EXPECT_TRUE(send_all());
  expect_the_crash_saved();
}

TEST_F(Unsent, SoDoesOneThatWasRefused) {
  recorder_options.mark_share = 1e-5;
  options.unsent_bytes = 1'000'000;
  options.spare_unsent = {"spare"};
  leave_file("1-theirs.marks", 1'000'000);
  start_all(3);
  play(5s);
  room.end(Phase::kHung);
  universe.run_for(60s);
  for (const std::string& name : disk().list("spare")) disk().remove("spare/" + name);
  EXPECT_FALSE(end(Phase::kExited, 0));
  EXPECT_THAT(disk().list("spare"), ElementsAre(EndsWith(".marks")));
}

TEST_F(Unsent, ACopyInMemoryDoesNotReplaceOneOnTheDisk) {
  recorder_options.mark_share = 1e-5;
  options.unsent_bytes = 1'000'000;
  options.spare_unsent = {"memory"};
  options.volatile_unsent = "memory";
  start_all(3);
  play(5s);
  room.end(Phase::kHung);
  universe.run_for(60s);
  leave_file("1-theirs.marks", 1'000'000);
  room.end(Phase::kRunning);
  play(30s);
  EXPECT_THAT(disk().list("memory"), ElementsAre(EndsWith(".marks")));
  EXPECT_THAT(files(), testing::SizeIs(2));
}

TEST_F(Unsent, NorDoesALaterOneThatLacksTheSteps) {
  recorder_options.mark_share = 1e-5;
  options.unsent_bytes = 1'000'000;
  options.spare_unsent = {"memory"};
  options.volatile_unsent = "memory";
  options.put_off_s = 300;
  start_all(3);
  play(5s);
  room.end(Phase::kHung);
  universe.run_for(60s);
  leave_file("1-theirs.marks", 1'000'000);
  room.end(Phase::kRunning);
  play(30s);
  disk().remove("unsent/1-theirs.marks");
  play(600s);
  end(Phase::kExited, 0);
  kill_uplink();
  for (const std::string& name : disk().list("memory")) disk().remove("memory/" + name);
  recorder_options.mark_share = 0.5;
  for (const os::Address& address : options.recorders) wipe_recorder(address);
  EXPECT_TRUE(send_all());
  ASSERT_FALSE(holds(Hold::WINDOW).empty());
  expect_held(holds(Hold::WINDOW)[0]);
}

TEST_F(Unsent, ARefusedMarkThatFitsNowhereStaysInMemoryUntilThereIsRoom) {
  recorder_options.mark_share = 1e-5;
  options.unsent_bytes = 1'000'000;
  leave_file("1.marks", 1'000'000);
  start_all(3);
  play(5s);
  recorder_options.mark_share = 0.5;
  const os::Timer making_room = universe.scheduler.at(universe.scheduler.now() + 25min, [&] {
    for (const os::Address& address : options.recorders) start_recorder(address);
  });
  EXPECT_TRUE(end(Phase::kCrashed, SIGSEGV));
  disk().remove("unsent/1.marks");
  expect_the_crash_saved();
}

TEST_F(Unsent, OldHistoryMakesRoomButMarksDoNot) {
  options.unsent_bytes = 3'000'000;
  leave_file("1.marks", 1'000'000);
  leave_file("2.history", 1'000'000);
  leave_file("3.history", 1'000'000);
  end_in_an_outage(Phase::kCrashed);
  EXPECT_THAT(files(), testing::UnorderedElementsAre("1.marks", "3.history", EndsWith(".marks")));
}

TEST_F(Unsent, AMarkThatDoesNotFitStaysInMemory) {
  options.unsent_bytes = 1'000'000;
  leave_file("1.marks", 1'000'000);
  end_in_an_outage(Phase::kCrashed);
  EXPECT_THAT(files(), ElementsAre("1.marks"));
  const os::Timer healing =
      universe.scheduler.at(universe.scheduler.now() + 25min, [&] { universe.wires.heal(); });
  EXPECT_TRUE(end(Phase::kCrashed, SIGSEGV));
  disk().remove("unsent/1.marks");
  expect_the_crash_saved();
}

TEST_F(Unsent, AFileThatCouldNotBeReadIsTriedAgain) {
  end_in_an_outage(Phase::kCrashed);
  kill_uplink();
  universe.wires.heal();
  auto& bad_sector = universe.storage("room").names.at("unsent/" + files().at(0))->bad_sector;
  bad_sector = 100;
  EXPECT_FALSE(send_all());
  bad_sector.reset();
  EXPECT_TRUE(send_all());
  expect_the_crash_saved();
}

TEST_F(Unsent, ADamagedFileIsSetAsideAndAnotherWritersIsLeft) {
  options.writer = "ours";
  end_in_an_outage(Phase::kCrashed);
  kill_uplink();
  universe.wires.heal();
  const auto file = disk().open("unsent/" + files().at(0), os::Disk::IfMissing::kFail);
  file->write(file->size() / 2, "rot");
  leave_file("1-theirs.marks", 100);
  EXPECT_FALSE(send_all());
  EXPECT_THAT(files(), testing::UnorderedElementsAre("1-theirs.marks", EndsWith(".damaged")));
  EXPECT_THAT(holds(Hold::WINDOW), IsEmpty());
}

}  // namespace
}  // namespace tickrec::uplink
