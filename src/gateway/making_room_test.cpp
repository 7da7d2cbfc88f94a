// A mark that is too large for what most shares have left.
#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"
#include "protocol/hold_maker.hpp"

namespace tickrec::gateway::testing {
namespace {

using Answer = protocol::HoldResult::Answer;

// A share is 10 MB.
struct MakingRoom : SmallCluster {
  void fill(std::initializer_list<const char*> holders, int megabytes) {
    for (int i = 0; i < 2 * megabytes; ++i) saved.push_back(save_mark(holders, 500'000));
    universe.run_for(kGrace);
  }
  void fill_four_machines_to(int megabytes) {
    const std::array names{"a", "b", "c", "d"};
    for (int i = 0; 3 * i < 8 * megabytes; ++i)
      saved.push_back(save_mark({names[i % 4], names[(i + 1) % 4], names[(i + 2) % 4]}, 500'000));
    universe.run_for(kGrace);
  }
  // As an uplink does, it tries until there is an answer.
  Answer press(int megabytes) {
    protocol::Keep keep = keep_of_new_mark();
    std::map<ObjectId, Bytes> contents{{format::Object(keep.objects(0)).id(), keep.objects(0)}};
    for (int i = 0; i < 2 * megabytes; ++i) {
      const format::Object object(user.host().random.bytes(500'000));
      contents[object.id()] = object.content();
      *keep.mutable_hold()->add_pieces() = format::pack(format::Piece::LOG, {}, {object}).piece;
    }
    protocol::ObjectSender sender(user.host(), std::bind_front(read, std::cref(contents)));
    protocol::Gateways gateways(user.host(), {"west:1"});
    protocol::HoldOrder order{.hold = keep.hold(),
                              .more = protocol::placed_by(gateways, keep.hold().session())};
    const Bytes secret = protocol::give_fresh_id(order.hold, user.host().random);
    const os::Time start = user.host().loop.now();
    result = {};
    while (result.answer == Answer::kUnreachable && user.host().loop.now() < start + 1min)
      result = user.run(protocol::make_hold(sender, order));
    const Answer answer = result.answer;
    took = user.host().loop.now() - start;
    std::vector<os::Address> all{"a:1", "b:1", "c:1", "d:1", "e:1", "f:1"};
    if (answer != Answer::kHeld)
      user.run(protocol::withdraw_hold(user.host(), order.hold, secret, all));
    return answer;
  }
  static os::Task<std::vector<Bytes>> read(const std::map<ObjectId, Bytes>& contents,
                                           std::vector<ObjectId> ids) {
    std::vector<Bytes> found;
    for (const ObjectId& id : ids) found.push_back(contents.at(id));
    co_return found;
  }

  std::vector<std::string> saved;
  protocol::HoldResult result;
  os::Duration took{};
};

TEST_F(MakingRoom, KeepsRoomOnThreeMachinesForMarksOfTheSizeThatComes) {
  fill_four_machines_to(4);
  saved.push_back(save_mark({"a", "b", "c"}, 3'000'000));
  saved.push_back(save_mark({"d", "e", "f"}, 3'000'000));
  universe.run_for(kGrace);
  EXPECT_EQ(press(3), Answer::kHeld);
  EXPECT_LT(took, 1s);
  universe.run_for(1min);
  for (const std::string& mark : saved) EXPECT_EQ(holders_of(mark).size(), 3U);
  const uint64_t orders = ask(protocol::GetStatus())->repair().done();
  universe.run_for(5min);
  EXPECT_EQ(ask(protocol::GetStatus())->repair().done(), orders);
}

TEST_F(MakingRoom, LetsAPressThatWasLargerThanAnyBeforeSucceedWhenItIsRepeated) {
  fill_four_machines_to(7);
  press(3);
  EXPECT_LT(took, 1s);
  universe.run_for(kGrace);
  EXPECT_EQ(press(3), Answer::kHeld);
}

TEST_F(MakingRoom, TellsSuchAPressThatTheSharesAreOnlyUnevenIfNoMarkMoves) {
  fill_four_machines_to(7);
  cut({"a", "b", "c", "d"}, {"e", "f"});
  press(3);
  EXPECT_LT(took, 1200ms);
  EXPECT_TRUE(result.only_uneven);
  EXPECT_THAT(result.problem, ::testing::HasSubstr("try again in a few seconds"));
  EXPECT_THAT(result.problem, ::testing::Not(::testing::HasSubstr("full")));
}

TEST_F(MakingRoom, SavesTheFirstSuchPress) {
  fill_four_machines_to(7);
  EXPECT_EQ(press(3), Answer::kHeld);
}

TEST_F(MakingRoom, RefusesAtOnceIfNothingCanMove) {
  running.clear();
  for (const char* name : {"a", "b", "c"}) universe.storage(name) = {};
  for (const char* name : {"east", "west"}) start_gateway(name);
  for (const char* name : {"a", "b", "c"}) start_recorder(name);
  universe.run_for(kGrace);
  fill({"a", "b", "c"}, 7);
  EXPECT_EQ(press(3), Answer::kShareFull);
  EXPECT_FALSE(result.only_uneven);
  EXPECT_LT(took, 1s);
}

}  // namespace
}  // namespace tickrec::gateway::testing
