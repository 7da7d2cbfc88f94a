#include "sdk/shared_memory/room_end.hpp"

#include <sys/mman.h>
#include <sys/socket.h>

namespace tickrec::shared_memory {

RoomEnd::RoomEnd(const SessionStart& start, std::span<const char> world, bool unpaced)
    : file_("tickrec-link",
            sizeof(Shared) + capture::PageTransfer::kSpaceBytes + limits::kReadingBytesAtOnce),
      filler_(world, shared().capture_feed, shared().transfer, shared().transfer_space(),
              shared().checkpoint_wanted, start.steps_per_second) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, sockets.data()) != 0) {
    fail_errno("make a socket for the uplink");
  }
  room_socket_ = Fd(sockets[0]);
  uplink_socket_ = Fd(sockets[1]);

  // A core dump would have the kernel find memory for every page of it.
  madvise(mapping_.bytes().data(), mapping_.bytes().size(), MADV_DONTDUMP);
  shared().version = Shared::kVersion;
  shared().start.set(encode(start));
  shared().session = start.session;
  shared().room_pid = getpid();
  shared().unpaced = unpaced;
}

std::map<int, int> RoomEnd::descriptors() const {
  return {{kSharedFd, file_.fd()},
          {kSpoolFd, spool_.fd()},
          {kDoorbellFd, uplink_socket_.get()},
          {kSettingsFd, settings_.fd()}};
}

void RoomEnd::leave_set_up_readings(BytesView readings) const {
  TICKREC_ASSERT(readings.size() <= shared().set_up_space().size());
  shared().set_up_bytes = readings.copy(shared().set_up_space().data(), readings.size());
}

void RoomEnd::press(const Press& press) {
  Step newest = newest_pressed_;
  while (newest < press.step && !newest_pressed_.compare_exchange_weak(newest, press.step)) {
  }
  switch (shared().presses.add(press, pressers_)) {
    case PressTable::Added::kNew:
      shared().rescue.wake_writer();
      return wake_uplink();
    case PressTable::Added::kAnswered:
      return ring_doorbell(uplink_socket_.get());
    case PressTable::Added::kPending:
      return;
    case PressTable::Added::kFlooding:
      fail(Cause::kRefused,
           "too many of your presses are still pending, and the room keeps its other places for "
           "other testers; press again once yours are answered");
    case PressTable::Added::kFull:
      fail(Cause::kRefused,
           "{} presses are already pending, or have answers that the server has not read; press "
           "again once some are saved",
           PressTable::kSlots);
  }
}

std::optional<std::pair<Press, Answer>> RoomEnd::take_answer() {
  if (auto answered = shared().presses.take_answer()) return answered;
  // An answer that came just before the doorbell was cleared will not ring again.
  clear_doorbell(room_socket_.get());
  return shared().presses.take_answer();
}

void RoomEnd::on_begun(Step step) const {
  if (shared().steps.after_dropped.load() == step) shared().transfer.wants_every_page = true;
}

void RoomEnd::on_settled(Step step) {
  // Both a scanner and the tick thread report a step that was hashed in the idle time.
  if (last_settled_.exchange(step) != step) shared().rescue.wake_writer();
  if (step <= newest_pressed_.load()) wake_uplink();
}

void RoomEnd::end(RoomState::Phase phase) const {
  auto running = RoomState::Phase::kRunning;
  shared().ended.compare_exchange_strong(running, phase);
  wake_uplink();
  shared().rescue.await_writer();
}

std::optional<Ticket> RoomEnd::ticket(uint32_t client) const {
  const std::string address(shared().intake_address.get());
  if (address.empty()) return std::nullopt;
  return Ticket{shared().session, client, shared().client_keys.issue(client), address};
}

}  // namespace tickrec::shared_memory
