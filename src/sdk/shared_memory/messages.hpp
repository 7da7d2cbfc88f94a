#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/step_record.hpp"

// What a room and its uplink tell each other.
namespace tickrec::shared_memory {

// Unsent sessions store it, and RoomStats and Answer, field by field.
struct SessionStart {
  SessionId session;
  std::string game_path;
  uint64_t seed = 0;
  Bytes config;
  std::string room_name;
  std::string map_name;
  uint32_t steps_per_second = 30;
  uint32_t checkpoint_steps = 60;
  uint64_t world_bytes = 0;
  int64_t started_unix_ms = 0;
  // A session taken over from `parent` starts at the parent's step. Like step 0, its first record
  // has no actions and follows first_chain(seed, config).
  Step first_step;
  std::optional<SessionId> parent;
};

struct Press {
  MarkId mark;  // derive_mark_id of the session and `salt`.
  Bytes salt;   // The same for a press that is sent again, and unlike that of any other.
  uint32_t client = 0;
  uint64_t number = 0;
  Step step;                // Never past the step that the room has reached.
  uint32_t lead_steps = 0;  // 0 for the default.
  std::string note;
  std::string tester;
  std::vector<std::string> tags;
  std::string obstacle;  // Why the room's build cannot be re-run, if it knows.
};

struct Answer {
  enum class Outcome : uint8_t { kSaved = 1, kShortened = 2, kRefused = 3 };

  Outcome outcome = Outcome::kRefused;
  StepRange steps;     // Those guaranteed, unless refused.
  std::string reason;  // If shortened or refused: a word, such as "share_full", "gap", "unhashed".
  std::string text;    // The same, as a sentence for the tester.
  std::vector<std::string> holders;
};

struct RoomState {
  enum class Phase : uint8_t {
    kRunning,
    kHung,     // One step has run for ten seconds. It may yet end.
    kExited,   // Ended cleanly.
    kCrashed,  // Died in any other way.
  };

  // Of a crash.
  enum class Death : uint8_t {
    kSignal,     // `signal`, or 0 if the room had no chance to say.
    kExitCall,   // It called exit() in a step.
    kGameError,  // The game threw or gave up. `backtrace` is its reason.
  };

  Phase phase = Phase::kRunning;
  Step step;       // The newest that has begun.
  int signal = 0;  // Of a crash, where the room could catch it.
  Death death = Death::kSignal;
  std::string backtrace;

  bool operator==(const RoomState&) const = default;
};

// What recording has cost the room so far.
struct RoomStats {
  uint64_t steps = 0;
  uint64_t unhashed_steps = 0;
  uint64_t unlogged_steps = 0;
  uint64_t steps_over_2ms = 0;
  uint32_t added_p50_us = 0;
  uint32_t added_p99_us = 0;
  uint32_t added_p999_us = 0;
  uint32_t added_max_us = 0;
  uint64_t dropped_shortcuts = 0;  // Due, but shed for want of idle time or memory.
  uint32_t uplink_restarts = 0;
  bool tracks_writes = false;
};

using ClientKey = std::array<char, 32>;

// Lets one client upload its frames and screenshots to its room's uplink.
struct Ticket {
  SessionId session;
  uint32_t client = 0;
  ClientKey key{};      // Random; known only to the room, its uplink and this client.
  std::string address;  // Of the uplink's receiver.
};

Bytes encode(const SessionStart& start);
Bytes encode(const Press& press);
Bytes encode(const Answer& answer);
Bytes encode(const Ticket& ticket);

// Each throws kDamaged.
SessionStart decode_session_start(BytesView bytes);
Press decode_press(BytesView bytes);
Answer decode_answer(BytesView bytes);
Ticket decode_ticket(BytesView bytes);

}  // namespace tickrec::shared_memory
