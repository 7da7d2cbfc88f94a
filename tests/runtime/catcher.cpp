// A game whose exceptions and handlers outlive a step. Its config says how.
#include <ucontext.h>

#include <csetjmp>
#include <new>
#include <stdexcept>
#include <tickrec/jobs.hpp>
#include <vector>

#include "expect.hpp"

namespace catcher {

ucontext_t stepper, patrol;

void give_up() { std::abort(); }

// As a Lua binding does that calls luaL_error().
void jump_out_of_a_catch_block() {
  std::jmp_buf before;
  if (setjmp(before) != 0) return;
  try {
    throw std::runtime_error("not enough gold");
  } catch (const std::exception&) {
    std::longjmp(before, 1);
  }
}

void wait_steps(int count) {
  while (count-- > 0) swapcontext(&patrol, &stepper);
}

struct SlowToUnwind {
  ~SlowToUnwind() {
    wait_steps(15);
    EXPECT(std::uncaught_exceptions() == 1);
  }
};

void run_patrol() {
  while (true) {
    try {
      const SlowToUnwind guard;
      throw std::runtime_error("no path");
    } catch (const std::exception&) {
      wait_steps(40);
      EXPECT(std::current_exception() != nullptr);
    }
  }
}

struct World {
  World(uint64_t, std::string_view config) : habit(config) {
    if (habit == "handlers") {
      std::set_terminate(give_up);
      std::set_new_handler(give_up);
    }
    if (habit != "fibre") return;
    stack.resize(1 << 17);
    getcontext(&patrol);
    patrol.uc_stack.ss_sp = stack.data();
    patrol.uc_stack.ss_size = stack.size();
    makecontext(&patrol, run_patrol, 0);
  }

  void step(uint64_t number, tickrec::Actions) {
    if (habit == "fibre") swapcontext(&stepper, &patrol);
    if (number % 50 != 10) return;
    if (habit == "jump") jump_out_of_a_catch_block();
    if (habit == "jobs") tickrec::parallel_for(4, [](size_t) { jump_out_of_a_catch_block(); });
    if (habit == "scope") {
      const tickrec::OutsideWorld outside;
      jump_out_of_a_catch_block();
    }
    if (habit == "handlers")
      EXPECT(std::get_terminate() == give_up && std::get_new_handler() == give_up);
    try {
      throw std::runtime_error("no target");
    } catch (...) {
      if (habit == "handlers") last_error = std::current_exception();
    }
  }

  std::string habit;
  std::vector<char> stack;
  std::exception_ptr last_error;
};

}  // namespace catcher

TICKREC_GAME(catcher::World, "catcher", 30);
