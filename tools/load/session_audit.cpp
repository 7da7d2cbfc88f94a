#include "load/session_audit.hpp"

#include <algorithm>

#include "load/queries.hpp"
#include "load/side_by_side.hpp"

namespace tickrec::load {
namespace {

constexpr size_t kAtOnce = 16;

os::Task<> audit_log(Run& run, const Session& session, Evictions& evictions) {
  Tally& tally = run.findings.of(session.group);
  auto steps = co_await os::attempt(read_kept_steps(run, session.id));
  // It may have been evicted whole, or destroyed before it had sent anything.
  if (!steps) co_return tally.add("sessions_not_found");
  for (const StepRange& gap : steps->gaps) {
    const auto explains = [&](uint64_t lost) { return gap.contains(Step(lost)); };
    if (std::ranges::any_of(session.lost_steps, explains)) {
      tally.add("log_gaps");
      continue;
    }
    const StepSet evicted = co_await evictions.of(session.id);
    if (evicted.covers(gap)) {
      tally.add("evicted_stretches");
      continue;
    }
    tally.add("log_gaps");
    run.findings.fault(tally, "unexplained_gaps", fmt::format("{} lacks {}", session.id, gap));
  }
}

os::Task<> audit_screenshots(Run& run, const Session& session) {
  Tally& tally = run.findings.of(session.group);
  const double began_s = run.now_s();
  auto answer = co_await os::attempt(list_screenshots(run, session.id));
  const size_t listed = answer ? answer->screenshots.size() : 0;
  tally.add("screenshots.listed", static_cast<double>(listed));
  if (listed < session.screenshots_said_stored) {
    const bool is_unchecked = !answer || answer->silent_recorders > 0;
    tally.add(is_unchecked ? "screenshots.unchecked" : "screenshots.gone",
              static_cast<double>(session.screenshots_said_stored - listed));
    const std::string why = answer ? fmt::format("{} recorders silent", answer->silent_recorders)
                                   : answer.error().what();
    run.findings.fault(tally, "short_screenshot_lists",
                       fmt::format("{} listed {} of {} after {:.1f} s: {}", session.id, listed,
                                   session.screenshots_said_stored, run.now_s() - began_s, why));
  }
  if (!answer) co_return;
  for (const Screenshot& wrong : mismatched_screenshots(session, answer->screenshots)) {
    run.findings.fault(tally, "screenshots.mismatched",
                       fmt::format("{} has {} of client {} at step {}", session.id, wrong.image,
                                   wrong.client, wrong.step));
  }
}

}  // namespace

os::Task<> audit_sessions(Run& run, const Rooms& rooms, Reruns& reruns, Evictions& evictions) {
  std::vector<os::Task<>> checks;
  for (const auto& room : rooms.all()) {
    const Session& session = room->session();
    if (session.id.empty()) continue;
    checks.push_back(audit_log(run, session, evictions));
    if (!session.screenshots.empty()) checks.push_back(audit_screenshots(run, session));
    for (const uint64_t lost : session.lost_steps) {
      checks.push_back(reruns.try_across_gap(session.id, lost, room->plan().machine));
    }
  }
  co_await side_by_side(run.loop(), std::move(checks), kAtOnce);
}

}  // namespace tickrec::load
