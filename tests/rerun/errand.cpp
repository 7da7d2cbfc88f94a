// A game that does what each admin action says. Its config may name a FIFO to wait at as it loads.
#include <unistd.h>

#include <atomic>
#include <bit>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <string>
#include <tickrec/game.hpp>
#include <tickrec/jobs.hpp>
#include <vector>

namespace {

[[gnu::noinline]] int overflow(int depth) {  // NOLINT(misc-no-recursion)
  volatile char frame[512];
  frame[0] = static_cast<char>(depth);
  return depth < 0 ? 0 : overflow(depth + 1) + frame[0];
}

void wait_at(const std::string& fifo) {
  const tickrec::OutsideWorld outside;
  if (FILE* const file = std::fopen(fifo.c_str(), "r")) {
    std::fgetc(file);
    std::fclose(file);
  }
}

struct Errand {
  Errand(uint64_t /*seed*/, std::string_view config) {
    if (!config.empty()) wait_at(std::string(config));
  }

  void read(const std::string& path) {
    FILE* const file = std::fopen(path.c_str(), "rb");
    std::vector<char> buffer(1 << 16);
    while (const size_t size = std::fread(buffer.data(), 1, buffer.size(), file))
      sum = sum * 31 + buffer[size / 2];
    std::fclose(file);
  }

  // It is slow only while that file is there.
  void draw_slowly(const std::string& path) {
    sum += std::random_device()();
    const tickrec::OutsideWorld outside;
    if (access(path.c_str(), F_OK) == 0) usleep(50'000);
  }

  // It takes longer still where that pipe is, as it would on a slower machine.
  void brood(const std::string& fifo) {
    sum += std::random_device()();
    usleep(1'500'000);
    wait_at(fifo);
  }

  // Reads its start, and leaves it open.
  void skim(const std::string& path) {
    FILE* const file = std::fopen(path.c_str(), "rb");
    for (int count = 0; count < 300'000; ++count) sum += std::fgetc(file);
  }

  // On a thread that helps the tick thread.
  static void exit_in_job() {
    static std::atomic<int> arrived;
    tickrec::parallel_for(2, [](size_t) {
      for (++arrived; arrived < 2;) continue;  // So each thread has one job.
      const tickrec::OutsideWorld outside;
      if (gettid() != getpid()) std::exit(3);
    });
  }

  // What an earlier step left far down the stack, as a library that copies padding would see it.
  [[gnu::noinline]] static uint64_t swap_deep_in_stack(uint64_t value) {
    char* const frame = static_cast<char*>(__builtin_frame_address(0));
    volatile auto& word = *reinterpret_cast<uint64_t*>(frame - 300'000);
    const uint64_t left = word;
    word = value;
    return left;
  }

  // The byte that obedient-server pokes. A world's second word is where its heap begins.
  static char peek() { return reinterpret_cast<char* const*>(0x2a5e'8000'0000)[1][-1]; }

  // Computes for a few milliseconds, and writes so many pages.
  void toil(size_t pages) {
    uint64_t mixed = sum;
    for (int count = 0; count < 2'000'000; ++count) mixed = mixed * mixed + (mixed >> 7) + count;
    ground.resize(pages * 512);
    for (size_t page = 0; page < pages; ++page) ground[page * 512] += mixed | 1;
  }

  void obey(const std::string& order) {
    const std::string rest = order.substr(order.find(' ') + 1);
    if (order == "crash") *static_cast<volatile int*>(nowhere) = 1;
    if (order.starts_with("call ")) std::bit_cast<void (*)()>(std::stoul(rest))();
    if (order == "smash") asm volatile("push $4096; push $0; ret");
    if (order == "fail") tickrec_fail("as ordered");
    if (order == "overflow") sum += overflow(0);
    if (order == "exit") std::exit(3);
    while (order == "hang") asm volatile("");
    if (order == "exit-in-job") exit_in_job();
    if (order == "peek") sum += peek();
    if (order == "dig") sum += swap_deep_in_stack(sum | 1);
    if (order.starts_with("read ")) read(rest);
    while (order.starts_with("draw ")) draw_slowly(rest);
    while (order.starts_with("brood ")) brood(rest);
    if (order.starts_with("skim ")) skim(rest);
    if (order.starts_with("wait ")) wait_at(rest);
    if (order.starts_with("toil ")) toil(std::stoul(rest));
    if (order == "rewrite") {
      ground.resize(4 << 20);
      for (uint64_t& cell : ground) ++cell;
    }
  }

  void step(uint64_t /*number*/, tickrec::Actions actions) {
    for (const tickrec_action& action : actions) {
      ++applied;
      if (action.kind == TICKREC_ACTION_ADMIN) obey(std::string(tickrec::data_of(action)));
    }
    sum += STRIDE;
  }

  uint64_t applied = 0;
  uint64_t sum = 0;
  std::vector<uint64_t> ground;
  int* nowhere = nullptr;
};

}  // namespace

TICKREC_GAME(Errand, "errand", 30);
