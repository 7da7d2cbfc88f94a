#include "os/turnstile.hpp"

#include <gmock/gmock.h>

#include "os/scope.hpp"
#include "sim/universe.hpp"

namespace tickrec::os {
namespace {

using namespace std::chrono_literals;

// One task at a time, each for 10 ms.
struct TurnstileTest : testing::Test {
  Task<> work(char name) {
    order += name;
    co_await sleep(loop, 10ms);
  }
  void send(char name, Duration deference = {}) {
    tasks.spawn(turnstile.pass(work(name), deference));
  }

  sim::Universe universe;
  sim::Process process{universe, "server"};
  Loop& loop = process.host().loop;
  std::string order;
  Turnstile turnstile{loop, "too busy", 1, 100};
  Scope tasks{loop};
};

TEST_F(TurnstileTest, TasksGoInTheOrderOfComingPlusDeference) {
  send('a', 1s);
  send('b', 200ms);
  send('c', 100ms);
  send('d');
  send('e');
  universe.run_for(1s);
  EXPECT_EQ(order, "adecb");
}

TEST_F(TurnstileTest, ATaskIsPassedOnlyForItsDeference) {
  send('a');
  send('b', 22ms);
  for (int i = 0; i < 8; ++i) {
    send('-');
    universe.run_for(5ms);
  }
  universe.run_for(1s);
  EXPECT_EQ(order, "a-----b---");
}

TEST_F(TurnstileTest, ACancelledTaskHoldsNobodyUp) {
  Scope doomed(loop);
  doomed.spawn(turnstile.pass(work('a')));
  doomed.spawn(turnstile.pass(work('b')));
  send('c');
  universe.run_for(1ms);
  doomed.cancel();
  universe.run_for(1ms);
  EXPECT_EQ(order, "ac");
}

}  // namespace
}  // namespace tickrec::os
