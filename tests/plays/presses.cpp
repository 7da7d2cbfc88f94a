#include "plays/presses.hpp"

#include <cmath>
#include <deque>

#include "schedule/scheduler.hpp"

namespace tickrec::plays {
namespace {

using namespace std::chrono_literals;
using protocol::WorkerLoad;

constexpr unsigned kMachinesForAnIdleOne = 20;
constexpr size_t kListed = 32;
constexpr size_t kHeardOf = 256;  // By the recorder that lists them.
constexpr os::Duration kPerPacket = 130us;
constexpr os::Duration kLongestRerun = 2min;

double seconds(os::Duration time) { return std::chrono::duration<double>(time).count(); }

class Fleet {
 public:
  explicit Fleet(const Traffic& traffic) : traffic_(traffic), universe_(traffic.seed) {
    universe_.wires.count_packets();
    for (unsigned number = 0; number < traffic.machines; ++number) add_machine(number);
  }

  Figures run() {
    const auto press_at = [this](os::Duration time, bool is_in_burst) {
      tasks_.spawn(press(time, is_in_burst, fmt::format("desk{}", tasks_.size())));
    };
    for (auto left = traffic_.length * traffic_.presses_in_a_second / 1s; left > 0; --left)
      press_at(random().up_to(traffic_.length), false);
    for (unsigned left = traffic_.burst; left > 0; --left) press_at(2s + random().up_to(1s), true);
    const size_t presses = tasks_.size();
    universe_.run_until([this] { return tasks_.size() == 0; }, traffic_.length + 3 * kLongestRerun);
    universe_.run_for(20s);  // For plays that nobody has withdrawn.

    const auto commands = static_cast<double>(presses + figures_.patched.size());
    for (size_t desk = 0; desk < presses; ++desk) {
      for (const auto& tally : packets(fmt::format("desk{}", desk)).tallies) {
        figures_.packets += static_cast<double>(tally.packets) / commands;
        figures_.first_contacts += static_cast<double>(tally.first_contacts) / commands;
      }
    }
    figures_.plays /= static_cast<double>(presses);
    for (const TimedWorker* worker : workers_)
      figures_.workers_cpu += seconds(worker->player.cpu) / worker->player.slowness / least_cpu_;
    for (auto* figures : {&figures_.ordinary, &figures_.in_burst, &figures_.patched, &figures_.cpu})
      std::ranges::sort(*figures);
    return figures_;
  }

 private:
  sim::SeededRandom& random() { return universe_.random(); }
  double between(double least, double most) {
    return std::uniform_real_distribution(least, most)(random());
  }
  os::Duration about(os::Duration mean) {
    return std::chrono::ceil<os::Duration>(mean * between(0.5, 1.5));
  }
  sim::Packets::Machine& packets(const std::string& name) {
    return universe_.wires.packets()->machine(name);
  }

  void burden_any(os::Duration time) {
    if (time > 0s) workers_[random().below(workers_.size())]->player.burden += time;
  }

  void add_machine(unsigned number) {
    const std::string name = fmt::format("m{}", number);
    sim::Process& process = processes_.emplace_back(universe_, name);
    auto& worker = *workers_.emplace_back(&process.start<TimedWorker>(universe_, process, name));
    packets(name).per_packet = kPerPacket;
    worker.player.spare_cores =
        number % kMachinesForAnIdleOne == 0 ? 0.95 : between(0.25, 0.55) + traffic_.more_spare;
    if (traffic_.for_fetch > 0s)
      worker.player.on_fetch = [this] { burden_any(traffic_.for_fetch); };
    if (traffic_.with_few_rooms > 0 && random().chance(traffic_.with_few_rooms))
      worker.player.spare_cores = std::max(worker.player.spare_cores, 0.7);
    worker.player.slowness = between(0.75, 1.4);
    if (traffic_.waver > 0)
      worker.waver = [this] { return 1 + between(-traffic_.waver, traffic_.waver); };
    if (traffic_.overstates) worker.told_cores = 1;
    listed_.push_back(worker.load(protocol::Query::PERSON));
    if (random().chance(traffic_.starved))
      worker.told_cores = std::exchange(worker.player.spare_cores, 0.05);
    if (random().chance(traffic_.frozen)) {
      faults_.push_back(universe_.scheduler.after(random().up_to(traffic_.length),
                                                  [&process] { process.pause(); }));
    }
  }

