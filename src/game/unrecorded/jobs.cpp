// tickrec_parallel_for() on plain threads, as many as a room would have.
#include "tickrec/jobs.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "game/runtime/job_requests.hpp"

namespace {

using tickrec::ingame::end_of_share;
using tickrec::ingame::kJobLanes;

// It runs one loop at a time. The caller of another does all of that one's work.
class Pool {
 public:
  void run(size_t count, void (*job)(void*, size_t, size_t), void* context) {
    pthread_mutex_lock(&mutex_);
    if (loop_.job != nullptr) {
      pthread_mutex_unlock(&mutex_);
      return job(context, 0, count);
    }
    if (!has_helpers_) start_helpers();
    loop_ = {count, static_cast<uint32_t>(std::min<size_t>(count, kJobLanes)), job, context};
    pthread_cond_broadcast(&begun_);
    work();
    while (loop_.done < loop_.shares) pthread_cond_wait(&ended_, &mutex_);
    loop_ = {};
    pthread_mutex_unlock(&mutex_);
  }

 private:
  struct Loop {
    size_t count = 0;
    uint32_t shares = 0;
    void (*job)(void*, size_t, size_t) = nullptr;
    void* context = nullptr;
    uint32_t claimed = 0;
    uint32_t done = 0;
  };

  static int wanted_threads() {
    if (const char* const setting = std::getenv("TICKREC_JOB_THREADS"))
      return std::min<int>(std::atoi(setting), kJobLanes);
    cpu_set_t cores;
    const int count = sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
    return std::min<int>(count, tickrec::ingame::kMostJobThreadsUnasked);
  }

  // They take none of the server's signals. Fewer give the same result.
  void start_helpers() {
    has_helpers_ = true;
    sigset_t all, before;
    sigfillset(&all);
    for (const int fault : {SIGSEGV, SIGBUS, SIGILL, SIGFPE}) sigdelset(&all, fault);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    for (int count = wanted_threads(); count > 1; --count) {
      if (pthread_t id{}; pthread_create(&id, nullptr, help, this) == 0) pthread_detach(id);
    }
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
  }

  static void* help(void* argument) {
    Pool& pool = *static_cast<Pool*>(argument);
    pthread_mutex_lock(&pool.mutex_);
    for (;; pthread_cond_wait(&pool.begun_, &pool.mutex_)) pool.work();
  }

  // With the mutex.
  void work() {
    while (loop_.claimed < loop_.shares) {
      const Loop loop = loop_;
      ++loop_.claimed;
      pthread_mutex_unlock(&mutex_);
      loop.job(loop.context, end_of_share(loop.count, loop.shares, loop.claimed),
               end_of_share(loop.count, loop.shares, loop.claimed + 1));
      pthread_mutex_lock(&mutex_);
      if (++loop_.done == loop_.shares) pthread_cond_signal(&ended_);
    }
  }

  pthread_mutex_t mutex_ = PTHREAD_MUTEX_INITIALIZER;
  pthread_cond_t begun_ = PTHREAD_COND_INITIALIZER;
  pthread_cond_t ended_ = PTHREAD_COND_INITIALIZER;
  bool has_helpers_ = false;
  Loop loop_;
};

constinit Pool pool;

}  // namespace

extern "C" void tickrec_parallel_for(size_t count, void (*job)(void*, size_t, size_t),
                                     void* context) {
  if (count > 0) pool.run(count, job, context);
}
