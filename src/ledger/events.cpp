#include <algorithm>
#include <set>

#include "ledger/event_queue.hpp"
#include "protocol/edit_keys.hpp"
#include "protocol/restored_edits.hpp"

// Which changes are events, and how they get into each hook's queue.
namespace tickrec::ledger {
namespace {

using protocol::RuleProgress;

// The hooks share this part of the ledger's room. It comes on top of what the other rows may take.
constexpr uint64_t kPartOfRoom = 4;

bool is_told(std::string_view key) {
  return !is_proof_key(key) && key != protocol::kRebasesKey && key != protocol::kRebasedFromKey &&
         key != protocol::kRebasedChecksKey && key != protocol::kLostHoldsKey;
}

protocol::EventType type_of_proof(std::string_view proof) {
  if (proof.starts_with("verified")) return protocol::MARK_VERIFIED;
  return proof.starts_with("diverged") ? protocol::MARK_DIVERGED : protocol::MARK_FAILED;
}

void add_value(EventRow& event, const std::string& key, const std::string& text) {
  Edit::Value& value = *event.add_values();
  value.set_key(key);
  value.set_value(text);
}

bool wants(const protocol::Hook& hook, const EventRow& event) {
  return hook.events().empty() || std::ranges::count(hook.events(), event.type()) > 0;
}

EventRow& add_event(Judging& judging, protocol::EventType type, const MarkId& mark) {
  EventRow& event = judging.events.emplace_back();
  event.set_type(type);
  event.set_mark(mark.bytes());
  return event;
}

// No event of a mark comes before the one that it was saved.
bool may_tell_of(const Judging& judging, const MarkId& mark) {
  const std::optional<MarkRow> row = judging.rows.get<MarkRow>(mark_key(mark));
  return row && row->has_enrolled();
}

void add_changes(Judging& judging, const MarkId& id, const protocol::EditValues& before,
                 const protocol::EditValues& values, const std::string& by) {
  EventRow edited;
  edited.set_by(by);
  for (const auto& [key, value] : values) {
    if (value == protocol::value_of(before, key)) continue;
    if (is_told(key)) add_value(edited, key, value);
    if (key == "proof" && !value.empty())
      add_event(judging, type_of_proof(value), id)
          .set_detail(protocol::value_of(values, "proof_detail"));
  }
  if (!edited.values().empty()) add_event(judging, protocol::MARK_EDITED, id).MergeFrom(edited);
}

}  // namespace

void announce(Judging& judging, protocol::EventType type, const MarkId& mark) {
  if (may_tell_of(judging, mark)) add_event(judging, type, mark);
}

// A worker or a person may have been quicker than its enrolment.
void announce_saved(Judging& judging, const MarkId& mark) {
  add_event(judging, protocol::MARK_SAVED, mark);
  protocol::EditValues values;
  std::string by;
  for (const auto& [key, edit] : judging.rows.under<EditRow>(edits_prefix(mark))) {
    values[edit.key()] = edit.value();
    if (is_told(edit.key())) by = edit.stamp().by();
  }
  add_changes(judging, mark, {}, values, by);
  if (const std::optional<BinRow> bin = judging.rows.get<BinRow>(bin_key(mark)))
    add_event(judging, protocol::MARK_RELEASED, mark).set_by(bin->released().by());
}

void announce_edit(Judging& judging, const Edit& edit, const protocol::EditValues& before) {
  const MarkId id(edit.mark());
  // `recover` puts back what was told of long ago.
  if (!may_tell_of(judging, id) || protocol::restored_as_of(id.view(), edit.nonce())) return;
  protocol::EditValues values;
  for (const Edit::Value& value : edit.values()) values[value.key()] = value.value();
  add_changes(judging, id, before, values, judging.change.by());
}

void announce_incidents(Judging& judging, BytesView id, const RuleRow& before,
                        const RuleProgress& after) {
  std::set<std::pair<Bytes, uint64_t>> known;
  const auto is_new = [&](const RuleProgress::Finding& incident) {
    return known.emplace(incident.session(), incident.steps().first()).second;
  };
  std::ranges::for_each(before.progress().to_mark(), is_new);
  std::ranges::for_each(before.progress().newest_incidents(), is_new);
  for (const auto* incidents : {&after.to_mark(), &after.newest_incidents()}) {
    for (const RuleProgress::Finding& incident : *incidents) {
      if (!is_new(incident)) continue;
      EventRow& event = judging.events.emplace_back();
      event.set_type(protocol::RULE_FIRED);
      EventRow::Firing& firing = *event.mutable_firing();
      firing.set_rule(Bytes(id));
      firing.set_check_name(before.rule().check_name());
      *firing.mutable_incident() = incident;
      firing.set_incidents(after.incidents());
    }
  }
}

void queue_events(Judging& judging) {
  if (judging.events.empty()) return;
  TypedTable& rows = judging.rows;
  const Context& context = judging.context;
  TotalsRow totals = rows.totals();
  if (totals.hooks().empty()) return;
  const uint64_t share_bytes =
      std::min(kHookQueueBytes, context.room_bytes / kPartOfRoom / totals.hooks_size());
  for (protocol::HookState& state : *totals.mutable_hooks()) {
    const protocol::Hook hook = rows.get<HookRow>(hook_key(state.id())).value().hook();
    EventQueue queue(rows, state);
    for (EventRow& event : judging.events) {
      if (!wants(hook, event)) continue;
      if (event.by().empty()) event.set_by(judging.change.by());
      if (state.waiting() == 0) state.set_waiting_since_unix_ms(context.unix_ms);
      event.set_unix_ms(context.unix_ms);
      event.set_sequence(state.next_sequence());
      state.set_next_sequence(state.next_sequence() + 1);
      queue.put(event, context.time_ms);
    }
    queue.shrink_to(share_bytes, context.unix_ms);
    queue.settle();
  }
  rows.put(kTotalsKey, totals);
}

}  // namespace tickrec::ledger
