#include "gateway/inbox.hpp"

#include <gmock/gmock.h>

#include "os/scope.hpp"
#include "sim/universe.hpp"

namespace tickrec::gateway {
namespace {

using namespace std::chrono_literals;

TEST(Inbox, LargeInventoriesAreHeardInOrderAndASmallOneOvertakesThem) {
  sim::Universe universe;
  sim::Process process(universe, "gateway");
  std::vector<uint64_t> heard;
  Inbox inbox(process.host().loop, [&](const protocol::Inventory& inventory) {
    EXPECT_EQ(inventory.dropped_holds_size(), inventory.sequence() == 4 ? 0 : 1);
    heard.push_back(inventory.sequence());
    return protocol::Inventory::Reply();
  });
  os::Group<int, Bytes> takings(process.host().loop);
  for (const int sequence : {1, 2, 3, 4}) {
    protocol::Inventory inventory;
    inventory.set_sequence(sequence);
    if (sequence < 4) inventory.add_dropped_holds(Bytes(100'000, 'x'));
    takings.add(sequence, inbox.take(inventory.SerializeAsString()));
  }
  universe.run_for(1s);
  EXPECT_THAT(heard, ::testing::ElementsAre(4, 1, 2, 3));
}

}  // namespace
}  // namespace tickrec::gateway
