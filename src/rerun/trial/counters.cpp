#include "rerun/trial/counters.hpp"

#include <algorithm>
#include <deque>

#include "base/error.hpp"

namespace tickrec::rerun {
namespace {

using types::Value;

// About a tenth of a second's work.
constexpr size_t kMostValuesSearched = 100'000;
constexpr uint64_t kMostBytesOfGlobal = 256 << 10;  // Each watched step sends them.
// So that the few cures of one step do not wrap it round.
constexpr int64_t kRoomLeft = 16;

std::optional<int64_t> integer_of(const Value& value) {
  const types::Type& type = value.type();
  if ((type.kind != types::Kind::kInt && type.kind != types::Kind::kUint) || type.bit_count != 0 ||
      type.size > sizeof(int64_t))
    return std::nullopt;
  const types::Scalar scalar = value.scalar();
  if (const auto* const number = std::get_if<uint64_t>(&scalar))
    return static_cast<int64_t>(*number);
  return std::get<int64_t>(scalar);
}

std::optional<Value> place_of(const Counter& counter, const types::WorldView& world) {
  std::optional<Value> value = Value::root(world);
  for (const auto& part : counter.route) {
    const auto* const name = std::get_if<std::string>(&part);
    const std::optional<Value> global = name != nullptr ? value->global(*name) : std::nullopt;
    if (global && world.is_unrecorded(global->address()) && !value->type().field(*name)) {
      value = global;
      continue;
    }
    value = name != nullptr ? value->field(*name) : value->element(std::get<uint64_t>(part));
    if (!value) return std::nullopt;
  }
  return integer_of(*value) ? value : std::nullopt;
}

}  // namespace

std::optional<int64_t> Counter::value_in(const types::WorldView& world) const {
  const std::optional<Value> place = place_of(*this, world);
  return place ? integer_of(*place) : std::nullopt;
}

std::optional<std::pair<uint64_t, Bytes>> Counter::run_out_in(const types::WorldView& world) const {
  const std::optional<Value> place = place_of(*this, world);
  if (!place) return std::nullopt;
  const types::Type& type = place->type();
  const uint64_t bits = 8 * type.size - (type.kind == types::Kind::kInt ? 1 : 0);
  const uint64_t last = counts_down ? 0 : (UINT64_MAX >> (64 - bits)) - kRoomLeft;
  return std::pair(place->address(), Bytes(reinterpret_cast<const char*>(&last), type.size));
}

std::map<uint64_t, uint64_t> side_globals_of(const types::Program& patched,
                                             const std::vector<std::string>& new_state) {
  std::map<uint64_t, uint64_t> sizes;
  for (const auto& [name, global] : patched.named_globals()) {
    if (global->address < ingame::kWorldAddress && std::ranges::count(new_state, name) > 0)
      sizes[global->address] = std::min(global->size, kMostBytesOfGlobal);
  }
  return sizes;
}

std::vector<Counter> find_counters(const types::WorldView& world,
                                   const std::vector<std::string>& new_state) {
  std::vector<Counter> found;
  std::deque<std::pair<Value, Counter>> pending{{Value::root(world), {}}};
  for (const std::string& name : new_state) {  // The root lists only the globals in the world.
    if (const auto global = Value::root(world).global(name);
        global && !world.has(global->address()))
      pending.emplace_back(*global, Counter{{name}, name});
  }
  size_t searched = 0;
  const auto search = [&](const Value& holder, const Counter& at) {
    const auto follow = [&](const Value& value, auto part) {
      Counter next = at;
      next.route.emplace_back(std::move(part));
      return &pending.emplace_back(value, std::move(next)).second;
    };
    if (holder.form() == Value::Form::kStruct) {
      for (const auto& [name, value] : holder.fields()) {
        const auto is_it = [&](const std::string& state) {
          return state == name || state == fmt::format("{}::{}", holder.type().name, name);
        };
        const bool is_new = std::ranges::any_of(new_state, is_it);
        if (!is_new && at.name.empty() && value.form() == Value::Form::kScalar) continue;
        Counter* const next = follow(value, name);
        if (is_new) next->name = name;
      }
    } else if (holder.form() == Value::Form::kPointer) {
      if (holder.leads_first()) pending.emplace_back(holder.target(), at);
    } else if (holder.form() == Value::Form::kList && holder.type().kind != types::Kind::kBits &&
               (!at.name.empty() || !holder.type().element->is_number())) {
      for (uint64_t index = 0;
           index < holder.size() && searched + pending.size() < kMostValuesSearched; ++index)
        follow(holder.element(index).value(), index);
    } else if (const std::optional<int64_t> value = integer_of(holder); value && !at.name.empty()) {
      found.emplace_back(at).value = *value;
    }
  };
  for (; !pending.empty() && searched < kMostValuesSearched; pending.pop_front(), ++searched) {
    try {
      search(pending.front().first, pending.front().second);
    } catch (const Error& error) {
      if (error.cause() != Cause::kDamaged) throw;  // As a union's other members may be.
    }
  }
  return found;
}

}  // namespace tickrec::rerun
