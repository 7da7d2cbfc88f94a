#include "rerun/inspection.hpp"

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/traffic.hpp"

namespace tickrec::rerun {
namespace {

bool is_flat(const types::Type& type) {
  if (type.owns_elements() || (type.embeds_elements() && !is_flat(*type.element))) return false;
  return std::ranges::all_of(type.fields, [](const auto& field) { return is_flat(*field.type); });
}

// Equal for equal values. Bytes are quicker than text, where a value has no others elsewhere.
Bytes fingerprint_of(const types::WorldView& world, const std::optional<types::Value>& value) {
  if (!value) return {};
  if (is_flat(value->type())) return Bytes(world.bytes(value->address(), value->type().size));
  return value->text(UINT64_MAX);
}

}  // namespace

types::Value Sight::value(std::string_view path) const {
  const std::optional<types::Value> value = types::Value::root(world).find(path);
  if (!value) fail(Cause::kNotFound, "at step {} there is no {}", record.step, printable(path));
  return *value;
}

Json Sight::json(std::string_view path, uint64_t most_values) const {
  return {
      {"step", record.step.number()},
      {"verified", record.hash.has_value()},
      {"path", path},
      {"value", value(path).json(most_values)},
      {"actions", actions_as_json(record.actions)},
      {"messages", messages ? messages_as_json(*messages) : Json()},
      {"unfinished", unfinished != nullptr ? Json{{"step", unfinished->step.number()},
                                                  {"actions", actions_as_json(unfinished->actions)}}
                                           : Json()}};
}

bool Follower::has_changed(const types::WorldView& world, const StepRecord& record) {
  if (!record.hash) unverified_.add({record.step, record.step});
  value_ = types::Value::root(world).find(path_);
  const std::optional<Bytes> before = std::exchange(fingerprint_, fingerprint_of(world, value_));
  return before != fingerprint_;
}

Json Follower::json(const StepRecord& record) const {
  constexpr uint64_t kMostValues = 256;
  return {{"step", record.step.number()},
          {"verified", record.hash.has_value()},
          {"value", value_ ? value_->json(kMostValues) : Json()}};
}

}  // namespace tickrec::rerun
