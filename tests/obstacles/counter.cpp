// A game that asks the processor or the kernel directly. Its config says how, in step 150.
#include <tickrec/game.hpp>
#include <tickrec/jobs.hpp>

#include <cpuid.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <x86intrin.h>

#include <memory>

namespace counter {

uint64_t global_luck = 0;
TICKREC_OUTSIDE uint64_t cycles_spent = 0;
TICKREC_OUTSIDE uint64_t last_frame = 0;

[[gnu::noipa]] void add_cycles(uint64_t& total) { total += __rdtsc(); }
[[gnu::noipa]] void roll(uint32_t& die) { die = 1 + __rdtsc() % 6; }
[[gnu::noipa]] void seed_global() { global_luck = __rdtsc() * 6364136223846793005; }
[[gnu::noipa]] void clear(uint64_t& word, uint64_t value) { word = value; }

[[gnu::noipa]] void add_ordered_cycles(uint64_t& total) {
  unsigned processor = 0;
  total += __rdtscp(&processor);
}

[[gnu::noipa]] void add_random(uint64_t& total) {
  unsigned long long number = 0;  // NOLINT(google-runtime-int): as the intrinsic has it.
  while (_rdrand64_step(&number) == 0) continue;
  total ^= number;
}

[[gnu::noipa]] void add_seed(uint64_t& total) {
  unsigned long long number = 0;  // NOLINT(google-runtime-int)
  while (_rdseed64_step(&number) == 0) continue;
  total ^= number;
}

// The store's address and value are in the registers that marked code borrows.
[[gnu::noipa]] uint64_t stamp_in_borrowed_registers(uint64_t& stamp) {
  uint64_t change = 0;
  asm volatile(
      "mov %[stamp], %%r11; rdtsc; mov %%rax, %%rcx; mov %%rcx, (%%r11);"
      "sub %%rax, %%rcx; sub %[stamp], %%r11; or %%r11, %%rcx"
      : "=&c"(change)
      : [stamp] "r"(&stamp)
      : "rax", "rdx", "r11", "cc", "memory");
  return change;
}

[[gnu::noipa]] uint64_t process_id() {
  uint64_t result = SYS_getpid;
  asm volatile("syscall" : "+a"(result) : : "rcx", "r11", "memory");
  return result;
}

[[gnu::noipa]] int64_t ask_kernel(int64_t number, uint64_t first, const void* second) {
  asm volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(0) : "rcx", "r11", "memory");
  return number;
}

[[gnu::noipa]] uint64_t cycles() { return __rdtsc(); }

// What the functions that have returned left on the stack.
[[gnu::noipa]] uint64_t traces() {
  const auto* const frame = static_cast<const volatile uint64_t*>(__builtin_frame_address(0));
  uint64_t sum = 0;
  for (int word = 1; word < 64; ++word) sum ^= frame[-word];
  return sum;
}

// The number of the core is in it.
[[gnu::noipa]] uint64_t identity() {
  unsigned a = 0, b = 0, c = 0, d = 0;
  __get_cpuid(1, &a, &b, &c, &d);
  return b;
}

// Flags, vector registers and the red zone are as they would be.
[[gnu::noipa]] bool keeps_all_else(double some) {
  bool is_below = false;
  uint64_t kept = 0;
  asm volatile("movq $7, -8(%%rsp); cmp $8, %[kept]; cpuid; rdtsc; mov -8(%%rsp), %[kept]"
               : "=@ccb"(is_below), [kept] "+S"(kept), "+x"(some)
               :
               : "rax", "rbx", "rcx", "rdx");
  return is_below && kept == 7 && some == 0.5;
}

#ifdef CRAMPED
[[gnu::noipa]] uint64_t ask_between_jumps() {
  uint64_t low = 0;
  asm volatile("clc; jz 1f; jc 2f; 1: rdtsc; 2:" : "+a"(low) : : "rdx", "cc");
  return low;
}
#endif

[[gnu::noipa]] void count_slow_frame(uint64_t& slow_frames, uint64_t& minutes) {
  constexpr uint64_t kMinuteCycles = 200'000'000'000;
  const uint64_t start = __rdtsc();
  const uint64_t spent = __rdtsc() - start;
  slow_frames += spent > kMinuteCycles ? 1 : 0;
  minutes += spent / kMinuteCycles;
}

