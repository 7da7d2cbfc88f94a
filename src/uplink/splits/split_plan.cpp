#include "uplink/splits/split_plan.hpp"

#include <algorithm>
#include <numeric>

namespace tickrec::uplink {
namespace {

using namespace std::chrono_literals;

// A part costs its player a process and a world, so it should be several times as long as that.
constexpr os::Duration kShortestPart = 100ms;
constexpr int64_t kUsualParts = 4;
// Each point is stored for as long as its mark, so only a long wait is worth more.
constexpr os::Duration kShortestOfMoreParts = 250ms;
constexpr int64_t kMostParts = 8;
// The first part also checks all of the world that the game does not touch.
constexpr os::Duration kTimeToCheckByte = 1ns;
// To pack it and send it, on a small machine.
constexpr os::Duration kTimeToSendByte = 12ns;
// The room's core is its games', so a second of that must gain a re-run this part of a second.
constexpr int kSendingForEachGain = 4;

// Of the parts of a window, in order: how long each waits for its world.
using Waits = std::vector<os::Duration>;

// The checkpoints with which the parts end most nearly together.
std::vector<Step> cut(const WindowToSplit& window, const Waits& waits) {
  const StepRange steps = window.steps;
  const os::Duration finish =
      std::reduce(waits.begin(), waits.end(), os::Duration(window.step_time * steps.count())) /
      std::ssize(waits);
  const uint64_t least_steps = steps.count() / waits.size() / 4;
  std::vector<Step> points;
  Step ideal = steps.first;
  for (size_t part = 0; part + 1 < waits.size(); ++part) {
    ideal = ideal + std::max<int64_t>((finish - waits[part]) / window.step_time, 0);
    const Step nearest = std::ranges::min(window.checkpoints, {}, [&](Step step) {
      return std::max(step, ideal) - std::min(step, ideal);
    });
    const Step previous = points.empty() ? steps.first : points.back();
    if (nearest > previous + least_steps && nearest + least_steps < steps.last)
      points.push_back(nearest);
  }
  return points;
}

std::optional<Waits> waits_for(const WindowToSplit& window, const std::vector<Step>& points) {
  const os::Duration whole = window.step_time * window.steps.count();
  Waits waits{std::min<os::Duration>(kTimeToCheckByte * window.world_bytes,
                                     whole / (3 * (std::ssize(points) + 1)))};
  uint64_t bytes = 0;
  for (Step previous = window.steps.first; const Step point : points) {
    const std::optional<uint64_t> added = window.new_bytes(std::exchange(previous, point), point);
    if (!added) return std::nullopt;
    bytes += *added;
    waits.push_back(kTimeToSendByte * bytes);
  }
  return bytes <= window.most_bytes ? std::optional(waits) : std::nullopt;
}

os::Duration cost_of(const WindowToSplit& window, const std::vector<Step>& points,
                     const Waits& waits) {
  os::Duration finish{};
  for (size_t part = 0; part < waits.size(); ++part) {
    const Step first = part == 0 ? window.steps.first : points[part - 1];
    const Step last = part == points.size() ? window.steps.last : points[part];
    finish = std::max<os::Duration>(finish, waits[part] + window.step_time * (last - first));
  }
  return finish + waits.back() / kSendingForEachGain;
}

}  // namespace

std::vector<Step> plan_split_points(const WindowToSplit& window) {
  if (window.checkpoints.empty()) return {};
  const os::Duration whole = window.step_time * window.steps.count();
  const int64_t most_parts = std::max(std::min(whole / kShortestPart, kUsualParts),
                                      std::min(whole / kShortestOfMoreParts, kMostParts));
  std::vector<Step> best;
  os::Duration least_cost = whole;
  for (int64_t parts = 2; parts <= most_parts; ++parts) {
    // The points' sizes depend on where they are, so an even cut comes first.
    const std::optional<Waits> guess = waits_for(window, cut(window, Waits(parts)));
    if (!guess) continue;
    std::vector<Step> points = cut(window, *guess);
    const std::optional<Waits> waits = waits_for(window, points);
    if (!waits || cost_of(window, points, *waits) >= least_cost) continue;
    least_cost = cost_of(window, points, *waits);
    best = std::move(points);
  }
  return best;
}

}  // namespace tickrec::uplink
