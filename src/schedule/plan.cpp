#include "schedule/plan.hpp"

#include <algorithm>
#include <limits>

#include "base/error.hpp"

namespace tickrec::schedule {
namespace {

constexpr double kNever = std::numeric_limits<double>::infinity();
// A second more of processor time must gain this much. Every world comes from the same three
// holders, whose work is about a play's own, and others may want the core.
constexpr double kPriceOfCpu = 0.5;
// Estimates waver, so a plan must be this much better than going on as before.
constexpr double kLeastGain = 0.02;
constexpr double kLeastPartGained = 0.08;
// A hedge is taken to be so much slower than it should be, since the delay may not be its rival's.
constexpr double kHedgeFactor = 1.25;
constexpr double kHedgeMargin = 0.1;
// Each deadline that is tried is this part of the last plan's finish.
constexpr double kTightening = 0.95;
constexpr int kMostDeadlines = 120;

class Planner {
 public:
  explicit Planner(const Situation& situation) : situation_(situation) {
    for (const Leg& leg : situation.legs) {
      earliest_.push_back(situation.earliest_for(earliest_.size()));
      work_before_.push_back(work_before_.back() + leg.work);
      preparing_before_.push_back(preparing_before_.back() + leg.preparing);
    }
  }

  // Each leg goes to whoever would finish it first. If that is too late, it starts a new play.
  std::optional<Plan> within(double deadline) const {
    Plan plan{.players = std::vector<size_t>(situation_.legs.size(), SIZE_MAX),
              .finishes = std::vector<double>(situation_.legs.size())};
    std::vector<Runner> runners = situation_.runners;
    std::vector<size_t> ends(runners.size());
    for (size_t leg = 0; leg < situation_.legs.size(); ++leg) {
      if (situation_.legs[leg].is_finished) continue;
      double finish = kNever;
      for (size_t place = 0; place < runners.size(); ++place) {
        if (const double own = finish_of(plan, runners, place, leg); own < finish) {
          finish = own;
          plan.players[leg] = place;
        }
      }
      if (finish > deadline) {
        if (!add_play(plan, runners, leg)) return std::nullopt;
        ends.push_back(0);
        plan.players[leg] = runners.size() - 1;
        finish = finish_of(plan, runners, plan.players[leg], leg);
        if (finish > deadline) return std::nullopt;
      }
      TICKREC_ASSERT(finish < kNever);
      ends[plan.players[leg]] = leg + 1;
      plan.finishes[leg] = finish;
      plan.finish = std::max(plan.finish, finish);
    }
    for (size_t place = 0; place < runners.size(); ++place) {
      if (ends[place] > 0)
        plan.cpu += runners[place].opening + work_of(runners, place, ends[place]);
      if (is_new(place)) plan.new_plays[place - situation_.runners.size()].end = ends[place];
    }
    return plan;
  }

 private:
  bool is_new(size_t place) const { return place >= situation_.runners.size(); }

  double work_of(const std::vector<Runner>& runners, size_t place, size_t end) const {
    const Runner& runner = runners[place];
    const double work = work_before_[end] - work_before_[runner.next] - runner.done;
    if (!is_new(place)) return work;
    // One from the first leg is always meant for all.
    if (runner.next == 0) end = situation_.legs.size();
    return work + preparing_before_[end] - preparing_before_[runner.next];
  }

  double finish_of(const Plan& plan, const std::vector<Runner>& runners, size_t place,
                   size_t leg) const {
    const Runner& runner = runners[place];
    if (runner.next > leg || leg >= runner.limit || runner.next < earliest_[leg]) return kNever;
    const double finish = runner.lead + work_of(runners, place, leg + 1) / runner.speed;
    const bool is_a_hedge =
        is_new(place) && plan.new_plays[place - situation_.runners.size()].is_a_hedge;
    return is_a_hedge ? finish * kHedgeFactor + kHedgeMargin : finish;
  }

  bool add_play(Plan& plan, std::vector<Runner>& runners, size_t leg) const {
    if (plan.new_plays.size() == situation_.cores.size()) return false;
    const size_t first = situation_.start_for(leg);
    const bool is_a_hedge = std::ranges::any_of(situation_.runners, [&](const Runner& other) {
      return other.has_begun && first <= other.next && other.next <= leg;
    });
    if (is_a_hedge && !situation_.legs[first].may_hedge) return false;
    // The last new play would only be cut short by one from the same start.
    if (!plan.new_plays.empty() && plan.new_plays.back().first == first) return false;
    const auto [speed, wait] = situation_.cores[plan.new_plays.size()];
    const double opening = situation_.legs[first].opening;
    plan.new_plays.push_back({.first = first, .is_a_hedge = is_a_hedge});
    runners.push_back({.next = first,
                       .limit = situation_.legs.size(),
                       .lead = wait + situation_.held_up + opening / speed,
                       .opening = opening,
                       .speed = speed});
    return true;
  }

  const Situation& situation_;
  std::vector<size_t> earliest_;
  // Before each leg, and before the end.
  std::vector<double> work_before_{0};
  std::vector<double> preparing_before_{0};
};

}  // namespace

size_t Situation::start_for(size_t leg) const {
  while (leg > 0 && !legs[leg].can_start) --leg;
  return leg;
}

size_t Situation::earliest_for(size_t leg) const {
  size_t earliest = start_for(leg);
  while (earliest > 0 && !legs[earliest - 1].is_finished) --earliest;
  return earliest;
}

bool Situation::can_reach(const Runner& runner, size_t leg) const {
  return runner.next <= leg && leg < runner.limit && runner.next >= earliest_for(leg);
}

std::optional<size_t> Situation::first_uncovered() const {
  for (size_t leg = 0; leg < legs.size(); ++leg) {
    const auto reaches = [&](const Runner& runner) { return can_reach(runner, leg); };
    if (!legs[leg].is_finished && std::ranges::none_of(runners, reaches)) return leg;
  }
  return std::nullopt;
}

Plan plan_for(const Situation& situation) {
  const Planner planner(situation);
  Plan best = planner.within(kNever).value();
  const double usual_cpu = best.cpu;
  double least_cost = best.finish - std::max(kLeastGain, best.finish * kLeastPartGained);
  double deadline = best.finish;
  for (int tried = 0; tried < kMostDeadlines && !situation.cores.empty(); ++tried) {
    std::optional<Plan> plan = planner.within(deadline * kTightening);
    if (!plan) break;
    deadline = plan->finish;
    const double cost = plan->finish + kPriceOfCpu * std::max(plan->cpu - usual_cpu, 0.0);
    if (cost >= least_cost || plan->cpu > situation.cpu_left) continue;
    least_cost = cost;
    best = *std::move(plan);
  }
  return best;
}

}  // namespace tickrec::schedule
