// A race shows in one of two ways. Either the jobs' order matters, and a run that takes them
// backwards differs from one that does not. Or it does not, as with a shared total, and only
// threads that meet would lose a write: then two jobs change the same byte.
#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "game/loader/job_scheduler.hpp"
#include "game/runtime/exchange.hpp"

namespace tickrec::game {
namespace {

using namespace ingame;

// A job may also share the step's local variables. Few steps have deeper frames than this.
constexpr uint64_t kWatchedStackBytes = 256 << 10;
// Watching reads the world twice for each job. A larger world is watched in fewer steps, so that it
// takes no longer than one of this size.
constexpr uint64_t kWorldBytesForEveryStep = 4 << 20;

// Some memory, and for each byte the lane that changed it before its turn.
class Watched {
 public:
  Watched(uint64_t address, uint64_t size)
      : now_(reinterpret_cast<const char*>(address), size),
        before_(now_.begin(), now_.end()),
        writers_(size) {}

  // Puts what has changed down to `lane`. Returns an address that a later lane changed too, or 0.
  uint64_t blame(uint32_t lane, bool has_turn) {
    uint64_t race = 0;
    for (size_t page = 0; page < now_.size(); page += kPageBytes) {
      if (std::memcmp(&now_[page], &before_[page], kPageBytes) == 0) continue;
      for (size_t at = page; at < page + kPageBytes; ++at) {
        if (std::exchange(before_[at], now_[at]) == now_[at]) continue;
        if (writers_[at] > lane && race == 0) race = reinterpret_cast<uint64_t>(&now_[at]);
        if (!has_turn) writers_[at] = lane;
      }
    }
    return race;
  }

 private:
  std::span<const char> now_;
  std::vector<char> before_;
  std::vector<uint8_t> writers_;
};

// A lane that asks for its turn runs those before it there and then. So every lane does all that
// comes before its turn, last lane first, and only then do they have their turns.
class RaceFinder final : public JobScheduler {
 public:
  void run(uint32_t lanes, Enter enter) override {
    const uint64_t world_bytes = world_header().world_bytes();
    if (exchange().step % (1 + world_bytes / kWorldBytesForEveryStep) == 0) {
      watched_.emplace_back(kWorldAddress, world_bytes);
      watched_.emplace_back(stack_.begin, stack_.end - stack_.begin);
    }
    enter_ = enter;
    next_ = lanes;
    run_the_rest();
    watched_.clear();
  }

  void note_callers_stack(const CallersStack& stack) override {
    stack_ = {stack.begin / kPageBytes * kPageBytes, stack.end};
  }

  void wait_for_turn(uint32_t lane) override {
    blame(lane);
    run_the_rest();
    has_turn_ = true;
  }

 private:
  void run_the_rest() {
    while (next_ > 0) {
      const uint32_t lane = next_--;
      has_turn_ = false;
      enter_(lane);
      blame(lane);
    }
  }

  void blame(uint32_t lane) {
    uint64_t& found = exchange().race_address;
    for (Watched& memory : watched_) {
      const uint64_t race = memory.blame(lane, has_turn_);
      if (found == 0) found = race;
    }
  }

  CallersStack stack_{kStackTopAddress - kWatchedStackBytes, kStackTopAddress};
  Enter enter_ = nullptr;
  uint32_t next_ = 0;
  bool has_turn_ = false;  // Of the lane that is running.
  std::vector<Watched> watched_;
};

}  // namespace

std::unique_ptr<JobScheduler> make_race_finder() { return std::make_unique<RaceFinder>(); }

}  // namespace tickrec::game
