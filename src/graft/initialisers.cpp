#include "graft/initialisers.hpp"

#include <set>

#include "graft/passages.hpp"

namespace tickrec::graft {
namespace {

using Flow = Instruction::Flow;
using Functions = std::set<const elf::Symbol*>;

// A compiler may put other work between a test and its branch.
constexpr int kMostInstructionsInBlock = 24;
constexpr size_t kMostSearchedFunctions = 64;

// The variable that says whether an initialiser has run, in one build.
struct Flag {
  const elf::Symbol& symbol;

  bool is(const cs_x86_op& operand, const Instruction& instruction) const {
    if (operand.type != X86_OP_MEM || instruction.id == X86_INS_LEA) return false;
    if (symbol.kind != elf::Symbol::Kind::kThreadLocal)
      return instruction.variable == symbol.address;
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
    return instruction.writes_first_operand() && is(instruction.operands.front(), instruction);
  }
};

// The first instruction from there on that does not just go on to the next.
const Instruction& end_of_block(Disassembly& code, uint64_t address) {
  const Instruction* next = &code.at(address);
  for (int left = kMostInstructionsInBlock; left > 0 && next->flow == Flow::kNext; --left)
    next = &code.at(next->end);
  return *next;
}

// If `load` reads the flag, the branch on whether that is some fixed number.
const Instruction* branch_on(Disassembly& code, const Flag& flag, const Instruction& load) {
  if (!flag.is_used_by(load) || flag.is_written_by(load)) return nullptr;
  const Instruction& branch = end_of_block(code, load.address);
  bool has_test = false;
  for (const Instruction* one = &load; one != &branch; one = &code.at(one->end)) {
    if (one->id != X86_INS_TEST && one->id != X86_INS_CMP) continue;
    has_test = (one->id == X86_INS_TEST || one->operands.back().type == X86_OP_IMM) &&
               (one == &load || std::ranges::count(one->inputs(), load.result()) > 0);
  }
  constexpr std::array kBranches{X86_INS_JE, X86_INS_JNE, X86_INS_JS, X86_INS_JNS};
  return has_test && std::ranges::count(kBranches, branch.id) > 0 ? &branch : nullptr;
}

// If that way acquires a guard at once, what lies between that and its release.
Passage guarded_by_way_of(Disassembly& code, uint64_t way) {
  const auto acquires = [](const Instruction& one) {
    return one.callee.ends_with("__cxa_guard_acquire");
  };
  const Instruction& call = end_of_block(code, way);
  if (!acquires(call)) return {};
  const Instruction& branch = end_of_block(code, call.end);
  int guards = 1;  // The initialiser may build other statics.
  return code.from(branch.id == X86_INS_JNE ? branch.target : branch.end,
                   [&](const Instruction& one) {
                     if (acquires(one)) ++guards;
                     return !one.callee.ends_with("__cxa_guard_release") || --guards > 0;
                   });
}

// What only that way leads to before the test comes again, if it sets the flag.
Passage only_by_way_of(Disassembly& code, const Flag& flag, uint64_t way, uint64_t other_way) {
  const Passage others = code.from(other_way, [&](const Instruction& one) {
    return one.address != way && branch_on(code, flag, one) == nullptr;
  });
  const std::set<const Instruction*> shared(others.begin(), others.end());
  Passage passage = code.from(way, [&](const Instruction& one) {
    return !shared.contains(&one) && branch_on(code, flag, one) == nullptr;
  });
  if (std::ranges::none_of(passage,
                           [&](const Instruction* one) { return flag.is_written_by(*one); }))
    passage.clear();
  return passage;
}

// Each copy of the code that runs if the flag is clear, and sets it.
std::vector<Passage> initialisers_in(Disassembly& code, const Functions& functions,
                                     const Flag& flag) {
  Passage all;
  for (const elf::Symbol* function : functions)
    std::ranges::copy(code.between(function->address, function->address + function->size),
                      std::back_inserter(all));
  std::vector<Passage> found;
  for (const Instruction* load : all) {
    const Instruction* const branch = branch_on(code, flag, *load);
    if (branch == nullptr) continue;
    for (const auto& [way, other_way] :
         {std::pair(branch->end, branch->target), {branch->target, branch->end}}) {
      Passage passage = types::is_guard(flag.symbol) ? guarded_by_way_of(code, way) : Passage();
      if (passage.empty()) passage = only_by_way_of(code, flag, way, other_way);
      if (!passage.empty()) found.push_back(std::move(passage));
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
        code_(patch_) {
    for (const elf::Symbol& old : placement.recorded().file().symbols()) {
      if (old.kind == elf::Symbol::Kind::kFunction &&
          !placement.kept().overlaps(old.address + old.size - 1))
        replaced_.push_back(&old);
    }
    if (replaced_.size() > kMostSearchedFunctions) replaced_.clear();
  }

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

    // The patch may have it in another function, if it is inlined in only one build.
    old_functions.insert(replaced_.begin(), replaced_.end());
    const std::vector<Passage> old_copies = initialisers_in(old_code_, old_functions, {old});
    const auto is_unchanged = [&](const Passage& copy) {
      return uses_nothing_changed(placement_, changes_, copy) &&
             std::ranges::any_of(old_copies, [&](const Passage& before) {
               return are_same(placement_, before, copy);
             });
    };
    return !std::ranges::all_of(copies, is_unchanged);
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
  std::vector<const elf::Symbol*> replaced_;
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
