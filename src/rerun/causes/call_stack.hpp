#pragma once

#include <sys/types.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "rerun/causes/tail_calls.hpp"

struct Dwfl;

namespace tickrec::rerun {

struct SourceFrame {
  std::string function;
  std::string file;  // Empty for code without debug information.
  int line = 0;      // Zero if it is not known.
  bool is_lua = false;
  bool is_library = false;      // The system's or tickrec's, or Lua's interpreter.
  uint64_t return_address = 0;  // Of the call that it is making. Zero for the innermost, and Lua's.
  int function_line = 0;        // Where its function starts. Zero if that is not known.

  bool is_games_own() const { return is_lua || (line != 0 && !is_library); }
};

// Reads the calls in progress of a player that this thread traces.
class CallStackReader {
 public:
  // `tail_calls` must outlive this.
  CallStackReader(pid_t player, const TailCalls& tail_calls);

  // Innermost first, with Lua's calls before its interpreter. The player must be stopped.
  // `instruction` is any address within the one that the innermost call is to be shown at.
  std::vector<SourceFrame> read(uint64_t instruction);

 private:
  const std::vector<SourceFrame>& frames_at(uint64_t instruction);

  const pid_t player_;
  const TailCalls& tail_calls_;
  const std::unique_ptr<Dwfl, void (*)(Dwfl*)> modules_;
  std::map<uint64_t, std::vector<SourceFrame>> known_;
};

}  // namespace tickrec::rerun
