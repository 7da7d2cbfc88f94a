#pragma once

#include "rerun/replay/seeker.hpp"

// A print statement after the fact.
namespace tickrec::rerun {

struct LogRequest {
  std::string file;
  uint32_t line = 0;
  std::vector<std::string> expressions;  // gdb's, or paths. None can change the game.
  std::string condition;                 // gdb's, or empty.
  uint64_t limit = 1000;
};

struct LogLine {
  Step step;
  std::vector<std::string> values;  // One for each expression.
};

struct LogEnd {
  uint32_t line;  // A later one than was asked for, if that has no code.
  Step step;
  bool is_cut;          // By the limit.
  std::string failure;  // Why the game did not reach the last step, or empty.
  bool is_optimised;    // The compiler may have moved the line's code, so runs may be missing or
                        // false.
};

// Plays the seeker's steps under gdb. Another thread calls `on_line` each time the line is about to
// run. Throws kInvalid for a wrong file, line or expression.
LogEnd log_line(Seeker& seeker, const LogRequest& request,
                const std::function<void(const LogLine&)>& on_line);

}  // namespace tickrec::rerun
