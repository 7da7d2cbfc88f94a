#pragma once

#include <optional>
#include <string>

#include "base/json.hpp"
#include "base/step_record.hpp"
#include "state/compare/comparison.hpp"

// Shows a step's actions and outgoing messages, whose bytes only the game understands.
namespace tickrec::rerun {

// Indented lines, safe for a terminal.
std::string actions_as_text(BytesView packed);
std::string messages_as_text(BytesView packed);
// Each has `hex`, and `text` too if its bytes read as such.
Json actions_as_json(BytesView packed);
// Sets `messages` to the first of them, as many as `most_bytes` of JSON hold, and `more_messages`.
void add_messages(Json& object, BytesView packed, uint64_t most_bytes);

// The first message that is not the same in both.
std::optional<types::Difference> compare_messages(BytesView original, BytesView patched);

}  // namespace tickrec::rerun
