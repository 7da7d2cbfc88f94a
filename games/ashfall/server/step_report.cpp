#include "server/step_report.hpp"

#include <fmt/format.h>

namespace ashfall {

void StepReport::add_cost(const Cost& cost) {
  costs_.push_back(cost);
  if (!hashed_) hashes_.assign(1, std::nullopt);
  print_ready();
}

void StepReport::print_ready() {
  for (; !costs_.empty() && !hashes_.empty(); costs_.pop_front(), hashes_.pop_front()) {
    if (!console_.json) continue;
    const Cost& cost = costs_.front();
    const std::optional<uint64_t>& hash = hashes_.front();
    Json line{{"event", "step"},
              {"step", cost.step},
              {"hash", hash ? Json(fmt::format("{:016x}", *hash)) : Json()},
              {"late", cost.late}};
    cost.time.write_to(line);
    console_.report(line);
  }
}

}  // namespace ashfall
