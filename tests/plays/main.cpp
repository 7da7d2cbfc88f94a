// Prints what the scheduler makes of several kinds of traffic, in simulated time. Arguments
// name the rows that are wanted.
#include <fmt/format.h>

#include "plays/presses.hpp"

namespace {

using namespace std::chrono_literals;
using namespace tickrec::plays;

// As many seeds as give 3,000 machines.
constexpr uint64_t kMachinesInAll = 3000;

void show_figures(std::string_view name, Traffic traffic) {
  const uint64_t seeds = kMachinesInAll / traffic.machines;
  Figures all;
  for (traffic.seed = 1; traffic.seed <= seeds; ++traffic.seed) {
    const Figures one = run(traffic);
    for (auto times : {&Figures::ordinary, &Figures::in_burst, &Figures::patched, &Figures::cpu}) {
      (all.*times).insert((all.*times).end(), (one.*times).begin(), (one.*times).end());
      std::ranges::sort(all.*times);
    }
    for (auto mean :
         {&Figures::plays, &Figures::packets, &Figures::first_contacts, &Figures::workers_cpu})
      all.*mean += one.*mean / static_cast<double>(seeds);
  }
  const std::vector<double>& times = traffic.burst > 0 ? all.in_burst : all.ordinary;
  fmt::print("{:<24}{:7.2f}{:7.2f}{:7.2f}{:9.2f}{:7.2f}{:7.2f}{:7.1f}{:9.0f}{:10.1f}\n", name,
             quantile(times, 0.5), quantile(times, 0.9), quantile(times, 0.99),
             quantile(all.patched, 0.99), quantile(all.cpu, 0.5), all.workers_cpu, all.plays,
             all.packets, all.first_contacts);
}

}  // namespace

int main(int count, char** words) {
  const std::vector<std::string_view> chosen(words + 1, words + count);
  const auto show = [&](std::string_view name, const Traffic& traffic) {
    if (chosen.empty() || std::ranges::count(chosen, name) > 0) show_figures(name, traffic);
  };
  const Window heavy{.segments = 8, .steps_in_a_segment = 112, .step = 5200us, .opening = 250ms};
  const Window light{.steps_in_a_segment = 225};
  fmt::print("{:<24}{:>7}{:>7}{:>7}{:>9}{:>7}{:>7}{:>7}{:>9}{:>10}\n", "seconds", "median", "90%",
             "99%", "patched", "CPU", "/least", "plays", "packets", "contacts");
  // As on separate machines, with all that a press costs them.
  const auto whole = [](Traffic traffic) {
    traffic.window.step = 2100us;
    traffic.for_command = 120ms;
    traffic.for_room = 120ms;
    traffic.for_holder = 25ms;
    traffic.for_fetch = 25ms;
    traffic.waver = 0.15;
    traffic.with_few_rooms = 0.03;
    traffic.more_spare = 0.08;
    return traffic;
  };
  show("whole-ordinary", whole({.length = 30s}));
  show("whole-burst", whole({.length = 5s, .burst = 500}));
  show("whole-burst-on-100",
       whole({.machines = 100, .presses_in_a_second = 1, .length = 5s, .burst = 50}));
  show("whole-clean", whole({.length = 5s,
                             .burst = 500,
                             .with_late_points = 0,
                             .without_points = 0,
                             .starved = 0,
                             .frozen = 0}));
  show("whole-long-on-100", whole({.machines = 100,
                                   .window = {.segments = 8, .steps_in_a_segment = 112},
                                   .presses_in_a_second = 1,
                                   .length = 30s,
                                   .without_points = 0}));
  show("whole-longer-on-100", whole({.machines = 100,
                                     .window = {.segments = 16, .steps_in_a_segment = 112},
                                     .presses_in_a_second = 1,
                                     .length = 30s,
                                     .without_points = 0,
                                     .patched = 0}));
  show("ordinary", {.length = 30s});
  show("ordinary-unharmed", {.length = 30s, .starved = 0, .frozen = 0});
  show("fifth-starved", {.length = 30s, .starved = 0.2});
  show("all-overstate", {.length = 30s, .overstates = true});
  show("no-points", {.length = 30s, .without_points = 1});
  show("burst", {.length = 5s, .burst = 500});
  show("burst-unharmed", {.length = 5s, .burst = 500, .starved = 0, .frozen = 0});
  show("burst-prompt-points",
       {.length = 5s, .burst = 500, .with_late_points = 0, .without_points = 0});
  show("burst-no-points", {.length = 5s, .burst = 500, .without_points = 1});
  show("burst-unpatched", {.length = 5s, .burst = 500, .patched = 0});
  show("burst-8-segments",
       {.window = {.segments = 8, .steps_in_a_segment = 38}, .length = 5s, .burst = 500});
  show("ordinary-on-100", {.machines = 100, .presses_in_a_second = 1, .length = 30s});
  show("burst-on-100", {.machines = 100, .presses_in_a_second = 1, .length = 5s, .burst = 50});
  show("heavy-on-100", {.machines = 100, .window = heavy, .presses_in_a_second = 1, .length = 30s});
  const auto arriving = [&](tickrec::os::Duration world, tickrec::os::Duration points) {
    return Traffic{.machines = 100,
                   .window = heavy,
                   .presses_in_a_second = 1,
                   .length = 30s,
                   .without_points = 0,
                   .to_send_world = world,
                   .to_send_points = points,
                   .patched = 0};
  };
  show("heavy-arriving", arriving(2s, 1s));
  show("heavy-late-world", arriving(6s, 500ms));
  show("heavy-late-points", arriving(500ms, 3s));
  show("spike-on-100",
       {.machines = 100, .window = light, .presses_in_a_second = 1, .burst = 150, .patched = 0});
}
