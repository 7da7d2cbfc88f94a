#pragma once

#include <functional>
#include <memory>

#include "format/build.hpp"
#include "os/host.hpp"
#include "sdk/shared_memory/room_feed.hpp"
#include "uplink/client_sink.hpp"
#include "uplink/options.hpp"
#include "uplink/packing/parts.hpp"

namespace tickrec::uplink {

// Takes one room's history to the recorders, and saves its marks. It starts in its constructor, and
// destroying it at any moment is as good as a crash: the next one, on the same spool, carries on.
class Uplink {
 public:
  // `spool` is empty for a session's first uplink, and need never be synced. `load_build` is called
  // only if the spool has no build yet.
  Uplink(os::Host& host, UplinkOptions options, shared_memory::RoomFeed& room,
         std::shared_ptr<os::File> spool, const std::function<PackedStart()>& load_build);
  ~Uplink();

  // A new room may step once this has ended. Its recorders are found and sent the build meanwhile.
  os::Task<> opened();

  // Looks at the room now. It does so by itself four times a second; call this when a press is
  // waiting.
  void poll();

  // Ends after the next poll(), with whether a tester, a re-run or a closing room is waiting.
  os::Task<bool> is_awaited_at_next_poll();

  os::Task<> room_ended();
  // Call it once no more can come from clients. It ends when the room has, and everything is saved
  // (true), or else once `linger` has passed or only refused marks are left. A mark that the unsent
  // folder cannot take keeps this waiting. A session from that folder gives up soon if nobody
  // answers.
  os::Task<bool> finished();
  // Before stopping: copies the session to the unsent folder, unless it is saved or there.
  os::Task<> keep_unsent();
  // Whether that folder has all of the session that is unsent, up to its end.
  bool has_copy_of_end() const;
  // Whether a mark would be lost with this process.
  bool has_only_copy() const;
  // Whether enough recorders are keeping up.
  bool is_sending() const;
  // Why a mark was refused after its room had gone, or the token of a session that is on the disk.
  // Empty if neither was.
  std::string refusal() const;
  // Whether any gateway or recorder has answered it yet.
  bool was_answered() const;

  ClientSink& clients();

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tickrec::uplink
