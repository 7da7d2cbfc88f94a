// It uses Capstone, since Debian has no static build of Zydis, which tickrec-mark uses.
#include "rerun/doctor/disassembly.hpp"

#include <capstone/capstone.h>

#include <algorithm>
#include <set>
#include <span>

#include "base/error.hpp"

// These keep Capstone's other architectures out of the link. Their tables of pointers would take
// 1.5 MB in every process of tickrec, such as each room's uplink.
#define LEAVE_OUT(architecture)                   \
  extern "C" void architecture##_global_init() {} \
  extern "C" void architecture##_option() {}
LEAVE_OUT(AArch64)
LEAVE_OUT(ARM)
LEAVE_OUT(EVM)
LEAVE_OUT(M680X)
LEAVE_OUT(M68K)
LEAVE_OUT(Mips)
LEAVE_OUT(PPC)
LEAVE_OUT(Sparc)
LEAVE_OUT(SystemZ)
LEAVE_OUT(TMS320C64x)
LEAVE_OUT(XCore)

namespace tickrec::doctor {
namespace {

constexpr uint64_t kLongestInstructionBytes = 15;

class Decoder {
 public:
  Decoder() {
    TICKREC_ASSERT(cs_open(CS_ARCH_X86, CS_MODE_64, &handle_) == CS_ERR_OK);
    cs_option(handle_, CS_OPT_DETAIL, CS_OPT_ON);
    decoded_ = cs_malloc(handle_);
    TICKREC_ASSERT(decoded_ != nullptr);
  }
  Decoder(const Decoder&) = delete;
  Decoder& operator=(const Decoder&) = delete;
  ~Decoder() {
    cs_free(decoded_, 1);
    cs_close(&handle_);
  }

  void decode(uint64_t address, BytesView code,
              const std::function<void(const Instruction&)>& visit) {
    const auto* next = reinterpret_cast<const uint8_t*>(code.data());
    uint64_t doubtful_end = 0;  // What starts before it may be the rest of an unknown instruction.
    for (size_t left = code.size(); left > 0;) {
      if (!cs_disasm_iter(handle_, &next, &left, &address, decoded_)) {
        doubtful_end = address + kLongestInstructionBytes;
        ++next, --left, ++address;
      } else if (decoded_->address >= doubtful_end) {
        visit({decoded_->address, decoded_->mnemonic, target()});
      }
    }
  }

 private:
  uint64_t target() const {
    const cs_x86& details = decoded_->detail->x86;
    const bool is_branch = cs_insn_group(handle_, decoded_, CS_GRP_CALL) ||
                           cs_insn_group(handle_, decoded_, CS_GRP_JUMP);
    for (const cs_x86_op& operand : std::span(details.operands).first(details.op_count)) {
      if (operand.type == X86_OP_IMM && is_branch) return operand.imm;
      if (operand.type == X86_OP_MEM && operand.mem.base == X86_REG_RIP)
        return decoded_->address + decoded_->size + operand.mem.disp;
    }
    return 0;
  }

  csh handle_ = 0;
  cs_insn* decoded_ = nullptr;
};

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
  Decoder decoder;
  for (const elf::Segment& segment : library.segments()) {
    if (!segment.is_code) continue;
    uint64_t begin = segment.address;
    for (const uint64_t end : boundaries_in(segment, library)) {
      const elf::Symbol* const symbol = library.symbol_at(begin);
      if (symbol == nullptr || symbol->kind == elf::Symbol::Kind::kFunction)
        decoder.decode(begin, segment.data.substr(begin - segment.address, end - begin), visit);
      begin = end;
    }
  }
}

}  // namespace tickrec::doctor
