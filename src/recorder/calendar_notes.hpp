#pragma once

#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// Stores what this machine's calendar says of a mark's time, wherever that is not what the mark
// says: see protocol/calendar_note.hpp.
class CalendarNotes {
 public:
  // `self` must outlive it.
  CalendarNotes(os::Loop& loop, Store& store, const protocol::RecorderInfo& self);

  // What to store if this hold is now taken from its maker.
  std::optional<format::Fact> note_for(const format::Hold& hold);
  // If the calendar has been put forward, dates the marks that were made since boot again, by the
  // steady clock. It also happens by itself, within a second.
  os::Task<> review();

 private:
  os::Task<> watch();
  int64_t lead_ms() const;
  format::Fact note_of(const Bytes& mark, int64_t unix_ms) const;

  os::Loop& loop_;
  Store& store_;
  const protocol::RecorderInfo& self_;
  int64_t least_lead_ms_;  // Of the calendar over the steady clock, since marks were last dated.
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
