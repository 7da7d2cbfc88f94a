#include "rerun/causes/path_pattern.hpp"

#include <unordered_map>
#include <utility>

#include "state/types/path.hpp"

namespace tickrec::rerun {
namespace {

using types::PathPart;
using types::Value;

void add_parts(const Value::Named& holder, const PathPart& part, std::vector<Value::Named>& found) {
  const Value& value = holder.second;
  const auto add = [&](const PathPart& which, std::optional<Value> child) {
    if (child) types::append(found.emplace_back(holder.first, *std::move(child)).first, which);
  };
  if (!part.is_index()) return add(part, value.field(part.name));
  if (part.index != PathPart::kEveryIndex) return add(part, value.element(part.index));
  if (value.form() == Value::Form::kTable) {
    for (auto& [key, entry] : value.fields())
      found.emplace_back(holder.first + (key.starts_with('[') ? "" : ".") + key, std::move(entry));
    return;
  }
  for (uint64_t i = 0, size = value.size(); i < size; ++i)
    add({.index = static_cast<int64_t>(i)}, value.element(i));
}

}  // namespace

std::vector<Value::Named> values_at(const types::WorldView& world, std::string_view path) {
  std::vector<Value::Named> found{{"", Value::root(world)}};
  found.front().second.check_path(path);
  for (const PathPart& part : types::parse_path(path, types::EveryIndex::kAllowed)) {
    for (const Value::Named& holder : std::exchange(found, {})) add_parts(holder, part, found);
  }
  for (auto& [name, value] : found) name = types::finish_path(std::move(name));
  return found;
}

std::vector<PatternFollower::Change> PatternFollower::changes(const types::WorldView& world) {
  const auto earlier = std::exchange(digests_, {});
  std::unordered_map<std::string_view, uint64_t> gone(earlier.begin(), earlier.end());
  std::vector<Change> changes;
  for (auto& [path, value] : values_at(world, path_)) {
    const uint64_t digest = value.digest(Value::Views::kByContents, Value::Pointers::kByAddressToo);
    if (const auto old = gone.extract(path); old.empty() || old.mapped() != digest) {
      // A pointer that is aimed anew shows where to. Otherwise its target has changed.
      const bool is_pointer = value.form() == Value::Form::kPointer;
      const uint64_t aim = is_pointer ? world.read(value.address()) : 0;
      const bool is_shared =
          std::exchange(aims_[path], aim) == aim && is_pointer && value.shares_target();
      changes.emplace_back(path, is_shared ? value.target() : std::move(value));
    }
    digests_.emplace_back(std::move(path), digest);
  }
  for (const auto& [path, digest] : earlier) {
    if (!gone.contains(path)) continue;
    changes.emplace_back(path, std::nullopt);
    aims_.erase(path);
  }
  return changes;
}

}  // namespace tickrec::rerun
