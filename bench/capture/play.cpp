#include "play.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <tickrec/game.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "base/error.hpp"
#include "sdk/capture/mapping.hpp"
#include "synthetic/rules.hpp"

namespace tickrec::bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using games::StepCost;

constexpr Clock::duration kStepTime = 33'333'333ns;
constexpr uint64_t kArithmeticMs = 2;  // The reference room's.
constexpr uint32_t kPlayers = 64;
constexpr size_t kMostRooms = 4;  // That any scenario has.

// A play's results, in memory that its processes share.
class Results {
 public:
  Results(int rooms, int steps)
      : rooms_(rooms),
        steps_(steps),
        file_("results", sizeof(Totals) + rooms_ * steps_ * sizeof(StepCost)) {
    TICKREC_ASSERT(rooms_ <= kMostRooms);
  }

  struct Counts {
    uint64_t late;
    uint64_t unhashed;
    double background_percent;
  };
  struct Totals {
    std::atomic<size_t> rooms_open;
    std::atomic<size_t> rooms_done;
    std::array<Counts, kMostRooms> counts;
  };
  int rooms() const { return static_cast<int>(rooms_); }
  Totals& totals() { return *reinterpret_cast<Totals*>(memory_.bytes().data()); }
  Counts& counts_of(int seat) { return totals().counts.at(seat); }
  std::span<StepCost> steps_of(int seat) {
    return {reinterpret_cast<StepCost*>(&totals() + 1) + seat * steps_, steps_};
  }

  // Waits for the other rooms, and returns a time at which all of them can agree a step begins.
  Clock::time_point start_together() {
    for (++totals().rooms_open; totals().rooms_open < rooms_;) std::this_thread::sleep_for(1ms);
    const Clock::time_point now = Clock::now();
    return now - now.time_since_epoch() % kStepTime + kStepTime;
  }

 private:
  size_t rooms_;
  size_t steps_;
  capture::MemoryFile file_;
  capture::Mapping memory_{file_, capture::Mapping::Access::kReadWrite};
};

Room::Options options_of(const Scenario& scenario, int room) {
  const auto bytes_of = [](const auto& config) {
    return std::string(reinterpret_cast<const char*>(&config), sizeof config);
  };
  const auto world_bytes = static_cast<uint64_t>(scenario.world_mb * 1e6);
  Room::Options options{.seed = static_cast<uint64_t>(room), .room_name = "capture-bench"};
  if (scenario.pattern) {
    options.game = TICKREC_BUILD_DIR "/bench/capture/pages.so";
    options.config = bytes_of(PagesConfig{world_bytes, *scenario.pattern, scenario.pages,
                                          kArithmeticMs * games::operations_per_ms()});
  } else {
    options.game = TICKREC_BUILD_DIR "/games/brawl/brawl.so";
    options.config = bytes_of(synthetic::Config{.records = world_bytes / synthetic::kRecordBytes});
  }
  return options;
}

std::vector<games::Action> inputs_of(int room, uint32_t step) {
  synthetic::Draws draws(room, step);
  std::vector<games::Action> inputs;
  for (uint32_t client = 1; client <= kPlayers; ++client)
    inputs.push_back({TICKREC_ACTION_INPUT, client, step, draws.bytes(4)});
  return inputs;
}

// One of the processes of a play.
struct Seat {
  int room;  // Which gives its seed and its actions.
  const OpenRoom& open;
  Play& play;
};

