#include "common/system_calls.hpp"

#include <ctime>

[[gnu::used]] thread_local uint64_t calls_made asm("games_system_calls") = 0;

// In assembly, because that passes on any arguments. CMakeLists.txt lists the names.
asm(".pushsection .text\n"
    ".irp name, " COUNTED_CALLS R"(
.globl __wrap_\name
.type __wrap_\name, @function
__wrap_\name:
  incq %fs:games_system_calls@tpoff
  jmp __real_\name@PLT
.endr
.popsection)");

int real_clock(clockid_t clock, timespec* time) asm("__real_clock_gettime");
int counted_clock(clockid_t clock, timespec* time) asm("__wrap_clock_gettime");

// Only the clocks of processor time enter the kernel.
int counted_clock(clockid_t clock, timespec* time) {
  if (clock != CLOCK_MONOTONIC && clock != CLOCK_REALTIME) ++calls_made;
  return real_clock(clock, time);
}

uint64_t games::system_calls() { return calls_made; }
