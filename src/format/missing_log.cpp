#include "format/missing_log.hpp"

#include <span>

#include "base/step_set.hpp"

namespace tickrec::format {
namespace {

constexpr int kMostGaps = 32;

// Moves the steps before `end` out of `steps`.
StepSet take_before(StepSet& steps, Step end) {
  StepSet before;
  if (end > Step(0)) before.add({Step(0), end - 1});
  before = steps.within(before);
  steps = steps.without(before);
  return before;
}

}  // namespace

void add_gap(LogAccount& account, StepRange steps) {
  StepSet gaps;
  for (const Steps& gap : account.gaps()) gaps.add(to_range(gap));
  gaps.add(steps);
  std::span<const StepRange> named = gaps.ranges();
  if (named.size() > kMostGaps) {
    account.set_from(std::max(account.from(), (named.front().last + 1).number()));
    named = named.last(kMostGaps);
  }
  account.clear_gaps();
  for (const StepRange gap : named) *account.add_gaps() = to_steps(gap);
}

LogAccount account_from(Step step) {
  LogAccount account;
  account.set_from(step.number());
  return account;
}

MissingLog explain_missing(const std::vector<StepRange>& missing, std::optional<Step> newest,
                           const LogAccount& account) {
  StepSet rest;
  for (const StepRange steps : missing) rest.add(steps);
  StepSet gaps;
  for (const Steps& gap : account.gaps()) gaps.add(to_range(gap));
  gaps = gaps.within(rest);
  rest = rest.without(gaps);
  const StepSet unexplained = take_before(rest, Step(account.from()));
  const StepSet evicted = take_before(rest, Step(account.until()));
  // What the account has yet to cover is too new to have been evicted.
  gaps.add(take_before(rest, newest.value_or(Step(0))));

  std::vector<std::string> reasons;
  const auto add = [&](const StepSet& steps, fmt::format_string<std::string> reason) {
    if (!steps.empty()) reasons.push_back(fmt::format(reason, name_some(steps.ranges())));
  };
  add(unexplained, "the log of {} has yet to arrive, is no longer kept, or was never recorded");
  add(evicted, "the log of {} was recorded, but has been evicted or lost with its recorders");
  add(gaps, "the log has a gap at {}");
  if (account.until() > 0) newest = std::max(newest.value_or(Step(0)), Step(account.until()) - 1);
  if (!rest.empty() && newest) {
    reasons.push_back(fmt::format(
        "the log goes only as far as step {}: steps from {} on were not played, or are not stored",
        *newest, *newest + 1));
  } else if (!rest.empty()) {
    reasons.emplace_back("none of the session's log has been stored yet");
  }
  return {fmt::format("{}", fmt::join(reasons, "; ")), gaps.empty() && rest.empty()};
}

std::string name_some(const std::vector<StepRange>& ranges) {
  constexpr size_t kNamed = 4;
  const size_t named = std::min(kNamed, ranges.size());
  std::string text = fmt::format("{}", fmt::join(std::span(ranges).last(named), ", "));
  if (named < ranges.size()) text += fmt::format(" and {} earlier places", ranges.size() - named);
  return text;
}

}  // namespace tickrec::format
