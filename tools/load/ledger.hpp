#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/step.hpp"
#include "load/child.hpp"
#include "load/tally.hpp"

// What the driver saw with its own eyes, and the rules by which the product is held to it.
namespace tickrec::load {

constexpr uint64_t kUnhashed = 0;

// Some steps of a session, and their hashes in the live room.
struct Window {
  std::string session;
  size_t group = kNoGroup;
  uint64_t first_step = 0;
  uint64_t last_step = 0;
  // From `first_step` on. It stops short if the room was killed before it could tell the rest.
  std::vector<uint64_t> hashes;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Window, session, group, first_step, last_step, hashes)
};

struct Screenshot {
  uint32_t client = 0;
  uint64_t step = 0;
  std::string image;  // Its SHA-256.

  auto operator<=>(const Screenshot&) const = default;
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Screenshot, client, step, image)
};

// One life of a room.
struct Session {
  std::string id;
  size_t group = kNoGroup;
  std::vector<uint64_t> hashes;         // By step.
  std::set<uint64_t> lost_steps;        // Whose log record an event discarded.
  std::vector<Screenshot> screenshots;  // All that were offered.
  uint64_t screenshots_said_stored = 0;

  Window window(uint64_t first_step, uint64_t last_step) const;
};

// A press that was acknowledged.
struct Mark {
  std::string id;
  uint64_t press = 0;  // Its number, from which all random choices about it are drawn.
  Window window;
  double acknowledged_s = 0;
  std::vector<uint64_t> holders;  // The machines that its answer named.
  bool prefill = false;
  uint64_t room_machine = 0;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Mark, id, press, window, acknowledged_s, holders, prefill,
                                 room_machine)
};

// A broken promise: the count of the report that it adds to, and what happened.
struct Breach {
  std::string count;
  std::string what;
};

struct AnswerVerdict {
  bool shortened = false;
  std::optional<Breach> breach;
};
// Whether an acknowledgement of `saved` is true to a press that asked for `asked`.
AnswerVerdict judge_answer(const Session& session, StepRange asked, StepRange saved,
                           bool said_shortened);

// Whether a re-run played at all, rightly or wrongly.
bool played(const Finished& rerun);
// Both take a re-run that played.
std::optional<Breach> judge_rerun(const Finished& rerun, const Window& live, bool with_full_hash);
std::optional<Breach> judge_patched(const Finished& rerun, std::optional<uint64_t> differs_at);

// Those of `stored` that the bots did not offer for that step.
std::vector<Screenshot> mismatched_screenshots(const Session& session,
                                               std::vector<Screenshot> stored);

uint64_t parse_hash(const Json& hex);

}  // namespace tickrec::load
