// The gates Answered and Budget in a flood of presses and releases on small disks, while recorders
// are destroyed and restarted, and gateways are paused.
#include <gtest/gtest.h>

#include "base/log.hpp"
#include "simulation/studio.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;

constexpr auto kTick = 25ms;
constexpr int kPressesInTick = 1;
constexpr auto kMarksLife = 8s;

class Flood : public testing::Test {
 protected:
  // Each recorder and gateway has one part in `parts` of a core (journal/overload.md).
  void start(unsigned rooms, int parts) {
    log::set_level(log::Level::kOff);
    studio.emplace(universe, Shape{.recorder_machines = 8,
                                   .doubled_machines = 0,
                                   .gateways = 3,
                                   .rooms = rooms,
                                   .budget_bytes = 1'000'000,
                                   .calendars_agree = true});
    const sim::Wires::Costs costs{parts * 700us, parts * 40us, parts * 60us, parts * 40ns};
    for (const auto* nodes : {&studio->recorders, &studio->gateways}) {
      for (const Node& node : *nodes) universe.wires.costs[node.machine] = costs;
    }
    universe.run_for(10s);
    while (studio->rooms.size() < rooms) studio->open_room(std::bind_front(&Flood::hear, this));
    tasks.spawn(keep_releasing());
    tasks.spawn(keep_reading_shares());
    universe.run_for(5s);
  }

  void flood_with_faults() {
    press_for(6s);
    press_for(1s, 8);
    for (size_t i = 0; i < 2; ++i) {
      studio->recorders[i].process.reset();
      universe.storage(studio->recorders[i].machine) = {};
    }
    press_for(5s);
    for (size_t i = 0; i < 2; ++i) studio->start(studio->recorders[i]);
    press_for(8s);
    for (Node& recorder : studio->recorders) recorder.process.reset();
    press_for(2s);
    for (Node& recorder : studio->recorders) studio->start(recorder);
    press_for(6s);
    for (Node& gateway : studio->gateways) gateway.process->pause();
    press_for(6s);
    for (Node& gateway : studio->gateways) gateway.process->resume();
    universe.run_for(10s);
  }

  double part_answered() const { return 1.0 * answered_in_time / pressed.size(); }
  // Inventories lag, so the fullest of the readings around each refusal counts.
  double emptiest_when_called_full() const {
    double emptiest = 1;
    for (const os::Time refused : called_full) {
      double fullest = 0;
      const auto end = fills.upper_bound(refused + 1500ms);
      for (auto fill = fills.lower_bound(refused - 1500ms); fill != end; ++fill)
        fullest = std::max(fullest, fill->second);
      if (fullest > 0) emptiest = std::min(emptiest, fullest);
    }
    return emptiest;
  }

  size_t saved = 0;
  std::vector<os::Time> called_full;

 private:
  // The first rooms are far busier than the rest.
  void press_for(os::Duration time, int more_in_tick = 0) {
    for (; time > 0s; time -= kTick, universe.run_for(kTick)) {
      for (int count = 0; count < kPressesInTick + more_in_tick; ++count) {
        const size_t rooms = studio->rooms.size();
        const size_t among = count < kPressesInTick ? 1 + random.below(rooms) : rooms;
        Room& room = studio->rooms[random.below(among)];
        const auto client = static_cast<uint32_t>(1 + random.below(8));
        pressed[room.game->press(room.game->step(), 0, "", client)] = universe.now();
        Studio::wake_uplink(room);
      }
    }
  }

  void hear(const FakeRoom&, const shared_memory::Press& press,
            const shared_memory::Answer& answer) {
    answered_in_time += universe.now() <= pressed.at(press.mark) + 10s ? 1 : 0;
    if (answer.reason == "share_full" || answer.reason == "shares_uneven" ||
        answer.reason == "over_quota")
      called_full.push_back(universe.now());
    if (answer.outcome == shared_memory::Answer::Outcome::kRefused) return;
    ++saved;
    unreleased.emplace_back(universe.now(), press.mark);
  }

  os::Task<> keep_releasing() {
    for (;; co_await os::sleep(desk.host().loop, 100ms)) {
      protocol::ReleaseMarks request;
      for (; !unreleased.empty() && unreleased.front().first + kMarksLife < universe.now();
           unreleased.pop_front())
        request.add_marks(unreleased.front().second.hex());
      if (request.marks_size() > 0) tasks.spawn(release(std::move(request)));
    }
  }
  os::Task<> release(protocol::ReleaseMarks request) {
    while (true) {
      const auto reply = co_await os::attempt(
          protocol::call(desk.host(), studio->any_gateway(random), request, 10s));
      if (reply) co_return;
      co_await os::sleep(desk.host().loop, 1s);
    }
  }

  os::Task<> keep_reading_shares() {
    for (;; co_await os::sleep(desk.host().loop, 250ms)) {
      auto status = co_await os::attempt(
          protocol::call(desk.host(), studio->any_gateway(random), protocol::GetStatus(), 1s));
      if (!status) continue;
      double held_bytes = 0, share_bytes = 0;
      for (const protocol::RecorderStatus& recorder : status->recorders()) {
        if (!recorder.up()) continue;
        held_bytes += static_cast<double>(recorder.usage().held_bytes());
        share_bytes += static_cast<double>(recorder.usage().share_bytes());
      }
      if (share_bytes > 0) fills[universe.now()] = held_bytes / share_bytes;
    }
  }

  sim::Universe universe;
  sim::SeededRandom& random = universe.random();
  std::optional<Studio> studio;
  sim::Process desk{universe, "desk", protocol::Role::kOperator};
  std::map<MarkId, os::Time> pressed;
  size_t answered_in_time = 0;
  std::deque<std::pair<os::Time, MarkId>> unreleased;
  std::map<os::Time, double> fills;
  os::Scope tasks{desk.host().loop};
};

TEST_F(Flood, IsAnswered) {
  start(20, 1);
  flood_with_faults();
  EXPECT_GE(part_answered(), 0.999);
  EXPECT_GT(saved, 0);
  EXPECT_FALSE(called_full.empty());
}

// These two are open: see journal/bugs/flood-with-faults-refuses-more.md.
TEST_F(Flood, DISABLED_IsAnsweredThoughItsServersAreOverloaded) {
  start(20, 100);
  flood_with_faults();
  EXPECT_GE(part_answered(), 0.999);
}

TEST_F(Flood, DISABLED_FillsTheSharesThoughLiveRoomsWantTheDisks) {
  start(80, 1);
  flood_with_faults();
  EXPECT_GE(emptiest_when_called_full(), 0.8);
}

}  // namespace
}  // namespace tickrec::simulation
