#pragma once

#include <memory>

#include "base/fd.hpp"
#include "os/loop.hpp"
#include "sdk/shared_memory/room_feed.hpp"
#include "sdk/shared_memory/shared.hpp"

namespace tickrec::shared_memory {

// The uplink's end of the link, in a process that a room started as
//   tickrec uplink [--config FILE] [--folder FOLDER]
class SharedFeed : public RoomFeed {
 public:
  // Throws kInvalid if no room of this version started the process.
  static void require_room();
  // Takes the descriptors that the room passed on. A session's first uplink also copies the first
  // checkpoint here. Throws as require_room() does.
  static std::unique_ptr<SharedFeed> inherit(os::Loop& loop);
  // The same, for descriptors that came some other way.
  struct Descriptors {
    Fd shared, spool, doorbell;
  };
  static std::unique_ptr<SharedFeed> open(os::Loop& loop, Descriptors descriptors);

  // Sets start().session, unless an earlier uplink of this room has said hello. A room's token may
  // write only sessions whose ids come from its name, and only the uplink has it.
  virtual void name_session(const SessionId& session) = 0;

  // Lets the room start stepping. Call it once the settings and the build have been read, without
  // waiting for the network. If the uplink exits before this, opening the room fails.
  virtual void hello() = 0;
  // Before exiting. Until an uplink has said this, the room starts another whenever one ends.
  virtual void say_result(Result result) = 0;

  // XXH3 of the game's library, as the room was about to load it.
  virtual uint64_t game_digest() const = 0;
  // What the packer of a large set-up gave the room, in place of set_up_readings(). Or nothing.
  virtual BytesView packed_set_up() const = 0;

  // An empty memory file that the room keeps open and passes to each of its uplinks.
  virtual int spool_fd() const = 0;

  // Becomes readable on a press, on a record that a press is waiting for, on much log, and at the
  // room's end. Call clear_doorbell() before looking. Once the room is gone, it stays readable.
  virtual int doorbell_fd() const = 0;
  virtual void clear_doorbell() = 0;
};

}  // namespace tickrec::shared_memory
