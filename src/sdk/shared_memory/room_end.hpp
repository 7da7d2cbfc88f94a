#pragma once

#include <map>

#include "sdk/capture/page_sender.hpp"
#include "sdk/shared_memory/shared.hpp"

namespace tickrec::shared_memory {

// The room's end of the link. It owns everything that is shared, so that any number of uplinks can
// come and go.
class RoomEnd {
 public:
  RoomEnd(const SessionStart& start, std::span<const char> world, bool unpaced);

  Shared& shared() const { return *reinterpret_cast<Shared*>(mapping_.bytes().data()); }
  // For each of Inherited but the game, the descriptor here that an uplink gets a copy of.
  std::map<int, int> descriptors() const;
  // Before an uplink starts. They are within the limit.
  void leave_set_up_readings(BytesView readings) const;
  // Call it once the first step has its hash, and before an uplink starts.
  void offer_first_checkpoint() { filler_.fill_unasked(); }
  // Once an uplink has started, and before the first step. See PageSender::finish_lending().
  void finish_first_checkpoint() { filler_.finish_lending(); }

  // ---- Any thread ----

  // Throws kRefused if too many presses are waiting, or too many of this tester's.
  void press(const Press& press);
  std::optional<std::pair<Press, Answer>> take_answer();
  int answer_fd() const { return room_socket_.get(); }
  // Wakes the rescue log's writer, and the uplink if a press is waiting for this step's record.
  void on_settled(Step step);
  void wake_uplink() const { ring_doorbell(room_socket_.get()); }
  void end(RoomState::Phase phase) const;

  // ---- The tick thread ----

  // Before each step. See PageSender::help().
  void help_checkpoint(capture::Duration spare) { filler_.help(spare); }
  // Once the capture has begun the step. After a gap, the next checkpoint has every page, so that
  // any uplink can make a base of it.
  void on_begun(Step step) const;
  // Nothing if the uplink takes no uploads.
  std::optional<Ticket> ticket(uint32_t client) const;

 private:
  capture::MemoryFile file_;
  capture::Mapping mapping_{file_, capture::Mapping::Access::kReadWrite};
  capture::MemoryFile spool_{"tickrec-spool", 0};
  capture::MemoryFile settings_{"tickrec-settings", 0};
  capture::PageSender filler_;
  Fd room_socket_;
  Fd uplink_socket_;
  std::atomic<Step> newest_pressed_;
  std::atomic<Step> last_settled_;
  PressTable::Pressers pressers_;
};

}  // namespace tickrec::shared_memory
