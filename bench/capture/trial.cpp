#include "trial.hpp"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <random>

#include "sdk/capture/mapping.hpp"
#include "sdk/capture/threads.hpp"

namespace tickrec::bench {
namespace {

using namespace std::chrono_literals;
using capture::Clock;
using capture::kPageBytes;
using Microseconds = std::chrono::duration<double, std::micro>;

constexpr capture::Duration kStepTime = 33'333'333ns;
constexpr capture::Duration kArithmetic = 2ms;

struct Sample {
  double cpu_us;
  double wall_us;
  bool rewrite;
  bool last_was_hashed;
};

class Game {
 public:
  Game(const Scenario& scenario, std::span<char> world)
      : scenario_(scenario), world_(world), pages_(world.size() / kPageBytes) {
    std::generate_n(reinterpret_cast<uint64_t*>(world.data()), world.size() / 8, std::ref(random_));
  }

  // Chooses a step's pages, outside the timed part. Returns whether they are all of them.
  bool plan() {
    const auto [pattern, pages] = shape_of(++steps_);
    const bool rewrite = pattern == Pattern::kRewrite && steps_ % 10 == 1;
    written_.resize(rewrite ? pages_ : pages);
    if (pattern == Pattern::kSweep) first_ += written_.size();
    if (pattern == Pattern::kClustered || pattern == Pattern::kRewrite) {
      first_ = random_() % (pages_ / 20 + 1);
    }
    for (size_t index = 0; index < written_.size(); ++index) {
      written_[index] = (pattern == Pattern::kScattered ? random_() : first_ + index) % pages_;
    }
    word_ = random_() % (kPageBytes / 8);
    return rewrite;
  }

  // One store a page, which is the fastest way to cause faults.
  void write() {
    for (const uint32_t page : written_) {
      ++reinterpret_cast<uint64_t*>(&world_[page * kPageBytes])[(word_ + page) % (kPageBytes / 8)];
    }
  }

  std::span<const uint32_t> written() const { return written_; }

 private:
  std::pair<Pattern, size_t> shape_of(uint64_t step) const {
    if (scenario_.pattern != Pattern::kSplitRewrite) return {scenario_.pattern, scenario_.pages};
    if (step % 200 < 40) return {Pattern::kScattered, 100};
    return {Pattern::kRewrite, scenario_.pages};
  }

