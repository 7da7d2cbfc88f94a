#include "uplink/test_rig.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;
using format::Hold;
using format::Piece;

struct ManyPresses : testing::Test, TestRig {
  ManyPresses() {
    universe.wires.on_request = [this](const sim::Wires::Request& call) {
      const auto keep = protocol::request_in<protocol::Keep>(call.payload);
      if (keep && keep->hold().purpose() != Hold::SHORTCUT) keep_bytes += call.payload.size();
    };
    start_all(3);
  }

  // Gives the bytes of the holds of one more, but for its shortcut.
  size_t press_for(os::Duration time) {
    for (; time > 0s; time -= 200ms) {
      play(200ms);
      answer_to(press());
    }
    play(30s);
    keep_bytes = 0;
    play(300ms);
    last = press();
    answer_to(last);
    play(30s);
    return keep_bytes;
  }

  size_t keep_bytes = 0;
  MarkId last;
};

TEST_F(ManyPresses, CostNoMoreThanTheFirst) {
  play(800s);
  press_for(200ms);
  const size_t after_one = press_for(200ms);
  const size_t after_many = press_for(60s);
  EXPECT_LT(after_many, after_one * 3 / 2);
  expect_saved(last);
  for (const Held& held : holds(Hold::LEAD_UP)) {
    if (held.hold.mark().id() != last.view()) continue;
    EXPECT_EQ(held.by.size(), 3);
    EXPECT_THAT(held.hold.pieces_size(), testing::AllOf(testing::Gt(400), testing::Lt(750)));
    EXPECT_LT(after_many, held.hold.ByteSizeLong()) << "though it sent three copies of each hold";
    return;
  }
  FAIL() << "it has no lead-up";
}

TEST_F(ManyPresses, AreSavedByARecorderThatKnowsNoRanges) {
  int refusals = 0;
  sim::Wires::Receiver& receiver = universe.wires.receivers.at("r1:1");
  receiver = [&refusals, deliver = receiver](sim::Wires::Request call, const auto& respond) {
    if (auto keep = protocol::request_in<protocol::Keep>(call.payload)) {
      for (Piece& piece : *keep->mutable_hold()->mutable_pieces()) {
        if (piece.kind() != Piece::RANGE) continue;
        piece.set_kind(static_cast<Piece::Kind>(99));
        call.payload = protocol::detail::encode_request(*keep, 1s);
        ++refusals;
        break;
      }
    }
    deliver(call, respond);
  };
  play(100s);
  press_for(2s);
  expect_saved(last);
  EXPECT_EQ(refusals, 1);
}

TEST_F(ManyPresses, AreSavedByARecorderThatHasLostTheirLists) {
  play(100s);
  press_for(200ms);
  wipe_recorder("r1:1");
  play(5s);
  const MarkId mark = press();
  answer_to(mark);
  expect_saved(mark);
}

TEST_F(ManyPresses, OneWhoseStepIsInNoRunYetOutlivesItsUplink) {
  play(40s + 300ms);
  universe.wires.isolate("room");
  const MarkId mark = press();
  universe.run_for(10ms);
  start_uplink();
  universe.wires.rejoin("room");
  EXPECT_EQ(answer_to(mark, 10s).steps.last, room.step());
  expect_saved(mark);
}

}  // namespace
}  // namespace tickrec::uplink
