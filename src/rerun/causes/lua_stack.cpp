#include "rerun/causes/lua_stack.hpp"

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "rerun/process/process_memory.hpp"
#include "state/types/lua_layout.hpp"

namespace tickrec::rerun {
namespace {

namespace layout = types::lua::layout;

constexpr int kMostCalls = 200;
constexpr size_t kLongestName = 200;
constexpr uint32_t kMostInstructions = 1 << 22;
constexpr uint64_t kInstructionBytes = sizeof(layout::Instruction);

template <typename T>
T read(pid_t player, uint64_t address) {
  T value{};
  read_mapped_memory(player, address, sizeof value)
      .copy(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

bool is_coroutine(pid_t player, uint64_t address) {
  const auto thread = read<layout::Thread>(player, address);
  return thread.header.tag == layout::kThread &&
         read<layout::State>(player, thread.state).registry.is(layout::kTable);
}

bool follows_instruction_of(const layout::Prototype& code, uint64_t next) {
  return next % kInstructionBytes == 0 && (next - code.instructions) / kInstructionBytes - 1 <
                                              std::min(code.instruction_count, kMostInstructions);
}

// The interpreter saves its position only before what may fail, and a plain assignment cannot.
// Zero unless just one position in its registers follows an assignment.
uint64_t position_in(std::span<const uint64_t> registers, pid_t player,
                     const layout::Prototype& code) {
  using enum layout::Operation;
  std::set<uint64_t> positions;
  for (const uint64_t next : registers) {
    if (!follows_instruction_of(code, next)) continue;
    const auto operation = read<layout::Instruction>(player, next - kInstructionBytes).operation();
    if (operation == kSetUpvalue || (operation >= kSetInUpvalue && operation <= kSetField))
      positions.insert(next);
  }
  return positions.size() == 1 ? *positions.begin() : 0;
}

// Each instruction has its distance in lines from the last, or else a row in a second table.
int line_before(uint64_t next, pid_t player, const layout::Prototype& code) {
  if (code.lines == 0 || !follows_instruction_of(code, next)) return 0;
  int64_t line = code.first_line;
  uint64_t row = code.absolute_lines;
  for (const char distance :
       read_mapped_memory(player, code.lines, (next - code.instructions) / kInstructionBytes)) {
    if (distance == INT8_MIN) {
      line = read<int32_t>(player, row + sizeof(int32_t));
      row += layout::Prototype::kAbsoluteLineBytes;
    } else {
      line += distance;
    }
  }
  return static_cast<int>(line);
}

std::string source_name(pid_t player, const layout::Prototype& code) {
  std::string name = read_mapped_memory(player, code.source + sizeof(layout::String), kLongestName);
  name.resize(std::min({name.find('\0'), name.find('\n'), name.size()}));
  return name.starts_with('=') || name.starts_with('@') ? name.substr(1) : name;
}

}  // namespace

std::vector<SourceFrame> lua_stack(pid_t player, std::span<const uint64_t> registers,
                                   bool is_storing) {
  const auto thread =
      std::ranges::find_if(registers, [&](uint64_t word) { return is_coroutine(player, word); });
  if (thread == registers.end()) return {{.function = "a Lua function", .is_lua = true}};
  std::vector<SourceFrame> stack;
  uint64_t address = read<layout::Thread>(player, *thread).call;
  for (int depth = 0; depth < kMostCalls && address != 0; ++depth) {
    const auto call = read<layout::Call>(player, address);
    address = call.previous;
    const auto function = read<layout::Value>(player, call.function);
    if (!function.is(layout::kClosure)) continue;
    const auto code =
        read<layout::Prototype>(player, read<layout::Closure>(player, function.bits).code);
    const uint64_t next =
        is_storing && depth == 0 ? position_in(registers, player, code) : call.next_instruction;
    stack.push_back({fmt::format("the Lua function of line {}", code.first_line),
                     source_name(player, code), line_before(next, player, code), true});
  }
  return stack;
}

}  // namespace tickrec::rerun
