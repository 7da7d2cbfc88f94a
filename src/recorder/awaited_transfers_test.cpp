#include "protocol/press_lock.hpp"
#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

class AwaitedTransfer : public OneRecorder {
 protected:
  AwaitedTransfer() {
    machine.options.uplinks_cache = "/cache";
    machine.restart();
    object_sender.pacer().spread(1'000'000'000);
  }

  os::Task<> keep_asking(Keep request) {
    for (;; co_await os::sleep(loop, 50ms))
      co_await protocol::call(client.host(), machine.address(), request, 1s);
  }

  os::Duration time_to_send_a_first_base() {
    return time_to_send(100'000, protocol::Urgency::kHistory);
  }

  os::Duration time_to_send(size_t bytes, protocol::Urgency urgency) {
    const os::Time began = loop.now();
    const protocol::Store base = store_of(new_room(), {piece(Piece::BASE, 0, 0, bytes, 4)});
    const auto reply = client.run(object_sender.deliver(machine.address(), base, urgency));
    EXPECT_EQ(reply.missing_size(), 0);
    return loop.now() - began;
  }

  bool machine_is_claimed() {
    sim::Process uplink(universe, machine.options.machine);
    return !protocol::PressLock(uplink.host().disk, "/cache").take();
  }

  os::Loop& loop = client.host().loop;
  os::Scope press{loop};
};

TEST_F(AwaitedTransfer, PausesFirstBasesHereAndOnItsMachineButNotForEver) {
  EXPECT_LT(time_to_send_a_first_base(), 500ms);
  EXPECT_FALSE(machine_is_claimed());

  press.spawn(keep_asking(new_keep()));
  universe.run_for(100ms);
  EXPECT_TRUE(machine_is_claimed());
  const os::Duration took = time_to_send_a_first_base();
  EXPECT_GE(took, 3s);
  EXPECT_LT(took, 4s);

  press.cancel();
  universe.run_for(300ms);
  EXPECT_FALSE(machine_is_claimed());
  EXPECT_LT(time_to_send_a_first_base(), 500ms);
}

TEST_F(AwaitedTransfer, PausesALargeBaseForLonger) {
  press.spawn(keep_asking(new_keep()));
  universe.run_for(100ms);
  const os::Duration took = time_to_send(5 * kMB, protocol::Urgency::kHistory);
  EXPECT_GE(took, 5s);
  EXPECT_LT(took, 6s);
}

TEST_F(AwaitedTransfer, PausesALargeWaypointButNoScreenshot) {
  object_sender.pacer().hurry();
  press.spawn(keep_asking(new_keep()));
  universe.run_for(100ms);
  EXPECT_GE(time_to_send(5 * kMB, protocol::Urgency::kExtra), 5s);
  EXPECT_LT(time_to_send(100'000, protocol::Urgency::kSpare), 500ms);
}

TEST_F(AwaitedTransfer, OfARoomOnItsMachinePausesFirstBasesHere) {
  sim::Process uplink(universe, machine.options.machine);
  protocol::PressLock lock(uplink.host().disk, "/cache");
  ASSERT_TRUE(lock.take());
  EXPECT_GE(time_to_send_a_first_base(), 3s);
  lock.release();
  EXPECT_LT(time_to_send_a_first_base(), 500ms);
}

TEST_F(AwaitedTransfer, IsNeverARepair) {
  Keep repair = new_keep();
  repair.set_repair(true);
  press.spawn(keep_asking(repair));
  universe.run_for(100ms);
  EXPECT_LT(time_to_send_a_first_base(), 500ms);
}

TEST_F(AwaitedTransfer, DoesNotHoldUpARoomThatHasItsFirstBase) {
  object_sender.pacer().hurry();
  press.spawn(keep_asking(new_keep()));
  universe.run_for(100ms);
  EXPECT_LT(time_to_send_a_first_base(), 500ms);
}

TEST_F(AwaitedTransfer, OfAShortcutLeavesItsSenderOnceAndInOrder) {
  constexpr int kObjects = 24;
  Room room = new_room();
  Keep shortcut = keep_of(room, {piece(Piece::SHORTCUT, 5, 5, 3 * kMB, kObjects)});
  shortcut.mutable_hold()->set_purpose(format::Hold::SHORTCUT);
  std::vector<ObjectId> sent;
  protocol::ObjectSender watched(client.host(), [&](std::vector<ObjectId> ids) {
    sent.insert(sent.end(), ids.begin(), ids.end());
    return source(std::move(ids));
  });
  os::Group<int, Keep::Reply> holds(loop);
  for (const Machine* to : {&machine, &add_machine(), &add_machine()})
    holds.add(0, watched.deliver(to->address(), shortcut, protocol::Urgency::kShortcut));
  while (auto held = client.run(holds.next()))
    EXPECT_EQ(held->outcome->answer(), Keep::Reply::HELD);

  ASSERT_EQ(sent.size(), kObjects);
  for (int i = 0; i < kObjects; ++i)
    EXPECT_EQ(sent[i].view(), shortcut.hold().pieces(0).objects(i));
}

}  // namespace
}  // namespace tickrec::recorder::testing
