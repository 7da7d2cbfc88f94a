#include "state/scripts/waiting_calls.hpp"

#include <algorithm>
#include <array>
#include <set>
#include <span>

namespace tickrec::scripts {
namespace {

using layout::Instruction;
using layout::Operation;

// An instruction, without the numbers that an edit elsewhere in its function would change.
struct Meaning {
  uint32_t bits = 0;
  std::vector<Function::Constant> names;  // Its constants and upvalues.

  bool operator==(const Meaning&) const = default;
};

Meaning meaning_of(const Function& function, Instruction instruction) {
  using enum Operation;
  constexpr uint32_t kA = 0xff << 7, kB = 0xff << 16, kC = 0xffU << 24, kWideB = ~0U << 15;
  Meaning meaning{instruction.bits};
  const auto is = [&](auto... operations) {
    return ((instruction.operation() == operations) || ...);
  };
  const auto constant = [&](uint32_t mask, uint32_t index) {
    meaning.bits &= ~mask;
    meaning.names.push_back(function.code.constants.at(index));
  };
  const auto upvalue = [&](uint32_t mask, uint32_t index) {
    meaning.bits &= ~mask;
    meaning.names.push_back({.text = function.upvalues.at(index).name});
  };
  if (is(kJump)) meaning.bits = static_cast<uint32_t>(kJump);
  if (is(kNextNumber, kStartNumbers, kStartItems, kNextItem, kClosure)) meaning.bits &= ~kWideB;
  if (is(kLoadConstant)) constant(kWideB, instruction.wide_b());
  if (is(kSetInUpvalue)) upvalue(kA, instruction.a());
  if (is(kGetUpvalue, kSetUpvalue, kGetFromUpvalue)) upvalue(kB, instruction.b());
  if (is(kSetInUpvalue, kSetField, kMetamethodWithConstant, kEqualsConstant))
    constant(kB, instruction.b());
  if (is(kGetFromUpvalue, kGetField) ||
      (instruction.operation() >= kFirstWithConstant &&
       instruction.operation() <= kLastWithConstant) ||
      (is(kSetInUpvalue, kSetEntry, kSetElement, kSetField, kGetMethod) &&
       instruction.has_constant()))
    constant(kC, instruction.c());
  return meaning;
}

// Of the instructions from `begin` and before `end`.
std::vector<Meaning> meanings_of(const Function& function, size_t begin, size_t end = SIZE_MAX) {
  std::vector<Meaning> meanings;
  for (size_t i = begin; i < std::min(end, function.code.instructions.size()); ++i)
    meanings.push_back(meaning_of(function, function.code.instructions[i]));
  return meanings;
}

// Where the instructions start that work out the registers from `first` on, for the one at `end`.
size_t start_of_values(const Function& function, size_t end, uint32_t first) {
  using enum Operation;
  const auto ends_a_statement = [&](Instruction one) {
    const Operation operation = one.operation();
    return (operation != kJump && one.a() < first) || (operation == kCall && one.c() == 1) ||
           operation == kSetUpvalue || operation == kSetInUpvalue || operation == kNextNumber ||
           operation == kNextItem;
  };
  while (end > 0 && !ends_a_statement(function.code.instructions[end - 1])) --end;
  return end;
}

// What each `for` around that instruction has worked out, and keeps.
std::vector<std::vector<Meaning>> loop_headers_around(const Function& function, size_t position) {
  const std::vector<const Function::Local*> locals = function.locals_at(position);
  std::vector<std::vector<Meaning>> headers;
  for (uint32_t i = 0; i < locals.size(); ++i) {
    const size_t end = locals[i]->begin;
    if (locals[i]->name.starts_with("(for") && (i == 0 || !locals[i - 1]->name.starts_with("(for")))
      headers.push_back(meanings_of(function, start_of_values(function, end, i), end));
  }
  return headers;
}

// What a call keeps when the code around it is edited.
struct CallSite {
  size_t position = 0;
  Operation operation = Operation::kCall;
  std::string callee;
  uint32_t first_register = 0, results = 0;
  std::vector<std::string_view> locals;