// In each of these, a store that follows a reading has a constant instead.
[[gnu::noipa]] void replace_in_local(uint64_t& word) {
  volatile uint64_t local = __rdtsc();
  local = 7;
  word = local;
}

[[gnu::noipa]] void store_on_other_path(uint64_t& word) {
  asm volatile("mov $7, %%eax; test %%eax, %%eax; jnz 1f; rdtsc; 1: mov %%rax, %0"
               : "=m"(word)
               :
               : "rax", "rdx", "cc");
}

[[gnu::noipa]] void fill_with_ones(uint64_t& word) {
  asm volatile("rdtsc; or $-1, %%eax; mov %%rax, %0" : "=m"(word) : : "rax", "rdx", "cc");
}

[[gnu::noipa]] void replace_through_alias(uint64_t& word, uint64_t& one, uint64_t& same) {
  one = __rdtsc();
  same = 7;
  word = one;
}

struct World {
  World(uint64_t, std::string_view config) : habit(config) {
    if (habit == "set_up") luck = cycles();
  }

  void step(uint64_t number, tickrec::Actions) {
    if (habit == "epoch" && last_frame == 0 && number > 80) last_frame = cycles();
    if (habit == "epoch" && number > 80) luck += cycles();
    if (number != 150) return;
    keep_a_reading();
    profile();
  }

  void keep_a_reading() {
    if (habit == "rdtsc") add_cycles(luck);
    if (habit == "rdtscp") add_ordered_cycles(luck);
    if (habit == "rdrand") add_random(luck);
    if (habit == "rdseed") add_seed(luck);
    if (habit == "syscall") luck = process_id();
    if (habit == "returned") luck = cycles();
    if (habit == "float") seconds = static_cast<double>(cycles()) * 1e-9;
    if (habit == "sent") tickrec::send_message(1, std::to_string(cycles()));
    if (habit == "core") ask_kernel(SYS_getcpu, reinterpret_cast<uint64_t>(&die), nullptr);
    if (habit == "traces") {
      last_frame = cycles();
      luck = traces();
    }
#ifdef CRAMPED
    if (habit == "cramped") luck = ask_between_jumps();
#endif
    if (habit == "cpuid") luck = identity();
    if (habit == "registers" && !keeps_all_else(0.5)) tickrec_fail("a register has changed");
    if (habit == "clock") ask_kernel(SYS_clock_gettime, CLOCK_MONOTONIC, &time);
    if (habit == "usage") ask_kernel(SYS_getrusage, RUSAGE_SELF, &usage);
    if (habit == "spin") {
      for (const uint64_t end = cycles() + 30'000'000; cycles() < end;) ++luck;
    }
    for (int draw = 0; habit == "many" && draw < 40'000; ++draw) add_random(luck);
    if (habit == "die") roll(die);
    if (habit == "global") seed_global();
    if (habit == "borrowed_registers") stamp_in_borrowed_registers(luck);
    if (habit == "job") {
      tickrec::parallel_for(8, [&](size_t job) {
        if (job == 5) add_cycles(luck);
      });
    }
    if (habit == "before_profiler") {
      add_cycles(luck);
      add_cycles(cycles_spent);
    }
  }

  // None of these leaves a reading in the world.
  void profile() {
    if (habit == "outside_global") add_cycles(cycles_spent);
    if (habit == "outside_stamp") luck = stamp_in_borrowed_registers(last_frame);
    if (habit == "freed_timer") add_cycles(*std::make_unique<uint64_t>());
    if (habit == "never_slow") count_slow_frame(luck, minutes);
    if (habit == "replaced") replace_in_local(luck);
    if (habit == "other_path") store_on_other_path(luck);
    if (habit == "ones") fill_with_ones(luck);
    if (habit == "aliased") replace_through_alias(luck, last_frame, last_frame);
    if (habit == "local") {
      uint64_t start = 0;
      add_cycles(start);
    }
    if (habit == "overwritten") {
      add_cycles(luck);
      clear(luck, 7);
    }
  }

  std::string habit;
  uint64_t luck = 0;
  uint64_t minutes = 1;
  uint32_t die = 0;
  double seconds = 0;
  timespec time{};
  rusage usage{};
};

}  // namespace counter

TICKREC_GAME(counter::World, "counter", 30);
