#include "game/instrument/tracer.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace tickrec::marks {

using Flow = Instruction::Flow;

Tracer::Tracer(const elf::File& library, const Code& known) : library_(library), known_(known) {
  for (const Instruction& instruction : known) note_ways_from(instruction);
  certain_.insert(certain_.end(), known.functions().begin(), known.functions().end());
}

const std::map<uint64_t, Instruction>& Tracer::trace() {
  while (!certain_.empty() || !likely_.empty()) {
    const bool is_certain = !certain_.empty();
    std::vector<uint64_t>& starts = is_certain ? certain_ : likely_;
    const std::vector<Instruction> run = run_from(starts.back());
    starts.pop_back();
    if (!is_certain && holds_an_operand(run)) continue;
    for (const Instruction& instruction : run) {
      found_.emplace(instruction.address, instruction);
      note_ways_from(instruction);
    }
  }
  return found_;
}

std::vector<uint64_t> Tracer::doubtful() {
  std::set<uint64_t> starts = pointed_to_;
  starts.insert(known_.stored_pointers().begin(), known_.stored_pointers().end());
  std::erase_if(starts,
                [&](uint64_t start) { return operands_.contains(start) || !is_free(start, 1); });
  const std::map<uint64_t, Instruction> certain = found_;
  certain_.assign(starts.begin(), starts.end());
  std::vector<uint64_t> addresses;
  for (const auto& [address, instruction] : trace()) {
    if (instruction.asks != Asks::kNothing && !certain.contains(address))
      addresses.push_back(address);
  }
  return addresses;
}

// What follows a call may be data, if that does not return.
void Tracer::note_ways_from(const Instruction& instruction) {
  if (instruction.target != 0 && is_free(instruction.target, 1))
    certain_.push_back(instruction.target);
  if (known_.is_whole() && instruction.goes_on() && instruction.flow != Flow::kCall &&
      !instruction.is_padding && !instruction.is_odd && is_free(instruction.end(), 1)) {
    certain_.push_back(instruction.end());
  }
  if (instruction.flow == Flow::kCall && found_.contains(instruction.address))
    likely_.push_back(instruction.end());
  if (known_.contains(instruction.operand_target))
    (instruction.takes_address ? pointed_to_ : operands_).insert(instruction.operand_target);
}

bool Tracer::holds_an_operand(const std::vector<Instruction>& run) const {
  if (run.empty()) return false;
  for (const Instruction& instruction : run) {
    if (pointed_to_.contains(instruction.address)) return true;
    if (!instruction.is_padding && instruction.bytes != "\xcc") break;
  }
  const auto next = operands_.lower_bound(run.front().address);
  return next != operands_.end() && *next < run.back().end();
}

bool Tracer::is_free(uint64_t address, uint64_t bytes) const {
  const uint64_t last = address + bytes - 1;
  if (known_.find(address)) return false;  // Nearly all are, and this is the quickest way to tell.
  const auto after = found_.upper_bound(last);
  const auto known = std::ranges::upper_bound(known_, last, {}, &Instruction::address);
  return known_.contains(address) && known_.contains(last) &&
         (known_.is_whole() ||
          (library_.symbol_at(address) == nullptr && library_.symbol_at(last) == nullptr)) &&
         (after == found_.begin() || std::prev(after)->second.end() <= address) &&
         (known == known_.begin() || std::prev(known)->end() <= address);
}

// As far as a call, an end or known code. Nothing, unless all of that decodes.
std::vector<Instruction> Tracer::run_from(uint64_t next) {
  std::vector<Instruction> run;
  try {
    while (!found_.contains(next) && !known_.find(next)) {
      const Instruction instruction = decode(next, library_.from(next));
      if (!is_free(next, instruction.bytes.size())) return {};
      next = run.emplace_back(instruction).end();
      if (!instruction.goes_on() || instruction.flow == Flow::kCall) break;
    }
  } catch (const Error&) {
    if (!known_.is_whole() || run.empty() || std::ranges::any_of(run, &Instruction::is_odd))
      return {};
    run.push_back({.address = next,
                   .bytes = library_.from(next).substr(0, 1),
                   .flow = Flow::kUnknown,
                   .reads = kEveryRegister,
                   .writes = kEveryRegister});
  }
  return run;
}

}  // namespace tickrec::marks
