#include "gateway/query/summaries.hpp"

#include <algorithm>

#include "gateway/index/mark_window.hpp"
#include "gateway/index/timing.hpp"
#include "gateway/query/warnings.hpp"
#include "protocol/proof_steps.hpp"

namespace tickrec::gateway {
namespace {

using protocol::GetStatus;
using protocol::MarkSummary;

template <typename Message>
void add_holders(Message& message, const KnownHold& hold) {
  for (const Copy& copy : hold.copies) {
    if (copy.counts()) *message.add_holders() = copy.recorder->info;
  }
  const bool is_only_packed = message.holders().empty();
  for (const Copy& copy : hold.copies) {
    if (is_only_packed && !copy.is_hot() && copy.readable())
      *message.add_holders() = copy.recorder->info;
  }
  for (const auto& packed : hold.packed) {
    if (!packed.places.empty() && std::ranges::any_of(packed.keys, &Copy::counts) &&
        std::ranges::count(message.cold_stores(), packed.name) == 0)
      message.add_cold_stores(packed.name);
  }
}

void add_report(GetStatus::Ticks& ticks, const format::Report& report) {
  if (report.number() == 0) return;
  ticks.set_rooms(ticks.rooms() + 1);
  ticks.set_steps(ticks.steps() + report.steps());
  ticks.set_steps_over_2ms(ticks.steps_over_2ms() + report.steps_over_2ms());
  ticks.set_unhashed_steps(ticks.unhashed_steps() + report.unhashed_steps());
  ticks.set_unlogged_steps(ticks.unlogged_steps() + report.unlogged_steps());
  ticks.set_screenshots_dropped(ticks.screenshots_dropped() + report.screenshots_dropped());
  ticks.set_added_p999_us(std::max(ticks.added_p999_us(), report.added_p999_us()));
  ticks.set_added_max_us(std::max(ticks.added_max_us(), report.added_max_us()));
}

}  // namespace

MarkSummary summarize(const Mark& mark) {
  MarkSummary summary;
  *summary.mutable_mark() = mark.info;
  summary.mutable_mark()->set_id(mark.id.bytes());
  *summary.mutable_session() = mark.session;
  summary.set_state(mark.state.value_or(MarkSummary::LOST));
  summary.set_bytes(bytes_of(mark));
  if (const KnownHold* window = mark.window()) {
    const auto [steps, guaranteed] = joined_window(mark);
    *summary.mutable_steps() = format::to_steps(guaranteed);
    *summary.mutable_window() = format::to_steps(steps);
    *summary.mutable_asked() = format::to_steps(window->asked.spanning(steps));
    summary.set_shortened(window->shortened);
    add_holders(summary, *window);
  }
  for (const KnownEdit& edit : mark.edits)
    (*summary.mutable_facts())[edit.row.key()] = edit.row.value();
  if (mark.has_void_proof()) {
    for (const char* key : {"proof", "proof_detail", protocol::kProofStepsKey})
      summary.mutable_facts()->erase(key);
  }
  if (mark.standing) summary.set_version(mark.standing->version);
  if (auto release = mark.release()) *summary.mutable_release() = std::move(*release);
  if (mark.is_binned()) {
    const ledger::BinRow& bin = mark.binning->row;
    *summary.mutable_chosen_states() = bin.chosen_states();
    summary.set_restorable_until_unix_ms(
        bin.released().unix_ms() +
        static_cast<int64_t>(bin.purge_time_ms() - bin.released().time_ms()));
  }
  return summary;
}

protocol::DescribeMark::Reply describe(const Mark& mark) {
  protocol::DescribeMark::Reply reply;
  *reply.mutable_summary() = summarize(mark);
  for (const KnownHold& hold : mark.holds) {
    if (hold.ended || hold.packing || (hold.is_window() && !hold.is_shown_window())) continue;
    protocol::DescribeMark::Hold& described = *reply.add_holds();
    described.set_id(hold.id.bytes());
    described.set_purpose(hold.purpose);
    *described.mutable_steps() = format::to_steps(hold.steps);
    described.set_bytes(hold.bytes);
    described.set_saved(hold.saved);
    add_holders(described, hold);
  }
  std::stable_sort(reply.mutable_holds()->begin(), reply.mutable_holds()->end(),
                   [](const auto& a, const auto& b) { return a.purpose() < b.purpose(); });
  for (const KnownEdit& known : mark.edits) {
    format::Fact& edit = *reply.add_edits();
    edit.set_id(known.row.fact_id());
    if (edit.id().empty()) ByteWriter(*edit.mutable_id()).fixed(known.row.nonce());
    edit.set_mark(mark.id.bytes());
    edit.set_key(known.row.key());
    edit.set_value(known.row.value());
    edit.set_counter(reply.edits_size());
    edit.set_by(known.row.stamp().by());
    edit.set_unix_ms(known.row.stamp().unix_ms());
  }
  return reply;
}

protocol::SessionSummary summarize(const KnownSession& session) {
  protocol::SessionSummary summary;
  *summary.mutable_session() = session.info;
  summary.mutable_session()->set_id(session.id.bytes());
  if (session.report.number() > 0) *summary.mutable_report() = session.report;
  StepSet anywhere;
  for (const KnownSession::Part& part : session.parts) {
    anywhere.add(part.kept);
    summary.set_bytes(std::max(summary.bytes(), part.bytes));
    if (part.recorder->up()) *summary.add_recorders() = part.recorder->info;
    if (session.streams_to(*part.recorder)) *summary.add_streaming() = part.recorder->info;
  }
  const StepSet kept = session.kept();
  const StepSet unreachable = anywhere.without(kept);
  for (const StepRange steps : kept.ranges()) *summary.add_kept() = format::to_steps(steps);
  for (const StepRange steps : unreachable.ranges()) {
    *summary.add_unreachable() = format::to_steps(steps);
  }
  return summary;
}

GetStatus::Reply summarize(const Index& index, os::Time now) {
  GetStatus::Reply status;
  for (const auto& [id, recorder] : index.fleet().all()) {
    protocol::RecorderStatus& entry = *status.add_recorders();
    *entry.mutable_recorder() = recorder.info;
    *entry.mutable_usage() = recorder.usage;
    entry.set_up(recorder.up());
    entry.set_silent_ms(recorder.up() ? 0 : (now - recorder.last_up) / 1ms);
    entry.set_fenced(recorder.fenced);
    entry.set_draining(recorder.draining);
    entry.set_live_sessions(recorder.up() ? recorder.streams.size() : 0);
  }
  status.set_copies(index.copies());
  for (int state = MarkSummary::State_MIN; state <= MarkSummary::State_MAX; ++state) {
    (*status.mutable_marks())[state] = index.marks().count(static_cast<MarkState>(state));
  }
  (*status.mutable_marks())[MarkSummary::RELEASED] += index.forgotten_purges();
  status.set_sessions(index.sessions().size());
  const std::vector<const KnownSession*> live = index.sessions().live();
  status.set_live_sessions(live.size());
  for (const KnownSession* session : live) add_report(*status.mutable_ticks(), session->report);
  warn_of_index(status, index, now);
  return status;
}

}  // namespace tickrec::gateway
