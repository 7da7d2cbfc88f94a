#include "recorder/directory/delegates.hpp"

#include <gtest/gtest.h>

#include "base/log.hpp"
#include "sim/universe.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using protocol::FindDelegates;
using protocol::Gossip;

// As much of a recorder as it takes to choose a delegate.
struct Chooser {
  Chooser(sim::Process& process, const protocol::RecorderInfo& self, const os::Address& seed)
      : roster(process.host().loop, self),
        overlay(process.host(), roster, {seed}, 16),
        delegates(process.host(), roster, overlay, 64),
        server(process.host(), process.gatekeeper(), self.address()) {
    server.on<Gossip>(protocol::kServers, [this](auto, auto call) { return overlay.answer(call); });
    server.on<FindDelegates>(protocol::kServers,
                             [this](auto, auto call) { return delegates.answer(std::move(call)); });
  }

  Roster roster;
  Overlay overlay;
  Delegates delegates;
  protocol::Server server;
};

class DelegatesTest : public ::testing::Test {
 protected:
  void start(size_t count) {
    log::set_level(log::Level::kOff);
    for (size_t i = 0; i < count; ++i) {
      const std::string machine = fmt::format("m{}", i);
      protocol::RecorderInfo self;
      self.set_id(machine);
      self.set_address(machine + ":1");
      sim::Process& process =
          processes.try_emplace(self.address(), universe, machine).first->second;
      choosers[self.address()] = &process.start<Chooser>(process, self, "m0:1");
    }
    universe.run_for(1min);
  }
  std::map<std::optional<os::Address>, size_t> members_by_delegate() {
    std::map<std::optional<os::Address>, size_t> members;
    for (const auto& [address, chooser] : choosers) ++members[chooser->delegates.current()];
    return members;
  }

  sim::Universe universe;
  std::map<os::Address, sim::Process> processes;
  std::map<os::Address, Chooser*> choosers;
};

TEST_F(DelegatesTest, ASmallFleetHasNone) {
  start(30);
  EXPECT_EQ(members_by_delegate()[std::nullopt], 30U);
}

TEST_F(DelegatesTest, EachStretchOfALargeFleetAgreesOnOneAndThenOnTheNext) {
  start(300);
  auto members = members_by_delegate();
  EXPECT_FALSE(members.contains(std::nullopt));
  EXPECT_GE(members.size(), 16U);
  EXPECT_LE(members.size(), 20U);

  const os::Address dead =
      *std::ranges::max_element(members, {}, [](const auto& entry) { return entry.second; })->first;
  processes.erase(dead);
  choosers.erase(dead);
  for (const auto& [address, chooser] : choosers) chooser->delegates.failed(dead);
  for (const os::Duration later : {0min, 3min}) {
    universe.run_for(later);
    members = members_by_delegate();
    EXPECT_FALSE(members.contains(dead) || members.contains(std::nullopt));
    EXPECT_LE(members.size(), 20U);
  }
}

}  // namespace
}  // namespace tickrec::recorder
