#pragma once

#include <random>

#include "os/host.hpp"

namespace tickrec::sim {

class SeededRandom : public os::Random {
 public:
  explicit SeededRandom(uint64_t seed) : engine_(seed) {}
  uint64_t operator()() override { return engine_(); }
  bool chance(double probability) {
    return static_cast<double>((*this)() >> 11) * 0x1p-53 < probability;
  }

 private:
  std::mt19937_64 engine_;
};

// The simulation's one clock and its one source of chance. Time jumps from each event to the next.
class Scheduler : public os::Loop {
 public:
  explicit Scheduler(uint64_t seed) : random(seed) {}

  os::Time now() const override { return now_; }
  int64_t unix_ms() const override {
    return kEpochUnixMs + now_.time_since_epoch() / std::chrono::milliseconds(1);
  }
  void run_elsewhere(std::function<void()> work, std::function<void()> done) override {
    work();
    post(std::move(done));
  }

  // Runs the next events, if any come by `limit`. Otherwise moves the clock there and returns
  // false.
  bool advance(os::Time limit) {
    const bool any = next_due() <= limit;
    now_ = std::max(now_, std::min(next_due(), limit));
    run_due();
    return any;
  }

  SeededRandom random;

 private:
  static constexpr int64_t kEpochUnixMs = 1'800'000'000'000;
  os::Time now_ = os::Time(std::chrono::hours(1));
};

}  // namespace tickrec::sim
