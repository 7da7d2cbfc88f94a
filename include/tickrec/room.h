// Runs a game inside a studio's own server, and records it. One room to a process.
//
//   tickrec_room* room = tickrec_room_open(&options);
//   each tick:  tickrec_room_add(...) for every action, then tickrec_room_step(room)
//   on F8:      tickrec_room_mark(...), and later tickrec_room_next_answer(...)
//   tickrec_room_close(room);
//
// A child that the server forks cannot use the room. Closing it there does nothing.
//
// Call everything from one thread, the tick thread, unless it says "any thread". A call that fails
// returns NULL or false, and tickrec_room_error says why. tickrec/room.hpp is the C++ interface.
#ifndef TICKREC_ROOM_H
#define TICKREC_ROOM_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct tickrec_room tickrec_room;

typedef enum tickrec_recording {
  TICKREC_RECORD = 0,
  TICKREC_HASH_ONLY = 1,  // Hashes every step, but starts no uplink and keeps nothing.
  TICKREC_OFF = 2,        // Only runs the game.
} tickrec_recording;

// Zero means the default in every field but `game`. Strings end with a NUL.
typedef struct tickrec_room_options {
  const char* game;  // The path of a library built by tickrec_add_game.
  uint64_t seed;
  const void* config;  // Given to the game's create function.
  size_t config_size;
  const char* room_name;
  const char* map_name;       // Rooms on one map are stored together, and share checkpoint bytes.
  uint32_t steps_per_second;  // Default: the game's.

  tickrec_recording recording;
  const char* settings;  // A tickrec.toml. Default: TICKREC_CONFIG and other TICKREC_* variables.
  const char* folder;    // Records to this local folder instead of a cluster.
  // The tickrec program. Default: TICKREC_PROGRAM, else beside this program, else on PATH.
  const char* program;
  // For bots and tests that step as fast as they can. A step then waits for its hash, for an uplink
  // that is behind, and for a checkpoint when one is due, so nothing is shed and the 2 ms promise
  // does not hold.
  bool unpaced;
  uint32_t checkpoint_steps;  // Steps between checkpoints. Default: half a second's worth.

  // Starts from a restored world instead of creating one. The file holds the world's bytes as they
  // were after `parent_step` of `parent_session` (in hex), and step numbers go on from there.
  const char* world_file;
  const char* parent_session;
  uint64_t parent_step;

  // Called on the tick thread, in order, once for each step, the first included. A light step is
  // reported as it ends, and a heavy one as the next begins. `hash` is NULL if it went unhashed.
  // An action that it adds is for the next step. If it throws, that step fails once, without
  // running.
  void (*on_hash)(void* context, uint64_t step, const uint64_t* hash);
  void* context;
} tickrec_room_options;

// Why this thread's last failed call failed.
const char* tickrec_room_error(void);

// Loads the game, creates its world and starts the uplink. Does not wait for the cluster.
tickrec_room* tickrec_room_open(const tickrec_room_options* options);
// Ends the session, and gives the uplink up to `wait_ms` to save what is left. Returns whether it
// finished in time; if not, it goes on by itself. Answers can still be read afterwards.
bool tickrec_room_finish(tickrec_room* room, uint32_t wait_ms);
// Frees the room, after tickrec_room_finish(room, 0) if that was not called.
void tickrec_room_close(tickrec_room* room);

// The session's id in hex, or "" if nothing is recorded. Any thread.
const char* tickrec_room_session(const tickrec_room* room);

// NULL, or why this room's marks cannot be re-run, such as that the game needs a shared library or
// keeps a thread. The room also logs it as it opens, and every answer says so. It may appear in a
// later step, and lasts as long as the room. NULL is no proof: `tickrec doctor` looks harder. Any
// thread.
const char* tickrec_room_obstacle(const tickrec_room* room);

// ---- Stepping ----

// Queues an action for the next step. `kind` is a tickrec_action_kind or the game's own, `client`
// is 0 if it comes from no client, and `sequence` is the client's own count. Fails, and queues
// nothing, past 64 KiB an action or 1 MiB a step.
bool tickrec_room_add(tickrec_room* room, uint16_t kind, uint32_t client, uint32_t sequence,
                      const void* data, size_t size);
// Logs the queued actions and applies them, in the order added.
bool tickrec_room_step(tickrec_room* room);
// For a server that has fallen behind, to call between the steps with which it catches up. Sleeps
// for at most `wait_ms`, until the last step has its hash, and returns whether it has. Only a heavy
// step, which is hashed in idle time, makes it sleep. Otherwise the next step finishes that hash,
// unless such work has been taking over half of the room's time: then the step goes unhashed.
bool tickrec_room_await_hash(tickrec_room* room, uint32_t wait_ms);
// The step that the world is at. Any thread.
uint64_t tickrec_room_step_number(const tickrec_room* room);
// In a server that `tickrec rerun --serve` started for clients to watch, a step applies the
// recorded actions in place of the queued ones, and this is how many such steps remain. Otherwise
// -1.
int64_t tickrec_room_replay_steps_left(const tickrec_room* room);

