// Records what one tester's client sent and saw, and uploads it beside its room's recording.
//
//   tickrec_client* client = tickrec_client_open(ticket, ticket_size);
//   each frame:  tickrec_client_sent and tickrec_client_received as packets come and go,
//                tickrec_client_screenshot now and then, and last tickrec_client_frame
//   tickrec_client_close(client);
//
// It starts no thread, reads no calendar, and only opening and finishing can wait. Uploads go to
// the room's uplink over TLS, and never through the room. Use a client from one thread at a time.
// F8 itself travels over the game's own network, to tickrec_room_mark (tickrec/room.h).
// tickrec/client.hpp is the C++ interface.
#ifndef TICKREC_CLIENT_H
#define TICKREC_CLIENT_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct tickrec_client tickrec_client;

// `ticket` is what tickrec_room_ticket wrote. If it names the uplink by host name, this waits for
// the look-up. Returns NULL if the ticket cannot be read or the host is unknown.
tickrec_client* tickrec_client_open(const void* ticket, size_t size);
// Waits up to `wait_ms` for the uploads to be settled, and returns whether they all were.
// Screenshots that could not be sent in that time are dropped, and reported if the link allows.
// What is still without a receipt then counts as dropped too, with the cause "unconfirmed".
bool tickrec_client_finish(tickrec_client* client, uint32_t wait_ms);
void tickrec_client_close(tickrec_client* client);

// An input left for the room. `sequence` and `data` are what the server gives tickrec_room_add.
void tickrec_client_sent(tickrec_client* client, uint32_t sequence, const void* data, size_t size);
// A message arrived that the game sent in `step`. `data` is as tickrec_room_messages gave it.
void tickrec_client_received(tickrec_client* client, uint64_t step, const void* data, size_t size);
// Ends a frame that showed the server's `step`, and uploads what it can without waiting.
void tickrec_client_frame(tickrec_client* client, uint64_t step);
// Uploads what it can without waiting, for when no frames are being drawn.
void tickrec_client_poll(tickrec_client* client);

// Offers an image of the server's `step`, of up to 4 MiB, in any format that a browser shows. It
// ends up either stored or counted as dropped. One that is `for_mark` is the last to be dropped.
void tickrec_client_screenshot(tickrec_client* client, uint64_t step, const void* image,
                               size_t size, bool for_mark);

typedef struct tickrec_client_counts {
  uint64_t offered, stored, dropped;  // The rest of those offered are on their way.
} tickrec_client_counts;

// For the tester's screen.
typedef struct tickrec_client_status {
  bool connected;
  tickrec_client_counts frames;
  tickrec_client_counts screenshots;
  char last_drop_cause[32];  // A word, such as "client_link"; empty if nothing was dropped.
} tickrec_client_status;

void tickrec_client_read_status(const tickrec_client* client, tickrec_client_status* status);

#ifdef __cplusplus
}
#endif

#endif  // TICKREC_CLIENT_H
