#include "uplink/recorder_pool.hpp"

#include "uplink/test_rig.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using protocol::Place;

// Three gateways that place every room on recorders which its settings do not name.
class SlowGateways : public testing::Test, public TestRig {
 protected:
  void start_with_gateways_that_take(os::Duration time) {
    for (const os::Address& address : placed) start_recorder(address);
    for (const os::Address address : {"gateway:1", "gateway:2", "gateway:3"}) {
      options.gateways.push_back(address);
      gateways_.start<protocol::Server>(gateways_.host(), gateways_.gatekeeper(), address)
          .on<Place>(protocol::kAnyone, [=, this](auto, auto) { return place_after(time); });
    }
    start_all();
  }

  const std::vector<os::Address> placed{"p0:1", "p1:1", "p2:1"};
  int times_asked = 0;

 private:
  os::Task<Place::Reply> place_after(os::Duration time) {
    ++times_asked;
    co_await os::sleep(gateways_.host().loop, time);
    Place::Reply reply;
    for (const os::Address& address : placed) {
      RecorderInfo& recorder = *reply.add_recorders();
      recorder.set_address(address);
      recorder.set_machine(machine_of(address));
    }
    co_return reply;
  }

  sim::Process gateways_{universe, "gateway"};
};

TEST_F(SlowGateways, ANewRoomWaitsForOneWithoutTroublingTheOthers) {
  start_with_gateways_that_take(1800ms);
  play(5s);
  EXPECT_EQ(times_asked, 1);
  EXPECT_THAT(answer_to(press()).holders, testing::UnorderedElementsAreArray(placed));
}

TEST_F(SlowGateways, APressDoesNotWaitForThem) {
  start_with_gateways_that_take(1h);
  play(1s);
  EXPECT_THAT(answer_to(press(), 500ms).holders, testing::IsSubsetOf(options.recorders));
}

TEST_F(SlowGateways, ARoomIsRecordedIfTheyNeverAnswer) {
  start_with_gateways_that_take(1h);
  play(7s);
  EXPECT_THAT(pieces_on(options.recorders), testing::Not(testing::IsEmpty()));
}

os::Task<Place::Reply> placement_of(std::vector<os::Address> addresses) {
  Place::Reply reply;
  for (const os::Address& address : addresses) reply.add_recorders()->set_address(address);
  co_return reply;
}

TEST(RecorderPool, AsksASpareThatNeitherItsSettingsNorItsCacheName) {
  TestRig rig;
  const std::vector<os::Address> living{"p0:1", "p1:1", "p2:1"};
  for (const os::Address& address : living) rig.start_recorder(address);
  const auto place_on = [](sim::Process& by, const os::Address& at,
                           const std::vector<os::Address>& named) {
    by.start<protocol::Server>(by.host(), by.gatekeeper(), at)
        .on<Place>(protocol::kAnyone, [named](auto, auto) { return placement_of(named); });
  };
  sim::Process gateway(rig.universe, "gateway");
  sim::Process spare(rig.universe, "spare");
  place_on(gateway, "gateway:1", {"spare:1"});
  place_on(spare, "spare:1", living);
  rig.options.gateways = {"gateway:1"};
  rig.options.recorders = {"dead:1"};
  rig.start_uplink();
  rig.play(5s);
  EXPECT_THAT(rig.answer_to(rig.press()).holders, testing::UnorderedElementsAreArray(living));
}

TEST(RecorderPool, FollowsTheRecordersOfAnOldStepToTheirNewAddresses) {
  TestRig rig;
  Place::Reply placed, moved;
  sim::Process gateway(rig.universe, "gateway");
  const auto start = [&](const os::Address& address) {
    rig.start_recorder(address);
    *placed.add_recorders() =
        gateway.run(protocol::call(gateway.host(), address, protocol::Ping(), 1s)).recorder();
  };
  gateway.start<protocol::Server>(gateway.host(), gateway.gatekeeper(), "gateway:1")
      .on<Place>(protocol::kAnyone, [&](auto, const Place& request) {
        return request.sought().empty() ? placed : moved;
      });
  for (const std::string name : {"a", "b", "c"}) start(name + ":1");
  rig.options.gateways = {"gateway:1"};
  rig.start_uplink();
  rig.play(400s);
  moved = std::exchange(placed, {});
  for (RecorderInfo& recorder : *moved.mutable_recorders()) {
    const std::string name = TestRig::machine_of(recorder.address());
    rig.recorders.erase(name + ":1");
    rig.universe.storage("moved-" + name) = rig.universe.storage(name).copy();
    recorder.set_address("moved-" + name + ":1");
    rig.start_recorder(recorder.address());
    start("spare-" + name + ":1");
  }
  rig.play(20s);
  EXPECT_EQ(rig.answer_to(rig.press_at(Step(1000)), 60s).outcome,
            shared_memory::Answer::Outcome::kSaved);
}

}  // namespace
}  // namespace tickrec::uplink
