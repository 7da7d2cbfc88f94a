#include "contenders.hpp"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "game/loader/private_room.hpp"
#include "sdk/capture/page_hash.hpp"

namespace tickrec::bench {
namespace {

using namespace std::chrono_literals;

class SdkRoom final : public Contender {
 public:
  SdkRoom(const Room::Options& options, double padding_us)
      : room_(options), padding_us_(padding_us) {
    games::Stopwatch::attach_to(options.game);
  }

  games::StepCost step(std::span<const games::Action> actions) override {
    return games::TimedStep(room_, actions, padding_us_).cost;
  }

  double helpers_cpu_us() override {
    const pid_t uplink = room_.stats().uplink_pid;
    clockid_t clock = 0;
    return uplink != 0 && clock_getcpuclockid(uplink, &clock) == 0 ? games::now_us(clock) : 0;
  }

  uint64_t finish() override {
    room_.finish(kUplinkPatience);
    return room_.stats().unhashed_steps;
  }

 private:
  static constexpr auto kUplinkPatience = 60s;  // For the first base of a large world.

  Room room_;
  double padding_us_;
};

class ForkingRoom final : public Contender {
 public:
  explicit ForkingRoom(const Room::Options& options) : room_(options.game) {
    const uint64_t bytes = room_.game().world_bytes(options.config);
    room_.map(bytes);
    madvise(const_cast<char*>(room_.world().data()), bytes, MADV_HUGEPAGE);
    room_.game().create(bytes, options.seed, options.config);
    games::Stopwatch::attach_to(options.game);
  }

  games::StepCost step(std::span<const games::Action> actions) override {
    const games::Stopwatch stopwatch;
    packed_.clear();
    for (const games::Action& action : actions)
      append_action(packed_, {.kind = action.kind,
                              .client = action.client,
                              .sequence = action.sequence,
                              .data = action.data});
    room_.game().step(++step_, packed_);
    capture::hash_from_scratch(room_.world());
    if (step_.number() % kStepsPerFork == kStepsPerFork / 3 * 2 && fork() == 0) {
      std::this_thread::sleep_for(kTimeToSave);
      _exit(0);
    }
    return stopwatch.read();
  }

  double helpers_cpu_us() override {
    while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
    rusage used{};
    getrusage(RUSAGE_CHILDREN, &used);
    return static_cast<double>((used.ru_utime.tv_sec + used.ru_stime.tv_sec) * 1'000'000 +
                               used.ru_utime.tv_usec + used.ru_stime.tv_usec);
  }

 private:
  static constexpr uint64_t kStepsPerFork = 300;
  static constexpr auto kTimeToSave = 100ms;

  game::PrivateRoom room_;
  Step step_;
  Bytes packed_;
};

}  // namespace

std::unique_ptr<Contender> open_sdk_room(const Room::Options& options, double padding_us) {
  return std::make_unique<SdkRoom>(options, padding_us);
}

std::unique_ptr<Contender> open_forking_room(const Room::Options& options) {
  return std::make_unique<ForkingRoom>(options);
}

}  // namespace tickrec::bench
