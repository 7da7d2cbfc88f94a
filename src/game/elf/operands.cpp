#include "game/elf/operands.hpp"

namespace tickrec::elf {
namespace {

// Of the immediate that follows an instruction's memory operand. `before` ends with its ModRM byte.
uint64_t immediate_bytes(BytesView before) {
  const auto byte = [&](size_t back) { return static_cast<uint8_t>(before[before.size() - back]); };
  const bool is_test = (byte(1) & 0x38) == 0;
  const bool is_short = byte(3) == 0x66 || (byte(4) == 0x66 && (byte(3) & 0xf0) == 0x40);
  switch (byte(2)) {
    case 0x6b:
    case 0x80:
    case 0x83:
    case 0xc0:
    case 0xc1:
    case 0xc6:
      return 1;
    case 0x70:
    case 0xba:
    case 0xc2:
    case 0xc4:
      return byte(3) == 0x0f ? 1 : 0;
    case 0xf6:
      return is_test ? 1 : 0;
    case 0xf7:
      if (!is_test) return 0;
      [[fallthrough]];
    case 0x69:
    case 0x81:
    case 0xc7:
      return is_short ? 2 : 4;
    default:
      return byte(4) == 0x0f && byte(3) == 0x3a ? 1 : 0;
  }
}

}  // namespace

void for_each_possible_operand(const Segment& code, const std::function<void(Operand)>& visit) {
  constexpr size_t kOpcodeBytes = 4;
  const BytesView bytes = code.data;
  for (size_t at = kOpcodeBytes; at + sizeof(int32_t) <= bytes.size(); ++at) {
    if ((bytes[at - 1] & 0xc7) != 0x05) continue;
    const BytesView offset = bytes.substr(at, sizeof(int32_t));
    const uint64_t next_instruction =
        code.address + at + offset.size() + immediate_bytes(bytes.substr(0, at));
    visit({.offset = offset,
           .target = next_instruction + ByteReader(offset).fixed<int32_t>(),
           .is_lea = bytes[at - 2] == '\x8d' && (bytes[at - 3] & 0xfb) == 0x48});
  }
}

}  // namespace tickrec::elf
