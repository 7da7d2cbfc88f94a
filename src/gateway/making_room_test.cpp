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
    const protocol::HoldOrder order{.hold = keep.hold(),
                                    .more = protocol::placed_by(gateways, keep.hold().session())};
    const os::Time start = user.host().loop.now();
    Answer answer = Answer::kUnreachable;
    while (answer == Answer::kUnreachable && user.host().loop.now() < start + 1min)
      answer = user.run(protocol::make_hold(sender, order)).answer;
    took = user.host().loop.now() - start;
    return answer;
  }
  static os::Task<std::vector<Bytes>> read(const std::map<ObjectId, Bytes>& contents,
                                           std::vector<ObjectId> ids) {
    std::vector<Bytes> found;
    for (const ObjectId& id : ids) found.push_back(contents.at(id));
    co_return found;
  }

  std::vector<std::string> saved;
  os::Duration took{};
};

TEST_F(MakingRoom, MovesMarksForAPressThatFitsOnOnlyTwoMachines) {
  fill({"a", "b", "c"}, 2);
  fill({"a", "b", "d"}, 2);
  fill({"a", "c", "d"}, 3);
  fill({"b", "c", "d"}, 3);
  EXPECT_EQ(press(3), Answer::kHeld);
  EXPECT_LT(took, 15s);
  universe.run_for(1min);
  for (const std::string& mark : saved) EXPECT_EQ(holders_of(mark).size(), 3U);
}

TEST_F(MakingRoom, RefusesAtOnceIfNothingCanMove) {
  running.clear();
  for (const char* name : {"a", "b", "c"}) universe.storage(name) = {};
  for (const char* name : {"east", "west"}) start_gateway(name);
  for (const char* name : {"a", "b", "c"}) start_recorder(name);
  universe.run_for(kGrace);
  fill({"a", "b", "c"}, 7);
  EXPECT_EQ(press(3), Answer::kShareFull);
  EXPECT_LT(took, 1s);
}

}  // namespace
}  // namespace tickrec::gateway::testing
