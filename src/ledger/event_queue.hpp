#pragma once

#include "ledger/hook_rows.hpp"
#include "ledger/judging.hpp"

namespace tickrec::ledger {

// The events that wait for one hook, in the order in which they are due. It keeps the counts of
// `state` true, and its owner stores that.
class EventQueue {
 public:
  EventQueue(TypedTable& rows, protocol::HookState& state)
      : rows_(rows), state_(state), prefix_(events_prefix(state.id())) {}

  void put(const EventRow& event, uint64_t due_ms);
  // Nothing if `key` is not that of an event which waits here.
  std::optional<EventRow> take(BytesView key);
  std::vector<std::pair<Bytes, EventRow>> due_by(uint64_t time_ms, size_t most) const;
  uint64_t due_ms_of(BytesView key) const;
  // Drops those that are first in line until the rest fit.
  void shrink_to(uint64_t bytes, int64_t unix_ms);
  // Call it last. It says in the state when a gateway is next needed.
  void settle();

 private:
  TypedTable& rows_;
  protocol::HookState& state_;
  const Bytes prefix_;
};

// Erases some of the events of hooks that have been removed.
void sweep_events(TypedTable& rows);
void schedule_sweep(TypedTable& rows, BytesView hook);
bool awaits_sweep(const TypedTable& rows, BytesView hook);

}  // namespace tickrec::ledger
