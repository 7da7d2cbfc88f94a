#include "recorder/testing.hpp"

namespace tickrec::recorder::testing {
namespace {

using ::testing::HasSubstr;

// The share is 5 MB, and a mark takes a hundredth of it.
struct Quotas : OneRecorder {
  static constexpr uint64_t kShare = 5 * kMB;

  sim::Process& room_of(const std::string& team) {
    return rooms.try_emplace(team, universe, "host-" + team, protocol::Role::kRoom, team)
        .first->second;
  }
  Keep::Reply send(const std::string& team, const Keep& request) {
    sim::Process& room = room_of(team);
    protocol::ObjectSender sender(room.host(), [this](auto ids) { return source(ids); });
    return room.run(sender.deliver(machine.address(), request));
  }
  Keep mark_of(const std::string& team) {
    Room room = new_room(team);
    return keep_of(room, play(room, 10, 44'000));
  }
  // Presses until it is refused.
  Keep::Reply fill(const std::string& team) {
    for (;;) {
      const Keep request = mark_of(team);
      Keep::Reply reply = send(team, request);
      if (reply.answer() != Keep::Reply::HELD) return reply;
      saved.push_back(request);
    }
  }
  void press(const std::string& team) {
    saved.push_back(mark_of(team));
    EXPECT_EQ(send(team, saved.back()).answer(), Keep::Reply::HELD) << team;
  }
  uint64_t held_by(const std::string& team) const {
    const protocol::Usage usage = machine.usage();
    const auto found = std::ranges::find(usage.teams(), team, &protocol::TeamUsage::team);
    return found == usage.teams().end() ? 0 : found->held_bytes();
  }
  uint64_t percent_full() const { return 100 * machine.usage().held_bytes() / kShare; }
  void expect_nothing_lost_or_miscounted() {
    for (const Keep& request : saved) EXPECT_TRUE(has(machine, request));
    const protocol::Usage usage = machine.usage();
    uint64_t bytes = 0;
    for (const protocol::TeamUsage& team : usage.teams()) bytes += team.held_bytes();
    EXPECT_EQ(bytes, usage.held_bytes());
  }

  std::map<std::string, sim::Process> rooms;
  std::vector<Keep> saved;
};

TEST_F(Quotas, TheOnlyTeamFillsAsMuchAsItCouldWithoutThem) {
  const Keep::Reply refusal = fill("studio");
  EXPECT_FALSE(refusal.over_quota());
  EXPECT_GE(percent_full(), 95);
  expect_nothing_lost_or_miscounted();
}

TEST_F(Quotas, AFloodLeavesAFifthForATeamThatHasRecorded) {
  press("people");
  const Keep::Reply refusal = fill("ci");
  EXPECT_TRUE(refusal.over_quota());
  EXPECT_THAT(refusal.why_full(), HasSubstr("the team 'ci', which holds"));
  EXPECT_THAT(refusal.why_full(), HasSubstr("tickrec quota"));
  EXPECT_GE(percent_full(), 80);
  EXPECT_LE(percent_full(), 82);
  EXPECT_FALSE(fill("people").over_quota());
  EXPECT_GE(held_by("people"), kShare * 14 / 100);
  expect_nothing_lost_or_miscounted();
}

TEST_F(Quotas, TwoFloodsCannotTakeAThirdTeamsSlice) {
  for (const char* team : {"people", "ci", "soak"}) press(team);
  for (const char* team : {"ci", "soak", "ci", "soak"}) EXPECT_TRUE(fill(team).over_quota());
  for (int presses = 0; presses < 5; ++presses) press("people");
  expect_nothing_lost_or_miscounted();
}

TEST_F(Quotas, ATeamThatHasNeverRecordedHereStillGetsItsFirstMarks) {
  fill("ci");
  press("people");
  press("people");
}

TEST_F(Quotas, TeamsAndWhatTheyHoldOutlastAPowerCut) {
  press("people");
  fill("ci");
  const uint64_t before = held_by("ci");
  universe.run_for(2s);
  machine.lose_power();
  EXPECT_EQ(held_by("ci"), before);
  EXPECT_TRUE(eventually([&] { return !refusal(machine, saved.front()); }));
  EXPECT_TRUE(fill("ci").over_quota());
  expect_nothing_lost_or_miscounted();
}

TEST_F(Quotas, OlderMarksCountForTheirTeamOnceItHasBeenSeen) {
  saved.push_back(mark_of("ci"));
  saved.back().set_repair(true);
  ASSERT_EQ(keep(machine, saved.back()), Keep::Reply::HELD);
  const uint64_t bytes = held_by("");
  EXPECT_GT(bytes, 44'000);
  press("ci");
  EXPECT_EQ(held_by(""), 0);
  EXPECT_GT(held_by("ci"), bytes + 44'000);
  expect_nothing_lost_or_miscounted();
}

TEST_F(Quotas, ARepairIsExemptAndAPurgeMakesRoom) {
  press("people");
  fill("ci");
  Keep copy = mark_of("ci");
  copy.set_repair(true);
  EXPECT_EQ(keep(machine, copy), Keep::Reply::HELD);
  for (int purges = 0; purges < 3; ++purges, saved.pop_back())
    ask(machine, release_of(saved.back()));
  press("ci");
  expect_nothing_lost_or_miscounted();
}

}  // namespace
}  // namespace tickrec::recorder::testing
