#include "contenders.hpp"

#include <sys/mman.h>
#include <sys/wait.h>

#include "sdk/capture/capture.hpp"
#include "sdk/capture/scratch_world.hpp"
#include "sdk/shared_memory/checkpointer.hpp"
#include "sdk/shared_memory/room_end.hpp"

namespace tickrec::bench {
namespace {

using namespace std::chrono_literals;

// The peer, as in Factorio and Redis. It gets huge pages, which make both hash and fork faster.
class Forking final : public Contender {
 public:
  explicit Forking(size_t size) : memory_(size) { madvise(world().data(), size, MADV_HUGEPAGE); }

  std::span<char> world() override { return memory_.bytes(); }
  void start() override {}

  void after_step(std::span<const uint32_t> /*written_pages*/) override {
    hash_ = capture::hash_from_scratch(world());
    if (steps_++ % kStepsPerFork != 0) return;
    if (fork() != 0) return;
    std::this_thread::sleep_for(kTimeToSave);
    _exit(0);
  }

  uint64_t checkpoints() override {
    uint64_t children = 0;
    while (wait(nullptr) > 0) ++children;
    return children;
  }

 private:
  static constexpr uint64_t kStepsPerFork = 300;
  static constexpr auto kTimeToSave = 100ms;

  capture::Mapping memory_;
  uint64_t steps_ = 0;
  StateHash hash_{};
};

// Checkpoints as an uplink makes them, but on a thread of this process so that its time is counted.
class Mirrored : public Contender {
 public:
  explicit Mirrored(size_t size)
      : world_(size), start_{.checkpoint_steps = 15, .world_bytes = size} {}

  std::span<char> world() override { return world_.bytes(); }
  uint64_t checkpoints() override { return link_.shared().checkpoint_made.count(); }

 protected:
  const capture::Memory& memory() const { return world_.memory(); }
  capture::Bulletin& bulletin() { return link_.shared().bulletin; }

  void start_mirror() {
    link_.offer_first_checkpoint();
    checkpointer_.emplace(link_.shared(), start_).confirm_base();
  }

 private:
  capture::ScratchWorld world_;
  shared_memory::SessionStart start_;
  shared_memory::RoomEnd link_{start_, world_.bytes(), false};
  std::optional<shared_memory::Checkpointer> checkpointer_;
};

template <capture::Tracking tracking>
class Bounded final : public Mirrored {
 public:
  using Mirrored::Mirrored;

  void start() override {
    capture_.emplace(memory(), Step(), bulletin(), tracking);
    start_mirror();
  }

  bool before_step() override {
    const capture::Duration began = capture::thread_cpu_time();
    if (!hash_) hash_ = capture_->settle(capture::Deadline(capture::Capture::kCatchUp));
    capture_->begin_step(capture::thread_cpu_time() - began);
    return hash_.has_value();
  }

  void after_step(std::span<const uint32_t> /*written_pages*/) override {
    hash_ = capture_->end_step();
  }

 private:
  std::optional<capture::Capture> capture_;
  std::optional<StateHash> hash_;
};

// The game lists the pages that it wrote, and they are hashed on the spot.
class Declared final : public Mirrored {
 public:
  using Mirrored::Mirrored;

  void start() override {
    hashes_.emplace(world(), bulletin(), [](Step) {});
    after_step({});
    start_mirror();
  }

  bool before_step() override {
    bulletin().post_begun(++step_);
    return true;
  }

  void after_step(std::span<const uint32_t> written_pages) override {
    for (const uint32_t page : written_pages) hashes_->mark_stale(page, page + 1);
    hashes_->refresh({});
    bulletin().post_hash(capture::Bulletin::kTickThread, step_, *hashes_->hash());
  }

 private:
  Step step_;
  std::optional<capture::PageHashes> hashes_;
};

template <typename Kind>
std::unique_ptr<Contender> make(size_t world_bytes) {
  return std::make_unique<Kind>(world_bytes);
}

constexpr std::array<Entrant, 4> kEntrants{{
    {"tickrec", "tracked pages, with a bounded escape to a scan in idle time",
     make<Bounded<capture::Tracking::kAutomatic>>},
    {"scan", "a full scan in idle time: the fallback", make<Bounded<capture::Tracking::kScan>>},
    {"declared", "the game declares its writes", make<Declared>},
    {"fork", "a whole-world hash each step, and a fork every 10 s", make<Forking>},
}};

}  // namespace

std::span<const Entrant> entrants() { return kEntrants; }

}  // namespace tickrec::bench
