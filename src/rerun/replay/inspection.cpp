#include "rerun/replay/inspection.hpp"

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/replay/traffic.hpp"

namespace tickrec::rerun {

types::Value Sight::value(std::string_view path) const {
  const std::optional<types::Value> value = types::Value::root(world).find(path);
  if (!value) fail(Cause::kNotFound, "at step {} there is no {}", record.step, printable(path));
  return *value;
}

Json Sight::json(std::string_view path, uint64_t most_values, uint64_t most_bytes) const {
  Json seen{
      {"step", record.step.number()},
      {"verified", record.hash && !is_patched},
      {"path", path},
      {"value", value(path).json(most_values)},
      {"actions", actions_as_json(record.actions)},
      {"messages", Json()},
      {"more_messages", 0},
      {"unfinished", unfinished != nullptr ? Json{{"step", unfinished->step.number()},
                                                  {"actions", actions_as_json(unfinished->actions)}}
                                           : Json()}};
  if (messages)
    add_messages(seen, *messages, most_bytes - std::min(most_bytes, to_line(seen).size()));
  return seen;
}

bool Follower::has_changed(const types::WorldView& world, const StepRecord& record) {
  if (!record.hash) unverified_.add({record.step, record.step});
  using types::Value;
  value_ = Value::root(world).find(path_);
  const uint64_t digest =
      value_ ? value_->digest(Value::Views::kByContents, Value::Pointers::kByAddressToo) : 0;
  return std::exchange(digest_, digest) != digest;
}

Json Follower::json(const StepRecord& record) const {
  constexpr uint64_t kMostValues = 256;
  return {{"step", record.step.number()},
          {"verified", record.hash && !is_patched_},
          {"absent", !value_},
          {"value", value_ ? value_->json(kMostValues) : Json()}};
}

}  // namespace tickrec::rerun
