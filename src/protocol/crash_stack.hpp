#pragma once

#include <string>
#include <vector>

#include "format/records.pb.h"

// Where a room crashed or hung. Its mark has a backtrace, with addresses and functions. The worker
// that verifies the mark adds files and lines, as the edit under kStackKey.
namespace tickrec::protocol {

// A line of a backtrace, such as "ashfall.so+0x1a2b [0x2a5e40001a2b] strike(Enemy&)".
struct BacktraceLine {
  std::string place;         // "ashfall.so+0x1a2b". Unlike an address, it is the same in every run.
  uint64_t instruction = 0;  // An address within the one that was running, or making its call.
  std::string function;      // May be empty.

  bool is_in_game() const;
};
// Innermost first. Empty if the game gave up, since its reason then takes the backtrace's place.
std::vector<BacktraceLine> parse_backtrace(std::string_view backtrace);
// A game that failed has said why, in a line before any frames. Empty for a signal's backtrace.
std::string_view reason_in(std::string_view backtrace);

struct StackFrame {
  std::string function;
  std::string file;  // Without its folders. Empty if it is not known, and the lines are then 0.
  int line = 0;
  int line_in_function = 0;  // Edits elsewhere in the file leave this as it is.
};
using Stack = std::vector<StackFrame>;  // Innermost first.

// "World::step" for "World::step(unsigned long)".
std::string without_parameters(std::string function);
// "strike at combat.cpp:41".
std::string to_text(const StackFrame& frame);

// The value of the edit: the innermost frames, one to a line, with tabs between their parts.
std::string stack_edit_for(const Stack& stack);
// What that edit has. If it is empty, the functions of the backtrace: only the game's, if it has
// any.
Stack stack_of(const format::MarkInfo& mark, std::string_view stack_edit);

}  // namespace tickrec::protocol
