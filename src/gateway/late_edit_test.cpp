// An edit that is stored only once its claim has run out, and another change has been made.
#include "gateway/small_cluster.hpp"

namespace tickrec::gateway::testing {
namespace {

using protocol::EditMark;

struct LateEdit : SmallCluster {
  LateEdit() {
    universe.run_for(kSettle);
    EXPECT_TRUE(ask(replacing("", "fixed"), "east"));
  }

  EditMark replacing(const char* was, const char* status) {
    auto edit = about<EditMark>(mark);
    (*edit.mutable_was())["status"] = was;
    (*edit.mutable_facts())["status"] = status;
    return edit;
  }
  // West's claim and its reports are answered slowly, and its facts stay in the network. It ends
  // when that claim has just run out.
  void begin_reopening() {
    for (const std::string name : {"a", "b", "c", "d", "e", "f"}) {
      sim::Wires::Receiver& receiver = universe.wires.receivers.at(name + ":1");
      receiver = [this, deliver = receiver](const auto& request, const auto& respond) {
        if (request.from != "west") return deliver(request, respond);
        if (request.payload.find("protocol.Append") != Bytes::npos)
          return delayed.push_back(std::bind_front(deliver, request, respond));
        deliver(request, [this, respond](const os::Outcome<Bytes>& reply) {
          timers.push_back(universe.scheduler.at(universe.now() + 1700ms, [=] { respond(reply); }));
        });
      };
    }
    reopening.add(true, protocol::call(user.host(), "west:1", replacing("fixed", "open"), 10s));
    universe.run_for(kRequestTime - 200ms);
    ASSERT_FALSE(delayed.empty());
    if (disks_stall) {
      for (const char* name : {"a", "b", "c", "d", "e", "f"})
        universe.storage(name).syncs_hang = true;
      deliver_facts();
    }
    universe.run_for(300ms);
  }
  void deliver_facts() {
    for (const auto& deliver : std::exchange(delayed, {})) deliver();
  }
  bool is_acknowledged() { return static_cast<bool>(user.run(reopening.next())->outcome); }

  const std::string mark = save_mark({"a", "b", "c"});
  bool disks_stall = false;
  std::vector<std::function<void()>> delayed;
  std::vector<os::Timer> timers;
  os::Group<bool, EditMark::Reply> reopening{user.host().loop};
};

TEST_F(LateEdit, IsNotAcknowledgedOnceAReleaseByFilterHasTakenItsMark) {
  begin_reopening();
  protocol::ReleaseMatching request;
  request.add_marks(mark);
  (*request.mutable_filter()->mutable_facts())["status"] = "fixed";
  ASSERT_EQ(ask(request, "east")->released_size(), 1);
  deliver_facts();
  EXPECT_FALSE(is_acknowledged());
}

TEST_F(LateEdit, IsNotStored) {
  begin_reopening();
  deliver_facts();
  universe.run_for(kGrace);
  EXPECT_EQ(ask(about<protocol::DescribeMark>(mark), "east")->summary().facts().at("status"),
            "fixed");
}

TEST_F(LateEdit, ThatWaitedOnStalledDisksIsNotAcknowledgedAsWellAsARival) {
  disks_stall = true;
  begin_reopening();
  os::Group<bool, EditMark::Reply> rival(user.host().loop);
  rival.add(true, protocol::call(user.host(), "east:1", replacing("fixed", "closed"), 10s));
  universe.run_for(200ms);
  for (const char* name : {"a", "b", "c", "d", "e", "f"}) universe.storage(name).syncs_hang = false;
  ASSERT_TRUE(user.run(rival.next())->outcome);
  EXPECT_FALSE(is_acknowledged());
}

}  // namespace
}  // namespace tickrec::gateway::testing
