#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "state/types/lua_layout.hpp"

namespace tickrec::scripts {

namespace layout = types::lua::layout;

// A Lua function as it was compiled, free of any state's addresses.
struct Function {
  struct Constant {
    uint8_t tag = layout::kNil;
    uint64_t bits = 0;  // Of a number.
    std::string text;   // Of a string.

    bool operator==(const Constant&) const = default;
  };
  struct Code {
    uint8_t parameters = 0, is_vararg = 0, registers = 0;
    std::vector<layout::Instruction> instructions;
    std::vector<Constant> constants;

    bool operator==(const Code&) const = default;
  };
  // Where a closure gets one: from a register of the function around it, or an upvalue of that.
  struct Upvalue {
    std::string name;
    uint8_t is_register = 0, index = 0, kind = 0;

    bool operator==(const Upvalue&) const = default;
  };
  struct Local {
    std::string name;
    uint32_t begin = 0, end = 0;  // The instructions that see it.

    bool operator==(const Local&) const = default;
  };
  struct Lines {
    int32_t first = 0, last = 0;  // Both are 0 for a script's top level.
    Bytes relative, absolute;     // Of its instructions, as Lua packs them.

    bool operator==(const Lines&) const = default;
  };

  Lines lines;
  Code code;
  std::vector<Upvalue> upvalues;
  std::vector<Local> locals;
  std::vector<Function> inner;  // In the order of the source.

  // Those that an instruction sees, by register.
  std::vector<const Local*> locals_at(size_t position) const;
  bool operator==(const Function&) const = default;
};

// Gives so many bytes at an address, or throws.
using ReadBytes = std::function<BytesView(uint64_t address, uint64_t size)>;

std::string_view read_string(const ReadBytes& read, uint64_t string);
// Throws kDamaged if it is none that Lua could have compiled.
Function read_function(const ReadBytes& read, uint64_t prototype);

// What luaL_loadfile() would compile: a file without its byte order mark, or a first line with `#`.
std::string_view source_in(std::string_view file);
// A script's top level. None of it runs. Throws kInvalid with Lua's message.
Function compile(std::string_view source, const std::string& name);
// The value of literals with operators between them. Nothing if that is an error.
std::optional<Function::Constant> evaluate(std::string_view expression);

}  // namespace tickrec::scripts
