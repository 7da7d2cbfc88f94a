#include <algorithm>

#include "ledger/event_queue.hpp"
#include "protocol/edit_keys.hpp"

// Adding and removing hooks, and gateways' turns at delivering their events.
namespace tickrec::ledger {
namespace {

using protocol::HookState;

constexpr uint64_t kFirstPauseMs = 1000;
constexpr uint64_t kLongestRestMs = 60'000;           // Of a hook whose receiver is down.
constexpr uint64_t kLongestPostponementMs = 600'000;  // Of an event that its receiver refuses.
// An event keeps its place through an outage. But it may be what makes the receiver hang.
constexpr uint32_t kFailuresInPlace = 10;

uint64_t pause_ms(uint32_t failures, uint64_t longest_ms) {
  return std::min(kFirstPauseMs << std::min(failures - 1, 20U), longest_ms);
}

void add_hook(Judging& judging, const protocol::ChangeHook& change, TotalsRow& totals) {
  if (!require_room(judging)) return;
  const auto hooks = judging.rows.under<HookRow>(kHookRows);
  if (hooks.size() >= kMostHooks) {
    return judging.refuse(Answer::FULL, "a cluster has up to {} hooks; remove one first",
                          kMostHooks);
  }
  for (const auto& [key, other] : hooks) {
    if (other.hook().url() != change.add().url() && key != hook_key(change.id())) continue;
    return judging.refuse(Answer::CHANGED, "hook {} has that URL already; remove it first",
                          to_hex(key.substr(kHookRows.size())));
  }
  if (awaits_sweep(judging.rows, change.id()))
    return judging.refuse(Answer::CHANGED, "a hook with that id has just been removed");
  HookRow row;
  *row.mutable_hook() = change.add();
  *row.mutable_added() = judging.stamp();
  judging.rows.put(hook_key(change.id()), row);
  HookState& state = *totals.add_hooks();
  state.set_id(change.id());
  state.set_next_sequence(1);
}

auto find_hook(Judging& judging, TotalsRow& totals, const Bytes& id) {
  const auto state = std::ranges::find(*totals.mutable_hooks(), id, &HookState::id);
  if (state == totals.mutable_hooks()->end())
    judging.refuse(Answer::RELEASED, "there is no hook {}", to_hex(id));
  return state;
}

void take_results(const Context& context, const Deliver& deliver, HookState& state,
                  EventQueue& queue) {
  for (const Bytes& key : deliver.delivered()) {
    if (!queue.take(key)) continue;
    state.set_delivered(state.delivered() + 1);
    state.set_delivered_unix_ms(context.unix_ms);
    state.set_waiting_since_unix_ms(context.unix_ms);
    state.clear_failed_rounds();
  }
  for (const Deliver::Failure& failure : deliver.failures()) {
    std::optional<EventRow> event = queue.take(failure.key());
    if (!event) continue;
    event->set_failures(event->failures() + 1);
    const bool keeps_place = !failure.is_refusal() && event->failures() % kFailuresInPlace != 0;
    const uint64_t wait_ms =
        failure.is_refusal() ? pause_ms(event->failures(), kLongestPostponementMs) : 0;
    queue.put(*event, keeps_place ? queue.due_ms_of(failure.key()) : context.time_ms + wait_ms);
    state.set_failure(failure.why());
    if (state.failing_since_unix_ms() == 0)
      state.set_failing_since_unix_ms(state.waiting_since_unix_ms());
  }
}

void describe_mark(const TypedTable& rows, Deliveries::Item& item) {
  if (item.event().mark().empty()) return;
  const MarkId id(item.event().mark());
  std::optional<MarkRow> row = rows.get<MarkRow>(mark_key(id));
  if (!row || !row->has_mark()) return;
  item.mutable_mark()->Swap(row->mutable_mark());
  item.mutable_session()->Swap(row->mutable_session());
  item.mutable_session()->clear_config();
  for (const auto& [key, edit] : rows.under<EditRow>(edits_prefix(id))) {
    for (const char* shown : {"owner", "status", "ticket", protocol::kTagEditsKey}) {
      if (edit.key() == shown) (*item.mutable_facts())[shown] = edit.value();
    }
  }
}

}  // namespace

void apply(Judging& judging, const protocol::ChangeHook& change) {
  TypedTable& rows = judging.rows;
  TotalsRow totals = rows.totals();
  if (change.has_add()) {
    add_hook(judging, change, totals);
  } else if (const auto state = find_hook(judging, totals, change.id());
             state == totals.mutable_hooks()->end()) {
    return;
  } else if (change.remove()) {
    rows.erase(hook_key(change.id()));
    schedule_sweep(rows, change.id());
    totals.mutable_hooks()->erase(state);
  } else if (change.resume()) {
    state->clear_is_gone();
    state->clear_failed_rounds();
    state->clear_rest_until_ms();
    EventQueue(rows, *state).settle();
  }
  if (judging.answer.refusal() == Answer::NONE) rows.put(kTotalsKey, totals);
}

void apply(Judging& judging, const Deliver& deliver) {
  TypedTable& rows = judging.rows;
  const uint64_t now_ms = judging.context.time_ms;
  TotalsRow totals = rows.totals();
  const auto state = find_hook(judging, totals, deliver.hook());
  if (state == totals.mutable_hooks()->end()) return;
  if (state->courier() != deliver.courier() && now_ms < state->turn_until_ms())
    return judging.refuse(Answer::CHANGED, "another gateway has taken the hook over");

  EventQueue queue(rows, *state);
  take_results(judging.context, deliver, *state, queue);
  if (deliver.is_gone()) state->set_is_gone(true);
  if (deliver.is_down()) {
    state->set_failed_rounds(state->failed_rounds() + 1);
    state->set_rest_until_ms(
        now_ms + std::max(deliver.rest_ms(), pause_ms(state->failed_rounds(), kLongestRestMs)));
  }
  Deliveries& next = *judging.answer.mutable_deliveries();
  if (deliver.wants() > 0 && !state->is_gone() && now_ms >= state->rest_until_ms()) {
    // One event finds out whether a receiver is back.
    for (auto& [key, event] :
         queue.due_by(now_ms, state->failed_rounds() > 0 ? 1 : deliver.wants())) {
      Deliveries::Item& item = *next.add_items();
      item.set_key(key);
      *item.mutable_event() = std::move(event);
      describe_mark(rows, item);
    }
  }
  if (!next.items().empty())
    *next.mutable_hook() = rows.get<HookRow>(hook_key(deliver.hook())).value().hook();
  const bool goes_on = deliver.is_sending() || !next.items().empty();
  state->set_courier(deliver.courier());
  state->set_turn_until_ms(now_ms + (goes_on ? deliver.turn_ms() : 0));
  queue.settle();
  rows.put(kTotalsKey, totals);
}

void adopt_hook(Judging& judging, BytesView id, const HookRow& row) {
  protocol::ChangeHook change;
  change.set_id(Bytes(id));
  *change.mutable_add() = row.hook();
  const Answer accepted = judging.answer;
  apply(judging, change);
  if (judging.answer.refusal() == Answer::NONE) judging.rows.put(hook_key(id), row);
  judging.answer = accepted;
}

}  // namespace tickrec::ledger
