//   tickrec::parallel_for(enemies.size(), [&](size_t i) { enemies[i].plan(map); });
#pragma once

#include "tickrec/jobs.h"

namespace tickrec {

// Calls `body` for each number below `count`, on several threads. jobs.h has the rules.
template <typename Body>
void parallel_for(size_t count, Body body) {
  const auto job = [](void* context, size_t begin, size_t end) {
    for (size_t index = begin; index < end; ++index) (*static_cast<const Body*>(context))(index);
  };
  tickrec_parallel_for(count, job, &body);
}

}  // namespace tickrec
