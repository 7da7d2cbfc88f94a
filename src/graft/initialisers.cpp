#include "graft/initialisers.hpp"

#include <set>

#include "graft/outline.hpp"

namespace tickrec::graft {
namespace {

using Flow = Instruction::Flow;
using Functions = std::set<const elf::Symbol*>;

// A compiler may put other work between a test and its branch.
constexpr int kMostInstructionsInBlock = 24;
constexpr size_t kMostSearchedFunctions = 64;
constexpr int kMostFollowedCalls = 3;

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

bool acquires(const Instruction& one) { return one.callee.ends_with("__cxa_guard_acquire"); }

// If that way acquires a guard at once, what lies between that and its release.
Passage guarded_by_way_of(Disassembly& code, uint64_t way) {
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
Passage only_by_way_of(Disassembly& code, const Flag& flag, const Instruction& test, uint64_t way,
                       uint64_t other_way) {
  const Passage others = code.from(
      other_way, [&](const Instruction& one) { return one.address != way && &one != &test; });
  const std::set<const Instruction*> shared(others.begin(), others.end());
  Passage passage = code.from(
      way, [&](const Instruction& one) { return !shared.contains(&one) && &one != &test; });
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
  // Such as pthread_once(), with the instructions that give it the flag and the function.
  for (auto call = all.begin(); call != all.end(); ++call) {
    if (!(*call)->callee.ends_with("_once")) continue;
    Passage arguments(call - std::min<ptrdiff_t>(call - all.begin(), kMostInstructionsInBlock),
                      call);
    std::erase_if(arguments, [](const Instruction* one) {
      return one->id != X86_INS_LEA || one->target == 0;
    });
    if (std::ranges::count(arguments, flag.symbol.address, &Instruction::target) > 0)
      found.push_back(std::move(arguments));
  }
  for (const Instruction* load : all) {
    const Instruction* const branch = branch_on(code, flag, *load);
    if (branch == nullptr) continue;
    for (const auto& [way, other_way] :
         {std::pair(branch->end, branch->target), {branch->target, branch->end}}) {
      Passage passage = types::is_guard(flag.symbol) ? guarded_by_way_of(code, way) : Passage();
      if (passage.empty()) passage = only_by_way_of(code, flag, *load, way, other_way);
      if (!passage.empty()) found.push_back(std::move(passage));
    }
  }
  return found;
}

// The register or the place on the stack that an operand names.
using Holder = std::pair<x86_reg, std::optional<int64_t>>;

Holder holder_of(const cs_x86_op& operand) {
  if (operand.type == X86_OP_REG) return {widest_name(operand.reg), std::nullopt};
  if (operand.type == X86_OP_MEM &&
      (operand.mem.base == X86_REG_RSP || operand.mem.base == X86_REG_RBP))
    return {operand.mem.base, operand.mem.disp};
  return {};
}

bool outlasts_calls(const Holder& holder) {
  constexpr std::array kSaved{X86_REG_RBX, X86_REG_RBP, X86_REG_R12,
                              X86_REG_R13, X86_REG_R14, X86_REG_R15};
  return holder.second || std::ranges::count(kSaved, holder.first) > 0;
}

bool reads_any(const std::set<Holder>& holders, const Instruction& one) {
  const auto has_register = [&](x86_reg name) { return holders.contains({name, std::nullopt}); };
  const auto has = [&](const cs_x86_op& operand) { return holders.contains(holder_of(operand)); };
  return std::ranges::any_of(one.inputs(), has_register) ||
         std::ranges::any_of(one.read_operands(), has);
}

// Whether the code from there on, or the first function that it calls, may use what `name` has.
bool may_read(Disassembly& code, uint64_t address, x86_reg name, int depth = 0) {
  bool reads = depth > kMostFollowedCalls;
  code.from(address, [&](const Instruction& one) {
    const bool calls =
        one.id == X86_INS_CALL || (one.id == X86_INS_JMP && one.flow == Flow::kLeave);
    reads = reads || one.flow == Flow::kUnknown || std::ranges::count(one.inputs(), name) > 0 ||
            (calls && may_read(code, one.target, name, depth + 1));
    return !reads && !calls && one.result() != name;
  });
  return reads;
}

// Where that code leaves values that outlast a call, other than addresses of globals or the stack.
std::set<Holder> values_left_by(const Passage& passage) {
  std::set<Holder> holders;
  for (const Instruction* one : passage) {
    if (!one->writes_first_operand() || one->id == X86_INS_POP) continue;
    const Holder to = holder_of(one->operands.front()), from = holder_of(one->operands.back());
    const bool is_address = one->id == X86_INS_LEA ? one->target != 0 || from.first == X86_REG_RSP
                                                   : from == Holder(X86_REG_RSP, std::nullopt);
    if (!is_address && outlasts_calls(to)) holders.insert(to);
  }
  return holders;
}

// Whether it seems to use an argument or a local variable of the function that starts at `entry`.
bool takes_values(Disassembly& code, uint64_t entry, const Flag& flag, const Passage& initialiser) {
  const Passage whole = code.from(entry, [](const Instruction&) { return true; });
  if (std::ranges::count(whole, initialiser.front()) == 0) return false;
  const auto block_at = [&](uint64_t start) {
    return code.from(start, [](const Instruction& one) { return one.flow == Flow::kNext; });
  };
  std::set<Holder> given = values_left_by(code.from(
      entry, [&](const Instruction& one) { return branch_on(code, flag, one) == nullptr; }));
  // A compiler may save a value just before the guard is acquired, and load it just after.
  for (const Instruction* load : whole) {
    const Instruction* const branch = branch_on(code, flag, *load);
    if (branch == nullptr) continue;
    given.merge(values_left_by(block_at(load->address)));
    for (const uint64_t way : {branch->end, branch->target}) {
      const Instruction& call = end_of_block(code, way);
      if (!acquires(call)) continue;
      given.merge(values_left_by(block_at(way)));
      for (const Instruction* one : block_at(call.end)) {
        const Holder loaded(one->result(), std::nullopt);
        if (loaded.first == X86_REG_INVALID || !reads_any(given, *one)) continue;
        if (may_read(code, initialiser.front()->address, loaded.first)) return true;
        if (outlasts_calls(loaded)) given.insert(loaded);
      }
    }
  }
  for (const Instruction* one : initialiser) {
    if (reads_any(given, *one)) return true;
    if (one->writes_first_operand()) given.erase(holder_of(one->operands.front()));
  }
  return false;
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
    const bool is_affected =
        std::ranges::any_of(users, [&](PieceId user) { return changes_.affect(user); });
    const bool may_get_other_values =
        types::is_guard(flag) && (is_affected || are_called_otherwise(users));
    if (!is_affected && !may_get_other_values && !changes_.affect_indirect_calls()) return false;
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
    if (copies.empty())
      return is_compilers && is_affected;  // It has an initialiser, which was not found.
    if (!is_compilers && is_written_elsewhere(functions, {flag}, copies)) return false;

    for (const elf::Symbol* function : functions) {
      for (const Passage& copy : copies) {
        if (may_get_other_values && takes_values(code_, function->address, {flag}, copy))
          return true;
      }
    }
    if (!is_affected && !changes_.affect_indirect_calls()) return false;

    // The patch may have it in another function, if it is inlined in only one build.
    old_functions.insert(replaced_.begin(), replaced_.end());
    const std::vector<Passage> old_copies = initialisers_in(old_code_, old_functions, {old});
    const auto is_unchanged = [&](const Passage& copy) {
      return uses_nothing_changed(placement_, changes_, copy) &&
             !(changes_.affect_indirect_calls() && calls_through_pointer(copy)) &&
             std::ranges::any_of(old_copies, [&](const Passage& before) {
               return are_same(placement_, before, copy);
             });
    };
    return !std::ranges::all_of(copies, is_unchanged);
  }

 private:
  // Whether a caller of theirs uses anything changed, or any function above that is changed itself.
  bool are_called_otherwise(const std::vector<PieceId>& functions) const {
    std::vector<PieceId> callers;
    const auto add_callers_of = [&](PieceId id) {
      std::ranges::copy_if(patch_.users_of(id), std::back_inserter(callers),
                           [&](PieceId user) { return patch_.region(user) == Region::kCode; });
    };
    std::ranges::for_each(functions, add_callers_of);
    if (std::ranges::any_of(callers, [&](PieceId id) { return changes_.affect(id); })) return true;
    for (std::set<PieceId> seen; !callers.empty();) {
      const PieceId id = callers.back();
      callers.pop_back();
      if (placement_.is_changed(id) && changes_.affect(id)) return true;
      if (seen.insert(id).second) add_callers_of(id);
    }
    return false;
  }

  // Itself, or in the game's own functions that it calls.
  bool calls_through_pointer(Passage passage) {
    constexpr std::array kLibraries{"__",  "_ZSt",    "_ZNSt",    "_ZNKSt",     "_Zn",
                                    "_Zd", "_Unwind", "tickrec_", "_ZN7tickrec"};
    for (std::set<uint64_t> seen; !passage.empty();) {
      const Instruction& one = *passage.back();
      passage.pop_back();
      if ((one.id == X86_INS_CALL || one.id == X86_INS_JMP) &&
          (one.target == 0 || patch_.region_of(one.target) == Region::kWorld))
        return true;
      if (one.callee.empty() || !seen.insert(one.target).second ||
          std::ranges::any_of(kLibraries,
                              [&](const char* start) { return one.callee.starts_with(start); }))
        continue;
      std::ranges::copy(
          code_.between(one.target, one.target + patch_.file().symbol_at(one.target)->size),
          std::back_inserter(passage));
    }
    return false;
  }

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

// What std::call_once() runs is a function of its own, but nothing shows which flag it goes with.
void check_calls_once(const Placement& placement, const Changes& changes, Findings& findings) {
  const Patch& patch = placement.patch();
  if (std::ranges::none_of(patch.file().symbols(), [&](const elf::Symbol& function) {
        const bool runs_once =
            function.name.find("9once_flag18_Prepare_execution") != BytesView::npos;
        const std::optional<PieceId> id = patch.piece_at(runs_once ? function.address : 0);
        return id && changes.affect(*id);
      }))
    return;
  const types::Program& recorded = placement.recorded().program();
  for (const elf::Symbol& flag : recorded.globals()) {
    const types::Catalogue::Global* const global = recorded.types().global(flag);
    if (global != nullptr && global->type->name == "once_flag")
      findings.if_written_after_step_0.push_back(
          {flag.address, flag.size, other_initialiser(flag)});
  }
  for (const auto& [name, record] : recorded.types().records()) {
    for (const types::Field& flag : record->fields) {
      if (flag.type->name == "once_flag")
        findings.obstacles.push_back(other_initialiser({.name = flag.name}));
    }
  }
}

}  // namespace

void check_initialisers(const Placement& placement, const Changes& changes, Findings& findings) {
  const Patch& patch = placement.patch();
  const Build& recorded = placement.recorded();
  check_calls_once(placement, changes, findings);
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
