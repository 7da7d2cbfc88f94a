#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

class Crowding : public OneRecorder {
 protected:
  protocol::Store::Reply send_first_base(size_t bytes) {
    const Room room = new_room();
    const protocol::Store request = store_of(room, {piece(Piece::BASE, 0, 0, bytes, 4)});
    return client.run(object_sender.deliver(machine.address(), request));
  }
};

TEST_F(Crowding, ARecorderIsQuietUntilAThirdSessionSendsInBulk) {
  EXPECT_TRUE(send_first_base(100'000).quiet());
  send_first_base(1000);
  EXPECT_TRUE(send_first_base(100'000).quiet());
  EXPECT_FALSE(send_first_base(100'000).quiet());
  universe.run_for(2s);
  EXPECT_TRUE(send_first_base(100'000).quiet());
}

TEST_F(Crowding, ASpreadUploadRestsOnlyInACrowd) {
  object_sender.pacer().spread(1);
  send_first_base(100'000);
  const auto takes_a_turn_at_once = [&] {
    protocol::Pacer::Turn turn(object_sender.pacer(), protocol::Urgency::kHistory,
                               machine.address());
    const os::Time began = client.host().loop.now();
    client.run(turn.wait());
    return client.host().loop.now() - began < 1ms;
  };
  EXPECT_TRUE(takes_a_turn_at_once());
  send_first_base(100'000);
  send_first_base(100'000);
  EXPECT_FALSE(takes_a_turn_at_once());
}

}  // namespace
}  // namespace tickrec::recorder::testing
