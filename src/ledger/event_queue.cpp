#include "ledger/event_queue.hpp"

namespace tickrec::ledger {
namespace {

// A hook's id. A long queue is erased over many ticks, so that no entry is large.
constexpr BytesView kQueuesToSweep = "j/h/";

}  // namespace

void EventQueue::put(const EventRow& event, uint64_t due_ms) {
  const Bytes key = prefix_ + big_endian(due_ms) + big_endian(event.sequence());
  rows_.put(key, event);
  state_.set_waiting(state_.waiting() + 1);
  state_.set_waiting_bytes(state_.waiting_bytes() + key.size() + event.ByteSizeLong());
  if (event.failures() > 0) state_.set_retrying(state_.retrying() + 1);
}

std::optional<EventRow> EventQueue::take(BytesView key) {
  std::optional<EventRow> event;
  if (key.starts_with(prefix_)) event = rows_.get<EventRow>(key);
  if (!event) return std::nullopt;
  rows_.erase(key);
  state_.set_waiting(state_.waiting() - 1);
  state_.set_waiting_bytes(state_.waiting_bytes() - key.size() - event->ByteSizeLong());
  if (event->failures() > 0) state_.set_retrying(state_.retrying() - 1);
  return event;
}

std::vector<std::pair<Bytes, EventRow>> EventQueue::due_by(uint64_t time_ms, size_t most) const {
  auto events = rows_.under<EventRow>(prefix_, {}, most);
  std::erase_if(events, [&](const auto& event) { return due_ms_of(event.first) > time_ms; });
  return events;
}

uint64_t EventQueue::due_ms_of(BytesView key) const {
  return __builtin_bswap64(ByteReader(key.substr(prefix_.size())).fixed<uint64_t>());
}

void EventQueue::shrink_to(uint64_t bytes, int64_t unix_ms) {
  for (Bytes next; state_.waiting_bytes() > bytes;) {
    next = rows_.under<EventRow>(prefix_, next, 1).at(0).first;
    take(next);
    state_.set_dropped(state_.dropped() + 1);
    state_.set_dropped_unix_ms(unix_ms);
  }
}

void EventQueue::settle() {
  if (state_.retrying() == 0 && !state_.is_gone()) {
    state_.clear_failure();
    state_.clear_failing_since_unix_ms();
  }
  const auto first = rows_.under<EventRow>(prefix_, {}, 1);
  if (first.empty() || state_.is_gone()) return state_.clear_due_ms();
  state_.set_due_ms(
      std::max({due_ms_of(first[0].first), state_.turn_until_ms(), state_.rest_until_ms()}));
}

void schedule_sweep(TypedTable& rows, BytesView hook) {
  rows.put(row_key(kQueuesToSweep, hook), Stamp());
}

bool awaits_sweep(const TypedTable& rows, BytesView hook) {
  return rows.has(row_key(kQueuesToSweep, hook));
}

void sweep_events(TypedTable& rows) {
  for (const auto& [key, unused] : rows.under<Stamp>(kQueuesToSweep, {}, 1)) {
    const Bytes prefix = events_prefix(key.substr(kQueuesToSweep.size()));
    const auto events = rows.under<EventRow>(prefix, {}, kDueAtOnce);
    for (const auto& event : events) rows.erase(event.first);
    if (events.size() < kDueAtOnce) rows.erase(key);
  }
}

}  // namespace tickrec::ledger
