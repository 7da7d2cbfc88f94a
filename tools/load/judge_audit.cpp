// The judge's audit of its marks, after the load.
#include <algorithm>

#include "load/judge.hpp"
#include "load/queries.hpp"
#include "load/side_by_side.hpp"

namespace tickrec::load {
namespace {

constexpr uint64_t kSample = 100;
constexpr uint64_t kOldest = 20;
constexpr uint64_t kNearEvents = 40;
constexpr double kNearS = 2;
constexpr size_t kAtOnce = 16;
// Recorders that have just come back need a moment to report what they hold.
constexpr auto kListPatience = 30s;

}  // namespace

os::Task<> Judge::audit(std::vector<double> event_times_s, os::Time lists_until) {
  std::map<std::string, std::vector<Case*>> by_session;
  for (Case& each : cases_) by_session[each.mark.window.session].push_back(&each);
  std::vector<os::Task<>> checks;
  checks.reserve(by_session.size());
  for (const auto& [session, cases] : by_session)
    checks.push_back(check_listed(cases, lists_until));
  co_await side_by_side(run_.loop(), std::exchange(checks, {}), kAtOnce);

  for (Case* held : audit_sample(event_times_s)) {
    held->is_checked = false;
    checks.push_back(check_plays(*held));
  }
  co_await side_by_side(run_.loop(), std::move(checks), kAtOnce);
}

os::Task<> Judge::check_listed(std::vector<Case*> of_one_session, os::Time until) {
  const std::string session = of_one_session.front()->mark.window.session;
  const os::Time deadline = std::min(until, run_.loop().now() + kListPatience);
  std::optional<Holders> listed;
  const auto wrong = [&](const Case* each) {
    const auto found = listed->find(each->mark.id);
    if (each->state == State::kReleased) return found != listed->end();
    return each->state == State::kHeld && (found == listed->end() || found->second.empty());
  };
  while (run_.loop().now() < deadline) {
    auto answer = co_await os::attempt(list_marks(run_, session));
    if (answer) listed = *answer;
    if (!answer)
      run_.findings.fault(run_.findings.cluster, "failed_listings", answer.error().what());
    if (listed && std::ranges::none_of(of_one_session, wrong)) break;
    co_await run_.sleep(1s);
  }
  for (Case* each : of_one_session) {
    Tally& tally = run_.findings.of(each->mark.window.group);
    if (each->state == State::kHeld) tally.add("audit.held");
    if (listed && !wrong(each)) {
      each->is_checked = true;
    } else if (each->state == State::kHeld) {
      co_await check_unlisted(*each, listed.has_value());
    } else if (listed) {
      each->is_checked = true;
      run_.findings.fault(tally, "releases_undone", each->mark.id + " is still listed");
    }
  }
}

// A gateway's silence or omission says nothing of the copies. Repair may have moved them all.
os::Task<> Judge::check_unlisted(Case& held, bool was_answered) {
  const HoldersWord word = co_await ask_holders(run_, held.mark);
  held.is_checked = word.one_has_it;
  if (!word.one_has_it) co_await check_plays(held);
  if (held.lost || !held.is_checked) co_return;
  run_.findings.fault(
      run_.findings.of(held.mark.window.group), "unlisted_marks",
      fmt::format("{} is held, but {}", held.mark.id,
                  was_answered ? "not listed with a holder" : "no gateway would list it"));
}

std::vector<Judge::Case*> Judge::audit_sample(const std::vector<double>& event_times_s) {
  std::vector<Case*> rest = held_oldest_first();
  if (run_.options.audit_all) return rest;
  // Each judge rounds its part up, so together they re-run no fewer than one would.
  const uint64_t judges = run_.layout.separate() ? run_.layout.judges().size() : 1;
  const auto part = [&](uint64_t count) { return (count + judges - 1) / judges; };
  Draws draws = run_.draws("audit", run_.layout.local_machines().front());

  std::vector<Case*> sample;
  const auto take = [&](const std::vector<Case*>& chosen) {
    sample.insert(sample.end(), chosen.begin(), chosen.end());
    std::erase_if(rest, [&](Case* each) { return std::ranges::count(chosen, each) > 0; });
  };
  const auto those = [&](auto condition) {
    std::vector<Case*> found;
    std::ranges::copy_if(rest, std::back_inserter(found), condition);
    return found;
  };
  const auto near_event = [&](const Case* each) {
    return std::ranges::any_of(event_times_s, [&](double at_s) {
      return std::abs(each->mark.acknowledged_s - at_s) <= kNearS;
    });
  };
  take({rest.begin(), rest.begin() + std::min(rest.size(), part(kOldest))});
  take(draws.some(those(near_event), part(kNearEvents)));
  take(draws.some(rest, part(kSample) - std::min(part(kSample), sample.size())));
  take(those([](const Case* each) { return each->suspect; }));
  return sample;
}

os::Task<> Judge::check_plays(Case& held) {
  held.is_checked = held.lost;
  if (held.lost) co_return;
  Reruns::Scratch scratch(reruns_, held.machine);
  const Reruns::Result result = co_await rerun(held, scratch);
  Tally& tally = run_.findings.of(held.mark.window.group);
  tally.add("audit.reruns");
  if (result.could_not_play) {
    const HoldersWord word = co_await ask_holders(run_, held.mark);
    if (word.one_is_silent) co_return;
    held.lost = true;
    run_.findings.fault(
        tally, "lost_marks",
        fmt::format("{}, saved at {:.1f} s on m{}: {}", held.mark.id, held.mark.acknowledged_s,
                    fmt::join(held.mark.holders, ", m"), *result.could_not_play));
  }
  held.is_checked = true;
}

void Judge::count_unchecked() {
  for (const Case& each : cases_) {
    if (each.is_checked) continue;
    run_.findings.fault(run_.findings.of(each.mark.window.group), "unchecked_marks",
                        each.mark.id + ": its holders or the gateways did not answer in time");
  }
}

}  // namespace tickrec::load
