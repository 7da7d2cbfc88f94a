/* A loop that a step may spread over threads. Its result, down to the addresses that it allocates,
 * is the same on any number of them. C++ games use jobs.hpp. */
#ifndef TICKREC_JOBS_H
#define TICKREC_JOBS_H

#include <stddef.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Cuts the numbers below `count` into ranges, calls `job` for each, and returns when all are done.
 *
 * One job must not write what another reads or writes, except under a mutex: `tickrec doctor` looks
 * for that. A job may allocate, free and use thread_local variables. It may also lock a mutex, send
 * a message, call rand() or use a file, but first waits until the jobs before it are done, so those
 * happen in the loop's order. An exception that leaves a job ends the room. */
void tickrec_parallel_for(size_t count, void (*job)(void* context, size_t begin, size_t end),
                          void* context);

#ifdef __cplusplus
}
#endif

#endif
