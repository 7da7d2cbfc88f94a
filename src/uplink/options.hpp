#pragma once

#include <string>
#include <vector>

#include "base/limits.hpp"
#include "base/window_times.hpp"
#include "os/host.hpp"

namespace tickrec::uplink {

// Nearly every press is answered long before this, and so costs no copy on the disk.
inline constexpr os::Duration kGraceOfPress = std::chrono::seconds(1);
// While its recorders are only slow. The copy would take a full core from the press itself.
inline constexpr os::Duration kGraceOfSlowPress = std::chrono::seconds(5);
// Between the tries of a refused mark. Only a person ends a refusal, by releasing marks or renewing
// a token.
inline constexpr os::Duration kPauseAfterRefusal = std::chrono::minutes(2);

// Lengths of play are in seconds of steps, so they hold for a room that steps flat out too.
struct UplinkOptions {
  std::vector<os::Address> gateways;
  std::vector<os::Address> recorders;  // To try when no gateway answers.
  unsigned copies = 3;
  std::string machine;
  // Shared by a machine's uplinks: the recorders last heard of, and recent crashes. May be empty.
  os::Path cache;
  // Also shared: where a session goes that cannot be sent when its room ends. May be empty.
  os::Path unsent;
  std::vector<os::Path> spare_unsent;  // In turn, if that cannot take it.
  os::Path volatile_unsent;            // The one of those, if any, that a reboot empties.
  // For the RescueFiles: the first that can be written. May be empty.
  std::vector<os::Path> rescue_folders;
  // Where uplinks note the folders that they have used, whatever their settings. May be empty.
  os::Path unsent_index;
  // In memory: where uplinks show that their rooms are alive (Presence). May be empty.
  os::Path presence;
  std::vector<os::Path> others_presence;  // The same of other users, for a sender to look at.
  bool is_from_unsent_file = false;       // The session is on the disk already.
  // Stands for the cluster and the token's name. An uplink sends only sessions of its own writer.
  std::string writer;
  std::string cluster;                          // Stands for the cluster alone.
  uint64_t unsent_bytes = 4096 * limits::kMiB;  // All of one folder. About 100 usual sessions.

  uint32_t base_interval_s = 120;
  uint32_t waypoint_interval_s = 30;
  uint32_t window_s = kDefaultWindowSeconds;
  uint32_t aftermath_s = 10;
  uint32_t lead_up_s = 600;
  // A refused hang's steps are kept for this much more play, which would otherwise fill the spool.
  uint32_t put_off_s = 6 * 3600;

  // How much may wait for recorders before the oldest is shed.
  uint64_t screenshot_buffer_bytes = 16 * limits::kMiB;
  uint64_t frames_buffer_bytes = 4 * limits::kMiB;
  uint64_t checkpoint_buffer_bytes = 32 * limits::kMiB;  // On top of two worlds.
  uint64_t log_buffer_bytes = 256 * limits::kMiB;
  uint32_t spool_slots = 1 << 18;  // One for each piece, object and unfinished mark.
  // By this a room weighs sending keys of step 0 against having them made. One copy costs a small
  // machine 9 ns a byte at each end, and a room sends three from one core.
  os::Duration time_per_sent_byte = std::chrono::nanoseconds(27);

  // How long to keep a session in memory after its room has ended.
  os::Duration linger = std::chrono::minutes(15);
};

}  // namespace tickrec::uplink
