// Rule 18: a gateway with a small part of a core recovers from overload by itself, and orders no
// repair on the view that it had meanwhile.
#include <gtest/gtest.h>

#include "base/log.hpp"
#include "gateway/fake_inventories.hpp"
#include "gateway/gateway.hpp"
#include "simulation/studio.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;
using protocol::MarkSummary;

// The Recovers gate.
constexpr auto kRecovery = 30s;

// What calls cost a real gateway that has one part in `parts` of a core (journal/overload.md).
sim::Wires::Costs costs_at(int parts) {
  return {.handshake = parts * 700us,
          .request = parts * 40us,
          .answer = parts * 60us,
          .byte = parts * 40ns};
}

class Overload : public testing::Test {
 protected:
  void start(unsigned recorders, int parts_of_a_core) {
    log::set_level(log::Level::kOff);
    studio.emplace(universe, Shape{.recorder_machines = recorders,
                                   .doubled_machines = 0,
                                   .gateways = 1,
                                   .budget_bytes = 10'000'000});
    for (const auto& [address, options] : studio->recorder_options) addresses.push_back(address);
    universe.wires.costs[gateway().machine] = costs_at(parts_of_a_core);
    universe.wires.on_reply = [this](const sim::Wires::Request& call, const Bytes&) {
      copies_ordered += protocol::request_in<protocol::CopyHolds>(call.payload) ? 1 : 0;
    };
    ASSERT_TRUE(settles_within(2 * kRecovery));
  }

  Node& gateway() { return studio->gateways.front(); }

  // Each on three of the first `among` recorders, evenly over `time`.
  void save_marks(size_t count, os::Duration time, size_t among) {
    os::Random& random = desk.host().random;
    for (size_t mark = 0; mark < count; ++mark, ++saved) {
      protocol::Keep keep;
      *keep.mutable_hold() =
          gateway::testing::fake_hold(random, gateway::testing::fake_session(random));
      keep.add_objects(random.bytes(100));
      *keep.mutable_hold()->add_pieces() =
          format::pack(format::Piece::LOG, {}, {format::Object(keep.objects(0))}).piece;
      for (size_t copy = 0; copy < 3; ++copy) calls.spawn(hold(keep, (3 * saved + copy) % among));
      universe.run_for(time / count);
    }
  }
  os::Task<> hold(protocol::Keep keep, size_t recorder) {
    const auto reply = co_await protocol::call(desk.host(), addresses[recorder], keep, 10s);
    EXPECT_EQ(reply.answer(), protocol::Keep::Reply::HELD);
  }

  // Whether the gateway comes to answer promptly, hear everyone and list every mark in full.
  bool settles_within(os::Duration time) {
    for (const os::Time end = universe.now() + time; universe.now() < end; universe.run_for(1s)) {
      auto status = desk.run(os::attempt(
          protocol::call(desk.host(), studio->gateway_addresses[0], protocol::GetStatus(), 1s)));
      if (!status) continue;
      const size_t up =
          std::ranges::count(status->recorders(), true, &protocol::RecorderStatus::up);
      if (up == addresses.size() && (*status->mutable_marks())[MarkSummary::HELD] == saved)
        return true;
    }
    return false;
  }

  void expect_recovery() {
    EXPECT_TRUE(settles_within(kRecovery));
    universe.run_for(kRecovery);
    EXPECT_TRUE(settles_within(1s));
    EXPECT_EQ(copies_ordered, 0U);
  }

  sim::Universe universe;
  std::optional<Studio> studio;
  std::vector<os::Address> addresses;
  sim::Process desk{universe, "desk", protocol::Role::kOperator};
  os::Scope calls{desk.host().loop};
  size_t saved = 0;
  size_t copies_ordered = 0;
};

TEST_F(Overload, ATwentiethOfACoreHearsAThousandRecordersAfterALongPause) {
  start(1000, 20);
  gateway().process->pause();
  save_marks(334, 70s, 1000);
  gateway().process->resume();
  expect_recovery();
}

TEST_F(Overload, AGatewayThatWasCutOffCopiesNothing) {
  start(1000, 20);
  save_marks(1000, 10s, 1000);
  for (const os::Duration cut : {6s, 40s}) {
    universe.wires.isolate(gateway().machine);
    universe.run_for(cut);
    universe.wires.heal();
    expect_recovery();
  }
}

TEST_F(Overload, AFifthOfACoreTakesAStormOfMarksWithARestartAtItsPeak) {
  start(1000, 5);
  save_marks(25'000, 30s, 1000);
  gateway().process.reset();
  studio->start(gateway());
  save_marks(25'000, 30s, 1000);
  expect_recovery();
}

TEST_F(Overload, ATenthOfTheMachinesComeBackAndNoOthersMarksAreCopied) {
  start(1000, 5);
  save_marks(3000, 10s, 900);
  for (size_t recorder = 900; recorder < 1000; ++recorder)
    universe.wires.isolate(studio->recorder_at(addresses[recorder]).machine);
  universe.run_for(40s);
  universe.wires.heal();
  expect_recovery();
}

TEST_F(Overload, OneCoreHoldsFiveThousandMachines) {
  start(5000, 1);
  save_marks(5000, 20s, 5000);
  gateway().process.reset();
  studio->start(gateway());
  expect_recovery();
}

}  // namespace
}  // namespace tickrec::simulation
