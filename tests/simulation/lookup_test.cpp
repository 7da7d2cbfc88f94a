// Whom a look-up asks, and whose word it takes.
#include "ledger/agreement.pb.h"
#include "simulation/without_gateways.hpp"

namespace tickrec::simulation {
namespace {

class LookUps : public WithoutGateways {
 protected:
  void cut(const os::Address& one, std::span<const os::Address> others) {
    for (const os::Address& other : others) {
      if (other == one) continue;
      universe.wires.cut(machine_of(one), machine_of(other));
      universe.wires.cut(machine_of(other), machine_of(one));
    }
  }
  void count_calls_from_desk() {
    universe.wires.on_request = [this](const sim::Wires::Request& call) {
      if (call.from != "desk") return;
      ++from_desk[std::string(protocol::detail::open_request(call.payload).name)];
      if (protocol::request_in<protocol::Find>(call.payload)) ++asked_to_find[call.to];
    };
  }

  std::map<std::string, unsigned> from_desk;
  std::map<os::Address, unsigned> asked_to_find;
};

class LoneSeed : public LookUps, public testing::WithParamInterface<unsigned> {
 protected:
  LoneSeed() {
    start({.recorder_machines = GetParam()});
    settings.recorders = {addresses[3], addresses[4]};
    mark = save(0);
    universe.run_for(5s);
    gateway().process.reset();
  }
  void expect_it_to_open() {
    for (int turn = 0; turn < 30; ++turn, universe.run_for(1s))
      EXPECT_EQ(refusal(mark.id.hex().substr(0, turn % 2 == 0 ? 8 : 20)), "it was opened") << turn;
  }

