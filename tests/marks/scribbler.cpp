// A game that writes its world in every way that we can think of. Each action names one of them.
#include <sys/syscall.h>
#include <unistd.h>

#include <tickrec/game.hpp>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <csetjmp>
#include <cstdio>
#include <cstring>
#include <cwchar>
#include <map>
#include <random>
#include <sstream>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

namespace scribbler {

constexpr size_t kPageBytes = 4096;
constexpr size_t kPages = 400;
constexpr size_t kMarginPages = 20;  // No write reaches further.

alignas(kPageBytes) char global_pages[3][kPageBytes];

// Hides a value from the compiler, so that a call stays a call.
template <typename T>
T unknown(T value) {
  asm volatile("" : "+r"(value));
  return value;
}

[[gnu::noinline]] void throw_after_writing(char* at, uint64_t value) {
  const std::string unwound(100, static_cast<char>(value));
  at[0] = unwound[3];
  throw std::runtime_error("caught below");
}

[[gnu::noinline]] void pick_a_case(char* at, uint64_t value) {
  // clang-format off
  switch (value % 7) {
    case 0: at[0] += 1; break;
    case 1: at[5000] += 2; [[fallthrough]];
    case 2: at[5008] += 3; break;
    case 3: at[-5000] ^= 4; break;
    case 4: at[9000] -= 5; break;
    case 5: at[13000] += 6; break;
    default: at[17000] += 7;
  }
  // clang-format on
}

#ifdef AWKWARD
// In awkward.S.
extern "C" void dense_calls(char*, uint64_t), dense_jumps(char*, uint64_t),
    dense_cases(char*, uint64_t), worked_out_jump(char*, uint64_t),
    worked_out_with_call(char*, uint64_t), tables_in_code(char*, uint64_t),
    untyped_function(char*, uint64_t), undecodable_branch(char*, uint64_t);
#endif
#ifdef FIBRES
void run_fibres(char* at, uint64_t value);  // In fibres.cpp.
#endif

struct Way {
  std::string_view name;
  void (*write)(char* at, uint64_t value);
};

#define WRITE(name, ...)                                                                  \
  Way {                                                                                   \
    name, []([[maybe_unused]] char* at, [[maybe_unused]] uint64_t value) { __VA_ARGS__; } \
  }
// `at` is in %rdi and `value` in %rax.
#define ASSEMBLE(name, text)                                                                     \
  WRITE(name, asm volatile("sub $128, %%rsp;" text "; add $128, %%rsp" : "+D"(at),               \
                           "+a"(value) : : "rbx", "rcx", "rdx", "rsi", "r8", "r9", "r10", "r11", \
                           "r12", "r13", "xmm0", "xmm1", "memory", "cc"))

constexpr Way kWays[] = {
    ASSEMBLE("straddle", "movq %%rax, %%xmm0; pshufd $0, %%xmm0, %%xmm0; movups %%xmm0, (%%rdi)"),
    ASSEMBLE("neighbours",
             "mov %%rax, 100(%%rdi); mov %%rax, -140(%%rdi); mov %%rax, 108(%%rdi);"
             "mov %%rax, 116(%%rdi); mov %%rax, 380(%%rdi)"),
    ASSEMBLE("moving_base",
             "mov %%al, (%%rdi); add $8192, %%rdi; mov %%al, 1(%%rdi);"
             "lea 8192(%%rdi), %%rsi; xchg %%rsi, %%rdi; mov %%al, 2(%%rdi)"),
    ASSEMBLE("joined", "test $1, %%al; jz 1f; mov %%al, (%%rdi); 1: mov %%rax, 8(%%rdi)"),
    ASSEMBLE("odd_registers",
             "mov %%rdi, %%r12; mov %%rdi, %%r13; mov %%rdi, %%r11;"
             "mov $3000, %%r9d; mov %%al, (%%r12); mov %%al, 9000(%%r13);"
             "mov %%al, -128(%%r11, %%r9, 8); mov %%r11, (%%r11, %%r9, 2)"),
    ASSEMBLE(
        "scratch_register",
        "mov %%rax, %%r11; mov %%al, (%%rdi); call 1f; inc %%r11; call 1f; mov %%r11, 8(%%rdi);"
        "jmp 2f; 1: mov %%al, 16(%%rdi); add $3, %%r11b; mov %%al, 999(%%rdi); ret; 2:"),
    ASSEMBLE("from_the_stack", "sub %%rsp, %%rdi; mov %%rax, (%%rsp, %%rdi)"),
    ASSEMBLE("read_and_write",
             "add %%rax, (%%rdi); notb 5000(%%rdi); xchg %%al, 10000(%%rdi);"
             "push %%rax; pop 15000(%%rdi); setp 20000(%%rdi);"
             "rolb 25000(%%rdi); fld1; fstpt 30000(%%rdi); stmxcsr 35000(%%rdi)"),
    ASSEMBLE("repeated", "movzwl %%ax, %%ecx; rep stosb"),
    ASSEMBLE("repeated_words",
             "movzbl %%al, %%ecx; shl $4, %%ecx; lea -50000(%%rdi), %%rsi;"
             "rep movsq; stosq; xor %%ecx, %%ecx; rep stosl"),
    ASSEMBLE("counted_loop",
             "mov $9, %%ecx; 1: mov %%al, (%%rdi); add $4000, %%rdi; loop 1b;"
             "jrcxz 2f; ud2; 2:"),
    ASSEMBLE("crowded_calls",
             "call 1f; mov %%al, (%%rdi); call 1f; push %%rax; call 1f; pop %%rax;"
             "call 1f; jmp 2f; 1: add $5000, %%rdi; inc %%al; ret; 2:"),
    ASSEMBLE("flags",
             "cmp $-1, %%eax; mov %%al, (%%rdi); mov $9, %%ecx; rep stosb; pushf;"
             "pop 8(%%rdi)"),
    // Such as an unnamed temporary's padding would carry: dead registers, and dead stack.
    ASSEMBLE("leftovers",
             "mov %%al, (%%rdi); call 1f; jmp 2f; 1: push %%r11; push %%rcx;"
             "push %%rdx; push %%r10; add $32, %%rsp; ret;"
             "2: lea -2048(%%rsp), %%rsi; mov $256, %%ecx; rep movsq"),
    // So many stores that marks would add far more than 2 ms on any machine.
    ASSEMBLE("flood",
             "mov $30000000, %%ecx; 1: movzwl %%cx, %%edx; add %%al, (%%rdi, %%rdx);"
             "add %%rcx, %%rax; dec %%ecx; jnz 1b"),
    WRITE("flood_of_calls", for (int count = 0; count < 5'000'000; ++count)
                                pick_a_case(at, value = value * 6364136223846793005 + 1)),
    WRITE("global", global_pages[1][kPageBytes - 1] = static_cast<char>(value)),
    WRITE("atomic", std::atomic_ref(*at).fetch_add(1)),
    WRITE("switch", pick_a_case(at, value)),
    WRITE(
        "exception",
        try { throw_after_writing(at, value); } catch (const std::exception&) { ++at[9000]; }),
    WRITE("long_jump", std::jmp_buf back; if (setjmp(back) == 0) std::longjmp(back, 1); ++*at),
    WRITE("stream", std::ostringstream out; out << value << 1.5; out.str().copy(at, 40)),
    WRITE("memset", std::memset(at, static_cast<int>(value), value % 30000)),
    WRITE("memmove", std::memmove(at, at - 50001, value % 30000)),
    WRITE("strcpy", const std::string text(value % 9000, 'a' + value % 26);
          unknown(&std::strcpy)(at, text.c_str()); unknown(&std::strcat)(at, text.c_str())),
    WRITE("strtok", std::memset(at, 'x', 9000); at[9000] = ','; std::strtok(at, ",")),
    WRITE("wmemset", std::wmemset(reinterpret_cast<wchar_t*>(at - size_t(at) % 4),
                                  static_cast<wchar_t>(value), unknown(5000))),
    WRITE("sprintf", std::sprintf(at, "%d %d %d %d %g %*lu", 1, 2, 3, 4, 0.5, 9000, value)),
    WRITE("snprintf", std::snprintf(at, unknown(50000), "%*lu%%n", 9000, value)),
    WRITE("strtod", std::strtod(&"12345"[value % 5], reinterpret_cast<char**>(at))),
    WRITE("frexp", unknown<double (*)(double, int*)> (&std::frexp)(
                       static_cast<double>(value >> value % 64), reinterpret_cast<int*>(at))),
#ifdef AWKWARD
    {"dense_calls", dense_calls},
    {"dense_jumps", dense_jumps},
    {"dense_cases", dense_cases},
    {"worked_out_jump", worked_out_jump},
    {"worked_out_with_call", worked_out_with_call},
    {"tables_in_code", tables_in_code},
    WRITE("untyped_function", unknown (&untyped_function)(at, value)),
    {"undecodable_branch", undecodable_branch},
    ASSEMBLE("scratch_of_unmarked",
             "mov %%rax, %%rsi; call worked_out_jump; mov %%al, 300(%%rdi); call 1f; jmp 2f;"
             "1: mov %%r11, 400(%%rdi); ret; 2:"),
#endif
#ifdef FIBRES
    {"fibres", run_fibres},
#endif

    // Marks cannot follow these.
    WRITE("percent_n", char text[99];
          unknown(&std::snprintf)(text, 99, "%*d%n", int(value % 90), 1, at)),
    WRITE("sscanf", std::sscanf(std::to_string(value).c_str(), "%s", at)),
    ASSEMBLE("system_call", "mov %%eax, %%ebx; mov $63, %%eax; syscall; xor %%ecx, %%ecx"),
    ASSEMBLE("backwards", "mov $9000, %%ecx; std; rep stosb; cld"),
    ASSEMBLE("far_bit", "movzwl %%ax, %%eax; btc %%rax, (%%rdi)"),
    ASSEMBLE("own_fibre", "xchg %%rdi, %%rsp; push %%rax; xchg %%rdi, %%rsp"),

    // Nor anything after these.
    WRITE("unknown_import", swab(&value, at, 8)),
    WRITE("thread", const tickrec::OutsideWorld outside; std::thread([&] { ++*at; }).join()),
};

struct World {
  static uint64_t heap_bytes(std::string_view /*config*/) { return 2 * kPages * kPageBytes; }

  World(uint64_t seed, std::string_view /*config*/) : random(seed), bytes(kPages * kPageBytes) {
    std::ranges::generate(bytes, std::ref(random));
  }

  void step(uint64_t /*number*/, tickrec::Actions actions) {
    for (const tickrec_action& action : actions) {
      if (tickrec::data_of(action) == "crash") *unknown<volatile char*>(nullptr) = 1;
      const Way* way = std::ranges::find(kWays, tickrec::data_of(action), &Way::name);
      if (way == std::end(kWays)) tickrec_fail("there is no such way");
      char* const at = near_the_end_of_a_page();
      way->write(at, random());
    }
  }

  char* near_the_end_of_a_page() {
    char* const start =
        &bytes[(kMarginPages + random() % (kPages - 2 * kMarginPages)) * kPageBytes];
    const size_t spread = random() % 2 == 0 ? 16 : 600;
    return start - reinterpret_cast<size_t>(start) % kPageBytes + random() % spread -
           spread * 2 / 3;
  }

  std::mt19937_64 random;
  std::vector<char> bytes;
};
TICKREC_DESCRIBE(World, bytes);

}  // namespace scribbler

TICKREC_GAME(scribbler::World, "scribbler", 30);
