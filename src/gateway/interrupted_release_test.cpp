// A release by filter that broke off must not take a mark that is reopened afterwards.
#include <gmock/gmock.h>

#include "gateway/small_cluster.hpp"

namespace tickrec::gateway::testing {
namespace {

struct InterruptedRelease : SmallCluster {
  InterruptedRelease() {
    universe.run_for(kSettle);
    EXPECT_TRUE(set_status("fixed"));
  }

  os::Outcome<protocol::EditMark::Reply> set_status(const char* status) {
    auto edit = about<protocol::EditMark>(mark);
    (*edit.mutable_facts())["status"] = status;
    return ask(edit, "east");
  }
  // West's tombstones stay in the network, on their way to each recorder.
  void begin_release() {
    for (const std::string name : {"a", "b", "c", "d", "e", "f"}) {
      sim::Wires::Receiver& receiver = universe.wires.receivers.at(name + ":1");
      receiver = [this, name, deliver = receiver](const auto& request, const auto& respond) {
        if (request.from != "west" || request.payload.find("protocol.Append") == Bytes::npos)
          return deliver(request, respond);
        delayed[name] = std::bind_front(deliver, request, respond);
      };
    }
    protocol::ReleaseMatching request;
    request.add_marks(mark);
    (*request.mutable_filter()->mutable_facts())["status"] = "fixed";
    EXPECT_FALSE(user.run(os::attempt(protocol::call(user.host(), "west:1", request, 1s))));
    universe.wires.isolate("west");
  }
  bool is_released() {
    universe.run_for(kGrace);
    return ask(about<protocol::DescribeMark>(mark), "east")->summary().state() ==
           protocol::MarkSummary::RELEASED;
  }

  const std::string mark = save_mark({"a", "b", "c"});
  std::map<std::string, std::function<void()>> delayed;
};

TEST_F(InterruptedRelease, HasNoEffectIfItArrivesAfterAnEdit) {
  begin_release();
  universe.run_for(kGrace);
  ASSERT_TRUE(set_status("reopened"));
  ASSERT_FALSE(delayed.empty());
  for (const auto& [name, deliver] : delayed) deliver();
  EXPECT_FALSE(is_released());

  universe.wires.isolate("f");  // The edit has ended the doubt.
  EXPECT_TRUE(set_status("open"));
}

TEST_F(InterruptedRelease, StopsEditsWhileASilentRecorderMayHaveStoredIt) {
  begin_release();
  universe.wires.isolate("a");
  delayed.at("a")();
  universe.run_for(kGrace);
  const auto edited = set_status("reopened");
  ASSERT_FALSE(edited);
  EXPECT_THAT(edited.error().what(), ::testing::HasSubstr("broke off"));
  universe.wires.rejoin("a");
  EXPECT_TRUE(is_released());
}

TEST_F(InterruptedRelease, StopsEditsWhileAStalledDiskHasIt) {
  begin_release();
  universe.storage("a").syncs_hang = true;
  delayed.at("a")();
  universe.run_for(9s);
  const bool is_reopened = static_cast<bool>(set_status("reopened"));
  universe.storage("a").syncs_hang = false;
  EXPECT_FALSE(is_reopened && is_released());
}

// It is expected to fail, and tests/e2e/cluster/test_open_bugs.py runs it.
TEST_F(InterruptedRelease, DISABLED_StopsThemThoughTheOtherHoldersHaveRestarted) {
  begin_release();
  universe.wires.isolate("a");
  delayed.at("a")();
  for (const char* holder : {"b", "c"}) start_recorder(holder);
  universe.run_for(kGrace);
  const bool is_reopened = static_cast<bool>(set_status("reopened"));
  universe.wires.rejoin("a");
  EXPECT_FALSE(is_reopened && is_released());
}

}  // namespace
}  // namespace tickrec::gateway::testing