typedef struct tickrec_room_message {
  uint32_t client;
  const void* data;
  size_t size;
} tickrec_room_message;

// What the game sent in the last step. Valid until the next.
const tickrec_room_message* tickrec_room_messages(const tickrec_room* room, size_t* count);

// ---- Marks ----

typedef struct tickrec_press {
  uint32_t client;
  uint64_t number;      // The client's own count of its presses.
  uint64_t step;        // The step that the tester was looking at.
  uint32_t lead_steps;  // How much to keep before it. Default: 30 seconds' worth.
  const char* note;
  const char* tester;
  const char* const* tags;
  size_t tag_count;
} tickrec_press;

typedef enum tickrec_outcome {
  TICKREC_SAVED = 1,
  TICKREC_SHORTENED = 2,  // Saved, with fewer steps than were asked for.
  TICKREC_REFUSED = 3,
} tickrec_outcome;

typedef struct tickrec_answer {
  uint32_t client;
  uint64_t number;
  uint64_t step;
  tickrec_outcome outcome;
  char mark[21];                   // The mark's id in hex, unless refused.
  uint64_t first_step, last_step;  // The steps guaranteed to re-run exactly; none if first > last.
  char reason[32];                 // A word, such as "share_full". If saved, "diverged" or empty.
  char text[512];                  // A sentence for the tester.
  char holders[256];               // The recorders that hold it, separated by commas.
} tickrec_answer;

// Asks for a mark. It is pending until its answer arrives, and saved only if the answer says so.
// A press sent again, the same in every field, is one mark, and its answer is given again. Fails if
// it is past a limit or names a step to come, or if its tester has as many presses pending as there
// are places left of 1,024. Show the tester why. Any thread; never waits.
bool tickrec_room_mark(tickrec_room* room, const tickrec_press* press);
// The same, for a press that says which tickrec_room_session() its tester was looking at. It fails
// if that was another room's, whose steps had the same numbers. NULL or "" is not checked.
bool tickrec_room_mark_in_session(tickrec_room* room, const char* session,
                                  const tickrec_press* press);
// Takes one answer, if there is one. Any thread; never waits.
bool tickrec_room_next_answer(tickrec_room* room, tickrec_answer* answer);
// Readable when an answer may be waiting, for poll or epoll. Then call tickrec_room_next_answer
// until it returns false. -1 if nothing is recorded.
int tickrec_room_answer_fd(const tickrec_room* room);
// From 0 to 99: how far the pending presses have come, if they wait for the whole world to be sent,
// as in a large room's first seconds. Otherwise 0. Show it beside "saving". Any thread; never
// waits.
uint32_t tickrec_room_saving_percent(const tickrec_room* room);

// ---- Clients' recordings ----

#define TICKREC_TICKET_BYTES 320

// Writes the ticket with which `client` uploads its frames and screenshots (tickrec/client.h), and
// returns its size, or 0 if the uplink takes no uploads. A ticket is a secret: send it only to that
// client.
size_t tickrec_room_ticket(tickrec_room* room, uint32_t client, char ticket[TICKREC_TICKET_BYTES]);

// ---- Health ----

typedef struct tickrec_room_stats {
  uint64_t steps;
  uint64_t unhashed_steps;
  uint64_t unlogged_steps;  // Dropped because the uplink fell too far behind: a gap.
  // What recording added to a step, in microseconds: time inside the SDK and in its page faults.
  uint32_t added_p50_us, added_p99_us, added_p999_us, added_max_us;
  uint64_t steps_over_2ms;
  bool tracks_writes;  // False where every step is scanned.
  int uplink_pid;      // 0 if none is running.
  uint32_t uplink_restarts;
  // Steps for which the core, or the container's quota, was too full to keep the 2 ms.
  uint64_t full_core_steps;
  // Steps that first finished the last one's hash, for want of idle time, and what that added.
  uint64_t hurried_steps, hurried_total_us, hurried_max_us;
} tickrec_room_stats;

// Any thread.
void tickrec_room_read_stats(const tickrec_room* room, tickrec_room_stats* stats);
// How many bytes recording has hashed, compared or copied on the calling thread. Read around a
// step, it gives that step's work in a form that a stalling machine cannot inflate.
uint64_t tickrec_room_bytes_processed(void);

#ifdef TICKREC_ROOM_TEST_HOOKS
// Discards the next step's log record after it is numbered. Only in the library
// tickrec_room_hooked, which is never installed.
void tickrec_room_lose_log(tickrec_room* room);
// Logs the next step as unhashed, as a room with far too much to hash would.
void tickrec_room_lose_hash(tickrec_room* room);
#endif

#ifdef __cplusplus
}
#endif

#endif  // TICKREC_ROOM_H
