#include "game/loader/code_map.hpp"

#include <algorithm>

namespace tickrec::game {
namespace {

// A look-up decodes this many at most, in about a microsecond.
constexpr size_t kInstructionsPerSample = 128;

MappedInstruction read_after(const MappedInstruction& before, ByteReader& in) {
  return {before.original_offset + in.varint(), before.copy_offset + in.varint(),
          in.fixed<uint8_t>(), in.fixed<uint8_t>()};
}

}  // namespace

Bytes CodeMap::encode(const std::vector<MappedInstruction>& instructions) {
  Bytes encoded;
  ByteWriter out(encoded);
  for (MappedInstruction before; const MappedInstruction& instruction : instructions) {
    out.varint(instruction.original_offset - before.original_offset);
    out.varint(instruction.copy_offset - before.copy_offset);
    out.fixed(instruction.mark_bytes);
    out.fixed(instruction.added_percent);
    before = instruction;
  }
  return encoded;
}

std::vector<MappedInstruction> CodeMap::decode(BytesView encoded) {
  std::vector<MappedInstruction> instructions;
  MappedInstruction last;
  for (ByteReader in(encoded); !in.done();) instructions.push_back(last = read_after(last, in));
  return instructions;
}

CodeMap::CodeMap(BytesView encoded) : encoded_(encoded) {
  MappedInstruction instruction;
  ByteReader in(encoded_);
  for (size_t count = 0; !in.done(); ++count) {
    instruction = read_after(instruction, in);
    if (count % kInstructionsPerSample == 0)
      samples_.push_back({instruction, encoded_.size() - in.rest().size()});
  }
}

MappedInstruction CodeMap::find(uint64_t copy_offset) const {
  const auto after = std::ranges::partition_point(samples_, [&](const Sample& sample) {
    return sample.instruction.copy_offset <= copy_offset;
  });
  if (after == samples_.begin()) return {};
  MappedInstruction found = std::prev(after)->instruction;
  for (ByteReader in(BytesView(encoded_).substr(std::prev(after)->next)); !in.done();) {
    const MappedInstruction next = read_after(found, in);
    if (next.copy_offset > copy_offset) break;
    found = next;
  }
  return found;
}

}  // namespace tickrec::game
