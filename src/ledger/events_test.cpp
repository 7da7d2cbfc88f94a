#include <gmock/gmock.h>

#include "ledger/event_queue.hpp"
#include "ledger/judge.hpp"

namespace tickrec::ledger {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

const Bytes kHook = "hook";

Bytes mark_id(int number) { return fmt::format("{:0{}}", number, MarkId::kSize); }

struct Events : ::testing::Test {
  Events() {
    Change change;
    change.mutable_hook()->set_id(kHook);
    change.mutable_hook()->mutable_add()->set_url("https://a");
    make(change);
  }

  Answer make(Change change) {
    change.set_seen(context.entry++);
    return parse_row<Answer>(judge(table, context, change.SerializeAsString()));
  }
  void save(int number, bool is_recovered = false) {
    Change change;
    MarkRow& mark = *change.mutable_enrol()->add_marks();
    mark.mutable_mark()->set_id(mark_id(number));
    mark.mutable_session()->set_recovered(is_recovered);
    mark.add_windows()->mutable_hold()->set_id(Bytes(HoldId::kSize, 'h'));
    make(change);
  }
  void prove(const std::map<std::string, std::string>& facts) {
    Change change;
    Edit& edit = *change.mutable_prove()->add_edits();
    edit.set_mark(mark_id(0));
    for (const auto& [key, text] : facts) {
      edit.add_values()->set_key(key);
      edit.mutable_values()->rbegin()->set_value(text);
    }
    make(change);
  }
  Answer take_turn(uint64_t courier, const std::vector<Bytes>& delivered = {}) {
    Change change;
    Deliver& deliver = *change.mutable_deliver();
    deliver.set_hook(kHook);
    deliver.set_courier(courier);
    deliver.set_turn_ms(1000);
    deliver.set_wants(10);
    deliver.mutable_delivered()->Add(delivered.begin(), delivered.end());
    return make(change);
  }
  std::vector<protocol::EventType> waiting() const {
    std::vector<protocol::EventType> types;
    for (const auto& [key, event] : rows.under<EventRow>(kEventRows)) types.push_back(event.type());
    return types;
  }

  const Rows none{};
  Table table{none};
  TypedTable rows{table};
  Context context{.unix_ms = 1000};
};

TEST_F(Events, TellOfANewMarkOnceAndOfNoneFromABackup) {
  save(0);
  save(0);
  save(1, true);
  EXPECT_THAT(waiting(), ElementsAre(protocol::MARK_SAVED));
}

TEST_F(Events, TellOfAProofOnlyWhenItChanges) {
  save(0);
  prove({{"proof", "diverged"}, {"proof_detail", "at step 7"}});
  prove({{"proof", "diverged"}, {"proof_detail", "at step 7, in health"}});
  prove({{"proof", "failed"}});
  EXPECT_THAT(waiting(),
              ElementsAre(protocol::MARK_SAVED, protocol::MARK_DIVERGED, protocol::MARK_FAILED));
  EXPECT_EQ(take_turn(1).deliveries().items(1).event().detail(), "at step 7");
}

TEST_F(Events, TellOfAQuickProofAfterItsMark) {
  prove({{"proof", "verified"}});
  EXPECT_THAT(waiting(), IsEmpty());
  save(0);
  EXPECT_THAT(waiting(), ElementsAre(protocol::MARK_SAVED, protocol::MARK_VERIFIED));
}

TEST_F(Events, GoToOneGatewayUntilItsTurnEnds) {
  save(0);
  const Bytes key = take_turn(1).deliveries().items(0).key();
  EXPECT_EQ(take_turn(2).refusal(), Answer::CHANGED);
  context.time_ms += 1000;
  EXPECT_EQ(take_turn(2).deliveries().items(0).key(), key);
  EXPECT_THAT(take_turn(2, {key, key, mark_key(MarkId(mark_id(0)))}).deliveries().items(),
              IsEmpty());
  EXPECT_EQ(rows.totals().hooks(0).delivered(), 1U);
  EXPECT_TRUE(rows.has(mark_key(MarkId(mark_id(0)))));
}

TEST_F(Events, TakeAQuarterOfTheRoomAndCountWhatIsDropped) {
  context.room_bytes = 40'000;
  for (int number = 0; number < 1000; ++number) save(number);
  uint64_t bytes = 0;
  for (const auto& [key, value] : table.scan(kEventRows, end_of(kEventRows), SIZE_MAX))
    bytes += key.size() + value.size();
  EXPECT_EQ(event_bytes_in(rows.totals()), bytes);
  EXPECT_THAT(bytes, ::testing::AllOf(::testing::Gt(9000U), ::testing::Le(10'000U)));
  EXPECT_EQ(rows.totals().hooks(0).dropped() + waiting().size(), 1000U);
  EXPECT_EQ(rows.under<EventRow>(kEventRows).back().second.mark(), mark_id(999));
}

TEST_F(Events, GoWithTheirHook) {
  for (int number = 0; number < 1200; ++number) save(number);
  Change change;
  change.mutable_hook()->set_id(kHook);
  change.mutable_hook()->set_remove(true);
  make(change);
  for (int tick = 0; tick < 3; ++tick) on_tick(table, context);
  save(2000);
  EXPECT_THAT(waiting(), IsEmpty());
  EXPECT_FALSE(awaits_sweep(rows, kHook));
}

}  // namespace
}  // namespace tickrec::ledger
