#include "rerun/doctor/disassembly.hpp"

#include <algorithm>
#include <set>

#include "state/types/decoder.hpp"

namespace tickrec::doctor {
namespace {

constexpr uint64_t kLongestInstructionBytes = 15;

void decode(types::Decoder& decoder, uint64_t address, BytesView code,
            const std::function<void(const Instruction&)>& visit) {
  uint64_t doubtful_end = 0;  // What starts before it may be the rest of an unknown instruction.
  for (size_t at = 0; at < code.size();) {
    const cs_insn* const decoded = decoder.decode(address + at, code.substr(at));
    if (decoded == nullptr) doubtful_end = at + kLongestInstructionBytes;
    if (at >= doubtful_end) visit({decoded->address, decoded->mnemonic, decoder.target()});
    at += decoded != nullptr ? decoded->size : 1;
  }
}

// The places at which an instruction or data is known to start, and the segment's end.
std::set<uint64_t> boundaries_in(const elf::Segment& code, const elf::File& library) {
  std::set<uint64_t> boundaries{code.address + code.data.size()};
  const auto add = [&](uint64_t address) {
    if (address - code.address < code.data.size()) boundaries.insert(address);
  };
  for (const elf::Section& section : library.sections()) add(section.address);
  for (const elf::Symbol& symbol : library.symbols()) {
    add(symbol.address);
    add(symbol.address + symbol.size);
  }
  return boundaries;
}

}  // namespace

void for_each_instruction(const elf::File& library,
                          const std::function<void(const Instruction&)>& visit) {
  types::Decoder decoder;
  for (const elf::Segment& segment : library.segments()) {
    if (!segment.is_code) continue;
    uint64_t begin = segment.address;
    for (const uint64_t end : boundaries_in(segment, library)) {
      const elf::Symbol* const symbol = library.symbol_at(begin);
      if (symbol == nullptr || symbol->kind == elf::Symbol::Kind::kFunction)
        decode(decoder, begin, segment.data.substr(begin - segment.address, end - begin), visit);
      begin = end;
    }
  }
}

}  // namespace tickrec::doctor
