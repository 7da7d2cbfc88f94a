#include "graft/initialisers.hpp"

#include <set>

#include "graft/passages.hpp"

namespace tickrec::graft {
namespace {

using Flow = Instruction::Flow;
using Functions = std::set<const elf::Symbol*>;

// A compiler may put other work between a test and its branch.
constexpr int kMostInstructionsToBranch = 12;

// The variable that says whether an initialiser has run, in one build.
struct Flag {
  const elf::Symbol& symbol;

  bool is(const cs_x86_op& operand, const Instruction& instruction) const {
    if (operand.type != X86_OP_MEM || instruction.id == X86_INS_LEA) return false;
    if (symbol.kind != elf::Symbol::Kind::kThreadLocal)
      return operand.mem.base == X86_REG_RIP && instruction.target == symbol.address;
    // Code finds its address, or that of its block, at run time. Other bytes may look the same.
    return operand.size == 1 && operand.mem.base != X86_REG_RSP &&
           operand.mem.index == X86_REG_INVALID &&
           (operand.mem.disp == 0 || static_cast<uint64_t>(operand.mem.disp) == symbol.address);
  }
  bool is_used_by(const Instruction& instruction) const {
    return std::ranges::any_of(instruction.operands,
                               [&](const cs_x86_op& operand) { return is(operand, instruction); });
  }
  bool is_written_by(const Instruction& instruction) const {
    return !instruction.operands.empty() && is(instruction.operands.front(), instruction) &&
           instruction.flow == Flow::kNext && instruction.id != X86_INS_CMP &&
           instruction.id != X86_INS_TEST && instruction.id != X86_INS_PUSH;
  }
};

// The branch on whether what `load` reads is some fixed number.
const Instruction* branch_after(Disassembly& code, const Instruction& load) {
  bool has_test = false;
  const Instruction* next = &load;
  for (int left = kMostInstructionsToBranch; left > 0 && next->flow == Flow::kNext; --left) {
    if (next->id == X86_INS_TEST || next->id == X86_INS_CMP)
      has_test = next->id == X86_INS_TEST || next->operands.back().type == X86_OP_IMM;
    next = &code.at(next->end);
  }
  return has_test && (next->id == X86_INS_JE || next->id == X86_INS_JNE || next->id == X86_INS_JS ||
                      next->id == X86_INS_JNS)
             ? next
             : nullptr;
}

// What only that way from `branch` leads to, before the test comes again.
Passage only_by_way_of(Disassembly& code, const Flag& flag, uint64_t way, uint64_t other_way) {
  const auto is_test = [&](const Instruction& one) {
    return flag.is_used_by(one) && !flag.is_written_by(one) && branch_after(code, one) != nullptr;
  };
  const Passage others = code.from(
      other_way, [&](const Instruction& one) { return one.address != way && !is_test(one); });
  const std::set<const Instruction*> shared(others.begin(), others.end());
  // A compiler may repeat what follows the initialiser, so a guard's release is a surer end.
  int guards = 0;
  return code.from(way, [&](const Instruction& one) {
    if (one.callee.ends_with("__cxa_guard_acquire")) ++guards;
    if (one.callee.ends_with("__cxa_guard_release") && --guards <= 0 &&
        types::is_guard(flag.symbol))
      return false;
    return !shared.contains(&one) && !is_test(one);
  });
}

// Each copy of the code that runs if the flag is clear, and sets it.
std::vector<Passage> initialisers_in(Disassembly& code, const Functions& functions,
                                     const Flag& flag) {
  const auto sets_it = [&](const Instruction* one) {
    return flag.is_written_by(*one) ||
           (types::is_guard(flag.symbol) && one->callee.ends_with("__cxa_guard_acquire"));
  };
  std::vector<Passage> found;
  for (const elf::Symbol* function : functions) {
    for (const Instruction* load :
         code.between(function->address, function->address + function->size)) {
      if (!flag.is_used_by(*load) || flag.is_written_by(*load)) continue;
      const Instruction* const branch = branch_after(code, *load);
      if (branch == nullptr) continue;
      for (const auto& [way, other_way] :
           {std::pair(branch->end, branch->target), {branch->target, branch->end}}) {
        Passage passage = only_by_way_of(code, flag, way, other_way);
        if (std::ranges::any_of(passage, sets_it)) found.push_back(std::move(passage));
      }
    }
  }
  return found;
}

class Initialisers {
 public:
  Initialisers(const Placement& placement, const Changes& changes)
      : placement_(placement),
        patch_(placement.patch()),
        changes_(changes),
        old_code_(placement.recorded()),
        code_(patch_) {}

