// A server whose second thread never runs out of work. It ends after 45 frames. With any argument,
// that thread takes short breaks.
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <thread>

namespace {

std::atomic<uint64_t> dug;

[[gnu::noinline]] uint64_t chip(uint64_t rock) { return (rock ^ rock >> 29) * 0x9e3779b97f4a7c15; }

[[gnu::noinline]] uint64_t swing(uint64_t rock) { return chip(rock) + 1; }

}  // namespace

int main(int count, char** /*arguments*/) {
  usleep(1000);
  std::thread([takes_breaks = count > 1] {
    for (;;) {
      for (int round = 0; round < 200'000; ++round) dug = swing(dug);
      if (takes_breaks) usleep(100);
    }
  }).detach();
  int frames_with_progress = 0;
  for (uint64_t frame = 0, seen = 0; frame < 45; ++frame, seen = dug) {
    usleep(34'000);
    frames_with_progress += dug != seen ? 1 : 0;
  }
  std::printf("%d\n", frames_with_progress);
}
