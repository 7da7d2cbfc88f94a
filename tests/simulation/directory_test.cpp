// Rule 17: recorders find marks and place rooms among themselves, and none works harder for the
// fleet being large.
#include "protocol/hold_maker.hpp"
#include "protocol/recent_tombstones.hpp"
#include "recorder/directory/roster.hpp"
#include "simulation/without_gateways.hpp"

namespace tickrec::simulation {
namespace {

TEST_F(WithoutGateways, AThousandRecordersFindEachNewMarkInAFewHopsOverAFewConnections) {
  start({.recorder_machines = 1000});
  gateway().process.reset();
  constexpr size_t kMarks = 1000;
  for (size_t i = 0; i < kMarks; ++i) {
    const std::string id = save(3 * i).id.hex();
    ASSERT_TRUE(locate(i % 2 == 0 ? id : id.substr(0, 8)));
  }
  EXPECT_EQ(surveys(), 0U);
  EXPECT_LE(calls["tickrec.protocol.AskRegistrar"], 3 * 4 * kMarks);
  EXPECT_LE(most_peers(), 31U);
  EXPECT_THAT(canvassed, testing::ElementsAre(testing::Pair(testing::_, testing::SizeIs(8))));

  calls.clear();
  EXPECT_THAT(refusal(MarkId().hex()), HasSubstr("there is no mark"));
  EXPECT_EQ(calls["tickrec.protocol.SurveyArc"], 999U);
  EXPECT_LE(most_peers(), 31U);
  EXPECT_THAT(canvassed, testing::ElementsAre(testing::Pair(testing::_, testing::SizeIs(8))));
}

TEST_F(WithoutGateways, WithATenthCutOffEveryMarkInReachIsFoundAndNoneIsSaidNotToExist) {
  start({.recorder_machines = 300});
  gateway().process.reset();
  std::vector<Saved> marks;
  for (size_t first = 0; first < 60; ++first) marks.push_back(save(first));
  universe.run_for(30s);
  for (size_t i = 0; i < 30; ++i) universe.wires.isolate(machine_of(addresses[i]));
  for (size_t first = 60; first-- > 0;) {
    auto located = locate(marks[first].id.hex());
    if (first + 2 >= 30) {
      EXPECT_TRUE(located) << first << ": " << located.error().what();
    } else {
      EXPECT_EQ(located.error().cause(), Cause::kUnavailable);
    }
  }
  EXPECT_THAT(refusal(MarkId().hex()), HasSubstr("30 of the recorders cannot be heard"));
}

TEST_F(WithoutGateways, AReleasedMarkIsRefusedThoughTheLedgerWaitsForSlowDisks) {
  start({.recorder_machines = 5});
  const MarkId released = save(0).id, edited = save(0).id;
  universe.run_for(5s);
  release(released);
  for (const os::Address& recorder : addresses)
    universe.storage(machine_of(recorder)).added_to_syncs = 900ms;
  protocol::EditMark edit;
  edit.set_mark(edited.hex());
  for (int turn = 0; turn < 10; ++turn) {
    (*edit.mutable_facts())["owner"] = std::to_string(turn);
    std::ignore = desk.run(
        os::attempt(protocol::call(desk.host(), studio->gateway_addresses[0], edit, 50ms)));
    EXPECT_THAT(refusal(released.hex()), HasSubstr("was released")) << turn;
    universe.run_for(3s);
  }
}

TEST_F(WithoutGateways, MarksAreRepairedWithNearlyHalfOfALargeFleetLost) {
  constexpr size_t kLost = 11;
  start({.recorder_machines = 24});
  std::vector<Saved> marks;
  for (size_t first = 0; first < addresses.size(); ++first) marks.push_back(save(first));
  universe.run_for(30s);
  gateway().process.reset();
  std::vector<os::Address> left;
  for (size_t i = 0; i < addresses.size(); ++i) {
    if (i % 3 != 0 && i - left.size() < kLost) {
      studio->node_at(addresses[i]).process.reset();
    } else {
      left.push_back(addresses[i]);
    }
  }
  universe.run_for(2min);
  for (const Saved& mark : marks) {
    protocol::ListHolds question;
    question.set_mark(mark.id.bytes());
    int copies = 0;
    for (const os::Address& recorder : left) copies += ask(recorder, question).holds_size();
    EXPECT_GE(copies, 3);
  }
}

TEST_F(WithoutGateways, APrefixMustHaveOneMatch) {
  start({.recorder_machines = 100});
  gateway().process.reset();
  const MarkId one = MarkId::parse("abcdef01000000000000");
  const MarkId other = MarkId::parse("abcdef02000000000000");
  const MarkId far = MarkId::parse("a0000000000000000000");
  for (const MarkId* id : {&one, &other, &far}) save(random().below(90), id);
  EXPECT_THAT(refusal("abcdef"), HasSubstr("give more digits"));
  EXPECT_THAT(refusal("a"), HasSubstr("give more digits"));
  EXPECT_EQ(locate("abcdef02")->holds(0).mark().id(), other.view());
  EXPECT_EQ(locate("A0")->holds(0).mark().id(), far.view());
  EXPECT_THAT(refusal("xyz"), HasSubstr("is not an id"));
}

class InAnyFleet : public WithoutGateways, public testing::WithParamInterface<unsigned> {
 protected:
  InAnyFleet() { start({.recorder_machines = GetParam()}); }

