#include "game/instrument/spin_loops.hpp"

#include <Zydis/Zydis.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <set>
#include <span>
#include <tuple>

namespace tickrec::marks {
namespace {

using Flow = Instruction::Flow;

constexpr size_t kLongestLoop = 64;  // In instructions.
using Body = std::bitset<kLongestLoop>;

// A register, or memory by how it is addressed: a base, an index, a scale and an offset.
using Place = std::tuple<ZydisRegister, ZydisRegister, int, int64_t>;
Place place_of(ZydisRegister name) {
  const ZydisRegister whole = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name);
  return {whole != ZYDIS_REGISTER_NONE ? whole : name, ZYDIS_REGISTER_NONE, -1, 0};
}

struct Effect {
  std::vector<Place> inputs, outputs;
  bool is_pause = false;
};

Effect effect_of(const Instruction& instruction) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  ZydisDecodedInstruction raw;
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands{};
  Effect effect;
  if (instruction.is_padding ||
      ZYAN_FAILED(ZydisDecoderDecodeFull(&decoder, instruction.bytes.data(),
                                         instruction.bytes.size(), &raw, operands.data())))
    return effect;
  effect.is_pause = raw.mnemonic == ZYDIS_MNEMONIC_PAUSE;
  // What a try for a lock finds is up to the other threads, whatever the last try put there.
  const bool is_try =
      (raw.mnemonic == ZYDIS_MNEMONIC_XCHG && operands[0].type == ZYDIS_OPERAND_TYPE_MEMORY) ||
      ((raw.attributes & ZYDIS_ATTRIB_HAS_LOCK) != 0 &&
       (raw.mnemonic == ZYDIS_MNEMONIC_CMPXCHG || raw.mnemonic == ZYDIS_MNEMONIC_BTS));
  const bool clears = raw.mnemonic == ZYDIS_MNEMONIC_XOR && instruction.reads == 0;
  for (const ZydisDecodedOperand& operand : std::span(operands).first(raw.operand_count)) {
    Place place;
    if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY) {
      const auto& memory = operand.mem;
      effect.inputs.insert(effect.inputs.end(), {place_of(memory.base), place_of(memory.index)});
      place = {memory.base, memory.index, memory.scale,
               memory.base == ZYDIS_REGISTER_RIP ? instruction.operand_target : memory.disp.value};
    } else if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER &&
               operand.reg.value != ZYDIS_REGISTER_RIP) {
      place = place_of(operand.reg.value);
    } else {
      continue;
    }
    constexpr auto kMatters = ZYDIS_OPERAND_ACTION_MASK_READ | ZYDIS_OPERAND_ACTION_CONDWRITE;
    if ((operand.actions & kMatters) != 0 && !is_try && !clears) effect.inputs.push_back(place);
    if ((operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0) effect.outputs.push_back(place);
  }
  return effect;
}

// The instructions, counted from `head`, that lie on a way from there to `last` with no call.
Body body_of(const Code& code, size_t head, size_t last) {
  const auto next_of = [&](size_t index) {
    Body next;
    const Instruction& instruction = code[index];
    if (instruction.flow == Flow::kCall || instruction.asks != Asks::kNothing) return next;
    if (instruction.goes_on() && index < last) next.set(index + 1 - head);
    const auto target = instruction.target != 0 ? code.find(instruction.target) : std::nullopt;
    if (target && *target > index && *target <= last) next.set(*target - head);
    return next;
  };
  Body reached(1), body;
  for (size_t index = head; index < last; ++index) {
    if (reached[index - head]) reached |= next_of(index);
  }
  body[last - head] = reached[last - head];
  for (size_t index = last; body.any() && index-- > head;)
    body[index - head] = reached[index - head] && (next_of(index) & body).any();
  return body;
}

}  // namespace

// It is one unless some way out depends on what an earlier round has done.
bool closes_spin_loop(const Code& code, size_t index) {
  const Instruction& jump = code[index];
  if ((jump.flow != Flow::kBranch && jump.flow != Flow::kJump) || jump.target > jump.address)
    return false;
  const std::optional<size_t> head = code.find(jump.target);
  if (!head || index - *head >= kLongestLoop) return false;
  const Body body = body_of(code, *head, index);
  const auto is_in_body = [&](std::optional<size_t> other) {
    return other && *other - *head <= index - *head && body[*other - *head];
  };

  std::vector<std::pair<size_t, Effect>> effects;
  std::set<Place> carried;
  for (size_t next = *head; next <= index; ++next) {
    if (!is_in_body(next)) continue;
    const Effect& effect = effects.emplace_back(next, effect_of(code[next])).second;
    if (effect.is_pause) return true;
    carried.insert(effect.outputs.begin(), effect.outputs.end());
  }
  for (const auto& [at, effect] : effects) {
    const bool depends = std::ranges::any_of(
        effect.inputs, [&](const Place& input) { return carried.contains(input); });
    if (depends && code[at].flow == Flow::kBranch &&
        !(is_in_body(at + 1) && is_in_body(code.find(code[at].target))))
      return false;
    for (const Place& output : effect.outputs) {
      carried.erase(output);
      if (depends) carried.insert(output);
    }
  }
  return body.any();
}

}  // namespace tickrec::marks