  bool operator==(const CallSite& other) const {
    return std::tie(operation, callee, first_register, results, locals) ==
           std::tie(other.operation, other.callee, other.first_register, other.results,
                    other.locals);
  }
};

// The last name in `a.b.c()`. Empty if it is called in any other way.
std::string callee_of(const Function& function, const CallSite& site) {
  const Function::Code& code = function.code;
  for (size_t position = site.position; position-- > 0;) {
    const Instruction load = code.instructions[position];
    if (load.a() != site.first_register) continue;
    switch (load.operation()) {
      case Operation::kMove:
        return load.b() < site.locals.size() ? std::string(site.locals[load.b()]) : "";
      case Operation::kGetUpvalue:
        return function.upvalues.at(load.b()).name;
      case Operation::kGetFromUpvalue:
      case Operation::kGetField:
      case Operation::kGetMethod:
        return load.c() < code.constants.size() ? code.constants[load.c()].text : "";
      default:
        return "";
    }
  }
  return "";
}

std::vector<CallSite> call_sites(const Function& function) {
  std::vector<CallSite> sites;
  for (size_t position = 0; position < function.code.instructions.size(); ++position) {
    const Instruction call = function.code.instructions[position];
    if (call.operation() != Operation::kCall && call.operation() != Operation::kTailCall) continue;
    CallSite site{position, call.operation(), "", call.a(), call.c()};
    for (const Function::Local* local : function.locals_at(position))
      site.locals.push_back(local->name);
    site.callee = callee_of(function, site);
    sites.push_back(std::move(site));
  }
  return sites;
}

// No earlier than the last jump, since a condition uses the same registers.
size_t start_of_call(const Function& function, const CallSite& site) {
  const size_t earliest = start_of_values(function, site.position, site.first_register);
  size_t start = site.position;
  while (start > earliest && function.code.instructions[start - 1].operation() != Operation::kJump)
    --start;
  return start;
}

bool closes_variables(const Function& function) {
  return std::ranges::count(function.code.instructions, Operation::kToBeClosed,
                            &Instruction::operation) > 0;
}

}  // namespace

std::optional<size_t> resume_position(const Function& old, size_t position,
                                      const Function& edited) {
  // Equal code may yet use two locals the other way round.
  const bool permutes_locals =
      old.locals != edited.locals &&
      std::ranges::is_permutation(old.locals, edited.locals, {}, &Function::Local::name,
                                  &Function::Local::name);
  if (old.code == edited.code && !permutes_locals &&
      loop_headers_around(old, position) == loop_headers_around(edited, position))
    return position;
  if (old.code.parameters != edited.code.parameters ||
      old.code.is_vararg != edited.code.is_vararg || closes_variables(old) ||
      closes_variables(edited))
    return std::nullopt;

  const std::array sites{call_sites(old), call_sites(edited)};
  const auto waiting = std::ranges::find(sites[0], position, &CallSite::position);
  // Registers between the locals and the call have what the old expression has worked out so far.
  if (waiting == sites[0].end() || waiting->callee.empty() ||
      waiting->first_register != waiting->locals.size())
    return std::nullopt;
  const auto count = std::ranges::count(sites[0], *waiting);
  if (std::ranges::count(sites[1], *waiting) != count) return std::nullopt;

  // Of several that look alike, it is the one with the same code before it, or after it.
  const auto before = [](const Function& function, const CallSite& site) {
    return meanings_of(function, 0, start_of_call(function, site));
  };
  std::set<size_t> positions;
  for (const CallSite& site : sites[1]) {
    if (site == *waiting && (count == 1 || before(old, *waiting) == before(edited, site) ||
                             meanings_of(old, position) == meanings_of(edited, site.position)))
      positions.insert(site.position);
  }
  if (positions.size() != 1 ||
      loop_headers_around(old, position) != loop_headers_around(edited, *positions.begin()))
    return std::nullopt;
  // Two calls that have changed places would pass for two whose arguments have changed.
  const auto call_at = [](const Function& function, const CallSite& site) {
    return meanings_of(function, start_of_call(function, site), site.position);
  };
  std::set<size_t> copies;
  for (const CallSite& site : sites[1]) {
    if (site == *waiting && call_at(edited, site) == call_at(old, *waiting))
      copies.insert(site.position);
  }
  if (!copies.empty() && !copies.contains(*positions.begin())) return std::nullopt;
  return *positions.begin();
}

bool is_same_call(const Function& old, size_t position, const Function& edited,
                  size_t edited_position) {
  if (const auto mapped = resume_position(old, position, edited)) return mapped == edited_position;
  // Its callee, and for each call of that, whether it is this one.
  const auto rank_in = [](const Function& function, size_t at) {
    const std::vector<CallSite> sites = call_sites(function);
    const auto waiting = std::ranges::find(sites, at, &CallSite::position);
    std::pair<std::string, std::vector<bool>> rank;
    if (waiting == sites.end()) return rank;
    rank.first = waiting->callee;
    for (const CallSite& site : sites) {
      if (site.callee == rank.first) rank.second.push_back(site.position == at);
    }
    return rank;
  };
  const auto rank = rank_in(old, position);
  return !rank.second.empty() && rank == rank_in(edited, edited_position);
}

}  // namespace tickrec::scripts