  // `users` are the pieces that may refer to the patch's `flag`.
  bool is_changed(const elf::Symbol& old, const elf::Symbol& flag,
                  const std::vector<PieceId>& users) {
    if (std::ranges::none_of(users, [&](PieceId user) { return changes_.affect(user); }))
      return false;
    const bool is_compilers = types::is_guard(flag) || flag.kind == elf::Symbol::Kind::kThreadLocal;
    Functions functions, old_functions;
    for (const PieceId user : users) {
      for (const elf::Symbol* function : patch_.symbols_of(user)) {
        if (function->kind != elf::Symbol::Kind::kFunction) continue;
        functions.insert(function);
        old_functions.insert(placement_.counterparts().of(*function));
      }
    }
    old_functions.erase(nullptr);
    const std::vector<Passage> copies = initialisers_in(code_, functions, {flag});
    if (copies.empty()) return is_compilers;  // It has an initialiser, which was not found.
    if (!is_compilers && is_written_elsewhere(functions, {flag}, copies)) return false;

    const std::vector<Passage> old_copies = initialisers_in(old_code_, old_functions, {old});
    const auto is_unchanged = [&](const Passage& copy) {
      return uses_nothing_changed(placement_, changes_, copy) &&
             std::ranges::any_of(old_copies, [&](const Passage& before) {
               return are_same(placement_, before, copy);
             });
    };
    // All that a static's guard protects are copies of one initialiser.
    return is_compilers && flag.kind != elf::Symbol::Kind::kThreadLocal
               ? std::ranges::none_of(copies, is_unchanged)
               : !std::ranges::all_of(copies, is_unchanged);
  }

 private:
  bool is_written_elsewhere(const Functions& functions, const Flag& flag,
                            const std::vector<Passage>& copies) {
    std::set<const Instruction*> within;
    for (const Passage& copy : copies) within.insert(copy.begin(), copy.end());
    return std::ranges::any_of(functions, [&](const elf::Symbol* function) {
      return std::ranges::any_of(
          code_.between(function->address, function->address + function->size),
          [&](const Instruction* one) {
            return flag.is_written_by(*one) && !within.contains(one);
          });
    });
  }

  const Placement& placement_;
  const Patch& patch_;
  const Changes& changes_;
  Disassembly old_code_, code_;
};

Obstacle other_initialiser(const elf::Symbol& flag) {
  constexpr std::string_view kGuard = "guard variable for ";
  std::string name = types::path_name(flag);
  const bool is_guard = name.starts_with(kGuard);
  if (is_guard) name.erase(0, kGuard.size());
  return {
      Reason::kStaticSetUp, name,
      is_guard
          ? fmt::format("the patch may change the initialiser of {}, which has run already", name)
      : flag.kind == elf::Symbol::Kind::kThreadLocal
          ? "the patch may change the initialiser of a thread_local variable, which has run already"
          : fmt::format("the patch may change code that runs only once, until {} is set, and has "
                        "run already",
                        name),
      other_set_up().advice};
}

}  // namespace

void check_initialisers(const Placement& placement, const Changes& changes, Findings& findings) {
  const Patch& patch = placement.patch();
  const Build& recorded = placement.recorded();
  Initialisers initialisers(placement, changes);
  for (const elf::Symbol& flag : patch.program().globals()) {
    const std::optional<PieceId> id = patch.piece_at(flag.address);
    if (flag.size > sizeof(uint64_t) || !id || placement.home(*id) == 0) continue;
    const elf::Symbol* const old =
        recorded.file().symbol_at(flag.address - patch.piece(*id).address + placement.home(*id));
    if (old != nullptr && initialisers.is_changed(*old, flag, patch.users_of(*id)))
      findings.if_written_after_step_0.push_back(
          {old->address, old->size, other_initialiser(flag)});
  }

  const elf::Symbol* const sets = recorded.file().symbol_named(ingame::kThreadLocalsSymbol);
  if (sets == nullptr || !recorded.program().definition().keeps_thread_locals) return;
  for (const elf::Symbol* flag : patch.symbols_in(0, ingame::kLibraryAddress)) {
    if (!types::is_guard(*flag) && !flag->name.starts_with("__tls_guard")) continue;
    std::vector<PieceId> users;  // Of its own key, or of that of the whole block.
    for (const auto& [place, word] : patch.loaded_words()) {
      const std::optional<PieceId> key = patch.piece_at(place);
      const uint64_t offset = patch.field({}, place + sizeof place);
      if (key && word.type == R_X86_64_DTPMOD64 && (offset == 0 || offset == flag->address))
        users.insert(users.end(), patch.users_of(*key).begin(), patch.users_of(*key).end());
    }
    if (initialisers.is_changed(*flag, *flag, users))
      findings.if_written.push_back({sets->address, sets->size, other_initialiser(*flag)});
  }
}

}  // namespace tickrec::graft
