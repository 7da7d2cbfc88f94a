#include "state/scripts/function.hpp"

#include <bit>
#include <lua.hpp>
#include <memory>

#include "base/error.hpp"
#include "base/text.hpp"

namespace tickrec::scripts {
namespace {

constexpr int kDeepestFunctions = 200;  // Lua's parser goes no deeper.

template <typename T>
std::vector<T> read_array(const ReadBytes& read, uint64_t address, uint64_t count) {
  if (count == 0) return {};
  const BytesView bytes = read(address, count * sizeof(T));
  std::vector<T> values(count);
  std::memcpy(values.data(), bytes.data(), bytes.size());
  return values;
}

template <typename T>
T read_one(const ReadBytes& read, uint64_t address) {
  return read_array<T>(read, address, 1).front();
}

Function::Constant constant_of(const ReadBytes& read, const layout::Value& value) {
  if (value.is(layout::kShortString) || value.is(layout::kLongString))
    return {value.tag, 0, std::string(read_string(read, value.bits))};
  const bool is_number = value.tag == layout::kInteger || value.tag == layout::kFloat;
  return {value.tag, is_number ? value.bits : 0, {}};
}

Function read_nested(const ReadBytes& read, uint64_t address, int depth) {
  using layout::Prototype;
  if (depth > kDeepestFunctions) fail(Cause::kDamaged, "a Lua function is damaged");
  const auto at = read_one<Prototype>(read, address);
  const auto bytes = [&](uint64_t begin, uint64_t size) {
    return size > 0 ? Bytes(read(begin, size)) : Bytes();
  };
  Function function{
      .lines = {at.first_line, at.last_line, bytes(at.lines, at.line_count),
                bytes(at.absolute_lines, at.absolute_line_count * Prototype::kAbsoluteLineBytes)},
      .code = {at.parameters, at.is_vararg, at.registers,
               read_array<layout::Instruction>(read, at.instructions, at.instruction_count)}};
  for (const auto& value : read_array<layout::Value>(read, at.constants, at.constant_count))
    function.code.constants.push_back(constant_of(read, value));
  for (const auto& one : read_array<Prototype::Upvalue>(read, at.upvalues, at.upvalue_count)) {
    function.upvalues.push_back(
        {std::string(read_string(read, one.name)), one.is_register, one.index, one.kind});
  }
  for (const auto& one : read_array<Prototype::Local>(read, at.locals, at.local_count))
    function.locals.push_back({std::string(read_string(read, one.name)), one.begin, one.end});
  for (const uint64_t inner : read_array<uint64_t>(read, at.inner, at.inner_count))
    function.inner.push_back(read_nested(read, inner, depth + 1));
  return function;
}

BytesView own_memory(uint64_t address, uint64_t size) {
  return {reinterpret_cast<const char*>(address), size};
}

// It has no library, so nothing that it runs can reach outside.
std::unique_ptr<lua_State, void (*)(lua_State*)> bare_state() {
  lua_State* const lua = luaL_newstate();
  if (lua == nullptr) throw std::bad_alloc();
  return {lua, lua_close};
}

}  // namespace

std::vector<const Function::Local*> Function::locals_at(size_t position) const {
  std::vector<const Local*> seen;
  for (const Local& local : locals) {
    if (local.begin <= position && position < local.end) seen.push_back(&local);
  }
  return seen;
}

// A script that was stripped has no names.
std::string_view read_string(const ReadBytes& read, uint64_t string) {
  if (string == 0) return {};
  const auto at = read_one<layout::String>(read, string);
  return read(string + sizeof at,
              at.header.tag == layout::kShortString ? at.short_length : at.long_length_or_next);
}

Function read_function(const ReadBytes& read, uint64_t prototype) {
  return read_nested(read, prototype, 0);
}

std::string_view source_in(std::string_view file) {
  if (file.starts_with("\xef\xbb\xbf")) file.remove_prefix(3);
  if (file.starts_with('#')) file.remove_prefix(std::min(file.find('\n'), file.size()));
  return file;
}

Function compile(std::string_view source, const std::string& name) {
  const auto lua = bare_state();
  if (luaL_loadbufferx(lua.get(), source.data(), source.size(), ("@" + name).c_str(), "t") !=
      LUA_OK)
    fail(Cause::kInvalid, "{}", printable(lua_tostring(lua.get(), -1)));
  const auto closure = reinterpret_cast<uint64_t>(lua_topointer(lua.get(), -1));
  return read_function(own_memory, read_one<layout::Closure>(own_memory, closure).code);
}

std::optional<Function::Constant> evaluate(std::string_view expression) {
  const auto state = bare_state();
  lua_State* const lua = state.get();
  const std::string source = fmt::format("return {}", expression);
  if (luaL_loadbufferx(lua, source.data(), source.size(), "", "t") != LUA_OK ||
      lua_pcall(lua, 0, 1, 0) != LUA_OK)
    return std::nullopt;
  const auto thread = read_one<layout::Thread>(own_memory, reinterpret_cast<uint64_t>(lua));
  return constant_of(own_memory,
                     read_one<layout::Value>(own_memory, thread.top - sizeof(layout::Value)));
}

}  // namespace tickrec::scripts
