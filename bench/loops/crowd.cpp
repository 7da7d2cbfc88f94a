// usage: crowd FRAMES LOOPS NEIGHBOURS. A server that never rests. Each frame steers a crowd, in so
// many parallel loops: by OpenMP, or else by TBB.
#include <tickrec/server.h>

#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <vector>

#ifndef _OPENMP
#include <tbb/parallel_for.h>
#endif

namespace {

struct Agent {
  float x, y;
};
constexpr int kAgents = 16'000;
std::vector<Agent> agents(kAgents), moved(kAgents);

void steer(int number, int neighbours) {
  const Agent own = agents[number];
  Agent push{};
  for (int next = 1; next <= neighbours; ++next) {
    const Agent& other = agents[(number + 7 * next) % kAgents];
    const float x = own.x - other.x, y = own.y - other.y, distance = std::sqrt(x * x + y * y) + 1;
    push = {push.x + x / distance, push.y + y / distance};
  }
  moved[number] = {own.x + push.x / 1000, own.y + push.y / 1000};
}

[[gnu::noinline]] void steer_all(int first, int end, int neighbours) {
#if defined(_OPENMP)
#pragma omp parallel for
  for (int number = first; number < end; ++number) steer(number, neighbours);
#else
  tbb::parallel_for(first, end, [=](int number) { steer(number, neighbours); });
#endif
}

}  // namespace

int main(int count, char** arguments) {
  if (count != 4) return 2;
  const int frames = std::atoi(arguments[1]), loops = std::atoi(arguments[2]);
  for (int number = 0; number < kAgents; ++number)
    agents[number] = {float(number * 37 % 1000), float(number * 91 % 997)};
  for (int frame = 0; frame <= frames; ++frame, tickrec_end_step()) {
    for (int loop = 0; loop < loops; ++loop)
      steer_all(kAgents * loop / loops, kAgents * (loop + 1) / loops, std::atoi(arguments[3]));
    agents.swap(moved);
    if (frame == 0 || frame == frames) std::printf("frame %d\n", frame), std::fflush(stdout);
  }
}