  const Scenario& scenario_;
  const std::span<char> world_;
  const size_t pages_;
  std::mt19937_64 random_{1};
  std::vector<uint32_t> written_;
  size_t first_ = 0;
  size_t word_ = 0;
  uint64_t steps_ = 0;
};

capture::Duration do_arithmetic() {
  const capture::Duration start = capture::thread_cpu_time();
  for (volatile uint64_t value = 1;;) {
    for (int round = 0; round < 10'000; ++round) value = value * 3 + 1;
    if (const capture::Duration spent = capture::thread_cpu_time() - start; spent >= kArithmetic) {
      return spent;
    }
  }
}

Microseconds process_cpu_time() {
  Microseconds total{};
  for (const int who : {RUSAGE_SELF, RUSAGE_CHILDREN}) {
    rusage usage{};
    getrusage(who, &usage);
    for (const timeval& time : {usage.ru_utime, usage.ru_stime}) {
      total += time.tv_sec * 1s + time.tv_usec * 1us;
    }
  }
  return total;
}

// Returns the processor time of all threads for one step, less the arithmetic.
Microseconds run_steps(Game& game, Contender* recorder, Clock::time_point tick,
                       std::span<Sample> samples) {
  Microseconds cpu = -process_cpu_time();
  for (Sample& sample : samples) {
    sample.rewrite = game.plan();
    std::this_thread::sleep_until(tick += kStepTime);
    const Clock::time_point wall_start = Clock::now();
    const capture::Duration cpu_start = capture::thread_cpu_time();
    sample.last_was_hashed = recorder == nullptr || recorder->before_step();
    game.write();
    const Clock::time_point arithmetic_start = Clock::now();
    const capture::Duration arithmetic = do_arithmetic();
    const capture::Duration arithmetic_wall = Clock::now() - arithmetic_start;
    if (recorder != nullptr) recorder->after_step(game.written());
    sample.cpu_us = Microseconds(capture::thread_cpu_time() - cpu_start - arithmetic).count();
    sample.wall_us = Microseconds(Clock::now() - wall_start - arithmetic_wall).count();
    cpu -= arithmetic;
  }
  return (cpu + process_cpu_time()) / samples.size();
}

// All of one trial's results, in memory that the rooms' processes share.
class Reports {
 public:
  Reports(int rooms, int steps)
      : control_steps_(steps / 3 + 10),
        room_steps_(control_steps_ + steps),
        file_("reports", sizeof(Header) + rooms * room_steps_ * sizeof(Sample)) {
    pthread_barrierattr_t shared;
    pthread_barrierattr_init(&shared);
    pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
    pthread_barrier_init(&header().barrier, &shared, rooms);
  }

  struct Header {
    pthread_barrier_t barrier;
    std::atomic<double> cpu_percent;
    std::atomic<uint64_t> checkpoints;
    std::atomic<int> rooms_done;
  };
  Header& header() { return *reinterpret_cast<Header*>(memory_.bytes().data()); }
  std::span<Sample> control(int room) { return samples(room).first(control_steps_); }
  std::span<Sample> recorded(int room) { return samples(room).subspan(control_steps_); }

  // Waits for the other rooms, and returns a time at which all of them can agree a step begins.
  Clock::time_point start_together() {
    pthread_barrier_wait(&header().barrier);
    return Clock::now() + kStepTime - Clock::now().time_since_epoch() % kStepTime;
  }

 private:
  std::span<Sample> samples(int room) {
    return {reinterpret_cast<Sample*>(&header() + 1) + room * room_steps_, room_steps_};
  }

  size_t control_steps_;
  size_t room_steps_;
  capture::MemoryFile file_;
  capture::Mapping memory_{file_, capture::Mapping::Access::kReadWrite};
};

void run_room(const Scenario& scenario, const Entrant& entrant, Reports& reports, int room) {
  const auto pages = static_cast<size_t>(std::ceil(scenario.world_mb * 1e6 / kPageBytes));
  const std::unique_ptr<Contender> contender = entrant.make(pages * kPageBytes);
  Game game(scenario, contender->world());
  const capture::Duration phase = scenario.in_phase ? 0s : kStepTime * room / scenario.rooms;

  const Microseconds control =
      run_steps(game, nullptr, reports.start_together() + phase, reports.control(room));
  reports.start_together();
  contender->start();
  const Microseconds recorded =
      run_steps(game, contender.get(), reports.start_together() + phase, reports.recorded(room));
  reports.header().cpu_percent += 100 * (recorded - control) / kStepTime / scenario.rooms;
  reports.header().checkpoints += contender->checkpoints();
  reports.start_together();
  ++reports.header().rooms_done;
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

// The median control step of one kind.
Sample typical(std::span<const Sample> control, bool rewrite) {
  const auto median = [&](double Sample::* time) {
    std::vector<double> times;
    for (const Sample& sample : control) {
      if (sample.rewrite == rewrite) times.push_back(sample.*time);
    }
    std::ranges::sort(times);
    return times.empty() ? 0 : times[times.size() / 2];
  };
  return {.cpu_us = median(&Sample::cpu_us), .wall_us = median(&Sample::wall_us)};
}

Result summarise(Reports& reports, int rooms) {
  Result result{.cpu_percent = reports.header().cpu_percent,
                .checkpoints = reports.header().checkpoints};
  for (int room = 0; room < rooms; ++room) {
    const std::span<const Sample> control = reports.control(room);
    const std::array usual{typical(control, false), typical(control, true)};
    for (const Sample& sample : control) {
      result.control_worst_cpu_us =
          std::max(result.control_worst_cpu_us, sample.cpu_us - usual[sample.rewrite].cpu_us);
    }
    for (const Sample& sample : reports.recorded(room)) {
      result.added_cpu_us.push_back(sample.cpu_us - usual[sample.rewrite].cpu_us);
      result.added_wall_us.push_back(sample.wall_us - usual[sample.rewrite].wall_us);
      result.unhashed += sample.last_was_hashed ? 0 : 1;
    }
  }
  std::ranges::sort(result.added_cpu_us);
  std::ranges::sort(result.added_wall_us);
  return result;
}

}  // namespace

Result run_trial(const Scenario& scenario, const Entrant& entrant, int steps, int first_core) {
  Reports reports(scenario.rooms, steps);
  const auto start = [&](const auto& work) {
    const pid_t pid = fork();
    if (pid < 0) fail_errno("start a process");
    if (pid > 0) return pid;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    pin(first_core, scenario.cores);
    work();
    _exit(0);
  };
  for (int hog = 0; hog < scenario.hogs; ++hog) {
    start([&] {
      while (reports.header().rooms_done == 0) do_arithmetic();
    });
  }
  for (int room = 0; room < scenario.rooms; ++room) {
    start([&] { run_room(scenario, entrant, reports, room); });
  }
  for (int status = 0; wait(&status) > 0;) {
    if (status != 0)
      fail(Cause::kSystem, "a room of {} with {} failed", scenario.name, entrant.name);
  }
  return summarise(reports, scenario.rooms);
}

}  // namespace tickrec::bench
