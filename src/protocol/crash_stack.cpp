#include "protocol/crash_stack.hpp"

#include <algorithm>
#include <charconv>
#include <functional>
#include <ranges>
#include <sstream>

#include "base/limits.hpp"
#include "base/text.hpp"
#include "game/runtime/layout.hpp"

namespace tickrec::protocol {
namespace {

// So many frames with the longest names fit in an edit.
constexpr size_t kMostFrames = 12;
constexpr size_t kLongestName = 150;

Stack functions_in(std::vector<BacktraceLine> lines) {
  if (std::ranges::any_of(lines, &BacktraceLine::is_in_game))
    std::erase_if(lines, std::not_fn(&BacktraceLine::is_in_game));
  Stack stack;
  for (const BacktraceLine& line : lines | std::views::take(kMostFrames))
    stack.push_back({line.function.empty() ? line.place : without_parameters(line.function)});
  return stack;
}

}  // namespace

bool BacktraceLine::is_in_game() const {
  return instruction >= ingame::kLibraryAddress && instruction < ingame::kRuntimeAddress;
}

std::string_view reason_in(std::string_view backtrace) {
  const std::string_view first = backtrace.substr(0, backtrace.find('\n'));
  return first.starts_with("the game ") || first.find(" [0x") == first.npos ? first : "";
}

std::vector<BacktraceLine> parse_backtrace(std::string_view backtrace) {
  constexpr std::string_view kBeforeAddress = " [0x", kAfterAddress = "] ";
  std::vector<BacktraceLine> lines;
  for (const auto letters : std::views::split(backtrace, '\n')) {
    const std::string_view line(letters.begin(), letters.end());
    const size_t start = line.find(kBeforeAddress);
    const bool is_first = line.data() == backtrace.data();
    if (is_first && !reason_in(backtrace).empty()) continue;
    if (start == line.npos) break;  // The last may have been cut short.
    uint64_t address = 0;
    const char* const digits = line.begin() + start + kBeforeAddress.size();
    const std::string_view rest(std::from_chars(digits, line.end(), address, 16).ptr, line.end());
    if (!rest.starts_with(kAfterAddress)) break;
    // A caller's address is that of the instruction after its call.
    lines.push_back({std::string(line.substr(0, start)), is_first ? address : address - 1,
                     std::string(rest.substr(kAfterAddress.size()))});
  }
  return lines;
}

std::string without_parameters(std::string function) {
  constexpr std::string_view kUnnamed = "(anonymous namespace)::";
  for (size_t at = 0; (at = function.find(kUnnamed)) != function.npos;)
    function.erase(at, kUnnamed.size());
  return function.substr(0, function.find('(', 1));
}

std::string to_text(const StackFrame& frame) {
  if (frame.file.empty()) return frame.function;
  return fmt::format("{} at {}:{}", frame.function, frame.file, frame.line);
}

std::string stack_edit_for(const Stack& stack) {
  std::string edit;
  for (const StackFrame& frame : stack | std::views::take(kMostFrames)) {
    const std::string line = fmt::format(
        "{}\t{}\t{}\t{}\n", printable(frame.function.substr(0, kLongestName)),
        printable(frame.file.substr(0, kLongestName)), frame.line, frame.line_in_function);
    if (edit.size() + line.size() > limits::kNoteBytes) break;
    edit += line;
  }
  return edit;
}

Stack stack_of(const format::MarkInfo& mark, std::string_view stack_edit) {
  if (stack_edit.empty()) return functions_in(parse_backtrace(mark.backtrace()));
  Stack stack;
  std::istringstream text{std::string(stack_edit)};
  for (StackFrame frame;
       std::getline(text, frame.function, '\t') && std::getline(text, frame.file, '\t') &&
       text >> frame.line >> frame.line_in_function;
       text.ignore())
    stack.push_back(frame);
  return stack;
}

}  // namespace tickrec::protocol
