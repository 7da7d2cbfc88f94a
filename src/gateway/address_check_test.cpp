#include "gateway/address_check.hpp"

#include <gmock/gmock.h>

#include "gateway/fake_fleet.hpp"

namespace tickrec::gateway {
namespace {

using namespace testing;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

struct AddressCheckTest : ::testing::Test, FakeFleet {
  AddressCheckTest() { add_recorders(8); }
  const std::string& address(size_t recorder) { return recorders[recorder].info.address(); }

  // Each of the keys keeps saying that it cannot call its values.
  protocol::GetStatus::Reply status_after(std::map<size_t, std::vector<size_t>> unreached) {
    for (uint64_t second = 0; second < 15; ++second) {
      universe.run_for(1s);
      for (size_t from = 0; from < recorders.size(); ++from) {
        protocol::Inventory inventory = recorders[from].take_inventory();
        inventory.set_uptime_ms(1000 * (60 + second));
        for (const size_t other : unreached[from]) inventory.add_unreached(address(other));
        index.hear(inventory, true);
        check.hear(*index.fleet().find(RecorderId(recorders[from].info.id())), inventory);
      }
    }
    protocol::GetStatus::Reply status;
    check.warn(status);
    return status;
  }

  Workers workers{process.host(), index.fleet()};
  AddressCheck check{process.host().loop, index.fleet(), workers};
};

TEST_F(AddressCheckTest, OneThatIsLinkedToTwoThatAreCutOffIsNotNamedWithThem) {
  EXPECT_THAT(status_after({{0, {1, 2}}, {1, {0, 2, 3, 4}}, {2, {0, 1, 5, 6}}}).warnings(),
              ElementsAre(HasSubstr(fmt::format(": 2 ({}, {});", address(1), address(2)))));
}

}  // namespace
}  // namespace tickrec::gateway
