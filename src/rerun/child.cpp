#include "rerun/child.hpp"

#include <sys/mman.h>
#include <sys/prctl.h>

#include <csignal>

#include "base/files.hpp"
#include "game/game.hpp"
#include "rerun/changed_lines.hpp"
#include "rerun/channel.hpp"
#include "rerun/player.pb.h"
#include "rerun/sandbox.hpp"
#include "schema/hand_over.hpp"
#include "world/hasher.hpp"

namespace tickrec::rerun {
namespace {

constexpr size_t kFlushBytes = 256 << 10;

// Not /proc/self, which a debugger would take for its own.
std::string library_path() { return fmt::format("/proc/{}/fd/{}", getpid(), int{kLibraryFd}); }

world::MemoryFile inherited(int fd) { return world::MemoryFile(Fd(dup(fd), "use a memory file")); }

Bytes read_inherited(int fd) {
  const world::Mapping mapping(inherited(fd), world::Mapping::Access::kRead);
  return {mapping.bytes().data(), mapping.bytes().size()};
}

// From here on the game's writes are its own, and the file is the parent's view of the world.
std::span<char> map_world_privately() {
  const size_t size = inherited(kWorldFd).size();
  void* const address = reinterpret_cast<void*>(game::kWorldAddress);
  // Populating a writable mapping would copy every page.
  if (mmap(address, size, PROT_READ, MAP_PRIVATE | MAP_FIXED | MAP_POPULATE, kWorldFd, 0) !=
          address ||
      mprotect(address, size, PROT_READ | PROT_WRITE) != 0) {
    fail_errno("map the world");
  }
  return {static_cast<char*>(address), size};
}

class Child {
 public:
  void serve() {
    for (Order order;;) {
      os::Duration for_ever = os::Duration::max();
      channel_.receive(order, for_ever);
      answer_.Clear();
      if (carry_out(order)) send_answer();
    }
  }

  void report(Cause cause, const char* text) {
    answer_.Clear();
    answer_.set_cause(static_cast<uint32_t>(cause));
    answer_.set_error(text);
    send_answer();
  }

 private:
  // False if the order gets no answer.
  bool carry_out(const Order& order) {
    switch (order.kind()) {
      case Order::LOAD:
        game_.emplace(library_path());
        return false;
      case Order::COMMIT_MEMORY:
        world::populate(world::Mapping(inherited(kWorldFd), world::Mapping::Access::kRead).bytes());
        return false;
      case Order::PLAN_HAND_OVER:
        original_.emplace(read_inherited(kOriginalLibraryFd));
        patched_.emplace(read_inherited(kLibraryFd));
        hand_over_.emplace(*original_, *patched_);
        original_world_.emplace(inherited(kOriginalWorldFd), world::Mapping::Access::kRead);
        return false;
      case Order::MEASURE:
        answer_.set_world_bytes(game_->world_bytes(order.config()));
        return true;
      case Order::MEASURE_HAND_OVER:
        answer_.set_world_bytes(hand_over_->world_bytes(original_world()));
        return true;
      case Order::STEP:
        note(order, game_->step(Step(order.step()), order.actions()));
        describe_step(order);
        return true;
      case Order::HASH_FROM_SCRATCH:
        answer_.set_hash(static_cast<uint64_t>(world::hash_from_scratch(world_)));
        return true;
      default:
        start(order);
        return true;
    }
  }

  void start(const Order& order) {
    if (order.kind() != Order::RESUME) {
      const size_t size = world::map_populated(inherited(kWorldFd), game::kWorldAddress).size();
      if (order.kind() == Order::CREATE) {
        note(order, game_->create(size, order.seed(), order.config()));
      } else {
        for (const auto& text : hand_over_->apply(original_world(), *game_)) {
          answer_.add_notes(text);
        }
      }
    }
    world_ = map_world_privately();
    hasher_.emplace(world_);
    answer_.set_hash(static_cast<uint64_t>(hasher_->hash()));
    if (order.kind() == Order::RESUME) game_->resume();
    if (order.with_shapes()) draw();
  }

  BytesView original_world() const {
    return {original_world_->bytes().data(), original_world_->bytes().size()};
  }

  void note(const Order& order, const game::Outgoing& outgoing) {
    answer_.set_digest(static_cast<uint64_t>(outgoing.digest));
    if (order.with_world()) answer_.set_messages(outgoing.packed.data(), outgoing.packed.size());
  }

  void describe_step(const Order& order) {
    if (order.with_hash()) answer_.set_hash(static_cast<uint64_t>(hasher_->update()));
    if (order.with_world()) {
      if (!sent_) sent_.emplace(world_);
      for (const uint32_t page : hasher_->changed_pages()) {
        answer_.add_pages(page);
        answer_.add_lines(sent_->take_changes(page));
      }
    }
    if (order.with_shapes()) draw();
  }

  void draw() {
    const BytesView packed = game_->draw();
    answer_.set_shapes(packed.data(), packed.size());
  }

  void send_answer() {
    channel_.queue(answer_);
    for (int i = 0; i < answer_.pages_size(); ++i) {
      for_each_run(&world_[answer_.pages(i) * world::kPageBytes], answer_.lines(i),
                   [&](std::span<char> run) { channel_.queue(BytesView(run.data(), run.size())); });
      if (channel_.queued_bytes() >= kFlushBytes) channel_.flush();
    }
    channel_.flush();
  }

  Channel channel_{Fd(kChannelFd)};
  Answer answer_;
  std::optional<game::Game> game_;
  std::span<char> world_;
  std::optional<world::Hasher> hasher_;
  std::optional<SentPages> sent_;

  std::optional<schema::Program> original_, patched_;
  std::optional<schema::HandOver> hand_over_;
  std::optional<world::Mapping> original_world_;
};

}  // namespace

void run_child(std::optional<uint64_t> memory_bytes, bool debuggable) {
  prctl(PR_SET_NAME, "tickrec-player");
  prctl(PR_SET_PDEATHSIG, SIGKILL);  // A game that loops never finds the channel closed.
  if (debuggable) prctl(PR_SET_PTRACER, getppid());
  Child child;
  try {
    try {
      if (memory_bytes) enter_sandbox({library_path(), "/proc/self/pagemap"}, *memory_bytes);
      child.serve();
    } catch (const Error& error) {
      child.report(error.cause(), error.what());
    } catch (const std::bad_alloc&) {
      child.report(Cause::kSystem, "the game's process reached its memory limit");
    } catch (const std::exception& error) {
      child.report(Cause::kInternal, error.what());
    }
  } catch (const Channel::Closed&) {
    _exit(0);
  }
  _exit(1);  // Unloading the game would run its destructors on a world that may be broken.
}

}  // namespace tickrec::rerun
