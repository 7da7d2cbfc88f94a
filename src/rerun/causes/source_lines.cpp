#include "rerun/causes/source_lines.hpp"

#include <dwarf.h>

#include "protocol/mark_tags.hpp"
#include "rerun/replay/opening.hpp"
#include "state/types/debug_index.hpp"

namespace tickrec::rerun {
namespace {

constexpr size_t kDeepestScope = 128;

std::string or_empty(const char* text) { return text != nullptr ? text : ""; }

SourceFrame call_site(Dwarf_Die* unit, Dwarf_Die* inlined) {
  const auto number = [&](unsigned name) {
    Dwarf_Attribute attribute;
    Dwarf_Word value = 0;
    dwarf_formudata(dwarf_attr(inlined, name, &attribute), &value);
    return value;
  };
  Dwarf_Files* files = nullptr;
  if (dwarf_getsrcfiles(unit, &files, nullptr) != 0) return {};
  return {.file = or_empty(dwarf_filesrc(files, number(DW_AT_call_file), nullptr, nullptr)),
          .line = static_cast<int>(number(DW_AT_call_line))};
}

// Innermost first. dwarf_getscopes() misses a lambda, whose entry is within another function's.
bool find_scopes(Dwarf_Die* parent, uint64_t address, size_t depth,
                 std::vector<Dwarf_Die>& scopes) {
  Dwarf_Die child;
  for (bool more = depth < kDeepestScope && dwarf_child(parent, &child) == 0; more;
       more = dwarf_siblingof(&child, &child) == 0) {
    const bool is_within = find_scopes(&child, address, depth + 1, scopes);
    const bool covers = dwarf_haspc(&child, address) == 1;
    if (covers) scopes.push_back(child);
    if (is_within || covers) return true;
  }
  return false;
}

void add_games_own(protocol::Stack& stack, const std::vector<SourceFrame>& frames) {
  for (const SourceFrame& frame : frames) {
    // TICKREC_GAME puts tickrec's entry points in a file of the game's.
    if (frame.line == 0 || is_library_source(frame.file) || frame.function.starts_with("tickrec_"))
      continue;
    stack.push_back({protocol::without_parameters(frame.function),
                     frame.file.substr(frame.file.rfind('/') + 1), frame.line,
                     frame.line - frame.function_line});
  }
}

}  // namespace

std::vector<SourceFrame> frames_in(Dwarf_Die* unit, uint64_t address) {
  std::vector<SourceFrame> frames(1);
  if (Dwarf_Line* const row = dwarf_getsrc_die(unit, address)) {
    frames[0].file = or_empty(dwarf_linesrc(row, nullptr, nullptr));
    dwarf_lineno(row, &frames[0].line);
  }
  std::vector<Dwarf_Die> scopes;
  find_scopes(unit, address, 0, scopes);
  for (Dwarf_Die& scope : scopes) {
    if (dwarf_tag(&scope) == DW_TAG_lexical_block) continue;
    if (frames.back().function_line == 0) dwarf_decl_line(&scope, &frames.back().function_line);
    // Such as a struct's own `operator=`, whose line is the declaration. A lambda is artificial
    // too.
    if (dwarf_hasattr_integrate(&scope, DW_AT_artificial) != 0 &&
        dwarf_hasattr_integrate(&scope, DW_AT_object_pointer) != 0 &&
        !or_empty(dwarf_diename(&scope)).starts_with("operator()"))
      frames.back().is_library = true;
    if (dwarf_tag(&scope) != DW_TAG_inlined_subroutine) continue;
    frames.back().function = or_empty(dwarf_diename(&scope));
    frames.push_back(call_site(unit, &scope));
  }
  return frames;
}

bool is_library_source(const std::string& file) {
  constexpr std::string_view kOfLua =
      " lapi.c lauxlib.c lbaselib.c ldo.c lfunc.c lgc.c lmem.c ltable.c ltablib.c ltm.c lvm.c ";
  const auto has = [&](const char* part) { return file.find(part) != std::string::npos; };
  return has("src/game/runtime/") || has("include/tickrec/") || has("/include/c++/") ||
         file.starts_with("/usr/include/") || file.starts_with("/usr/lib/") ||
         kOfLua.find(' ' + file.substr(file.rfind('/') + 1) + ' ') != std::string_view::npos;
}

protocol::Stack stack_with_lines(Recording& recording) {
  const format::MarkInfo mark = *recording.mark();
  const std::vector<protocol::BacktraceLine> calls = protocol::parse_backtrace(mark.backtrace());
  // A rebased mark's addresses are those of another build.
  if (std::ranges::none_of(calls, &protocol::BacktraceLine::is_in_game) ||
      std::ranges::count(mark.tags(), protocol::kRebasedTag) > 0)
    return {};
  const elf::File library(fetch_library(recording, recording.window()));
  types::DebugIndex index(library);
  protocol::Stack stack;
  for (const protocol::BacktraceLine& call : calls) {
    const auto unit = std::ranges::find_if(
        index.units, [&](Dwarf_Die& one) { return dwarf_haspc(&one, call.instruction) == 1; });
    if (unit == index.units.end()) continue;
    std::vector<SourceFrame> frames = frames_in(&*unit, call.instruction);
    const elf::Symbol* const symbol = library.symbol_at(call.instruction);
    frames.back().function = symbol != nullptr ? elf::demangle(symbol->name) : call.place;
    add_games_own(stack, frames);
  }
  return stack;
}

}  // namespace tickrec::rerun
