#include "schedule/split.hpp"

#include <algorithm>

namespace tickrec::schedule {
namespace {

// Every piece's world comes from the same few recorders, whose work is about a piece's own.
constexpr int kSenders = 3;
// What the second and later pieces may cost to open, in all. The recorders' load is not known here,
// and eight worlds for each press in a busy room overwhelmed them (journal/scheduler.md).
constexpr int kPartForOpening = 8;
constexpr os::Duration kCheapOpening = std::chrono::milliseconds(300);
// Each deadline that is tried is a twentieth less than the last, down to a 500th of the first.
constexpr int kDeadlines = 120;

struct Plan {
  std::vector<PlannedPiece> pieces;
  os::Duration finish{};
};

os::Duration work_of(const Window& window, StepRange steps) {
  const double part =
      static_cast<double>(steps.count()) / static_cast<double>(window.steps.count());
  return window.time_to_open + std::chrono::duration_cast<os::Duration>(window.time_to_play * part);
}

// Of the last to end of these pieces and one more, which slow each other.
os::Duration finish_of_all(const WorkerLoad& worker, const Plan& plan, os::Duration more) {
  WorkerLoad with_others = worker;
  os::Duration longest = more;
  for (const PlannedPiece& piece : plan.pieces) {
    if (piece.worker != worker.address()) continue;
    add_job(with_others, std::min(longest, piece.work));
    longest = std::max(longest, piece.work);
  }
  return expected_cost(with_others, longest);
}

// Gives the quickest worker as much as it can finish by `deadline`, and so on.
std::optional<Plan> plan_within(os::Duration deadline, const Window& window,
                                const std::vector<WorkerLoad>& workers, size_t most_pieces) {
  std::vector<Step> ends = window.points;
  ends.push_back(window.steps.last);
  Plan plan;
  Step first = window.steps.first;
  for (auto next = ends.begin(); next != ends.end();) {
    const auto finish = [&](const WorkerLoad& worker, Step last) {
      return finish_of_all(worker, plan, work_of(window, {first, last}));
    };
    const WorkerLoad& quickest = *std::ranges::min_element(
        workers, {}, [&](const WorkerLoad& any) { return finish(any, *next); });
    const auto beyond = std::partition_point(
        next, ends.end(), [&](Step last) { return finish(quickest, last) <= deadline; });
    if (beyond == next || plan.pieces.size() == most_pieces) return std::nullopt;
    const StepRange steps{first, *std::prev(beyond)};
    plan.finish = std::max(plan.finish, finish(quickest, steps.last));
    plan.pieces.push_back({steps, quickest.address(), work_of(window, steps)});
    first = steps.last;
    next = beyond;
  }
  plan.finish += window.time_to_open * (std::ssize(plan.pieces) - 1) / kSenders;
  return plan;
}

}  // namespace

std::vector<PlannedPiece> plan_pieces(const Window& window,
                                      const std::vector<WorkerLoad>& workers) {
  TICKREC_ASSERT(!workers.empty() && window.most_pieces > 0);
  const size_t worth_opening =
      1 + std::min(std::max(window.time_to_play / kPartForOpening, kCheapOpening),
                   window.time_to_play) /
              std::max(window.time_to_open, os::Duration(1));
  const size_t most = std::min(window.most_pieces, worth_opening);
  Plan best = plan_within(os::Duration::max(), window, workers, 1).value();
  os::Duration deadline = best.finish;
  for (int tried = 0; tried < kDeadlines; ++tried) {
    deadline -= deadline / 20;
    std::optional<Plan> plan = plan_within(deadline, window, workers, most);
    if (!plan) break;
    if (plan->finish < best.finish) best = std::move(*plan);
  }
  return std::move(best.pieces);
}

}  // namespace tickrec::schedule
