/* What a dedicated server can say to `tickrec record`. All of it is optional: see docs/servers.md.
 *
 * Build with `tickrec-cc --server`. The program then also runs by itself, unrecorded. Any thread
 * may call these.
 */
#ifndef TICKREC_SERVER_H
#define TICKREC_SERVER_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Call it where the simulation has finished a frame and sent its packets. */
void tickrec_end_step(void);

/* A tester has pressed F8: keeps the last 30 seconds. `player` is your own number for them, and
 * comes back with the answer. The texts may be NULL. */
void tickrec_mark(uint32_t player, const char* tester, const char* note);

/* A sentence for a tester who pressed F8, or NULL if none is waiting. A mark is saved only once its
 * answer says so. The text is valid until the next call. */
const char* tickrec_next_answer(uint32_t* player);

/* A proof varies what the players did, which it cannot do to packets. So pass each input through
 * this queue, between decoding it and applying it. An input holds no pointer, and has at most
 * TICKREC_INPUT_BYTES. */
#define TICKREC_INPUT_BYTES 65000
void tickrec_put_input(uint32_t player, const void* input, size_t size);

/* Takes the oldest input, copies at most `room` bytes of it, and gives its size, or 0 if there is
 * none. Call it in every frame until it gives 0. In a proof, the player may have left by then. */
size_t tickrec_take_input(uint32_t* player, void* input, size_t room);

#ifdef __cplusplus
}
#endif

#endif
