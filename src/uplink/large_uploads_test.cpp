// Rule 44: a room sends each byte of a press once, and crosses to a far site once.
#include "format/stripes.hpp"
#include "gateway/gateway.hpp"
#include "protocol/bulk/bulk.pb.h"
#include "uplink/test_rig.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using format::Hold;

struct LargeUploads : testing::Test, TestRig {
  static constexpr size_t kObjectBytes = 100'000;

  LargeUploads() : TestRig(1, kObjectBytes) {
    room.own_objects = 40;
    room.step_cpu_us = 5000;
    options.waypoint_interval_s = 1000;
    universe.wires.on_request = [this](const sim::Wires::Request& request) {
      if (request.from == "room") sent_bytes += request.payload.size();
      if (on_request) on_request(request);
    };
  }

  void start(int count) {
    for (int i = 0; i < count; ++i) recorder_options.seeds.push_back(fmt::format("r{}:1", i));
    start_all(count);
  }
  // Returns the mark's holders.
  std::vector<os::Address> press_and_finish() {
    play(50s);
    sent_bytes = 0;
    const MarkId mark = press();
    const std::vector<os::Address> holders = answer_to(mark, 5s).holders;
    play(25s);
    expect_saved(mark);
    return holders;
  }
  uint64_t checkpoint_bytes() const { return room.own_objects * kObjectBytes; }

  void expect_shortcut_on_each_holder() {
    const std::vector<Held> shortcuts = holds(Hold::SHORTCUT);
    ASSERT_EQ(shortcuts.size(), 1);
    EXPECT_GE(shortcuts[0].by.size(), 3);
    for (const os::Address& holder : shortcuts[0].by) {
      if (recorders.contains(holder)) fetch(shortcuts[0].hold.pieces(0), {holder});
    }
  }
  // As a recorder of 0.3.0 would.
  template <typename Request>
  void refuse() {
    universe.wires.meddle = [](const sim::Wires::Request& request, Bytes& reply) {
      if (protocol::request_in<Request>(request.payload)) reply = "not a reply";
    };
  }

  uint64_t sent_bytes = 0;
  std::function<void(const sim::Wires::Request&)> on_request;
};

TEST_F(LargeUploads, APressSendsEachByteOnceAndStripesItsPointsOverOthers) {
  start(9);
  const std::vector<os::Address> holders = press_and_finish();
  expect_shortcut_on_each_holder();
  ASSERT_EQ(holds(Hold::SPLITS).size(), 1);
  const Hold splits = holds(Hold::SPLITS)[0].hold;
  ASSERT_EQ(splits.stripes_size(), 5);
  const std::vector<format::Piece> points = format::points_of(splits);
  ASSERT_GE(points.size(), 3);
  EXPECT_LT(sent_bytes, (1 + points.size()) * checkpoint_bytes() * 11 / 10);

  const auto& shared = splits.hints(0).objects();
  std::vector<format::Piece> by_stripe(splits.stripes_size());
  for (const format::Piece& point : points) {
    for (const Bytes& id : point.objects()) {
      if (std::ranges::count(shared, id) == 0)
        by_stripe[format::stripe_of(id, by_stripe.size())].add_objects(id);
    }
  }
  for (int stripe = 0; stripe < splits.stripes_size(); ++stripe) {
    EXPECT_THAT(holders, testing::Not(testing::Contains(splits.stripes(stripe))));
    fetch(by_stripe[stripe], {splits.stripes(stripe)});
  }
}

TEST_F(LargeUploads, PressesThatShareAShortcutSendOnlyThePointsThatTheyAdd) {
  room.own_objects = 80;
  start(9);
  play(50s);
  answer_to(press());
  play(1s);
  ASSERT_EQ(holds(Hold::SPLITS).size(), 1);
  sent_bytes = 0;
  for (int count = 0; count < 4; ++count) {
    answer_to(press());
    play(1s);
  }
  const std::vector<Held> splits = holds(Hold::SPLITS);
  ASSERT_EQ(splits.size(), 5);
  for (const Held& held : splits) EXPECT_FALSE(format::points_of(held.hold).empty());
  EXPECT_LT(sent_bytes, 2 * checkpoint_bytes());
}

