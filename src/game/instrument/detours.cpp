#include "game/instrument/detours.hpp"

#include "game/instrument/assembler.hpp"

namespace tickrec::marks {

Bytes make_detours(const Code& code, const DetourPlan& plan, const MarkedCopy& copy) {
  using Role = DetourPlan::Role;
  constexpr char kInvalidInstruction = 0x06, kShortJump = '\xeb';

  Bytes image(code.segment().data);
  const auto put = [&](uint64_t address, BytesView bytes) {
    image.replace(address - code.segment().address, bytes.size(), bytes);
  };
  const auto put_jump = [&](uint64_t address, size_t index) {
    Assembler jump(address);
    jump.aim(jump.jump(), copy.place_of(index));
    put(address, jump.bytes());
  };

  for (size_t index = 0; index < code.size(); ++index) {
    if (!plan.keeps(index))
      put(code[index].address, Bytes(code[index].bytes.size(), kInvalidInstruction));
  }
  for (size_t index = 0; index < code.size(); ++index) {
    const Instruction& instruction = code[index];
    if (plan.roles[index] == Role::kJump) put_jump(instruction.address, index);
    if (plan.roles[index] == Role::kStays && instruction.flow == Instruction::Flow::kCall &&
        instruction.target != 0) {
      Bytes aim;
      ByteWriter(aim).fixed(
          distance(instruction.end(), copy.place_of(code.index_of(instruction.target))));
      put(instruction.end() - aim.size(), aim);
    }
  }
  for (const auto& [index, gap] : plan.gaps) {
    const uint64_t from = code[index].address;
    put(from, Bytes{kShortJump, static_cast<char>(gap - from - kShortJumpBytes)});
    put_jump(gap, index);
  }
  return image;
}

}  // namespace tickrec::marks
