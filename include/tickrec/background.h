/* For a recorded server's long work, such as generating a map. All its threads share one core, so
 * such work should keep out of the way of the simulation: see docs/threads.md. */
#ifndef TICKREC_BACKGROUND_H
#define TICKREC_BACKGROUND_H

#include <stddef.h>

#ifdef __cplusplus
extern "C" {
#endif

/* From now on the calling thread runs only after each step's packets have gone, for as long as that
 * step can spare. */
void tickrec_work_in_background(void);

/* Runs `job` on another core. The calling thread waits for it, and the others go on.
 *
 * The job gets a copy of the input, and zeros for its result. It may allocate memory and read
 * constants, but must use nothing else of the server's, and no file or clock. It must give the same
 * result each time, with no pointer in it: a re-run computes it again, and only the step in which
 * it arrived is recorded. */
typedef void tickrec_outside_job(const void* input, size_t input_size, void* result,
                                 size_t result_size);
void tickrec_run_outside(tickrec_outside_job* job, const void* input, size_t input_size,
                         void* result, size_t result_size);

#ifdef __cplusplus
}
#endif

#endif
