#include "graft/parked.hpp"

#include <ucontext.h>

#include <set>

#include "game/runtime/instructions.hpp"
#include "state/types/threads.hpp"

namespace tickrec::graft {
namespace {

constexpr uint64_t kWordBytes = 8;

Obstacle parked_in(const elf::Symbol& function, std::string_view waiter) {
  // GCC's name for a part of a coroutine has that of its frame as a parameter.
  const size_t frame =
      function.name.find(".Frame") != BytesView::npos ? function.name.find("PZ") : BytesView::npos;
  const std::string name =
      elf::demangle(function.name.substr(0, std::min(frame, function.name.find('.'))));
  return {Reason::kParkedCode, name,
          fmt::format("a {} waits inside {}, which the patch changes", waiter, name),
          "Make the change in a function that does not wait, and that is not inlined into one."};
}

// A call that waits cannot go on in changed code. It may also keep a constant in a register.
bool is_outdated(const Placement& placement, const elf::Symbol& function) {
  if (!placement.kept().overlaps(function.address + function.size - 1)) return true;
  const Patch& patch = placement.patch();
  const elf::Symbol* const patched = placement.counterparts().of(function);
  const std::optional<PieceId> id =
      patched != nullptr ? patch.piece_at(patched->address) : std::nullopt;
  return id && !elf::is_runtimes(function) &&
         std::ranges::any_of(patch.references_in(*id), [&](const elf::Reference& one) {
           return patch.region(one.target) == Region::kConstants &&
                  placement.is_changed(one.target);
         });
}

bool follows_a_call(const Build& build, uint64_t address) {
  constexpr uint64_t kLongestCallBytes = 7;
  const BytesView code = build.bytes(address - kLongestCallBytes, kLongestCallBytes);
  for (size_t at = 0; at + 1 < code.size(); ++at) {
    if ((code[at] == '\xff' && (code[at + 1] & 0x38) == 0x10) ||
        (code[at] == '\xe8' && at + 1 + sizeof(int32_t) == code.size()))
      return true;
  }
  return false;
}

std::set<uint64_t> fibres_returns(const Build& recorded, BytesView world) {
  if (!has_known_fibres(recorded)) return {};
  const auto word = [&](uint64_t offset) {
    uint64_t value = 0;
    std::memcpy(&value, &world[offset], sizeof value);
    return value;
  };
  constexpr uint64_t kRegisters = offsetof(ucontext_t, uc_mcontext.gregs);
  std::set<uint64_t> returns;
  std::map<uint64_t, uint64_t> stacks;  // The lowest offset in use, by that of the top.
  for (uint64_t at = 0; at + sizeof(ucontext_t) <= world.size(); at += kWordBytes) {
    const uint64_t next = word(at + kRegisters + REG_RIP * kWordBytes);
    if (next < ingame::kLibraryAddress || next >= ingame::kRuntimeAddress) continue;
    const uint64_t pointer = word(at + kRegisters + REG_RSP * kWordBytes) - ingame::kWorldAddress;
    const uint64_t stack = word(at + offsetof(ucontext_t, uc_stack.ss_sp)) - ingame::kWorldAddress;
    const uint64_t size = word(at + offsetof(ucontext_t, uc_stack.ss_size));
    if (stack > world.size() || size > world.size() - stack || pointer - stack >= size) continue;
    returns.insert(next);
    stacks.emplace(stack + size, pointer);
  }
  for (uint64_t at = 0; const auto& [top, pointer] : stacks) {
    for (at = std::max(at, pointer); at + kWordBytes <= top; at += kWordBytes) {
      if (recorded.region_of(word(at)) == Region::kCode) returns.insert(word(at));
    }
  }
  return returns;
}

// A thread's stack is unwound, since its frames also hold what finished calls have left there.
void add_parked_threads(const Placement& placement, BytesView bytes,
                        std::vector<Obstacle>& obstacles) {
  const Build& recorded = placement.recorded();
  const types::WorldView world(recorded.program(), bytes);
  for (const auto& [address, thread] : types::threads_of(recorded.program(), bytes)) {
    std::set<const elf::Symbol*> functions;
    uint64_t rest = thread.stack.pointer;
    for (const types::Frame& frame : types::frames_of(world, thread.stack)) {
      functions.insert(recorded.file().symbol_at(frame.instruction));
      // A spin loop waits by way of its stub.
      if (frame.instruction == frame.next)
        functions.insert(recorded.file().symbol_named(ingame::kStubsSymbol));
      rest = frame.end - kWordBytes;
    }
    for (; rest + kWordBytes <= thread.stack.top; rest += kWordBytes) {
      const uint64_t word = world.read(rest);
      if (recorded.region_of(word) == Region::kCode && follows_a_call(recorded, word))
        functions.insert(recorded.file().symbol_at(word - 1));
    }
    for (const elf::Symbol* const function : functions) {
      if (function != nullptr && is_outdated(placement, *function))
        obstacles.push_back(parked_in(*function, "thread"));
    }
  }
}

}  // namespace

// Its frame points to the part that resumes it, and a compiler lays that frame out as it likes.
void find_changed_coroutines(const Placement& placement, Findings& findings) {
  for (const auto& [function, entry] : placement.entries()) {
    const std::optional<PieceId> id = placement.patch().piece_at(function);
    for (const elf::Symbol* old : placement.recorded().symbols_in(entry, 1)) {
      const std::string stem = stem_of(old->name);
      if (id && placement.is_changed(*id) &&
          (stem.ends_with(".actor") || stem.ends_with(".resume")))
        findings.if_pointed_to.push_back({entry, 1, parked_in(*old, "coroutine")});
    }
  }
}

bool has_known_fibres(const Build& build) {
  return build.file().symbol_named("__wrap_makecontext") != nullptr;
}

std::vector<Obstacle> parked_fibres(const Placement& placement, BytesView world) {
  const Build& recorded = placement.recorded();
  std::vector<Obstacle> obstacles;
  add_parked_threads(placement, world, obstacles);
  for (const uint64_t address : fibres_returns(recorded, world)) {
    const elf::Symbol* const function = recorded.file().symbol_at(address - 1);
    if (function == nullptr || address == function->address + function->size ||
        !follows_a_call(recorded, address) || !is_outdated(placement, *function))
      continue;
    obstacles.push_back(parked_in(*function, "fibre"));
  }
  return obstacles;
}

std::optional<Obstacle> replaced_code_at(const Placement& placement, uint64_t address) {
  if (placement.recorded().region_of(address) != Region::kCode ||
      placement.kept().overlaps(address))
    return std::nullopt;
  const elf::Symbol* const function = placement.recorded().file().symbol_at(address);
  if (function != nullptr && function->address != address) return parked_in(*function, "fibre");
  const std::string name = function != nullptr ? types::display_name(*function)
                                               : fmt::format("the code at {:#x}", address);
  return Obstacle{Reason::kRetiredSymbol, name,
                  fmt::format("the world leads to {}, which the patch lacks", name),
                  "Keep it in the patch as it was."};
}

}  // namespace tickrec::graft
