#include <cmath>

#include "format/press_counts.hpp"
#include "gateway/api/json.hpp"
#include "gateway/api/routes.hpp"
#include "gateway/changes/quotas.hpp"
#include "http/usage_metrics.hpp"

namespace tickrec::api {
namespace {

using protocol::GetStatus;

void measure_marks(http::Metrics& metrics, const GetStatus::Reply& status) {
  for (const auto& [state, count] : std::map(status.marks().begin(), status.marks().end())) {
    const std::string name(name_of(static_cast<protocol::MarkSummary::State>(state)));
    metrics.gauge("marks", "Marks in each state", count, {{"state", name}});
  }
  const GetStatus::Repair& repair = status.repair();
  metrics.gauge("repairs_waiting", "Repair orders not yet given", repair.waiting());
  metrics.gauge("repairs_running", "Repair orders in progress", repair.running());
  metrics.counter("repairs_done", "Repair orders carried out", repair.done());
  metrics.counter("repairs_failed", "Repair orders that failed, and are retried", repair.failed());
  metrics.counter("spares_dropped", "Orders that dropped spare copies", repair.spares_dropped());
}

void measure_rooms(http::Metrics& metrics, const GetStatus::Reply& status) {
  const GetStatus::Ticks& ticks = status.ticks();
  metrics.gauge("sessions", "Sessions of which anything is kept", status.sessions());
  metrics.gauge("live_sessions", "Rooms that are recording", status.live_sessions());
  metrics.gauge("live_steps_over_2ms", "Steps of live rooms to which recording added over 2 ms",
                ticks.steps_over_2ms());
  metrics.gauge("live_unhashed_steps", "Steps of live rooms with no hash", ticks.unhashed_steps());
  metrics.gauge("live_unlogged_steps", "Steps of live rooms with no record",
                ticks.unlogged_steps());
  metrics.gauge("live_screenshots_dropped", "Screenshots that live rooms have shed",
                ticks.screenshots_dropped());
  metrics.gauge("added_p999_seconds", "Time added to a step, p99.9 of the worst live room",
                ticks.added_p999_us() / 1e6);
}

void measure_presses(http::Metrics& metrics, const format::PressCounts& presses) {
  for (const auto& [outcome, count] : {std::pair{"saved", presses.saved()},
                                       {"shortened", presses.shortened()},
                                       {"refused", presses.refused()}}) {
    metrics.counter("presses", "Presses of F8 that were answered", count, {{"outcome", outcome}});
  }
  std::map<double, uint64_t> counts;
  size_t entry = 0;
  for (const int ms : format::kPressWaitsMs) counts[ms / 1e3] = count_by_wait(presses, entry++);
  counts[INFINITY] = count_by_wait(presses, entry);
  metrics.histogram("press_seconds", "How long F8 waited for its answer", counts,
                    presses.waited_us() / 1e6);
}

void measure_hooks(http::Metrics& metrics, const gateway::Index& index) {
  for (const protocol::HookState& hook : index.hooks()) {
    const http::Metrics::Labels labels{{"hook", to_hex(hook.id())}};
    metrics.gauge("hook_waiting", "Events that a hook has yet to deliver", hook.waiting(), labels);
    metrics.gauge("hook_retrying", "Those of them that have failed", hook.retrying(), labels);
    metrics.counter("hook_delivered", "Events that its receiver took", hook.delivered(), labels);
    metrics.counter("hook_dropped", "Events that it had no room to keep", hook.dropped(), labels);
  }
}

void measure(const gateway::Gateway& gateway, http::Metrics& metrics) {
  const GetStatus::Reply status = gateway.status();
  metrics.gauge("ledger_confirmed", "Whether it hears a quorum of the ledger",
                gateway.hears_ledger() ? 1 : 0);
  metrics.gauge("gateway_caught_up", "Whether this gateway answers", gateway.caught_up() ? 1 : 0);
  metrics.gauge("gateways", "Gateways that are up", status.gateways_size());
  metrics.gauge("workers", "Workers that are up", status.workers_size());
  measure_marks(metrics, status);
  metrics.gauge("diverged_marks", "Kept marks whose re-run diverged", gateway.diverged_marks());
  measure_presses(metrics, gateway.index().sessions().presses());
  measure_rooms(metrics, status);
  measure_hooks(metrics, gateway.index());
  for (const auto& [name, team] : gateway::usage_of_teams(gateway.index().fleet()))
    http::measure_team(metrics, team);
  for (const protocol::RecorderStatus& recorder : status.recorders()) {
    const http::Metrics::Labels labels{{"recorder", to_hex(recorder.recorder().id())},
                                       {"machine", recorder.recorder().machine()}};
    metrics.gauge("recorder_up", "Whether the recorder reports", recorder.up() ? 1 : 0, labels);
    auto usage = recorder.usage();
    // No new mark can use such a share, and what is not up is held again by others.
    if (recorder.draining() || !recorder.up()) usage.set_share_bytes(0);
    if (!recorder.up()) usage.set_held_bytes(0);
    http::measure_usage(metrics, usage, labels);
  }
}

std::string trouble_of(const gateway::Gateway& gateway) {
  if (!gateway.caught_up()) return "catching up with the recorders";
  const gateway::Fleet& fleet = gateway.index().fleet();
  return fleet.silent() == fleet.all().size() ? "no recorder can be heard" : "";
}

}  // namespace

http::Site::Monitor monitor(const gateway::Gateway& gateway) {
  return {std::bind_front(trouble_of, std::cref(gateway)),
          std::bind_front(measure, std::cref(gateway)),
          [&gateway] { return gateway.knows_revocations(); }};
}

}  // namespace tickrec::api
