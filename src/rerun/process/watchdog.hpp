#pragma once

#include <chrono>
#include <functional>

// Stops code that never looks at a clock, such as a Lua pattern that backtracks for years.
namespace tickrec::rerun {

// Runs `work` on this thread. Once that has taken `cpu_time`, it is abandoned at the next moment at
// which it is Abandonable, and the result is false. No destructor on its stack runs then.
bool finishes_within(std::chrono::milliseconds cpu_time, const std::function<void()>& work);

// Says, for as long as it lives, whether this thread's work may be abandoned. It may not be while
// it holds a lock, as it does inside malloc.
class Abandonable {
 public:
  explicit Abandonable(bool is_abandonable);
  Abandonable(const Abandonable&) = delete;
  ~Abandonable();

 private:
  bool before_;
};

}  // namespace tickrec::rerun
