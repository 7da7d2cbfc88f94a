#pragma once

#include <functional>

#include "os/scope.hpp"

namespace tickrec::recorder {

// On a core that rooms fill, a recorder that always gave way to steps would wait a tenth of a
// second for each turn, and a press needs several. So it has the steps' priority for a tenth of a
// core, which is more than its small calls take, while a press waits, and once it is a second
// behind. It gives way with the rest of its work (journal/slow-holders.md).
class Priority {
 public:
  // `set` returns whether the system took the change. `cpu_time` is that of the whole process.
  Priority(os::Loop& loop, std::function<bool(bool is_raised)> set,
           std::function<os::Duration()> cpu_time);

  // Call it for each request of a press.
  void note_press();

 private:
  os::Task<> run();
  void update();

  os::Loop& loop_;
  const std::function<bool(bool)> set_;
  const std::function<os::Duration()> cpu_time_;
  bool is_raised_ = false;
  bool is_light_ = true;
  os::Time pressed_until_ = os::Time::min();
  os::Time behind_until_ = os::Time::min();
  os::Scope task_;
};

}  // namespace tickrec::recorder
