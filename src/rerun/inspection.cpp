#include "rerun/inspection.hpp"

#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/text.hpp"
#include "rerun/traffic.hpp"

namespace tickrec::rerun {
namespace {

// Numbers and nothing else, in all its bytes.
bool is_flat(const types::Type& type) {
  if (type.kind == types::Kind::kArray) return is_flat(*type.element);
  uint64_t bytes = 0;
  for (const types::Field& field : type.fields)
    bytes += is_flat(*field.type) ? field.type->size : 0;
  return type.kind == types::Kind::kStruct ? bytes == type.size
                                           : type.is_number() && type.bit_count == 0;
}

// Equal for equal values. Bytes are quicker than text, where they are the whole value.
Bytes fingerprint_of(const types::WorldView& world, const std::optional<types::Value>& value) {
  if (!value) return {};
  if (value->form() == types::Value::Form::kList && is_flat(value->type()))
    return Bytes(world.bytes(value->address(), value->type().size));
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
