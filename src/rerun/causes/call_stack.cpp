#include "rerun/causes/call_stack.hpp"

#include <elfutils/libdwfl.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <span>

#include "base/error.hpp"
#include "game/runtime/layout.hpp"
#include "rerun/causes/lua_stack.hpp"
#include "rerun/causes/source_lines.hpp"
#include "rerun/process/child.hpp"
#include "state/types/program.hpp"

namespace tickrec::rerun {
namespace {

constexpr size_t kMostCalls = 128;
// Those that a call preserves, as DWARF numbers them.
constexpr unsigned kKeptRegisters[] = {3, 6, 12, 13, 14, 15};
constexpr unsigned kStackPointer = 7;

// Nothing is looked for outside the files themselves.
const Dwfl_Callbacks kCallbacks{.find_debuginfo = [](Dwfl_Module*, void**, const char*, Dwarf_Addr,
                                                     const char*, const char*, GElf_Word,
                                                     char**) { return -1; }};

struct NativeCall {
  uint64_t instruction = 0;
  uint64_t return_address = 0;
  Dwarf_Word stack_pointer = 0;
  std::vector<uint64_t> registers;
};

int add_call(Dwfl_Frame* frame, void* list) {
  auto& calls = *static_cast<std::vector<NativeCall>*>(list);
  Dwarf_Addr next = 0;
  if (!dwfl_frame_pc(frame, &next, nullptr)) return DWARF_CB_ABORT;
  calls.push_back({next - 1, next});
  dwfl_frame_reg(frame, kStackPointer, &calls.back().stack_pointer);
  for (const unsigned number : kKeptRegisters) {
    if (Dwarf_Word value = 0; dwfl_frame_reg(frame, number, &value) == 0)
      calls.back().registers.push_back(value);
  }
  return calls.size() < kMostCalls ? DWARF_CB_OK : DWARF_CB_ABORT;
}

bool is_in_game(uint64_t instruction) {
  return instruction >= ingame::kLibraryAddress && instruction < ingame::kRuntimeAddress;
}

}  // namespace

CallStackReader::CallStackReader(pid_t player, const TailCalls& tail_calls)
    : player_(player), tail_calls_(tail_calls), modules_(dwfl_begin(&kCallbacks), dwfl_end) {
  const std::string library = fmt::format("/proc/{}/fd/{}", player, int{kLibraryFd});
  dwfl_report_elf(modules_.get(), "game", library.c_str(), -1, 0, true);
  std::error_code ignored;
  const std::string program =
      std::filesystem::read_symlink(fmt::format("/proc/{}/exe", player), ignored);
  std::ifstream maps(fmt::format("/proc/{}/maps", player));
  for (std::string row; std::getline(maps, row);) {
    const size_t path = row.find('/');
    // The player itself makes the game's file calls.
    if (row.find(" 00000000 ") == std::string::npos || path == std::string::npos ||
        (row.find(".so", path) == std::string::npos && row.substr(path) != program))
      continue;
    dwfl_report_elf(modules_.get(), &row[row.rfind('/') + 1], &row[path], -1,
                    std::stoull(row, nullptr, 16), false);
  }
  dwfl_report_end(modules_.get(), nullptr, nullptr);
  if (dwfl_linux_proc_attach(modules_.get(), player, true) != 0)
    fail(Cause::kSystem, "could not read the game's stack: {}", dwfl_errmsg(-1));
}

const std::vector<SourceFrame>& CallStackReader::frames_at(uint64_t instruction) {
  const auto [known, is_new] = known_.try_emplace(instruction, 1);
  std::vector<SourceFrame>& frames = known->second;
  Dwfl_Module* const module = is_new ? dwfl_addrmodule(modules_.get(), instruction) : nullptr;
  if (module == nullptr) return frames;
  Dwarf_Addr bias = 0;
  // Each is tried, since clang writes no table of their addresses.
  for (Dwarf_Die* unit = dwfl_module_nextcu(module, nullptr, &bias); unit != nullptr;
       unit = dwfl_module_nextcu(module, unit, &bias)) {
    if (dwarf_haspc(unit, instruction - bias) != 1) continue;
    frames = frames_in(unit, instruction - bias);
    break;
  }
  const char* const symbol = dwfl_module_addrname(module, instruction);
  // A game may have a folder of that name too.
  const bool is_runtimes = symbol != nullptr && elf::is_runtimes({.name = symbol}) &&
                           frames.back().file.find("src/game/") != std::string::npos;
  for (SourceFrame& frame : frames)
    frame.is_library |= !is_in_game(instruction) || is_runtimes || is_library_source(frame.file);
  frames.back().function =
      symbol != nullptr
          ? types::display_name({.name = symbol, .kind = elf::Symbol::Kind::kFunction})
          : dwfl_module_info(module, nullptr, nullptr, nullptr, nullptr, nullptr, nullptr, nullptr);
  return frames;
}

std::vector<SourceFrame> CallStackReader::read(uint64_t instruction) {
  std::vector<NativeCall> calls;
  dwfl_getthread_frames(modules_.get(), player_, add_call, &calls);
  if (calls.empty()) calls.emplace_back();
  calls.front().instruction = instruction;
  calls.front().return_address = 0;
  for (size_t i = calls.size() - 1; i > 0; --i) {
    const auto jumps = tail_calls_.jumps(calls[i].return_address, calls[i].stack_pointer);
    for (const uint64_t jump : jumps.last(std::min(jumps.size(), kMostCalls)))
      calls.insert(calls.begin() + static_cast<ptrdiff_t>(i), {jump});
  }
  if (std::ranges::any_of(calls, is_in_game, &NativeCall::instruction)) {
    while (!is_in_game(calls.back().instruction)) calls.pop_back();
  }
  std::vector<SourceFrame> stack;
  bool has_lua = false;
  for (const NativeCall& call : calls) {
    const std::vector<SourceFrame>& frames = frames_at(call.instruction);
    if (frames.back().function.starts_with("luaV_execute") && !std::exchange(has_lua, true))
      std::ranges::move(lua_stack(player_, call.registers, stack.empty()),
                        std::back_inserter(stack));
    stack.insert(stack.end(), frames.begin(), frames.end());
    stack[stack.size() - frames.size()].return_address = call.return_address;
  }
  if (std::ranges::any_of(stack, &SourceFrame::is_games_own)) {
    while (stack.back().is_library || stack.back().function.starts_with("tickrec_")) {
      if (stack.back().is_games_own()) break;
      stack.pop_back();
    }
  }
  return stack;
}

}  // namespace tickrec::rerun