TEST_F(LargeUploads, ARoomWhosePointsWereTooSlowSendsNoneForAWhile) {
  start(9);
  play(50s);
  const auto has_points = [&](const MarkId& mark) {
    return std::ranges::any_of(holds(Hold::WINDOW), [&](const Held& held) {
      return MarkId(held.hold.mark().id()) == mark && !held.hold.split_steps().empty();
    });
  };
  const auto press_and_play = [&](os::Duration time) {
    const MarkId mark = press();
    answer_to(mark, 5s);
    play(time);
    return has_points(mark);
  };
  const os::Duration usual_delay = std::exchange(universe.wires.usual_delay, 400ms);
  EXPECT_TRUE(press_and_play(14s));
  universe.wires.usual_delay = usual_delay;
  EXPECT_FALSE(press_and_play(70s));
  EXPECT_TRUE(press_and_play(20s));
  EXPECT_TRUE(press_and_play(1s));
}

TEST_F(LargeUploads, OnAFullCoreAnEarlierShortcutWaitsWhileAPressHasNoAnswer) {
  start(3);
  room.step_cpu_us = 0;  // So that it has no points.
  for (const os::Address& recorder : options.recorders)
    universe.wires.costs[machine_of(recorder)].byte = 100ns;
  for (const bool is_core_full : {true, false}) {
    play(50s);
    answer_to(press());
    recorders.at("r0:1").pause();
    press();
    if (is_core_full) uplink_process().host().loop.note_lag(2s);
    sent_bytes = 0;
    universe.run_for(600ms);
    EXPECT_EQ(sent_bytes > checkpoint_bytes() / 2, !is_core_full) << sent_bytes;
    recorders.at("r0:1").resume();
  }
}

TEST_F(LargeUploads, InASmallClusterTheHoldersHaveTheStripes) {
  start(3);
  const std::vector<os::Address> holders = press_and_finish();
  ASSERT_EQ(holds(Hold::SPLITS).size(), 1);
  EXPECT_THAT(holds(Hold::SPLITS)[0].hold.stripes(), testing::UnorderedElementsAreArray(holders));
}

TEST_F(LargeUploads, RecordersThatTakeNoStripesAreSentNone) {
  refuse<protocol::OfferStripe>();
  start(9);
  press_and_finish();
  expect_shortcut_on_each_holder();
  EXPECT_TRUE(holds(Hold::STRIPE).empty());
}

TEST_F(LargeUploads, TheRoomSendsWhatHoldersCannotCopyAmongThemselves) {
  start(3);
  play(10s);
  for (const char* from : {"r0", "r1", "r2"}) {
    for (const char* to : {"r0", "r1", "r2"}) {
      if (from != to) universe.wires.cut(from, to);
    }
  }
  press_and_finish();
  expect_shortcut_on_each_holder();
}

TEST_F(LargeUploads, ALenderThatIsLostCostsTheShortcutNoCopy) {
  start(9);
  os::Timer loss;
  bool has_struck = false;
  on_request = [&](const sim::Wires::Request& request) {
    const auto borrow = protocol::request_in<protocol::Borrow>(request.payload);
    if (!borrow || std::exchange(has_struck, true)) return;
    loss = universe.scheduler.after(
        0s, [this, lender = borrow->loans(0).lender()] { recorders.erase(lender); });
  };
  press_and_finish();
  EXPECT_TRUE(has_struck);
  expect_shortcut_on_each_holder();
}

TEST_F(LargeUploads, IfOneStripeFailsAllAreWithdrawn) {
  start(9);
  bool has_struck = false;
  on_request = [&](const sim::Wires::Request& request) {
    const auto keep = protocol::request_in<protocol::Keep>(request.payload);
    if (keep && keep->hold().purpose() == Hold::STRIPE && !keep->objects().empty() &&
        !std::exchange(has_struck, true))
      universe.wires.isolate(machine_of(request.to));
  };
  press_and_finish();
  EXPECT_TRUE(has_struck);
  expect_shortcut_on_each_holder();
  EXPECT_TRUE(holds(Hold::SPLITS).empty());
  EXPECT_TRUE(holds(Hold::STRIPE).empty());
}

