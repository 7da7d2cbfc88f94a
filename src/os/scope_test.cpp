#include "os/scope.hpp"

#include <gtest/gtest.h>

#include "os/offload.hpp"
#include "os/real_host.hpp"

namespace tickrec::os {
namespace {

using namespace std::chrono_literals;

Task<int> after(Loop& loop, Duration delay, int value) {
  co_await sleep(loop, delay);
  if (value < 0) fail(Cause::kRefused, "negative");
  co_return value;
}

Task<> hold_forever(Loop& loop, [[maybe_unused]] std::shared_ptr<int> resource) {
  co_await sleep_until(loop, kNever);
}

Task<> fail_soon(Loop& loop) { co_await after(loop, 0ms, -1); }

TEST(Group, HandsBackValuesAndErrorsThenStopsAtTheDeadline) {
  RealHost real;
  Group<char, int> group(real.loop());
  group.add('a', after(real.loop(), 1h, 1));
  group.add('b', after(real.loop(), 0ms, 2));
  group.add('c', after(real.loop(), 1ms, -1));
  EXPECT_EQ(*real.run(group.next())->outcome, 2);
  EXPECT_EQ(real.run(group.next())->outcome.error().cause(), Cause::kRefused);
  EXPECT_FALSE(real.run(group.next(real.loop().now() + 1ms)));
  EXPECT_EQ(group.pending(), 1);
}

TEST(Scope, CancellingReleasesWhatItsTasksHold) {
  RealHost real;
  const auto resource = std::make_shared<int>();
  Scope scope(real.loop());
  scope.spawn(hold_forever(real.loop(), resource));
  real.run(after(real.loop(), 1ms, 0));
  EXPECT_GT(resource.use_count(), 1);
  scope.cancel();
  EXPECT_EQ(resource.use_count(), 1);
}

TEST(Scope, AnEscapedErrorStopsTheLoop) {
  RealHost real;
  Scope scope(real.loop());
  scope.spawn(fail_soon(real.loop()));
  EXPECT_THROW(real.run(scope.join()), Error);
}

TEST(Offload, GivesTheResultOrTheError) {
  RealHost real;
  EXPECT_EQ(real.run(offload(real.loop(), [] { return 42; })), 42);
  EXPECT_THROW(real.run(offload(real.loop(), [] { fail(Cause::kSystem, "no"); })), Error);
}

}  // namespace
}  // namespace tickrec::os
