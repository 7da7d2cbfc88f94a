#include "game/io/work_time.hpp"

#include <ctime>

namespace tickrec::game {
namespace {

std::chrono::nanoseconds saved{};

}  // namespace

std::chrono::nanoseconds work_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec) - saved;
}

void note_saved_work(std::chrono::nanoseconds time) { saved += time; }

}  // namespace tickrec::game
