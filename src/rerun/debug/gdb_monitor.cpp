#include "rerun/debug/gdb_monitor.hpp"

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/limits.hpp"
#include "base/text.hpp"

namespace tickrec::rerun {
namespace {

Json where(const ReversibleRun& run) {
  return {{"step", run.step().number()},
          {"first", run.steps().first.number()},
          {"last", run.steps().last.number()},
          {"has_ended", run.has_ended()},
          {"world_type", run.program().schema() != nullptr ? run.program().schema()->name : ""},
          {"is_at_start", run.is_at_start()},
          {"failure", run.failure()},
          {"is_server", run.program().threads() != nullptr}};
}

Step parse_step(std::string_view text) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end())
    fail(Cause::kInvalid, "'{}' is not a step's number", printable(text));
  return Step(number);
}

// The type in C as which gdb can watch it. Null unless its own bytes are all that there is to it.
Json watchable_type(const types::Value& value) {
  const types::Type& type = value.type();
  const std::map<uint64_t, std::string> integers{
      {1, "char"}, {2, "short"}, {4, "int"}, {8, "long"}};
  const auto integer = integers.find(type.size);
  if (integer == integers.end() || type.bit_count != 0) return {};
  switch (type.kind) {
    case types::Kind::kFloat:
      return type.size == 8 ? "double" : type.size == 4 ? "float" : Json();
    case types::Kind::kInt:
    case types::Kind::kEnum:
      return integer->second;
    case types::Kind::kBool:
    case types::Kind::kUint:
      return "unsigned " + integer->second;
    case types::Kind::kPointer:
      return "void*";
    default:
      return {};
  }
}

Json value_now(const ReversibleRun& run, std::string_view path) {
  const Bytes start = run.process().read(ingame::kWorldAddress, sizeof(ingame::WorldHeader));
  const uint64_t size = ByteReader(start).fixed<ingame::WorldHeader>().world_bytes();
  const Bytes bytes =
      run.process().read(ingame::kWorldAddress, std::min(size, limits::kWorldBytes));
  const types::WorldView world(run.program(), bytes);
  const std::optional<types::Value> value = types::Value::root(world).find(path);
  // The world of a game that owns its memory is only what that has saved.
  const bool is_old = run.program().definition().owns_its_memory && !run.has_ended();
  if (!value) return {{"text", "(absent)"}, {"type", Json()}, {"is_old", is_old}};
  return {{"text", value->text()},
          {"is_old", is_old},
          {"address", value->address()},
          {"type", world.has(value->address()) ? watchable_type(*value) : Json()}};
}

}  // namespace

Json answer_monitor(ReversibleRun& run, std::string_view request) {
  const std::string_view verb = request.substr(0, request.find(' '));
  const std::string_view argument = request.substr(std::min(request.size(), verb.size() + 1));
  try {
    if (verb == "value") return value_now(run, argument);
    if (verb == "goto") run.go_to(parse_step(argument));
    if (verb == "end-at-hangs") run.end_at_hangs();
    if (verb == "goto" || verb == "where" || verb == "end-at-hangs") return where(run);
    return {{"error", "try `help tickrec`"}};
  } catch (const Error& error) {
    return {{"error", error.what()}};
  }
}

}  // namespace tickrec::rerun
