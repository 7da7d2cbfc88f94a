// A registrar that has lately started names only the holders that have announced themselves since.
#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"
#include "protocol/mark_lookup.hpp"

namespace tickrec::gateway::testing {
namespace {

struct PartialRegistrar : SmallCluster {
  using Names = std::initializer_list<const char*>;

  void hold(format::Hold::Purpose purpose, Names holders) {
    keep.mutable_hold()->set_id(user.host().random.id<HoldId>().bytes());
    keep.mutable_hold()->set_purpose(purpose);
    for (const char* holder : holders) ASSERT_TRUE(ask(keep, holder));
  }
  bool finds_the_widening_from(Names named) {
    keep.mutable_hold()->mutable_steps()->set_last(2000);
    hold(format::Hold::WIDENED, {"d", "e", "f"});
    universe.run_for(1min);
    protocol::Findings found;
    protocol::Match& match = *found.add_matches();
    match.set_id(keep.hold().mark().id());
    for (const std::string name : named) match.add_holders(name + ":1");
    protocol::Seeds seeds(user.host(), {"a:1"}, 3);
    const auto located = user.run(protocol::look_up_mark(
        seeds, found, seeds.standing_of(match.id()), protocol::Locating::kCommand));
    return std::ranges::count(located.holds(), format::Hold::WIDENED, &format::Hold::purpose) > 0;
  }

  protocol::Keep keep = keep_of_new_mark();
};

TEST_F(PartialRegistrar, HidesNoWideningIfAWindowLacksAHolder) {
  hold(format::Hold::WINDOW, {"a", "b", "f"});
  hold(format::Hold::AFTERMATH, {"a", "b", "c"});
  EXPECT_TRUE(finds_the_widening_from({"a", "b", "c"}));
}

TEST_F(PartialRegistrar, NorIfItNamesJustTheFirstWindowsHolders) {
  hold(format::Hold::WINDOW, {"a", "b", "c"});
  EXPECT_TRUE(finds_the_widening_from({"a", "b", "c"}));
}

}  // namespace
}  // namespace tickrec::gateway::testing
