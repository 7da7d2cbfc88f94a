#pragma once

#include <functional>
#include <nlohmann/json.hpp>

#include "rerun/replay.hpp"
#include "rerun/trial.hpp"
#include "schema/value.hpp"

// Reading a replay's hidden state by name.
namespace tickrec::rerun {

// What a replay needs in order to be inspected.
ReplayOptions for_inspection(const PlayerOptions& player);

// Throws kInvalid for a path that no step could have, and kNotFound if this step lacks it.
schema::Value value_at(const Replay& replay, std::string_view path);

// The value, and the step's actions and messages.
nlohmann::ordered_json inspect(Replay& replay, std::string_view path, uint64_t most_values);

struct Change {
  Step step;
  std::optional<schema::Value> value;  // Absent while the world has no such element.
};
// Plays the replay to its end. Tells `on_change` of the value at the first step, and at each step
// that changes any part of it, until that returns false.
void follow(Replay& replay, std::string_view path, const std::function<bool(const Change&)>& on_change,
            const Progress& progress);

nlohmann::ordered_json to_json(const Change& change);

}  // namespace tickrec::rerun
