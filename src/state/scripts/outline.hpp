#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

namespace tickrec::scripts {

// A script's top level, parted into what only defines something and what acts. Its views are of the
// source.
struct Outline {
  // A statement that gives a name a function, or a local a literal value or a function of Lua's
  // library. No other statement of the top level has that name, so it does the same wherever it
  // stands.
  struct Definition {
    std::vector<std::string_view> path;  // Such as {"Guest", "wait"}.
    bool is_local = false;
    std::optional<size_t> function;       // Which of the top level's inner functions it is.
    std::string_view value;               // Otherwise this expression.
    std::vector<std::string_view> alias;  // If that is a name such as `math.floor`.
  };

  // By a name such as "Guest.wait", or as local_name() gives it.
  std::map<std::string, Definition> definitions;
  // The tokens of all other statements. A function is only its keyword and its name.
  std::vector<std::string_view> actions;
  // For every function, however deep, in the order of the source: its name, or else what it is
  // assigned or passed to.
  std::vector<std::string> labels;

  static std::string local_name(std::string_view name) { return "local " + std::string(name); }
};

// It takes any bytes, but the result means something only if they compile.
Outline outline_of(std::string_view source);

}  // namespace tickrec::scripts