  int holders_of(const Saved& mark) {
    protocol::Survey survey;
    *survey.mutable_subject() = protocol::subject_of(mark.id.hex(), protocol::Subject::MARK);
    survey.set_time_ms(2000);
    return ask(addresses.back(), survey).findings().matches(0).holders_size();
  }
};
INSTANTIATE_TEST_SUITE_P(Of, InAnyFleet, testing::Values(10, 100));

TEST_P(InAnyFleet, AReleaseOutlivesEveryKeeperThatStoredIt) {
  const Saved mark = save(0);
  universe.run_for(5s);
  release(mark.id);
  const auto status = ask(studio->gateway_addresses[0], protocol::GetStatus());
  gateway().process.reset();
  ASSERT_EQ(status.keepers_size(), 9);
  for (const os::Address& keeper : status.keepers()) {
    studio->node_at(keeper).process.reset();
    universe.storage(machine_of(keeper)) = {};
    studio->start(studio->node_at(keeper));
    universe.run_for(1min);
  }
  EXPECT_THAT(refusal(mark.id.hex()), HasSubstr("released by desk"));
  EXPECT_EQ(holders_of(mark), 3);
}

TEST_P(InAnyFleet, RecordersReplaceLostCopiesWithinAMinuteByThemselves) {
  const Saved mark = save(0);
  gateway().process.reset();
  for (const os::Address& holder : mark.holders) {
    studio->node_at(holder).process.reset();
    universe.run_for(1min);
  }
  EXPECT_EQ(holders_of(mark), 3);
}

TEST_P(InAnyFleet, AWipedDiskIsRepairedThoughTheGatewayThatItToldDiesFirst) {
  const Saved mark = save(0);
  universe.run_for(5s);
  Node& wiped = studio->node_at(mark.holders[0]);
  wiped.process.reset();
  universe.storage(wiped.machine) = {};
  studio->start(wiped);
  universe.run_for(1s);
  gateway().process.reset();
  ASSERT_EQ(holders_of(mark), 2);
  universe.run_for(1min);
  EXPECT_EQ(holders_of(mark), 3);
}

TEST_P(InAnyFleet, AMarkIsFoundAfterRepairHasMovedEveryCopy) {
  const Saved mark = save(0);
  for (const os::Address& holder : mark.holders) {
    studio->node_at(holder).process.reset();
    universe.run_for(40s);
  }
  gateway().process.reset();
  EXPECT_EQ(locate(mark.id.hex())->holders_size(), 3);
  EXPECT_EQ(surveys(), 0U);
}

TEST_P(InAnyFleet, AMarkOpensWithThreeMachinesDownAndTheGatewayRestarted) {
  const Saved mark = save(1);
  universe.run_for(5s);
  for (size_t i = 0; i < 3; ++i) studio->node_at(addresses[i]).process.reset();
  studio->start(gateway());
  for (int second = 0; second < 60; second += 5) {
    EXPECT_TRUE(locate(mark.id.hex())) << second;
    universe.run_for(5s);
  }
}

TEST_F(WithoutGateways, OneSilentZoneHidesNoWindowButSilenceInTwoMay) {
  start({.recorder_machines = 8, .zones = 2});
  const std::string lost = studio->recorder_at(addresses[0]).zone;
  std::ranges::stable_partition(addresses, [&](const os::Address& recorder) {
    return studio->recorder_at(recorder).zone == lost;
  });
  settings.recorders.assign(addresses.end() - 3, addresses.end());
  const Saved mark = save(3);
  universe.run_for(5s);
  for (size_t i = 0; i < 4; ++i) studio->node_at(addresses[i]).process.reset();
  universe.run_for(1min);
  LocateMark request;
  request.set_mark(mark.id.hex());
  EXPECT_EQ(locate(mark.id.hex())->unheard(), 0U);
  EXPECT_EQ(ask(studio->gateway_addresses[0], request).unheard(), 0U);
  studio->node_at(addresses[7]).process.reset();
  EXPECT_GT(locate(mark.id.hex())->unheard(), 0U);
}

TEST_F(WithoutGateways, APressFindsTheOnlyThreeOfALargeFleetThatHaveRoom) {
  start({.recorder_machines = 200});
  gateway().process.reset();
  const auto new_hold = [&](size_t bytes) {
    format::Hold hold =
        gateway::testing::fake_hold(random(), gateway::testing::fake_session(random()));
    const format::Object object(random().bytes(bytes));
    *hold.add_pieces() = format::pack(format::Piece::LOG, {}, {object}).piece;
    return std::pair(hold, object.content());
  };
  // The others are not called full, but have no room for such a mark.
  for (size_t i = 3; i < addresses.size(); ++i) {
    protocol::Keep keep;
    std::tie(*keep.mutable_hold(), *keep.add_objects()) = new_hold(1);
    keep.mutable_hold()->mutable_pieces(0)->set_bytes(4'100'000);
    keep.mutable_hold()->mutable_pieces(0)->set_objects(0, random().id<ObjectId>().bytes());
    ASSERT_EQ(ask(addresses[i], keep).answer(), protocol::Keep::Reply::MISSING);
  }
  protocol::ObjectSender sender(desk.host(), {});
  for (int press = 0; press < 3; ++press) {
    auto [hold, object] = new_hold(1'000'000);
    hold.mutable_session()->set_map(fmt::format("map {}", press));
    protocol::HoldOrder order{.hold = hold, .attached = {object}};
    order.more = [&, session = hold.session()](const std::vector<protocol::RecorderInfo>& known) {
      return protocol::call(desk.host(), addresses.back(), protocol::place_request(session, known),
                            10s);
    };
    const protocol::HoldResult result = desk.run(protocol::make_hold(sender, order));
    EXPECT_TRUE(result.held()) << result.problem;
  }
}

TEST_P(InAnyFleet, AfterAllHaveRestartedAMarkOpensAtOnceAndIsSoonConfirmed) {
  const Saved mark = save(1);
  gateway().process.reset();
  for (Node& node : studio->recorders) node.process.reset();
  for (size_t i = 3; i < addresses.size(); ++i) studio->start(studio->node_at(addresses[i]));
  universe.run_for(1s);
  EXPECT_TRUE(locate(mark.id.hex()));
  universe.run_for(5s);
  EXPECT_TRUE(locate(mark.id.hex())->confirmed());
}

TEST_F(WithoutGateways, TwoSilentMachinesHideNoReleaseHoweverManyRecordersTheyHave) {
  start({.recorder_machines = 10}, 10);
  const Saved mark = save(0);
  gateway().process.reset();
  const auto machine_is_down = [&](const os::Address& recorder) {
    return machine_of(recorder) == machine_of(addresses[0]) ||
           machine_of(recorder) == machine_of(addresses[5]);
  };
  ASSERT_EQ(std::ranges::count_if(addresses, machine_is_down), 4);
  for (Node& node : studio->recorders) node.process.reset();
  for (const os::Address& recorder : addresses) {
    if (!machine_is_down(recorder)) studio->start(studio->node_at(recorder));
  }
  universe.run_for(5s);
  EXPECT_TRUE(locate(mark.id.hex()));
}

// Repair copies it meanwhile, to recorders that have run throughout.
TEST_F(WithoutGateways, AReleaseIsNotUndoneByAHolderThatWasDownAndANewGateway) {
  start({.recorder_machines = 10});
  const Saved mark = save(0);
  universe.run_for(5s);
  studio->node_at(mark.holders[0]).process.reset();
  release(mark.id);
  gateway().process.reset();
  for (size_t i = 1; i <= 3; ++i) studio->node_at(addresses[i]).process.reset();
  studio->start(studio->node_at(mark.holders[0]));
  studio->start(gateway());
  for (int second = 0; second < 90; second += 5) {
    universe.run_for(5s);
    EXPECT_THAT(refusal(mark.id.hex()), HasSubstr("released by desk")) << second;
  }
  EXPECT_GT(calls["tickrec.protocol.CopyHolds"], 0U);
}

TEST_P(InAnyFleet, AReleaseIsToldHoweverManyHoldersMissedIt) {
  for (const bool restarted : {false, true}) {
    for (size_t missed = 0; missed <= 3; ++missed) {
      const Saved mark = save(0);
      universe.run_for(5s);
      for (size_t i = 0; i < missed; ++i) universe.wires.isolate(machine_of(mark.holders[i]));
      release(mark.id);
      universe.run_for(3s);
      gateway().process.reset();
      universe.wires.heal();
      for (size_t i = 0; restarted && i < missed; ++i)
        studio->start(studio->node_at(mark.holders[i]));
      universe.run_for(100ms);
      EXPECT_THAT(refusal(mark.id.hex()), HasSubstr("released by desk")) << missed << restarted;
      studio->start(gateway());
      universe.run_for(20s);
    }
  }
}

TEST_F(WithoutGateways, ALargeFleetTellsOfAReleaseAfterThoseWhoKnewHaveRestarted) {
  start({.recorder_machines = 18});
  std::vector<Saved> marks;
  for (int i = 0; i < 30; ++i) marks.push_back(save(0));
  universe.run_for(5s);
  for (const os::Address& holder : marks[0].holders) universe.wires.isolate(machine_of(holder));
  universe.run_for(6s);
  for (const Saved& mark : marks) release(mark.id);
  universe.run_for(2s);
  gateway().process.reset();
  universe.wires.heal();
  for (size_t i = 3; i < addresses.size(); ++i) {
    studio->start(studio->node_at(addresses[i]));
    universe.run_for(1s);
  }
  universe.run_for(25s);
  for (const Saved& mark : marks)
    EXPECT_THAT(refusal(mark.id.hex()), HasSubstr("released by desk"));
}

TEST_F(WithoutGateways, AnOldReleaseIsToldThoughItsHoldersHaveHeardNoGatewaySince) {
  start({.recorder_machines = 18});
  const Saved mark = save(0);
  const Saved kept = save(0);
  universe.run_for(20s);
  for (const os::Address& holder : mark.holders) universe.wires.isolate(machine_of(holder));
  release(mark.id);
  gateway().process.reset();
  universe.run_for(2 * protocol::kTombstoneRecency);
  for (size_t i = 3; i < addresses.size(); ++i) studio->start(studio->node_at(addresses[i]));
  universe.wires.heal();
  universe.run_for(protocol::kTombstoneRecency);
  EXPECT_THAT(refusal(mark.id.hex()), HasSubstr("released by desk"));
  EXPECT_TRUE(locate(kept.id.hex()));
}

TEST_F(WithoutGateways, AnOldMarkNeedsNoSurveyWhileAGatewayHearsItsHolders) {
  start({.recorder_machines = 30});
  const Saved mark = save(0);
  for (int second = 0; second < 60; ++second, universe.run_for(1s))
    EXPECT_TRUE(locate(mark.id.hex()));
  EXPECT_EQ(surveys(), 0U);
}

TEST_P(InAnyFleet, ADrainedRecorderIsForgottenAndASilentOneIsNot) {
  studio->node_at(addresses[0]).process.reset();
  universe.run_for(5min);
  EXPECT_THAT(refusal("0123"), HasSubstr("1 of the recorders cannot be heard"));
  protocol::Drain drain;
  drain.set_recorder(addresses[0]);
  drain.set_change(protocol::Drain::LOST);
  ask(studio->gateway_addresses[0], drain);
  universe.run_for(5min);
  EXPECT_THAT(refusal("0123"), HasSubstr("there is no mark"));
}

class Placing : public WithoutGateways {
 protected:
  // All at once, through any recorder, and each then streams to its first three.
  void open_rooms(size_t rooms, size_t maps) {
    os::Group<size_t> opening(desk.host().loop);
    for (size_t room = 0; room < rooms; ++room)
      opening.add(room, open_room(fmt::format("map{}", room % maps)));
    while (auto opened = desk.run(opening.next()))
      ASSERT_TRUE(opened->outcome) << opened->outcome.error().what();
  }

