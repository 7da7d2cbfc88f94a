#pragma once

#include <csignal>

#include "sdk/capture/capture_feed.hpp"
#include "sdk/capture/page_transfer.hpp"
#include "sdk/shared_memory/client_keys.hpp"
#include "sdk/shared_memory/counters.hpp"
#include "sdk/shared_memory/press_table.hpp"
#include "sdk/shared_memory/step_ring.hpp"

namespace tickrec::shared_memory {

// The descriptors that a room passes to its uplink, by their numbers there.
enum Inherited : int {
  kSharedFd = 3,  // A memory file that holds a Shared.
  kSpoolFd,
  kDoorbellFd,    // A socket. A byte either way means "look", and its end means the room is gone.
  kGameFd,        // The library that the room loaded. Its path may lead to another by now.
  kSettingsFd,    // A memory file, in which the first uplink leaves its settings for later ones.
  kRecordingFd,   // The file that the first uplink made in the room's folder. /dev/null until then.
  kProgramFd,     // The first uplink's program, if it has to be started in place of a newer one.
  kSupervisorFd,  // A pipe, or nothing. `tickrec record` does not exit until it is closed.
};

// What a room's process said before it ended without closing the room.
enum class Leaving : uint8_t {
  kNothing,
  kExit,  // It called exit(), which is a failure within a step.
  kStop,  // It was asked to stop, and any step that it was in is not to blame.
  kGameError,
};

// What came of the uplink's work, once no other uplink could do better.
enum class Result : uint8_t { kNotYet, kAllSaved, kRefused };

// How a room and its uplink keep the files that outlive them both (docs/formats/rescue.md).
struct Rescue {
  static constexpr size_t kStemBytes = 1000;

  // Has the room's rescue log brought up to date. It never waits.
  void wake_writer();
  // For a step that begins. A writer that will soon look by itself is left asleep.
  void wake_resting_writer();
  // As wake_writer(), but it waits for that, unless the writer stands still for a second. It is for
  // a room that is ending, whose end may kill the uplink. A signal handler may call it.
  void await_writer();
  // By the writer, once it has written all that came before this count of `news`.
  void note_written(uint32_t count) { news_written = count; }

  // ---- Written by the uplink ----
  Blob<kStemBytes> stem;  // Of the files' paths. Empty if there are none.
  std::atomic<bool> is_wanted;
  std::atomic<uint64_t> spooled_until;  // The spool's copy has the steps before this place.

  // ---- Written by the room ----
  std::atomic<bool> has_writer;
  std::atomic<bool> will_look_soon;
  capture::Bell news;
  std::atomic<uint32_t> news_written;
  std::atomic<clockid_t> writers_clock;  // Of its processor time, or 0. In what was padding.
};

// All that a room and its uplink share. It starts as a file of zeroes and is never constructed.
// Whatever either side needs after a crash of the other is here.
struct Shared {
  // Change it with any change to this layout, to those descriptors or to messages.hpp.
  static constexpr uint64_t kVersion = 0x3830'6b6e'696c'7274;  // "trlink08"

  uint64_t version;

  // ---- Written by the room ----
  Blob<96 * 1024> start;
  uint64_t game_digest;  // XXH3 of the library, as the room was about to load it.
  uint64_t set_up_bytes;
  pid_t room_pid;
  std::atomic<pid_t> tick_thread;
  bool unpaced;
  std::atomic<bool> server_has_backtrace_signal;  // As the room last saw.
  bool is_set_up_packed;  // Then its space has what the packer gave. In what was padding.
  std::atomic<capture::Clock::time_point> stepping_since;  // Zero between steps.
  std::atomic<RoomState::Phase> ended;  // kRunning until the room says otherwise.
  std::atomic<Leaving> leaving;
  std::atomic<int> signal;
  Blob<16 * 1024> backtrace;

  // ---- Written by the uplink ----
  SessionId session;  // The room draws one, which its first uplink may replace before its hello.
  std::atomic<bool> hello;
  std::atomic<Result> result;  // Its exit code cannot tell a server that reaps its children.
  std::atomic<uint8_t> saving_percent;  // In what was padding, so either side may leave it alone.
  std::atomic<Step> newest_checkpoint;
  capture::Bell checkpoint_made;
  Blob<200> intake_address;

  // ---- Written by both ----
  capture::Bell checkpoint_wanted;  // Also rung when the transfer is full.
  Counters counters;
  capture::CaptureFeed capture_feed;
  capture::PageTransfer transfer;
  ClientKeys client_keys;
  PressTable presses;
  Rescue rescue;  // Either side may leave it all zeroes.
  StepRing steps;

  // How the room has ended if its process is gone, but for the step.
  RoomState state_if_gone() const;
  // Gives a record the hash that a scanning thread has posted, and the tick thread has yet to log.
  // Returns whether the record is final.
  bool take_posted_hash(StepReader::Peeked& peeked) const;

  // The transfer's space follows in the same file. Only what is used of it takes memory.
  std::span<char> transfer_space() {
    return {reinterpret_cast<char*>(this + 1), capture::PageTransfer::kSpaceBytes};
  }
  // And then what the game read as it made its world.
  std::span<char> set_up_space() {
    return {transfer_space().data() + transfer_space().size(), limits::kReadingBytesAtOnce};
  }
};

// Thirty times a usual step. An ending that meets one this old may be a watchdog's answer to it.
constexpr capture::Duration kStuckAfter = std::chrono::seconds(1);
constexpr capture::Duration kHangAfter = std::chrono::seconds(10);

// A tick thread that is sent this logs what its step's instructions have given so far. If the step
// has hung, it leaves its backtrace too. Unless it has a handler, a process ignores it.
constexpr int kBacktraceSignal = SIGURG;

// None ever blocks.
void ring_doorbell(int socket);
// Returns false once the other end has closed.
bool clear_doorbell(int socket);
// Whether the other end has closed. A signal handler may call it.
bool has_hung_up(int socket);

}  // namespace tickrec::shared_memory
