#pragma once

#include <cstdint>
#include <memory>

#include "game/runtime/job_requests.hpp"

namespace tickrec::game {

// Runs the lanes of a game's parallel loops (game/runtime/job_requests.hpp), in some order in which
// each can have its turn. The world comes out the same whichever does it.
class JobScheduler {
 public:
  virtual ~JobScheduler() = default;

  using Enter = void (*)(uint32_t lane);
  virtual void run(uint32_t lanes, Enter enter) = 0;
  virtual void wait_for_turn(uint32_t lane) = 0;
};

// On the calling thread, and on `threads` - 1 more, which start with the first loop.
std::unique_ptr<JobScheduler> make_job_threads(unsigned threads);
// Whether any of those may be in the game's code now. Safe in a signal handler.
bool job_threads_are_busy();
// Whether the caller is one of those.
bool is_job_thread();

// For the doctor: on the calling thread, and as nearly backwards as can be. It leaves the address
// of a byte that two jobs wrote, with nothing to order them, in Exchange::race_address.
std::unique_ptr<JobScheduler> make_race_finder();

}  // namespace tickrec::game