  os::Task<> open_room(std::string map) {
    co_await os::sleep(desk.host().loop, random().up_to(1s));
    protocol::Store store;
    *store.mutable_session() = gateway::testing::fake_session(random());
    store.mutable_session()->set_id(protocol::new_session_id("desk", random()).bytes());
    store.mutable_session()->set_map(map);
    const protocol::Place place = protocol::place_request(store.session(), {});
    const os::Address& seed = addresses[random().below(addresses.size())];
    const auto placed = co_await protocol::call(desk.host(), seed, place, 10s);
    std::set<std::string> zones;
    int taken = 0;
    for (int i = 0; i < placed.recorders_size() && taken < 3; ++i) {
      const protocol::RecorderInfo& recorder = placed.recorders(i);
      auto reply =
          co_await os::attempt(protocol::call(desk.host(), recorder.address(), store, 10s));
      if (!reply && !protocol::is_busy(reply.error())) throw Error(reply.error());
      ++(reply ? taken : turned_away);
      if (!reply) continue;
      zones.insert(recorder.zone());
      ++streams[recorder.address()][map];
    }
    EXPECT_EQ(taken, 3);
    EXPECT_EQ(zones.size(), std::max(studio->shape.zones, 1U));
  }

  std::pair<unsigned, size_t> busiest_and_maps_stored() {
    unsigned busiest = 0;
    size_t stored = 0;
    for (const auto& [recorder, by_map] : streams) {
      unsigned total = 0;
      for (const auto& [map, count] : by_map) total += count;
      busiest = std::max(busiest, total);
      stored += by_map.size();
    }
    RecordProperty("busiest", static_cast<int>(busiest));
    RecordProperty("turned_away", turned_away);
    RecordProperty("maps_stored", static_cast<int>(stored));
    RecordProperty("most_peers", static_cast<int>(most_peers()));
    return {busiest, stored};
  }

