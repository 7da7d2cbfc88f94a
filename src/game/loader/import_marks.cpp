#include "game/loader/import_marks.hpp"

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "base/error.hpp"
#include "game/loader/import_writes.hpp"
#include "game/loader/marked_code.hpp"
#include "game/runtime/cards.hpp"
#include "game/runtime/gates.h"
#include "game/runtime/import_traits.hpp"

extern "C" void tickrec_marking_import();

namespace tickrec::game {
namespace {

using ingame::Import;  // A gate calls its function with its address in %r11.

struct Wrapped {
  uint64_t function;
  MarkWrites mark_writes;
};

const Import* first_import = nullptr;
std::array<Wrapped, GATE_COUNT> wrapped;

// These are called so often that saving every register would show.
constexpr std::array<std::string_view, 3> kFillers{"memcpy", "memmove", "memset"};
using Filler = void*(void* to, uint64_t source, size_t size);
std::array<Filler*, kFillers.size()> fillers;

template <size_t kWhich>
void* mark_and_fill(void* to, uint64_t source, size_t size) {
  mark_in_world(reinterpret_cast<uint64_t>(to), size);
  return fillers[kWhich](to, source, size);
}
constexpr std::array kMarkingFillers{mark_and_fill<0>, mark_and_fill<1>, mark_and_fill<2>};

void wrap(Import& import, std::string_view name) {
  const size_t filler = std::ranges::find(kFillers, name) - kFillers.begin();
  if (filler < kFillers.size()) {
    fillers[filler] = reinterpret_cast<Filler*>(import.function);
    import.function = reinterpret_cast<uint64_t>(kMarkingFillers[filler]);
  } else if (const MarkWrites mark_writes = writes_of(name)) {
    wrapped[&import - first_import] = {import.function, mark_writes};
    import.function = reinterpret_cast<uint64_t>(&tickrec_marking_import);
  }
}

}  // namespace

// Returns the function to go on to.
extern "C" [[gnu::used, gnu::visibility("hidden")]] uint64_t tickrec_mark_import(
    const Import* import, const ImportCall* call) {
  const Wrapped& callee = wrapped[import - first_import];
  const int games_errno = errno;  // Removing the marks makes calls that fail only in a sandbox.
  callee.mark_writes(*call);
  errno = games_errno;
  return callee.function;
}

// Lays an ImportCall out on the stack, and then goes on to the import with every argument as it
// was.
static_assert(sizeof(ImportCall) == 192);
asm(R"(
  .pushsection .text
  .hidden tickrec_marking_import
  .globl tickrec_marking_import
  .type tickrec_marking_import, @function
tickrec_marking_import:
  .cfi_startproc
  push %rbp
  .cfi_def_cfa_offset 16
  .cfi_offset %rbp, -16
  mov %rsp, %rbp
  .cfi_def_cfa_register %rbp
  sub $192, %rsp
  and $-16, %rsp
  .set .Lat, 0
  .irp saved, rdi, rsi, rdx, rcx, r8, r9
  mov %\saved, .Lat(%rsp)
  .set .Lat, .Lat + 8
  .endr
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7
  movaps %xmm\number, 48 + 16 * \number(%rsp)
  .endr
  lea 16(%rbp), %rdi
  mov %rdi, 176(%rsp)
  mov %rax, 184(%rsp)
  mov %r11, %rdi
  mov %rsp, %rsi
  call tickrec_mark_import
  mov %rax, %r11
  .set .Lat, 0
  .irp saved, rdi, rsi, rdx, rcx, r8, r9
  mov .Lat(%rsp), %\saved
  .set .Lat, .Lat + 8
  .endr
  .irp number, 0, 1, 2, 3, 4, 5, 6, 7
  movaps 48 + 16 * \number(%rsp), %xmm\number
  .endr
  mov 184(%rsp), %rax
  leave
  .cfi_def_cfa %rsp, 8
  .cfi_restore %rbp
  jmp *%r11
  .cfi_endproc
  .size tickrec_marking_import, . - tickrec_marking_import
  .popsection
)");

void mark_imports(const elf::File& library) {
  const elf::Symbol* table = library.symbol_named("tickrec_imports");
  TICKREC_ASSERT(table != nullptr);
  Import* const imports = reinterpret_cast<Import*>(table->address);
  first_import = imports;
  std::array<bool, GATE_COUNT> is_done{};
  for (const elf::Import& import : library.imports()) {
    if (import.number < GATE_COUNT && imports[import.number].function != 0) {
      if (!std::exchange(is_done[import.number], true)) wrap(imports[import.number], import.name);
    } else if (*reinterpret_cast<const uint64_t*>(import.slot) != 0 &&
               !is_harmless_without_gate(import.name)) {
      MarkedCode::remove();
    }
  }
}

}  // namespace tickrec::game
