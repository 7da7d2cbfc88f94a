#include <gtest/gtest.h>

#include "protocol/press_lock.hpp"
#include "uplink/test_rig.hpp"

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

// Another room of the machine has a tester waiting for its first base, and never gets it through.
class RightOfWay : public testing::Test, public TestRig {
 protected:
  RightOfWay() {
    options.cache = "/cache";
    os::Disk& disk = neighbour_.host().disk;
    disk.make_folder(options.cache);
    claim_ = disk.open(options.cache / "first-base-awaited", os::Disk::IfMissing::kCreate);
    EXPECT_TRUE(claim_->try_lock());
    universe.wires.on_reply = [this](const sim::Wires::Request& call, const Bytes& reply) {
      if (!protocol::request_in<protocol::Store>(call.payload)) return;
      const auto stored =
          format::parse<protocol::Store::Reply>(protocol::detail::open_reply(reply), "a reply");
      base_is_stored = base_is_stored || stored.missing().empty();
    };
    start_all();
  }

  bool base_is_stored = false;

 private:
  sim::Process neighbour_{universe, "room"};
  std::shared_ptr<os::File> claim_;
};

TEST_F(RightOfWay, AFirstBaseStandsAsideButNotForEver) {
  play(2s);
  EXPECT_FALSE(base_is_stored);
  play(2s);
  EXPECT_TRUE(base_is_stored);
}

TEST_F(RightOfWay, ARoomWithAPressOfItsOwnDoesNotWait) {
  play(500ms);
  EXPECT_EQ(answer_to(press()).outcome, shared_memory::Answer::Outcome::kSaved);
}

TEST(ClaimOfTheWay, LastsWhileAPressIsAwaitedButNotIfItIsCutOff) {
  TestRig rig;
  rig.options.cache = "/cache";
  rig.start_all();
  sim::Process neighbour(rig.universe, "room");
  protocol::PressLock lock(neighbour.host().disk, rig.options.cache);
  rig.play(5s);
  for (auto& [address, recorder] : rig.recorders) recorder.pause();
  EXPECT_FALSE(lock.is_held_by_another());

  rig.press();
  rig.play(1s);
  EXPECT_TRUE(lock.is_held_by_another());
  rig.play(10s);
  EXPECT_FALSE(lock.is_held_by_another());
}

}  // namespace
}  // namespace tickrec::uplink
