#pragma once

#include <memory>
#include <utility>

#include "format/records.hpp"
#include "os/host.hpp"
#include "os/signal.hpp"
#include "sdk/shared_memory/room_feed.hpp"
#include "uplink/options.hpp"
#include "uplink/spool.hpp"

namespace tickrec::uplink {

// What every part of an uplink works with.
struct LiveSession {
  os::Host& host;
  UplinkOptions options;
  shared_memory::RoomFeed& room;
  Spool spool;
  format::SessionInfo info;
  bool ended = false;    // The room is over, and all its steps and presses have been read.
  bool closing = false;  // Its clients have sent all that they will, too.

  // What this uplink has learnt of the session's recipe. See FirstBase.
  struct Recipe {
    bool is_pressed = false;       // A mark needs the first base anyway.
    bool has_worked = false;       // On another machine.
    std::weak_ptr<bool> trial;     // While a recorder is finding that out.
    bool is_base_needed = false;   // For a mark, a recorder or the disk.
    bool is_base_put_off = false;  // It is not even being packed.
  } recipe;
  os::Signal base_wanted{host.loop};  // When that ends.
  void put_off_first_base(bool is_put_off) {
    if (recipe.is_base_put_off && !is_put_off) base_wanted.notify();
    if (std::exchange(recipe.is_base_put_off, is_put_off) != is_put_off)
      room.put_off_base(is_put_off);
  }
  void need_first_base() {
    recipe.is_base_needed = true;
    put_off_first_base(false);
  }
  os::Time opened = host.loop.now();

  // In the spool of a copy that was made for a waiting press. Its room may live on, with an uplink
  // that has its own account to give.
  static constexpr std::string_view kCopiedLiveKey = "copied live";
  bool is_copy_of_live_room() const { return spool.size_of(kCopiedLiveKey).has_value(); }
  // In such a copy: why one of its marks was refused, if one was. Its uplink tries that again.
  static constexpr std::string_view kRefusalKey = "refusal";
  // What recorders are told.
  bool is_known_to_have_ended() const { return ended && !is_copy_of_live_room(); }

  // Under this the spool has what protocol::new_session_key() gave, if the session has a key.
  static constexpr std::string_view kKeyEntry = "session key";
  Bytes key() const { return spool.get(kKeyEntry).value_or(""); }

  os::Loop& loop() const { return host.loop; }
  os::Time now() const { return host.loop.now(); }
  SessionId id() const { return room.start().session; }
  Step first_step() const { return room.start().first_step; }
  uint64_t steps_in(uint64_t seconds) const { return seconds * room.start().steps_per_second; }
  // The earliest step that a usual press asks for, if it comes when the log has reached `newest`.
  Step window_start(Step newest) const {
    return newest - steps_in(options.window_s + kPressDelaySeconds);
  }
};

}  // namespace tickrec::uplink
