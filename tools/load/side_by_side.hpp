#pragma once

#include <vector>

#include "os/scope.hpp"

namespace tickrec::load {

// Runs `tasks` in order, `at_once` at a time. The first Error ends them all, and is thrown.
inline os::Task<> side_by_side(os::Loop& loop, std::vector<os::Task<>> tasks, size_t at_once) {
  os::Group<size_t> running(loop);
  for (size_t next = 0; next < tasks.size() || running.pending() > 0;) {
    for (; next < tasks.size() && running.pending() < at_once; ++next) {
      running.add(next, std::move(tasks[next]));
    }
    auto finished = co_await running.next();
    if (!finished->outcome) throw Error(finished->outcome.error());
  }
}

}  // namespace tickrec::load