  // Its news is from before the traffic.
  std::vector<WorkerLoad> list_workers() {
    std::vector<WorkerLoad> heard;
    std::ranges::sample(listed_, std::back_inserter(heard), kHeardOf, random());
    return schedule::most_promising(std::move(heard), kListed, random());
  }

  os::Duration time_for_points() {
    if (random().chance(traffic_.without_points)) return kLongestRerun;
    return random().chance(traffic_.with_late_points) ? 500ms + random().up_to(1s)
                                                      : 100ms + random().up_to(300ms);
  }

  os::Task<> press(os::Duration time, bool is_in_burst, std::string desk) {
    co_await os::sleep(universe_.scheduler, time);
    packets(desk).per_packet = kPerPacket;
    burden_any(traffic_.for_room);
    for (int holder = 0; holder < 3; ++holder) burden_any(traffic_.for_holder);
    Window window = traffic_.window;
    window.name = desk;
    if (traffic_.to_send_world > 0s) {
      window.world_comes = (universe_.now() + about(traffic_.to_send_world)).time_since_epoch();
      window.between_points = about(traffic_.to_send_points) / window.segments;
    }
    const double took = co_await run_command(window);
    (is_in_burst ? figures_.in_burst : figures_.ordinary).push_back(took);
    if (!random().chance(traffic_.patched)) co_return;
    window.counts_steps = false;
    window.step *= 2;
    const double patched_took = co_await run_command(window);
    figures_.patched.push_back(patched_took);
  }

  os::Task<double> run_command(Window window) {
    least_cpu_ += seconds(window.opening + window.time_to_play());
    sim::Process command(universe_, window.name, protocol::Role::kEngineer);
    const os::Time began = universe_.now();
    if (traffic_.for_command > 0s) {
      size_t desk = random().below(workers_.size());
      if (random().chance(traffic_.commands_on_idle)) desk -= desk % kMachinesForAnIdleOne;
      workers_[desk]->player.burden += traffic_.for_command;
    }
    const os::Outcome<> played = co_await os::attempt(play(command.host(), window));
    const double took = played ? seconds(universe_.now() - began) : INFINITY;
    // A real one has handed its last packets to the kernel.
    co_await os::sleep(universe_.scheduler, 100ms);
    co_return took;
  }

  os::Task<> play(os::Host& host, Window window) {
    const os::Time points_come = host.loop.now() + time_for_points();
    std::vector<WorkerLoad> listed = list_workers();
    schedule::Scheduler scheduler(host);
    schedule::WorkerChoice choice{
        .workers = [&] { return listed; }, .timeout = kLongestRerun, .waits = false};
    auto probing = scheduler.probe_first(listed);
    choice.probed = co_await probing;
    protocol::Query query;
    query.set_is_cold(true);
    if (!window.counts_steps) {
      query.set_play(window.play_from(0));
      query.set_work_ms((window.opening + window.time_to_play()) / 1ms);
      co_await scheduler.ask(query, choice);
      co_return;
    }
    auto dealing = scheduler.deal(query, window.job(host.loop, points_come), choice);
    const schedule::Dealt dealt = co_await dealing;
    TICKREC_ASSERT(dealt.whole ? dealt.whole->body() == window.name
                               : dealt.segments.size() == window.segments);
    figures_.plays += static_cast<double>(dealt.plays.size());
    double& cpu = figures_.cpu.emplace_back();
    for (const schedule::Played& played : dealt.plays) cpu += seconds(played.cpu);
  }

  const Traffic& traffic_;
  sim::Universe universe_;
  std::deque<sim::Process> processes_;
  std::vector<TimedWorker*> workers_;
  std::vector<WorkerLoad> listed_;
  std::vector<os::Timer> faults_;
  Figures figures_;
  double least_cpu_ = 0;
  os::Scope tasks_{universe_.scheduler};
};

}  // namespace

Figures run(const Traffic& traffic) { return Fleet(traffic).run(); }

double quantile(const std::vector<double>& figures, double part) {
  if (figures.empty()) return 0;
  const auto place = static_cast<size_t>(part * static_cast<double>(figures.size()));
  return figures[std::min(place, figures.size() - 1)];
}

}  // namespace tickrec::plays
