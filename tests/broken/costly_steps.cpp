#include "costly_steps.hpp"

#include <fcntl.h>

#include <thread>

#include "sdk/capture/page_hash.hpp"

namespace tickrec::broken {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr size_t kBytes = 16'000 * capture::kPageBytes;

// While a hole is being punched in a file in memory, the kernel makes any fault there wait.
class PunchedFile {
 public:
  PunchedFile() {
    std::thread([this] {
      while (true) punch_when_asked();
    }).detach();
  }

  void touch_while_locked() {
    if (state_ != State::kFilled) return;
    state_ = State::kAsked;
    state_.notify_one();
    // A thread that was held up may find the file filled again.
    while (first_byte() != 0 && state_ == State::kAsked) continue;
  }

 private:
  enum class State : uint8_t { kEmpty, kFilled, kAsked };

  volatile char& first_byte() const { return memory_.bytes().front(); }

  void punch_when_asked() {
    fallocate(file_.fd(), 0, 0, kBytes);
    first_byte() = 1;
    state_ = State::kFilled;
    state_.wait(State::kFilled);
    fallocate(file_.fd(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kBytes);
    std::this_thread::sleep_for(100ms);  // So that the other thread sees the hole.
  }

  capture::MemoryFile file_{"punched", kBytes};
  capture::Mapping memory_{file_, capture::Mapping::Access::kReadWrite};
  std::atomic<State> state_ = State::kEmpty;
};

}  // namespace

void hash_on_a_timer() {
  static const std::vector<char> bytes(kBytes, 1);
  static Clock::time_point due = Clock::now() + 1s;
  if (Clock::now() < due) return;
  due = Clock::time_point::max();
  capture::hash_from_scratch(bytes);
}

void wait_for_a_page() {
  static auto* const file = new PunchedFile;  // Its thread never ends.
  static uint64_t calls = 0;
  if (++calls % 20 == 0) file->touch_while_locked();
}

}  // namespace tickrec::broken
