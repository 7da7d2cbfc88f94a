#include "graft/numbered_statics.hpp"

#include <set>

#include "graft/passages.hpp"

namespace tickrec::graft {
namespace {

using Symbols = std::vector<const elf::Symbol*>;
// The numbers that code adds to a variable, compares it with, and so on.
using Usage = std::set<int64_t>;

// Those of templates that a macro gives __COUNTER__ or __LINE__.
std::vector<Counterparts::Siblings> counted_instances(const Placement& placement) {
  const std::set<std::string>& counted = placement.patch().program().types().numbered_templates();
  std::map<std::string, Counterparts::Siblings> families;
  const auto add = [&](const Build& build, Symbols Counterparts::Siblings::* side) {
    for (const elf::Symbol& global : build.program().globals()) {
      std::string name = types::path_name(global);
      if (std::ranges::none_of(
              counted, [&](const std::string& one) { return name.find(one + "<") != name.npos; }))
        continue;
      std::erase_if(name, [](char c) { return c >= '0' && c <= '9'; });
      (families[name].*side).push_back(&global);
    }
  };
  if (counted.empty()) return {};
  add(placement.recorded(), &Counterparts::Siblings::recorded);
  add(placement.patch(), &Counterparts::Siblings::patched);
  std::vector<Counterparts::Siblings> found;
  for (auto& [name, family] : families) {
    if (!family.recorded.empty() && !family.patched.empty()) found.push_back(std::move(family));
  }
  return found;
}

// `used` is the variable, and the functions that stand for it.
Usage usage_of(Disassembly& code, const Symbols& functions, const Symbols& used) {
  Usage usage;
  for (const elf::Symbol* function : functions) {
    const auto is_used = [&](uint64_t address) {
      return std::ranges::any_of(used, [&](const elf::Symbol* one) {
        return one != function && address - one->address < one->size;
      });
    };
    std::set<x86_reg> holders;  // Of what is made from its value.
    Usage arguments;
    for (const Instruction* one :
         code.between(function->address, function->address + function->size)) {
      if (one->flow != Instruction::Flow::kNext) {
        if (is_used(one->target)) usage.merge(arguments);
        arguments.clear();
        continue;
      }
      const bool uses_it =
          is_used(one->variable) || std::ranges::any_of(one->inputs(), [&](x86_reg input) {
            return holders.contains(input);
          });
      for (const cs_x86_op& operand : one->operands) {
        if (operand.type == X86_OP_IMM) (uses_it ? usage : arguments).insert(operand.imm);
        if (operand.type == X86_OP_MEM && uses_it && operand.mem.base != X86_REG_RIP)
          usage.insert(operand.mem.disp);
      }
      holders.erase(one->result());
      if (uses_it && one->result() != X86_REG_INVALID) holders.insert(one->result());
    }
  }
  usage.erase(0);
  return usage;
}

bool may_have_changed_places(const Placement& placement, const Counterparts::Siblings& family) {
  if (family.recorded.size() != family.patched.size()) return true;
  const Patch& patch = placement.patch();
  std::map<PieceId, std::set<size_t>> users;  // With the members that each uses.
  for (size_t member = 0; member < family.patched.size(); ++member) {
    const std::optional<PieceId> id = patch.piece_at(family.patched[member]->address);
    if (!id) return true;
    for (const PieceId user : patch.users_of(*id)) users[user].insert(member);
  }
  // A function that uses only one, such as a lambda, stands for it among its callers.
  std::vector<Symbols> used;
  for (const elf::Symbol* member : family.patched) used.push_back({member});
  std::set<PieceId> around;
  for (const auto& [user, members] : users) {
    around.insert(user);
    if (members.size() > 1) continue;
    std::ranges::copy(patch.symbols_of(user), std::back_inserter(used[*members.begin()]));
    around.insert(patch.users_of(user).begin(), patch.users_of(user).end());
  }
  if (std::ranges::none_of(around, [&](PieceId id) { return placement.is_changed(id); }))
    return false;

  Symbols functions;
  for (const PieceId id : around) {
    if (patch.region(id) == Region::kCode)
      std::ranges::copy(patch.symbols_of(id), std::back_inserter(functions));
  }
  const auto counterparts_of = [&](const Symbols& symbols) {
    Symbols old;
    for (const elf::Symbol* symbol : symbols) old.push_back(placement.counterparts().of(*symbol));
    std::erase(old, nullptr);
    return old;
  };
  Disassembly old_code(placement.recorded()), code(patch);
  // One edit among as many as before cannot have exchanged two.
  return std::ranges::count_if(used, [&](const Symbols& member) {
           return usage_of(old_code, counterparts_of(functions), counterparts_of(member)) !=
                  usage_of(code, functions, member);
         }) > 1;
}

}  // namespace

void check_numbered_statics(const Placement& placement, Findings& findings) {
  std::vector<Counterparts::Siblings> families = counted_instances(placement);
  std::ranges::copy_if(placement.counterparts().siblings(), std::back_inserter(families),
                       [](const auto& family) {
                         return family.recorded.front()->address >= ingame::kGlobalsAddress &&
                                !types::is_tools_own(*family.recorded.front());
                       });
  for (const Counterparts::Siblings& family : families) {
    if (!may_have_changed_places(placement, family)) continue;
    const std::string name = types::path_name(*family.recorded.front());
    for (const elf::Symbol* old : family.recorded) {
      findings.if_written.push_back(
          {old->address,
           old->size,
           {Reason::kLayout, name,
            fmt::format("the statics that are called {} may have changed places", name),
            "Keep their order and their number, or give a new one a name of its own."}});
    }
  }
}

}  // namespace tickrec::graft
