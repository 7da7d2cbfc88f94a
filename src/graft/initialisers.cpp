#include "graft/initialisers.hpp"

#include "graft/outline.hpp"

namespace tickrec::graft {
namespace {

using Flow = Instruction::Flow;

bool acquires(const Instruction& one) { return one.callee.ends_with("__cxa_guard_acquire"); }
bool releases(const Instruction& one) { return one.callee.ends_with("__cxa_guard_release"); }

// From the test of that call's result to the guard's release. Empty if it has no such shape.
Passage initialiser_after(Disassembly& code, const Instruction& call) {
  const Instruction* test = &code.at(call.end);
  while (test->flow == Flow::kNext) test = &code.at(test->end);
  if (test->flow != Flow::kBranch) return {};
  std::vector<Passage> found;
  for (const uint64_t start : {test->end, test->target}) {
    bool is_released = false;
    Passage passage = code.from(start, [&](const Instruction& one) {
      is_released = is_released || releases(one);
      return !acquires(one) && !releases(one);
    });
    if (is_released) found.push_back(std::move(passage));
  }
  return found.size() == 1 ? found.front() : Passage();
}

std::vector<Passage> initialisers_in(Disassembly& code, const elf::Symbol& function) {
  std::vector<Passage> found;
  for (const Instruction* one : code.between(function.address, function.address + function.size)) {
    if (acquires(*one)) found.push_back(initialiser_after(code, *one));
  }
  return found;
}

}  // namespace

bool may_change_initialiser(const Placement& placement, const Changes& changes,
                            const elf::Symbol& guard) {
  const Patch& patch = placement.patch();
  const elf::Symbol* const kept = placement.counterparts().of(guard);
  const std::optional<PieceId> id = kept != nullptr ? patch.piece_at(kept->address) : std::nullopt;
  if (!id) return false;  // The patch has no such initialiser.
  Disassembly old_code(placement.recorded()), code(patch);
  const auto is_unchanged_in = [&](const elf::Symbol* function) {
    const elf::Symbol* const old = placement.counterparts().of(*function);
    const std::vector<Passage> before =
        old != nullptr ? initialisers_in(old_code, *old) : std::vector<Passage>();
    return std::ranges::all_of(initialisers_in(code, *function), [&](const Passage& after) {
      return uses_nothing_changed(placement, changes, after) &&
             std::ranges::any_of(
                 before, [&](const Passage& one) { return are_same(placement, one, after); });
    });
  };
  return std::ranges::any_of(patch.users_of(*id), [&](PieceId user) {
    return patch.region(user) == Region::kCode && changes.affect(user) &&
           !std::ranges::all_of(patch.symbols_of(user), is_unchanged_in);
  });
}

}  // namespace tickrec::graft