// Two of three recorders are 80 ms away, and the room has 20 MB.
struct TwoSites : LargeUploads {
  TwoSites() {
    universe.wires.sites = {{"r1", "far"}, {"r2", "far"}};
    room.own_objects = 200;
    room.step_cpu_us = 0;
  }

  os::Duration time_to_save_a_young_rooms_press() {
    start(3);
    kill_uplink();
    universe.run_for(10s);
    start_uplink();
    play(200ms);
    const os::Time pressed = universe.now();
    const MarkId mark = press();
    answer_to(mark, 1min);
    const os::Duration took = universe.now() - pressed;
    crossed_bytes = universe.wires.bytes_between_sites;
    expect_saved(mark);
    return took;
  }

  uint64_t crossed_bytes = 0;
};

TEST_F(TwoSites, AYoungRoomsPressCrossesOnceAndFillsTheLink) {
  EXPECT_LT(time_to_save_a_young_rooms_press(), 1200ms);
  EXPECT_LT(crossed_bytes, checkpoint_bytes() * 12 / 10);
}

TEST_F(TwoSites, ANarrowLinkIsFilledToo) {
  universe.wires.far_link.time_per_byte = 400ns;
  const os::Duration least = universe.wires.far_link.time_per_byte * checkpoint_bytes();
  EXPECT_LT(time_to_save_a_young_rooms_press(), least * 3 / 2);
}

struct ThreeSites : LargeUploads {
  ThreeSites() {
    for (int i = 0; i < 9; ++i) {
      if (i % 3 > 0) universe.wires.sites[fmt::format("r{}", i)] = i % 3 == 1 ? "west" : "east";
    }
    room.step_cpu_us = 0;
    options.gateways = recorder_options.gateways = {"gateway:1"};
    gateway.start<gateway::Gateway>(gateway.host(), gateway::GatewayOptions{.listen = "gateway:1"},
                                    gateway.gatekeeper());
    start(9);
    kill_uplink();
    universe.run_for(20s);
    start_uplink();
    play(20s);
    on_request = [this](const sim::Wires::Request& request) {
      const auto keep = protocol::request_in<protocol::Keep>(request.payload);
      if (keep && site_of(request.to) == "east") asked_in_the_east.insert(request.to);
    };
  }

  std::string site_of(const os::Address& recorder) const {
    const auto found = universe.wires.sites.find(machine_of(recorder));
    return found == universe.wires.sites.end() ? "home" : found->second;
  }
  std::set<std::string> sites_that_save_a_press() {
    asked_in_the_east.clear();
    const MarkId mark = press();
    std::set<std::string> sites;
    for (const os::Address& holder : answer_to(mark, 5s).holders) sites.insert(site_of(holder));
    expect_saved(mark);
    return sites;
  }

  sim::Process gateway{universe, "gateway"};
  std::set<os::Address> asked_in_the_east;
};

TEST_F(ThreeSites, APressWaitsForALostOneOnlyOnce) {
  EXPECT_THAT(sites_that_save_a_press(), testing::ElementsAre("east", "home", "west"));
  play(30s);
  for (const auto& [machine, site] : universe.wires.sites) {
    if (site == "east") universe.wires.isolate(machine);
  }
  EXPECT_THAT(sites_that_save_a_press(), testing::ElementsAre("home", "west"));
  EXPECT_EQ(asked_in_the_east.size(), 1);
  play(2min);
  EXPECT_THAT(sites_that_save_a_press(), testing::ElementsAre("home", "west"));
  EXPECT_THAT(asked_in_the_east, testing::IsEmpty());
}

}  // namespace
}  // namespace tickrec::uplink