  Saved mark;
};
INSTANTIATE_TEST_SUITE_P(Among, LoneSeed, testing::Values(5, 12, 60));

TEST_P(LoneSeed, ThatReachesNobodyHidesNoMark) {
  cut(addresses[3], addresses);
  expect_it_to_open();
}

TEST_P(LoneSeed, NorDoSeedsThatReachAllButTheHolders) {
  for (const os::Address& seed : settings.recorders) cut(seed, mark.holders);
  expect_it_to_open();
}

struct EveryPiece : LookUps, testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(WithAGatewayOrNone, EveryPiece, testing::Bool());

TEST_P(EveryPiece, IsFoundThoughTheRegistrarsLackItsOnlyHolder) {
  const bool has_gateway = GetParam();
  start({.recorder_machines = 48});
  protocol::Store store;
  *store.mutable_session() = gateway::testing::fake_session(random());
  store.mutable_session()->set_id(protocol::new_session_id("desk", random()).bytes());
  const auto add = [&](format::Piece::Kind kind, StepRange steps) {
    store.add_objects(random().bytes(100));
    *store.add_pieces() =
        format::pack(kind, steps, {format::Object(*store.objects().rbegin())}).piece;
  };
  for (const auto kind : {format::Piece::BUILD, format::Piece::BASE, format::Piece::LOG})
    add(kind, {});
  for (size_t holder = 0; holder < 3; ++holder) ask(addresses[holder], store);
  add(format::Piece::SCREENSHOT, {});
  ask(addresses[3], store);
  universe.run_for(5s);
  if (!has_gateway) gateway().process.reset();
  universe.wires.meddle = [&](const sim::Wires::Request& call, Bytes& frame) {
    if (call.to == studio->gateway_addresses[0] ||
        !protocol::request_in<protocol::Find>(call.payload))
      return;
    protocol::Find::Reply partial;
    protocol::Match& match = *partial.mutable_findings()->add_matches();
    match.set_id(store.session().id());
    match.mutable_holders()->Add(addresses.begin(), addresses.begin() + 3);
    frame = protocol::detail::encode_reply(partial);
  };
  const auto list = [&] {
    protocol::Gateways gateways(desk.host(), studio->gateway_addresses);
    protocol::Directory directory(desk.host(), gateways, settings);
    protocol::LocateSteps request;
    request.set_session(to_hex(store.session().id()));
    request.set_every_piece(true);
    return desk.run(directory.locate(request));
  };
  const auto whole = list();
  EXPECT_EQ(std::ranges::count(whole.pieces(), format::Piece::SCREENSHOT, &format::Piece::kind), 1);
  EXPECT_EQ(whole.silent_holders(), 0U);
  studio->node_at(addresses[3]).process.reset();
  EXPECT_GT(list().silent_holders(), 0U);
  universe.run_for(10s);
  EXPECT_GT(list().silent_holders(), 0U);
  EXPECT_EQ(surveys(), has_gateway ? 0U : 3U);
}

TEST_F(LookUps, OldStepsThatAreLackingAreSoughtThroughAGatewayAndNobodyIsSurveyed) {
  start({.recorder_machines = 48});
  format::SessionInfo session = gateway::testing::fake_session(random());
  session.set_id(protocol::new_session_id("desk", random()).bytes());
  session.set_steps_per_second(30);
  const auto store_log = [&](size_t holder, uint64_t first) {
    protocol::Store store;
    *store.mutable_session() = session;
    store.add_objects(random().bytes(100));
    *store.add_pieces() = format::pack(format::Piece::LOG, {Step(first), Step(first + 29)},
                                       {format::Object(store.objects(0))})
                              .piece;
    ask(addresses[holder], store);
  };
  for (size_t holder = 0; holder < 3; ++holder) store_log(holder, 3000);
  store_log(3, 0);
  universe.run_for(5s);
  universe.wires.meddle = [&](const sim::Wires::Request& call, Bytes& frame) {
    if (call.to == studio->gateway_addresses[0] ||
        !protocol::request_in<protocol::Find>(call.payload))
      return;
    protocol::Find::Reply partial;
    protocol::Match& match = *partial.mutable_findings()->add_matches();
    match.set_id(session.id());
    match.mutable_holders()->Add(addresses.begin(), addresses.begin() + 3);
    frame = protocol::detail::encode_reply(partial);
  };
  protocol::Gateways gateways(desk.host(), studio->gateway_addresses);
  protocol::Directory directory(desk.host(), gateways, settings);
  protocol::LocateSteps request;
  request.set_session(to_hex(session.id()));
  request.mutable_steps()->set_last(100);
  const auto located = desk.run(directory.locate(request));
  EXPECT_THAT(located.holders(),
              testing::Contains(testing::Property(&protocol::RecorderInfo::address, addresses[3])));
  EXPECT_EQ(located.silent_holders(), 0U);
  EXPECT_EQ(surveys(), 0U);

  studio->node_at(addresses[3]).process.reset();
  universe.run_for(10s);
  EXPECT_GT(desk.run(directory.locate(request)).silent_holders(), 0U);
  EXPECT_EQ(surveys(), 0U);
}

TEST_F(LookUps, SlowHoldersAreWaitedForAndNobodyIsSurveyed) {
  start({.recorder_machines = 40});
  const Saved mark = save(0);
  universe.run_for(5s);
  for (const os::Duration delay : {2s, 10s}) {
    std::list<os::Timer> delays;
    const auto receivers = universe.wires.receivers;
    for (const os::Address& holder : mark.holders) {
      universe.wires.receivers[holder] = [&, deliver = receivers.at(holder)](auto& call,
                                                                             auto respond) {
        if (!protocol::request_in<protocol::ListHolds>(call.payload)) return deliver(call, respond);
        delays.push_back(desk.host().loop.after(delay, std::bind_front(deliver, call, respond)));
      };
    }
    EXPECT_EQ(static_cast<bool>(locate(mark.id.hex())), delay == 2s);
    universe.wires.receivers = receivers;
  }
  EXPECT_EQ(surveys(), 0U);
}

TEST_F(LookUps, SlowRegistrarsMakeNoSurvey) {
  start({.recorder_machines = 100});
  const Saved mark = save(0);
  for (auto& [address, receiver] : universe.wires.receivers) {
    receiver = [deliver = receiver](const auto& call, const auto& respond) {
      if (!protocol::request_in<protocol::AskRegistrar>(call.payload)) deliver(call, respond);
    };
  }
  EXPECT_THAT(refusal(mark.id.hex()), HasSubstr("too slow"));
  EXPECT_EQ(surveys(), 0U);
}

TEST_F(LookUps, ASlowLedgerGetsOneReadForEachQuestion) {
  start({.recorder_machines = 20});
  gateway().process.reset();
  size_t reads = 0;
  std::list<os::Timer> delays;
  for (auto& [address, receiver] : universe.wires.receivers) {
    receiver = [&, deliver = receiver](const auto& call, const auto& respond) {
      const auto submit = protocol::request_in<ledger::Submit>(call.payload);
      if (!submit || submit->read().ranges().empty()) return deliver(call, respond);
      ++reads;
      delays.push_back(desk.host().loop.after(700ms, std::bind_front(deliver, call, respond)));
    };
  }
  protocol::Seeds seeds(desk.host(), settings.recorders, 3);
  EXPECT_TRUE(desk.run(seeds.standing_of(MarkId().bytes())).confirmed());
  EXPECT_EQ(reads, 1U);
}

TEST_F(LookUps, ColdCommandsSpreadOverTheSeedsAndLaterOnesLeaveThemAlone) {
  constexpr unsigned kSeeds = 32, kEach = 10;
  start({.recorder_machines = 300, .calendars_agree = true});
  settings.recorders.assign(addresses.end() - kSeeds, addresses.end());
  const Saved mark = save(0);
  universe.run_for(2s);
  count_calls_from_desk();
  for (unsigned turn = 0; turn < kSeeds * kEach; ++turn) ASSERT_TRUE(locate(mark.id.hex()));
  // One round trip to a seed, and one to the holders, from which the play then fetches.
  EXPECT_THAT(from_desk, testing::ElementsAre(
                             testing::Pair("tickrec.protocol.Find", kSeeds * kEach),
                             testing::Pair("tickrec.protocol.ListHolds", 3 * kSeeds * kEach)));
  for (const os::Address& seed : settings.recorders)
    EXPECT_THAT(asked_to_find[seed], testing::AllOf(testing::Gt(0U), testing::Lt(3 * kEach)));

  settings.cache = "/cache";
  asked_to_find.clear();
  for (unsigned turn = 0; turn < 100; ++turn, universe.run_for(2s))
    ASSERT_TRUE(locate(mark.id.hex()));
  unsigned at_seeds = 0;
  for (const os::Address& seed : settings.recorders) at_seeds += asked_to_find[seed];
  EXPECT_LE(at_seeds, 30U);  // They are a tenth of the fleet.
}

TEST_F(LookUps, RememberedRecordersThatAreGoneHideNoMark) {
  start({.recorder_machines = 40});
  settings.cache = "/cache";
  const Saved mark = save(0);
  ASSERT_TRUE(locate(mark.id.hex()));
  for (size_t other = 3; other + 4 < addresses.size(); ++other) {
    universe.wires.cut("desk", machine_of(addresses[other]));
  }
  for (int turn = 0; turn < 20; ++turn) EXPECT_TRUE(locate(mark.id.hex()));
  EXPECT_LT(slowest, 300ms);
}

}  // namespace
}  // namespace tickrec::simulation
