#include <algorithm>
#include <set>

#include "ledger/event_queue.hpp"
#include "protocol/edit_keys.hpp"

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

}  // namespace

EventRow& announce(Judging& judging, protocol::EventType type, const MarkId& mark) {
  EventRow& event = judging.events.emplace_back();
  event.set_type(type);
  event.set_mark(mark.bytes());
  return event;
}

void announce_edit(Judging& judging, const Edit& edit, const protocol::EditValues& before) {
  const MarkId id(edit.mark());
  EventRow edited;
  for (const Edit::Value& value : edit.values()) {
    if (value.value() == protocol::value_of(before, value.key())) continue;
    if (is_told(value.key())) add_value(edited, value.key(), value.value());
    if (value.key() != "proof" || value.value().empty()) continue;
    EventRow& proved = announce(judging, type_of_proof(value.value()), id);
    const auto detail = std::ranges::find(edit.values(), "proof_detail", &Edit::Value::key);
    if (detail != edit.values().end()) proved.set_detail(detail->value());
  }
  if (!edited.values().empty()) announce(judging, protocol::MARK_EDITED, id).MergeFrom(edited);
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
      event.set_by(judging.change.by());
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
