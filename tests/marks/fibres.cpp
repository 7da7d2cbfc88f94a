// Fibres with large stacks in the world, which wait at any depth from one step to another.
#include <ucontext.h>

#include <array>
#include <cstdint>
#include <cstdio>
#include <stdexcept>

namespace scribbler {
namespace {

constexpr size_t kFibres = 8;
alignas(16) char stacks[kFibres][256 << 10];
size_t running;
uint64_t dice;
void live();

#ifdef OWN_SWITCH
extern "C" void switch_stack(void** from, void* to);
asm(R"(
  .pushsection .text
  .type switch_stack, @function
switch_stack:
  .irp kept, rbx, rbp, r12, r13, r14, r15
  push %\kept
  .endr
  mov %rsp, (%rdi)
  mov %rsi, %rsp
  .irp kept, r15, r14, r13, r12, rbp, rbx
  pop %\kept
  .endr
  ret
  .size switch_stack, . - switch_stack
  .popsection
)");

void *home, *parked[kFibres];

void resume() {
  if (parked[running] == nullptr) {
    auto** const top = reinterpret_cast<void (**)()>(std::end(stacks[running]));
    top[-2] = live;
    parked[running] = static_cast<void*>(top - 8);
  }
  switch_stack(&home, parked[running]);
}
void yield() { switch_stack(&parked[running], home); }
#else
ucontext_t home, parked[kFibres];

void resume() {
  ucontext_t& fibre = parked[running];
  if (fibre.uc_stack.ss_sp == nullptr) {
    getcontext(&fibre);
    fibre.uc_stack = {.ss_sp = stacks[running], .ss_size = sizeof stacks[running]};
    makecontext(&fibre, live, 0);
  }
  swapcontext(&home, &fibre);
}
void yield() { swapcontext(&parked[running], &home); }
#endif

uint64_t roll() { return (dice = dice * 6364136223846793005 + 1) >> 33; }
uint64_t descend(int depth);

// NOLINTBEGIN(misc-no-recursion)
template <size_t kBytes>
uint64_t with_frame(int depth) {
  volatile char* const frame = static_cast<char*>(__builtin_alloca(kBytes + roll() % 64));
  frame[roll() % kBytes] = 1;
  return descend(depth) + frame[0];
}

// Nothing but its caller's return address is written for it.
uint64_t with_nothing(int /*depth*/) { return 1; }

uint64_t with_wait(int depth) {
  yield();
  return descend(depth) + 1;
}

uint64_t with_import(int depth) {
  char text[40];
  return std::snprintf(text, sizeof text, "%lu", roll()) + descend(depth);
}

uint64_t with_exception(int depth) {
  try {
    throw std::runtime_error("caught below");
  } catch (const std::exception&) {
    ++depth;
  }
  return descend(depth);
}

uint64_t descend(int depth) {
  static constexpr std::array kLevels{with_frame<8>, with_frame<300>, with_frame<3000>,
                                      with_nothing,  with_wait,       with_import,
                                      with_exception};
  return depth < 12 ? kLevels[roll() % kLevels.size()](depth + 1) : 0;
}
// NOLINTEND(misc-no-recursion)

void live() {
  for (;;) {
    dice += descend(0);
    yield();
  }
}

}  // namespace

void run_fibres(char* at, uint64_t value) {
  dice = value;
  for (running = 0; running < kFibres; ++running) resume();
  *at = static_cast<char>(roll());
}

}  // namespace scribbler
