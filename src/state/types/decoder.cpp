#include "state/types/decoder.hpp"

#include <mutex>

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

namespace tickrec::types {

Decoder::Decoder() {
  // Capstone fills and sorts its tables as they are first used, with no lock.
  static std::mutex first_use;
  const std::lock_guard lock(first_use);
  TICKREC_ASSERT(cs_open(CS_ARCH_X86, CS_MODE_64, &handle_) == CS_ERR_OK);
  cs_option(handle_, CS_OPT_DETAIL, CS_OPT_ON);
  decoded_ = cs_malloc(handle_);
  TICKREC_ASSERT(decoded_ != nullptr && decode(0, "\x90") != nullptr);
}

Decoder::~Decoder() {
  cs_free(decoded_, 1);
  cs_close(&handle_);
}

const cs_insn* Decoder::decode(uint64_t address, BytesView code) {
  const auto* next = reinterpret_cast<const uint8_t*>(code.data());
  size_t left = code.size();
  return cs_disasm_iter(handle_, &next, &left, &address, decoded_) ? decoded_ : nullptr;
}

uint64_t Decoder::target() const {
  for (const cs_x86_op& operand : operands()) {
    if (operand.type == X86_OP_IMM && (is_in(CS_GRP_CALL) || is_in(CS_GRP_JUMP)))
      return operand.imm;
    if (operand.type == X86_OP_MEM && operand.mem.base == X86_REG_RIP)
      return decoded_->address + decoded_->size + operand.mem.disp;
  }
  return 0;
}

}  // namespace tickrec::types
