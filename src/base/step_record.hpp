#pragma once

#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/step.hpp"

namespace tickrec {

enum class StateHash : uint64_t {};      // Of every byte of the world.
enum class MessageDigest : uint64_t {};  // Of a step's outgoing messages, in order.
enum class Chain : uint64_t {};          // Of every step's number and actions so far.

// Anything that enters the world from outside. `data` is borrowed.
struct Action {
  uint16_t kind = 0;      // A tickrec_action_kind, or the game's own.
  uint32_t client = 0;    // 0 if it comes from no client.
  uint32_t sequence = 0;  // The client's own count, by which its recording is matched to steps.
  BytesView data;

  bool operator==(const Action&) const = default;
};

// A step's actions are packed one after another, in the order applied.
void append_action(Bytes& packed, const Action& action);
// The result borrows from `packed`. Throws kDamaged.
std::vector<Action> unpack_actions(BytesView packed);

// The chain before step 0. It starts from the seed and config, which a room knows at once.
Chain first_chain(uint64_t seed, BytesView config);
Chain next_chain(Chain before, Step step, BytesView packed_actions);

// One step of the log. Step 0 has no actions.
struct StepRecord {
  Step step;
  Bytes actions;
  Chain chain_before{};
  Chain chain{};
  std::optional<StateHash> hash;          // Absent if the step is unhashed or never finished.
  std::optional<MessageDigest> messages;  // Absent if the step never finished.
  Bytes readings;                         // As in base/readings.hpp.

  bool operator==(const StepRecord&) const = default;
};

}  // namespace tickrec
