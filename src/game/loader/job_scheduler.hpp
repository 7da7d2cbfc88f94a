#pragma once

#include <chrono>
#include <csignal>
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
  // The loops that follow are started by a server's thread, whose jobs may share its variables.
  virtual void note_callers_stack(const ingame::CallersStack& /*stack*/) {}
};

// On the calling thread, and on `threads` - 1 more, which start with the first loop.
std::unique_ptr<JobScheduler> make_job_threads(unsigned threads);

// What TICKREC_JOB_THREADS says, or else as many as suit this machine. Throws kInvalid if that is.
unsigned job_threads_of_room();
// A process that plays a recording has a server's loops run on this many threads, if it is set.
constexpr const char* kServersThreadsVariable = "TICKREC_SERVERS_JOB_THREADS";

// ---- About those threads. Each is safe in a signal handler ----

// Whether any may be in the game's code now.
bool job_threads_are_busy();
// Whether the caller is one of them.
bool is_job_thread();
// Whether the caller has nothing to do until another thread's job is done.
bool is_waiting_for_jobs();
// These two are for a thread that is in the loop, and do nothing unless they are busy. A job thread
// interrupts the one that runs the loop too.
std::chrono::nanoseconds job_threads_cpu_time();
void interrupt_job_threads();
// Which that sends them. They take no other, but for their own faults.
constexpr int kJobSignal = SIGVTALRM;

// For the doctor: on the calling thread, and as nearly backwards as can be. It leaves the address
// of a byte that two jobs wrote, with nothing to order them, in Exchange::race_address.
std::unique_ptr<JobScheduler> make_race_finder();
// For the doctor too: on the calling thread, while it works out what `threads` would have taken.
// work_time() then goes by that.
std::unique_ptr<JobScheduler> make_job_timer(unsigned threads);

}  // namespace tickrec::game
