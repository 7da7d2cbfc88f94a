#include "rerun/inspection.hpp"

#include "base/text.hpp"
#include "rerun/traffic.hpp"

namespace tickrec::rerun {
namespace {

using Json = nlohmann::ordered_json;

// Equal for equal values. Bytes are quicker than text, where a value has no others elsewhere.
Bytes fingerprint(const schema::WorldView& world, const std::optional<schema::Value>& value) {
  if (!value) return {};
  if (value->type().is_flat) return Bytes(world.bytes(value->address(), value->type().size));
  return value->text(UINT64_MAX);
}

}  // namespace

ReplayOptions for_inspection(const PlayerOptions& player) {
  return {.player = player, .watch = true, .play_first_step = true};
}

schema::Value value_at(const Replay& replay, std::string_view path) {
  const std::optional<schema::Value> value = schema::Value::root(replay.world()).find(path);
  if (!value) fail(Cause::kNotFound, "at step {} there is no {}", replay.step(), printable(path));
  return *value;
}

Json inspect(Replay& replay, std::string_view path, uint64_t most_values) {
  return {{"step", replay.step().number()},
          {"verified", replay.record().hash.has_value()},
          {"path", path},
          {"value", value_at(replay, path).json(most_values)},
          {"actions", actions_as_json(replay.record().actions)},
          {"messages", replay.was_played() ? messages_as_json(replay.answer().messages()) : Json()}};
}

void follow(Replay& replay, std::string_view path, const std::function<bool(const Change&)>& on_change,
            const Progress& progress) {
  std::optional<Bytes> before;
  for (replay.catch_up();; replay.advance()) {
    const Change change{replay.step(), schema::Value::root(replay.world()).find(path)};
    Bytes now = fingerprint(replay.world(), change.value);
    if (now != before && !on_change(change)) return;
    before = std::move(now);
    if (progress) progress(replay.step(), replay.steps());
    if (replay.at_end()) return;
  }
}

Json to_json(const Change& change) {
  constexpr uint64_t kMostValues = 256;
  return {{"step", change.step.number()},
          {"value", change.value ? change.value->json(kMostValues) : Json()}};
}

}  // namespace tickrec::rerun