  std::map<os::Address, std::map<std::string, unsigned>> streams;
  int turned_away = 0;
};

// The average is 12 streams. Chance would give 23 on the busiest, and store 10,400 maps.
TEST_F(Placing, FourThousandRoomsMeetByMapAndMakeNoHotSpot) {
  start({.recorder_machines = 1000, .zones = 3});
  gateway().process.reset();
  open_rooms(4000, 40);
  const auto [busiest, stored] = busiest_and_maps_stored();
  EXPECT_LE(busiest, 22U);
  EXPECT_LE(stored, 2500U);
}

TEST_F(Placing, ARestartedRoomFindsItsMapThoughThoseRecordersAreALittleBusier) {
  start({.recorder_machines = 10});
  open_rooms(1, 1);
  universe.run_for(20s);
  protocol::Store other;
  for (int room = 0; room < 4; ++room) {
    *other.mutable_session() = gateway::testing::fake_session(random());
    other.mutable_session()->set_id(protocol::new_session_id("desk", random()).bytes());
    for (const auto& [recorder, by_map] : streams) ask(recorder, other);
  }
  open_rooms(1, 1);
  EXPECT_EQ(streams.size(), 3U);
}

// The average is 12 streams.
TEST_F(Placing, RoomsDoNotCrowdWhenHopsTimeOut) {
  start({.recorder_machines = 300});
  // Only the way to a map's first place is quick, so its busy answer is the best that there is.
  std::set<uint64_t> first_places;
  for (const char* map : {"1 map0", "1 map1", "1 map2"}) first_places.insert(recorder::key_of(map));
  for (auto& [address, receive] : universe.wires.receivers) {
    receive = [inner = receive, first_places](const sim::Wires::Request& call, auto respond) {
      const auto near = protocol::request_in<protocol::PlaceNear>(call.payload);
      if (!near || first_places.contains(near->route().key())) inner(call, respond);
    };
  }
  open_rooms(1200, 3);
  EXPECT_LE(busiest_and_maps_stored().first, 32U);
}

// The average of the others is 20 streams.
TEST_F(Placing, RoomsDoNotCrowdWhenTwoRecordersInFiveRefuseData) {
  start({.recorder_machines = 100});
  for (size_t i = 0; i < 40; ++i) {
    protocol::Drain drain;
    drain.set_recorder(addresses[i]);
    drain.set_change(protocol::Drain::START);
    ask(studio->gateway_addresses[0], drain);
  }
  universe.run_for(1min);
  universe.wires.usual_delay = 100ms;
  open_rooms(400, 4);
  EXPECT_LE(busiest_and_maps_stored().first, 40U);
}

TEST_F(Placing, ACrowdedRecorderTurnsNewRoomsAwayUnlessTheyHaveNowhereElse) {
  start({.recorder_machines = 100});
  std::vector<protocol::Store> rooms(33);
  const auto stream = [&](const protocol::Store& store) {
    return desk.run(os::attempt(protocol::call(desk.host(), addresses[0], store, 1s)));
  };
  for (protocol::Store& store : rooms) {
    *store.mutable_session() = gateway::testing::fake_session(random());
    store.mutable_session()->set_id(protocol::new_session_id("desk", random()).bytes());
    ASSERT_TRUE(&store == &rooms.back() || stream(store));
  }
  EXPECT_TRUE(protocol::is_busy(stream(rooms.back()).error()));
  EXPECT_TRUE(stream(rooms.front()));
  EXPECT_EQ(desk.host().detector.condition(addresses[0]).load, 100);
  universe.run_for(2s);
  EXPECT_EQ((*stream(rooms.front())).crowd(), 0U) << "those that it admitted may stay";
  EXPECT_TRUE(stream(rooms.back()));
  EXPECT_EQ((*stream(rooms.front())).crowd(), 33U);
}

TEST_F(Placing, OneMapSpreadsOverTheFleet) {
  start({.recorder_machines = 300});
  open_rooms(1200, 1);
  EXPECT_LE(busiest_and_maps_stored().first, 22U);
}

TEST_P(InAnyFleet, RoomsOfOneMapMeetEvenIfTheyNeverRunTogether) {
  gateway().process.reset();
  std::set<os::Address> used;
  for (size_t room = 0; room < 10; ++room) {
    format::SessionInfo session = gateway::testing::fake_session(random());
    session.set_map("dunes");
    const auto placed = ask(addresses[room], protocol::place_request(session, {}));
    for (int i = 0; i < 3; ++i) used.insert(placed.recorders(i).address());
    universe.run_for(20s);
  }
  EXPECT_EQ(used.size(), 3U);
}

}  // namespace
}  // namespace tickrec::simulation