void run_room(const Scenario& scenario, int seat, int room, Contender& contender,
              Results& results) {
  const auto background_us = [&] {
    return games::now_us(CLOCK_PROCESS_CPUTIME_ID) - games::now_us(CLOCK_THREAD_CPUTIME_ID) +
           contender.helpers_cpu_us();
  };
  const std::span<StepCost> steps = results.steps_of(seat);
  const size_t half = steps.size() / 2;
  double half_way_us = 0;
  Clock::time_point due = results.start_together();
  if (!scenario.in_phase) due += kStepTime * seat / results.rooms();
  for (uint32_t step = 0; step < steps.size(); ++step, due += kStepTime) {
    const std::vector<games::Action> inputs = inputs_of(room, step);
    std::this_thread::sleep_until(due);
    if (step == half) half_way_us = background_us();
    steps[step] = contender.step(inputs);
    if (Clock::now() > due + kStepTime) ++results.counts_of(seat).late;
  }
  std::this_thread::sleep_until(due);
  const std::chrono::duration<double, std::micro> metered = (steps.size() - half) * kStepTime;
  results.counts_of(seat).background_percent =
      100 * (background_us() - half_way_us) / metered.count();
  results.counts_of(seat).unhashed = contender.finish();
  ++results.totals().rooms_done;
}

// Keeps this process to `count` of the cores that it may use, from number `first` among them.
void pin(int first, int count) {
  cpu_set_t set;
  sched_getaffinity(0, sizeof set, &set);
  std::vector<int> allowed;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) allowed.push_back(core);
  }
  CPU_ZERO(&set);
  for (int index = first; index < first + count; ++index) {
    CPU_SET(allowed[index % allowed.size()], &set);
  }
  sched_setaffinity(0, sizeof set, &set);
}

void start_process(const Scenario& scenario, const Course& course,
                   const std::function<void()>& work) {
  std::fflush(stdout);
  const pid_t pid = fork();
  if (pid < 0) fail_errno("start a process");
  if (pid > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(open("/dev/null", O_WRONLY | O_CLOEXEC), STDOUT_FILENO);  // Chipmunk prints a greeting.
  setenv("TICKREC_JOB_THREADS", "1", 1);  // So that what recording costs a job is timed too.
  pin(course.first_core, scenario.cores);
  try {
    work();
    _exit(0);
  } catch (const std::exception& error) {
    fmt::print(stderr, "capture-bench: {}\n", error.what());
    _exit(1);
  }
}

// Each seat's room is added to its `Play`.
void play_seats(const Scenario& scenario, const Course& course, const std::vector<Seat>& seats) {
  games::operations_per_ms();  // Measured once, so that every play has the same work.
  Results results(static_cast<int>(seats.size()), course.steps);
  for (int hog = 0; hog < scenario.hogs; ++hog) {
    start_process(scenario, course, [&] {
      while (results.totals().rooms_done == 0) games::pad_with_arithmetic(1000);
    });
  }
  for (int seat = 0; seat < results.rooms(); ++seat) {
    start_process(scenario, course, [&] {
      const int room = seats[seat].room;
      run_room(scenario, seat, room, *seats[seat].open(options_of(scenario, room)), results);
    });
  }
  for (int status = 0; wait(&status) > 0;) {
    if (status != 0) fail(Cause::kSystem, "a room of {} failed", scenario.name);
  }
  for (int seat = 0; seat < results.rooms(); ++seat) {
    Play& play = seats[seat].play;
    std::ranges::copy(results.steps_of(seat), std::back_inserter(play.steps));
    play.late += results.counts_of(seat).late;
    play.unhashed += results.counts_of(seat).unhashed;
    play.background_percent += results.counts_of(seat).background_percent / scenario.rooms;
  }
}

}  // namespace

Play play(const Scenario& scenario, const Course& course, const OpenRoom& open_room) {
  Play played;
  std::vector<Seat> seats;
  for (int room = 0; room < scenario.rooms; ++room) seats.push_back({room, open_room, played});
  play_seats(scenario, course, seats);
  return played;
}

TwinPlay play_with_twins(const Scenario& scenario, const Course& course, const OpenRoom& open_room,
                         const OpenRoom& open_twin) {
  TwinPlay played;
  for (int room = 0; room < scenario.rooms;) {
    std::vector<Seat> seats;
    for (; room < scenario.rooms && std::ssize(seats) < scenario.rooms; ++room) {
      seats.push_back({room, open_room, played.rooms});
      seats.push_back({room, open_twin, played.twins});
    }
    play_seats(scenario, course, seats);
  }
  return played;
}

}  // namespace tickrec::bench
